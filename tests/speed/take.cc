// A take and its drop, flat out, beside malloc and free. Needs a running cluster.
//
//   take_speed CLUSTER_FOLDER [RESERVE_BLOCKS]
#include <tenure/tenure.h>

#include <algorithm>
#include <cstdio>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
constexpr int kBetweenLooks = 1024;

double cpu_nanoseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

// Prints nanoseconds for each pair: on the clock, of the callers' CPU, and of the whole process's.
void time_pairs(const char* name, unsigned threads, const auto& pair) {
  std::atomic<uint64_t> pairs = 0;
  std::atomic<double> callers = 0;
  const double cpu = cpu_nanoseconds(CLOCK_PROCESS_CPUTIME_ID);
  const Clock::time_point began = Clock::now();
  const auto run = [&] {
    for (; Clock::now() < began + std::chrono::seconds(2); pairs += kBetweenLooks) {
      for (int count = 0; count < kBetweenLooks; ++count) pair();
    }
    callers += cpu_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
  };
  for (std::vector<std::jthread> all; all.size() < threads;) all.emplace_back(run);
  const auto done = static_cast<double>(pairs);
  std::printf("%s, %u threads: %.1f ns, callers' CPU %.1f ns, all CPU %.1f ns\n", name, threads,
              static_cast<double>((Clock::now() - began).count()) / done, callers / done,
              (cpu_nanoseconds(CLOCK_PROCESS_CPUTIME_ID) - cpu) / done);
}

// The same in bursts that the stock covers, which leaves out the device.
void time_bursts(const char* name, const auto& pair) {
  std::vector<double> bursts;
  while (bursts.size() < 200) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    const Clock::time_point began = Clock::now();
    for (int count = 0; count < kBetweenLooks; ++count) pair();
    bursts.push_back(static_cast<double>((Clock::now() - began).count()) / kBetweenLooks);
  }
  std::ranges::sort(bursts);
  std::printf("%s, in bursts: %.1f ns\n", name, bursts[bursts.size() / 2]);
}

}  // namespace

int main(int count, char** words) try {
  if (count < 2) throw std::invalid_argument("usage: take_speed CLUSTER_FOLDER [RESERVE_BLOCKS]");
  tenure::Worker worker = tenure::connect({.directory = words[1], .head = 0});
  tenure::Reserve reserve = worker.reserve(count > 2 ? std::stoul(words[2]) : 65536);
  const auto allocate = [] {
    void* volatile memory = std::malloc(96);
    std::free(memory);
  };
  const auto take = [&reserve] {
    if (reserve.take().block_count() != 1) throw std::logic_error("a take gave the wrong size");
  };
  time_bursts("malloc and free", allocate);
  time_bursts("take and drop", take);
  for (const unsigned threads : {1, 4}) {
    time_pairs("malloc and free", threads, allocate);
    time_pairs("take and drop", threads, take);
  }
  const tenure::Counters counters = worker.counters();
  std::printf("%lu requests, %lu CASes, %lu missed\n", counters.requests, counters.table_cases,
              counters.table_cases_failed);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
