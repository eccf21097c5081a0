#include "device/server/copiers.h"

#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <thread>

#include "core/base/mutex.h"
#include "core/net/poller.h"
#include "core/net/spinner.h"

namespace tenure::server {
namespace {

using net::Copied;
using net::steady_now;

constexpr size_t kSliceBytes = 64 << 10;
constexpr unsigned kMostSeats = 2;       // a third gains little, and costs a core
constexpr Duration kCopierSpin = 300us;  // a caller's next call comes within this
constexpr Duration kLaneSpin = 300us;
constexpr Duration kIdleLife = 10s;
// Naps in a row with no progress. They are counted, so that a pause of the whole device is only one.
constexpr Duration kNap = 1ms;
constexpr unsigned kMostNapsAsleep = 3;  // with a copier that sleeps in the kernel
constexpr unsigned kMostNaps = 100;      // with copiers that only wait for a core

bool is_runnable(pid_t thread) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), status);
  return status.find(") R ") != std::string::npos;
}

class Job {
 public:
  explicit Job(Copy copy) : copy_(std::move(copy)) {
    for (const auto& [to, from] : copy_.parts) {
      for (size_t at = 0; at < from.size(); at += kSliceBytes)
        slices_.push_back({to + at, from.subspan(at, std::min(kSliceBytes, from.size() - at))});
    }
  }

  void work(unsigned seat, pid_t thread) {
    net::Leash leash{copy_.board->seats[seat], copy_.board->reach, copy_.board->revoked[copy_.leash],
                     abandoned_, copy_.may_go_on};
    threads_[seat] = thread;
    for (size_t index = next_++; index < slices_.size(); index = next_++) {
      const Copied copied = copy_on_leash(slices_[index].to, slices_[index].from, leash);
      if (copied == Copied::kRevoked) revoked_ = true;
      if (copied == Copied::kFailed) abandoned_ = 1;
      if (++ended_ < slices_.size()) continue;
      const MutexLock lock(mutex_);
      over_.notify_one();
    }
    threads_[seat] = 0;
  }

  Copied wait(bool may_spin) {
    thread_local net::Spinner spinner;
    Instant now = steady_now();
    spinner.reset(now);
    for (const Instant end = now + kLaneSpin; may_spin && !is_over() && now < end && spinner.allowed(now);
         now = steady_now()) {
      spinner.pause(now);
    }
    if (!is_over() && !sleep_while_it_moves()) {
      abandoned_ = 1;
      net::stop_abandoned_copies();
    }
    return abandoned_ != 0 ? Copied::kFailed : revoked_ ? Copied::kRevoked : Copied::kAll;
  }

 private:
  bool is_over() const { return ended_ == slices_.size(); }

  bool sleep_while_it_moves() {
    const auto is_asleep = [](const std::atomic<pid_t>& seated) {
      const pid_t thread = seated;
      return thread != 0 && !is_runnable(thread);
    };
    for (unsigned naps = 0, asleep = 0; naps < kMostNaps && asleep < kMostNapsAsleep;) {
      const size_t before = ended_;
      if (const MutexLock lock(mutex_); !is_over()) mutex_.wait(over_, steady_now() + kNap);
      if (is_over()) return true;
      naps = ended_ == before ? naps + 1 : 0;
      asleep = std::ranges::any_of(threads_, is_asleep) ? asleep + 1 : 0;
    }
    return false;
  }

  const Copy copy_;
  std::vector<Copy::Part> slices_;
  std::array<std::atomic<pid_t>, kMostSeats> threads_{};
  std::atomic<uint8_t> abandoned_ = 0;
  std::atomic<bool> revoked_ = false;
  alignas(64) std::atomic<size_t> next_ = 0;
  alignas(64) std::atomic<size_t> ended_ = 0;
  Mutex mutex_;
  std::condition_variable over_;
};

// It starts a thread whenever none is free, so one that is stuck is not missed.
class Copiers {
 public:
  Copied run(const std::shared_ptr<Job>& job) {
    const unsigned cores = cores_ / ++jobs_;
    const unsigned seats = std::clamp(cores, 1U, kMostSeats);
    const Copied copied = post(job, seats) ? job->wait(/*may_spin=*/cores > seats) : Copied::kFailed;
    --jobs_;
    const MutexLock lock(mutex_);
    std::erase_if(tickets_, [&job](const Ticket& ticket) { return ticket.job == job; });
    waiting_ = tickets_.size();
    return copied;
  }

 private:
  struct Ticket {
    std::shared_ptr<Job> job;
    unsigned seat = 0;
  };

  // False if no thread will take any of it.
  bool post(const std::shared_ptr<Job>& job, unsigned seats) {
    const MutexLock lock(mutex_);
    for (unsigned seat = 0; seat < seats; ++seat) {
      if (tickets_.size() >= free_ && !start_thread()) return seat > 0;
      tickets_.push_back({job, seat});
      waiting_ = tickets_.size();
      if (tickets_.size() > free_ - asleep_) news_.notify_one();
    }
    return true;
  }

  bool start_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    try {
      std::thread([this] { serve(); }).detach();
      ++free_;
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  void serve() {
    pthread_setname_np(pthread_self(), "copies");
    const SignalsHeldOff held_off(SIGBUS);
    const pid_t thread = gettid();
    net::Spinner spinner;
    while (true) {
      Instant now = steady_now();
      spinner.reset(now);
      for (const Instant end = now + kCopierSpin; waiting_ == 0 && now < end && spinner.allowed(now);
           now = steady_now()) {
        spinner.pause(now);
      }
      const Ticket ticket = next_ticket();
      if (!ticket.job) return;
      ticket.job->work(ticket.seat, thread);
      const MutexLock lock(mutex_);
      ++free_;
    }
  }

  // None if this thread should end.
  Ticket next_ticket() {
    const MutexLock lock(mutex_);
    ++asleep_;
    for (const Instant end = steady_now() + kIdleLife; tickets_.empty() && steady_now() < end;)
      mutex_.wait(news_, end);
    --asleep_;
    --free_;
    if (tickets_.empty()) return {};
    Ticket ticket = std::move(tickets_.front());
    tickets_.pop_front();
    waiting_ = tickets_.size();
    return ticket;
  }

  const unsigned cores_ = net::usable_cores();
  std::atomic<unsigned> jobs_ = 0;
  Mutex mutex_;
  std::condition_variable news_;
  std::deque<Ticket> tickets_ ABSL_GUARDED_BY(mutex_);
  size_t free_ ABSL_GUARDED_BY(mutex_) = 0;      // threads with no ticket
  size_t asleep_ ABSL_GUARDED_BY(mutex_) = 0;    // among those
  alignas(64) std::atomic<size_t> waiting_ = 0;  // tickets
};

}  // namespace

Copied run_copy(Copy copy) {
  static Copiers& copiers = *new Copiers;  // a thread may be stuck until the process ends
  return copiers.run(std::make_shared<Job>(std::move(copy)));
}

}  // namespace tenure::server
