// What requests cost inside a device of 8 TiB, with no transport. The guard, the log and the `switched` model
// are on. Every answer is checked.
//
//   device_speed swaps LANES BATCH...     CASes of random words at 85% full, beside the least that they could
//   cost device_speed inserts LANES...         replacing a block and writing 64 bytes to it
#include <sys/mman.h>

#include <barrier>
#include <random>
#include <thread>

#include "core/base/prefetch.h"
#include "core/base/temp_folder.h"
#include "device/log/writer.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using Clock = std::chrono::steady_clock;
constexpr uint32_t kBlocks = 1 << 22;
constexpr unsigned kWorkers = 128;
constexpr uint32_t kRound = 49152;  // CASes, which fit a lane's ring
constexpr unsigned kRounds = 8;
constexpr Layout kLayout(kBlocks);

double nanoseconds_of(const auto& work) {
  const auto start = Clock::now();
  work();
  return static_cast<double>((Clock::now() - start).count());
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

void on_lanes(unsigned lanes, const auto& work) {
  std::vector<std::jthread> threads(lanes);
  for (unsigned lane = 0; lane < lanes; ++lane) threads[lane] = std::jthread(work, lane);
}

Owner owner_of(unsigned worker) { return Owner::holder(Head(worker / 2), Incarnation{1}, Slot(worker % 2)); }

struct DroppingSink : log::Sink {
  DeviceTime saved_through() const override { return through; }
  void append(std::span<const log::Record>, DeviceTime stamp) override { through = stamp; }
  DeviceTime through{};
};

// The real device. Its log is always staged and merged, and may be saved too.
class Product {
 public:
  explicit Product(unsigned lanes, bool saves = true)
      : rig_({.blocks = kBlocks, .lanes = lanes}), lanes_(lanes) {
    for (uint16_t head = 0; head < kWorkers / 2; ++head) {
      const Client agent = rig_.attach(head);
      for (const uint8_t slot : {0, 1}) sessions_.push_back(rig_.join(agent, slot).session);
    }
    if (saves) {
      log_ = log::open_writer(folder_.path(), rig_.device->info(), 1 << 30);
    } else {
      log_ = std::make_unique<DroppingSink>();
    }
  }

  void send(unsigned lane, unsigned worker, Op op, ByteView payload) {
    auto& [reply, now] = lanes_[lane];
    now += 1us + 2ns * static_cast<int64_t>(payload.size());
    rig_.device->execute(Lane(lane), sessions_[worker], op, payload, reply, now);
    if (reply.committed != sizeof(ReplyHeader) || reply.status() != Status::kOk) std::abort();
  }
  void swap(unsigned lane, unsigned worker, std::span<const Cas> batch) {
    send(lane, worker, Op::kCas, std::as_bytes(batch));
  }
  size_t drain() { return rig_.device->drain_log(*log_, kStart); }

  // Saves the log and tends the memory as a server does, for as long as the result lives.
  std::array<std::jthread, 2> in_background() {
    const auto repeat = [](Duration rest, auto is_busy) {
      return std::jthread([=](const std::stop_token& stop) {
        while (!stop.stop_requested()) std::this_thread::sleep_for(is_busy() ? 0s : rest);
      });
    };
    return {repeat(2ms, [this] { return drain() >= 4096; }),
            repeat(10ms, [this] { return rig_.device->tend_memory(kStart); })};
  }

 private:
  struct alignas(128) LaneState {
    Reply reply;
    DeviceTime now = kStart;
  };

  Rig rig_;
  std::vector<LaneState> lanes_;
  std::vector<Session> sessions_;
  TempFolder folder_;
  std::unique_ptr<log::Sink> log_;
};

// The least that a guarded and logged CAS can do: one check, 16 bytes of log and one line, on huge pages.
class Limit {
 public:
  explicit Limit(unsigned lanes)
      : memory_(kBlocks * sizeof(Word) + lanes * kRingBytes), written_(16 * lanes) {
    madvise(memory_.bytes().data(), memory_.bytes().size(), MADV_HUGEPAGE);
    memory_.populate();
  }

  void swap(unsigned lane, unsigned worker, std::span<const Cas> batch) {
    constexpr size_t kAhead = 32;
    auto* table = memory_.as<uint64_t>();
    auto* ring = memory_.as<std::array<uint64_t, 2>>(kBlocks * sizeof(Word) + lane * kRingBytes);
    const auto block_at = [&](size_t i) { return kLayout.table.index_of(batch[i].address); };
    const uint32_t self = owner_of(worker).bits();
    uint64_t written = written_[16 * lane];
    for (size_t i = 1; i < std::min(kAhead, batch.size()); ++i) prefetch_to_write(table + block_at(i));
    for (size_t i = 0; i < batch.size(); ++i) {
      if (i + kAhead < batch.size()) prefetch_to_write(table + block_at(i + kAhead));
      auto [address, expect, desired] = batch[i];
      const bool allowed = block_at(i) < kBlocks && static_cast<uint32_t>(expect | desired) == self &&
                           desired >> 32 == (expect >> 32) + 1;
      ring[written % (kRingBytes / sizeof *ring)] = {written,
                                                     block_at(i) << 32 | static_cast<uint32_t>(desired)};
      ++written;
      if (!allowed || !std::atomic_ref(table[block_at(i)]).compare_exchange_strong(expect, desired))
        std::abort();
    }
    written_[16 * lane] = written;
  }
  void drain() {}

 private:
  static constexpr uint64_t kRingBytes = 1 << 20;
  Mapping memory_;
  std::vector<uint64_t> written_;
};

// Makes requests ahead of time. Each worker stays on one lane, and each lane has its own random free blocks.
class Script {
 public:
  struct Request {
    unsigned worker;
    std::vector<Cas> batch;
  };
  enum class Kind { kClaim, kRelease, kRenew };

  explicit Script(unsigned lanes) : free_(lanes) {
    for (uint32_t block = 0; block < kBlocks; ++block) free_[random_() % lanes].push_back(block);
  }

  Request make(unsigned worker, Kind kind, size_t size) {
    Request request{worker, {}};
    std::vector<uint32_t>& free = free_[worker % free_.size()];
    std::vector<uint32_t>& from = kind == Kind::kClaim ? free : held_[worker];
    std::vector<uint32_t>& to = kind == Kind::kRelease ? free : held_[worker];
    while (request.batch.size() < size) {
      std::swap(from[random_() % from.size()], from.back());
      const uint32_t block = from.back();
      from.pop_back();
      to.push_back(block);
      const Word next = words_[block].passed_to(kind == Kind::kRelease ? Owner() : owner_of(worker));
      request.batch.push_back(
          {kLayout.table.at(block), std::exchange(words_[block], next).bits(), next.bits()});
    }
    return request;
  }

  // A worker that does not renew claims and releases in turn.
  std::vector<Request> round(unsigned lane, size_t batch, bool renews) {
    std::vector<Request> requests;
    while (requests.size() < kRound / batch) {
      const unsigned worker = lane + free_.size() * (random_() % (kWorkers / free_.size()));
      const Kind turn = (turns_[worker]++ % 2 == 0) ? Kind::kClaim : Kind::kRelease;
      requests.push_back(make(worker, renews ? Kind::kRenew : turn, batch));
    }
    return requests;
  }

 private:
  std::mt19937_64 random_{std::random_device()()};
  std::vector<Word> words_{kBlocks};
  std::vector<std::vector<uint32_t>> free_;
  std::array<std::vector<uint32_t>, kWorkers> held_;
  std::array<unsigned, kWorkers> turns_{};
};

// Lanes and log take turns, so that each is timed by itself. Then they run together.
void time_swaps(unsigned lanes, const std::vector<unsigned>& batches) {
  Product product(lanes);
  Limit limit(lanes);
  Script script(lanes);
  for (unsigned worker = 0; worker < kWorkers; ++worker) {
    for (size_t held = 0; held < kBlocks / kWorkers * 85 / 100; held += 512) {
      const Script::Request request = script.make(worker, Script::Kind::kClaim, 512);
      product.swap(0, worker, request.batch);
      limit.swap(0, worker, request.batch);
    }
    product.drain();
  }

  for (const bool renews : {false, true}) {
    for (const unsigned batch : batches) {
      std::vector<std::vector<Script::Request>> rounds;
      for (unsigned i = 0; i < 2 * kRounds * lanes; ++i)
        rounds.push_back(script.round(i % lanes, batch, renews));
      const auto play = [&](auto& target, unsigned round, unsigned lane) {
        for (const auto& request : rounds[round * lanes + lane])
          target.swap(lane, request.worker, request.batch);
      };
      std::vector<double> logging;
      const auto time_rounds = [&](auto& target, unsigned count) {
        std::vector<double> each(count * lanes);
        logging.clear();
        target.drain();
        std::barrier drained(lanes, [&]() noexcept {
          logging.push_back(nanoseconds_of([&] { target.drain(); }) / kRound / lanes);
        });
        std::atomic<unsigned> awake = 0;
        on_lanes(lanes, [&](unsigned lane) {
          for (unsigned round = 0; round < count; ++round) {
            for (++awake; awake < (round + 1) * lanes;) relax_cpu();
            each[round * lanes + lane] = nanoseconds_of([&] { play(target, round, lane); }) / kRound;
            drained.arrive_and_wait();
          }
        });
        return median(each);
      };
      const double least = time_rounds(limit, 2 * kRounds);
      const double each = time_rounds(product, kRounds);
      const auto background = product.in_background();
      const double together = nanoseconds_of([&] {
        on_lanes(lanes, [&](unsigned lane) {
          for (unsigned round = kRounds; round < 2 * kRounds; ++round) play(product, round, lane);
        });
      });
      fmt::print(
          "{} lanes, {} of {}: {:.1f} ns a CAS, limit {:.1f}, {:.1f} x; log {:.1f} ns; together {:.1f} M/s\n",
          lanes, renews ? "renewals" : "claims and releases", batch, each, least, each / least,
          median(logging), 1e3 * kRounds * kRound * lanes / together);
      std::fflush(stdout);
    }
  }
}

// Each lane's worker goes round 4,096 blocks of its own, and replaces them 64 at a time.
double millions_of_inserts(unsigned lanes, bool renews, bool saves) {
  constexpr uint32_t kHeld = 4096;
  constexpr uint32_t kBatch = 64;
  Product product(lanes, saves);
  const auto background = product.in_background();
  std::atomic<double> per_second = 0;
  std::barrier warm(lanes);
  on_lanes(lanes, [&](unsigned lane) {
    const unsigned worker = 2 * lane;
    std::vector<Word> words(kHeld);
    std::vector<Cas> batch(kBatch);
    struct {
      Range range;
      std::array<std::byte, 64> bytes{};
    } store;
    const auto go_round = [&](bool frees) {
      for (uint32_t at = 0; at < kHeld; at += kBatch) {
        const uint32_t first = lane * kBlocks / lanes + at;
        for (const Owner next : {Owner(), owner_of(worker)}) {
          if (next == Owner() && !frees) continue;
          for (uint32_t i = 0; i < kBatch; ++i) {
            const Word before = std::exchange(words[at + i], words[at + i].passed_to(next));
            batch[i] = {kLayout.table.at(first + i), before.bits(), words[at + i].bits()};
          }
          product.swap(lane, worker, batch);
        }
        for (uint32_t i = 0; i < kBatch; ++i) {
          store.range = {block(first + i), store.bytes.size(), words[at + i]};
          product.send(lane, worker, Op::kStore, bytes_of(store));
        }
      }
    };
    go_round(false);
    warm.arrive_and_wait();
    double inserts = 0;
    const double took = nanoseconds_of([&] {
      for (const auto end = Clock::now() + 400ms; Clock::now() < end; inserts += kHeld) go_round(!renews);
    });
    per_second += 1e9 * inserts / took;
  });
  return per_second / 1e6;
}

void time_inserts(unsigned lanes, bool renews) {
  fmt::print("{} lanes, written inserts by {}: {:.1f} M/s, or {:.1f} if the log is not saved\n", lanes,
             renews ? "renewal" : "release and claim", millions_of_inserts(lanes, renews, true),
             millions_of_inserts(lanes, renews, false));
  std::fflush(stdout);
}

int run(std::span<char*> words) {
  std::vector<unsigned> numbers;
  for (size_t i = 1; i < words.size(); ++i) numbers.push_back(std::stoi(words[i]));
  if (numbers.size() > 1 && words[0] == std::string_view("swaps")) {
    time_swaps(numbers[0], {numbers.begin() + 1, numbers.end()});
  } else if (!numbers.empty() && words[0] == std::string_view("inserts")) {
    for (const bool renews : {false, true}) {
      for (const unsigned lanes : numbers) time_inserts(lanes, renews);
    }
  } else {
    fmt::print(stderr, "usage: device_speed swaps LANES BATCH... | inserts LANES...\n");
    return 2;
  }
  return 0;
}

}  // namespace
}  // namespace tenure::device

int main(int argc, char** argv) { return tenure::device::run(std::span(argv, argc).subspan(1)); }
