// `delay_line ADDRESS TARGET MICROSECONDS` passes connections on, and holds their bytes for so long each way.
// It needs no privilege. It shows what a program's own window costs, but not TCP's, since it ends each leg.
#include <condition_variable>
#include <deque>
#include <thread>

#include "bench/bare/tcp_stream.h"

namespace tenure::bench {
namespace {

// One direction. It ends both when either peer has gone.
class DelayLine {
 public:
  DelayLine(const TcpStream& from, const TcpStream& to, Duration delay)
      : taker_([this, &from, delay] { take(from, delay); }), giver_([this, &from, &to] {
          give(to);
          from.shut_down();
          to.shut_down();
        }) {}

 private:
  static constexpr size_t kParcelBytes = 256 << 10;

  struct Parcel {
    Bytes room;
    size_t size = 0;  // 0 is the end
    Instant due;
  };

  void take(const TcpStream& from, Duration delay) {
    Parcel parcel;
    for (bool open = true; open;) {
      parcel.room.resize(kParcelBytes);
      try {
        parcel.size = from.receive_some(parcel.room);
      } catch (const std::runtime_error&) {
        parcel.size = 0;
        open = false;
      }
      parcel.due = Instant::clock::now() + delay;
      const std::lock_guard hold(mutex_);
      held_.push_back(std::exchange(parcel, {}));
      arrived_.notify_one();
      if (spare_.empty()) continue;
      parcel = std::move(spare_.back());
      spare_.pop_back();
    }
  }

  void give(const TcpStream& to) {
    for (std::unique_lock hold(mutex_);;) {
      arrived_.wait(hold, [this] { return !held_.empty(); });
      Parcel parcel = std::move(held_.front());
      held_.pop_front();
      hold.unlock();
      if (parcel.size == 0) return;
      std::this_thread::sleep_until(parcel.due);
      try {
        to.send(std::span(parcel.room).first(parcel.size));
      } catch (const std::runtime_error&) {
        return;
      }
      hold.lock();
      spare_.push_back(std::move(parcel));
    }
  }

  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<Parcel> held_;
  std::vector<Parcel> spare_;
  std::jthread taker_;
  std::jthread giver_;
};

}  // namespace
}  // namespace tenure::bench

int main(int argc, char** argv) {
  namespace bench = tenure::bench;
  if (argc != 4) return 2;
  const std::chrono::microseconds delay(std::stoul(argv[3]));
  bench::serve_each(argv[1], [&](const bench::TcpStream& near) {
    const bench::TcpStream far(argv[2]);
    const bench::DelayLine there(near, far, delay);
    const bench::DelayLine back(far, near, delay);
  });
}
