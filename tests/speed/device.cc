// device_speed [LANES]: what requests cost inside the device, with no transport. The guard, the staged log
// and the `switched` model are on, and a thread drains the log into a sink that drops it.
#include <sys/stat.h>

#include <thread>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using Clock = std::chrono::steady_clock;
constexpr BlockCount kBlocks = BlockCount{1} << 22;

struct DroppingSink : log::Sink {
  DeviceTime saved_through() const override { return through; }
  void append(std::span<const log::Record>, DeviceTime stamp) override { through = stamp; }
  DeviceTime through{};
};

template <typename Work>
double nanoseconds_of(Work work) {
  const auto start = Clock::now();
  work();
  return static_cast<double>((Clock::now() - start).count());
}

// Repeats a step for a while, and returns the nanoseconds that one takes.
template <typename Step>
double time_each(Step step) {
  uint64_t steps = 0;
  const double total = nanoseconds_of([&] {
    for (const auto end = Clock::now() + 300ms; Clock::now() < end; steps += 64) {
      for (int i = 0; i < 64; ++i) step();
    }
  });
  return total / static_cast<double>(steps);
}

// Claims and releases the same words in turn.
class Churner {
 public:
  Churner(const Rig& rig, const Client& worker, uint32_t first, uint32_t words, uint32_t stride)
      : worker_(worker), holder_(worker.holder()) {
    for (uint32_t i = 0; i < words; ++i) batch_.push_back(rig.passing(holder_, first + i * stride).at(0));
  }

  void step() {
    worker_.now += 2us;
    worker_.device->execute(worker_.lane, worker_.session, Op::kCas, bytes_of_all(batch_), reply_,
                            worker_.now);
    if (reply_.committed != sizeof(ReplyHeader) || reply_.status() != Status::kOk) std::abort();
    for (Cas& cas : batch_) {
      const Word word(cas.desired);
      cas = {cas.address, word.bits(), word.passed_to(word.is_free() ? holder_ : Owner()).bits()};
    }
  }
  void finish() {
    if (Word(batch_[0].desired).is_free()) step();
  }

 private:
  Client worker_;
  Owner holder_;
  std::vector<Cas> batch_;
  Reply reply_;
};

// Each lane serves eight workers, whose homes are scattered over the table.
void time_swaps(Rig& rig, unsigned lanes, uint32_t words, uint32_t stride, bool shared_heads = false) {
  constexpr unsigned kWorkers = 8;
  std::vector<Client> agents;
  for (unsigned i = 0; i < lanes * kWorkers; ++i) agents.push_back(rig.attach(i));
  std::vector<std::vector<Churner>> churners(lanes);
  for (unsigned i = 0; i < lanes * kWorkers; ++i) {
    const unsigned lane = i / kWorkers;
    const Client worker = rig.join(agents[shared_heads ? i % kWorkers : i], lane).on(lane);
    const uint32_t home = i * 2654435761U % rig.layout.segments();
    churners[lane].emplace_back(rig, worker, home * kSegmentBlocks, words, stride);
  }

  std::atomic<double> per_second = 0;
  std::vector<std::jthread> threads;
  threads.reserve(lanes);
  for (auto& own : churners) {
    threads.emplace_back([&] {
      unsigned next = 0;
      per_second += 1e9 / time_each([&] { own[next++ % kWorkers].step(); });
      for (Churner& churner : own) churner.finish();
    });
  }
  threads.clear();
  fmt::print("{:2} lanes, {:3} {} CASes{}: {:.0f} ns a request, {:.1f} million a second\n", lanes, words,
             stride == 1 ? "adjacent" : "scattered", shared_heads ? ", every head on every lane" : "",
             1e9 * lanes / per_second, per_second / 1e6);
}

void time_bytes(const char* what, const Client& client, Op op, Address address, uint64_t length) {
  Bytes payload(sizeof(Range) + (op == Op::kStore ? length : 0));
  std::ranges::copy(bytes_of(Range{address, length}), payload.begin());
  Reply reply;
  const double each =
      time_each([&] { client.device->execute(client.lane, client.session, op, payload, reply, kStart); });
  if (reply.status() != Status::kOk) std::abort();
  fmt::print("{} of {} bytes: {:.0f} ns, {:.1f} GB/s\n", what, length, each,
             static_cast<double>(length) / each);
}

void time_data(Rig& rig) {
  constexpr uint32_t kWritten = 1024;
  const Client worker = rig.worker(0);
  rig.claim(worker, 0, kWritten);
  for (const uint64_t length : {uint64_t{64}, kBlockBytes}) {
    time_bytes("store", worker, Op::kStore, block(0), length);
    time_bytes("load", worker, Op::kLoad, block(0), length);
  }
  for (const uint64_t length : {4096, 1 << 20}) {
    time_bytes("table load", worker, Op::kLoad, rig.layout.table.start, length);
  }

  const std::string full(kBlockBytes, 'x');
  for (uint32_t i = 0; i < kWritten; ++i) worker.store(block(i), full);
  const std::vector<Cas> release = rig.passing(Owner(), 0, kWritten);
  const double freeing = nanoseconds_of([&] { worker.swap(release); });
  const double collecting = nanoseconds_of([&] {
    while (rig.device->tend_memory(kStart)) continue;
  });
  fmt::print("a written block: {:.0f} ns to free, {:.0f} ns to make its memory ready again\n",
             freeing / kWritten, collecting / kWritten);
}

void time_opening(BlockCount blocks, unsigned lanes) {
  std::optional<Rig> rig;
  const double making = nanoseconds_of([&] { rig.emplace(DeviceOptions{.blocks = blocks, .lanes = lanes}); });
  const double reopening = nanoseconds_of([&] { rig->open(); });
  struct stat status {};
  stat(rig->options.memory.c_str(), &status);
  fmt::print("{} blocks, {} lanes: {:.2f} ms to make, {:.2f} ms to reopen, {:.1f} MiB idle\n", blocks, lanes,
             making / 1e6, reopening / 1e6, static_cast<double>(status.st_blocks) / 2048);
}

void run(unsigned lanes) {
  for (const BlockCount blocks : {BlockCount{64}, BlockCount{1100}}) time_opening(blocks, 1);
  for (const BlockCount blocks : {kBlocks, kMaxPoolBlocks}) time_opening(blocks, lanes);

  Rig rig({.blocks = kBlocks, .lanes = lanes});
  const std::jthread drainer([&](const std::stop_token& stop) {
    DroppingSink sink;
    while (!stop.stop_requested()) {
      if (rig.device->drain_log(sink, kStart) < 4096) std::this_thread::sleep_for(1ms);
    }
  });
  for (const uint32_t words : {1, 8, 512}) time_swaps(rig, 1, words, 1);
  time_swaps(rig, 1, 8, 3);
  for (unsigned count = 2; count <= lanes; count *= 2) time_swaps(rig, count, 4, 1);
  time_swaps(rig, lanes, 4, 1, true);
  time_data(rig);
}

}  // namespace
}  // namespace tenure::device

int main(int argc, char** argv) { tenure::device::run(argc > 1 ? std::stoi(argv[1]) : 8); }
