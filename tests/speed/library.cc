// Times the worker library on a running cluster: `library_speed DIR [CASE...]`. It prints a line for each
// case.
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "tenure/tenure.h"

namespace tenure {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

long resident_mib() {
  long size = 0;
  long resident = 0;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * sysconf(_SC_PAGESIZE) >> 20;
}

// Each thread claims a block and releases it, again and again, and waits for both.
void time_threads(Worker& worker, std::string_view name, unsigned count) {
  constexpr Seconds kLength = 1s;
  std::vector<std::vector<Clock::duration>> times(count);
  const double cpu_before = cpu_seconds();
  const uint64_t requests_before = worker.counters().requests;
  {
    const auto end = Clock::now() + kLength;
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (auto& result : times) {
      threads.emplace_back([&] {
        std::vector<Clock::duration> own;
        for (auto began = Clock::now(); began < end; began = Clock::now()) {
          Claim claim = worker.claim({});
          own.push_back(Clock::now() - began);
          claim.release();
        }
        result = std::move(own);
      });
    }
  }
  const double cores = (cpu_seconds() - cpu_before) / kLength.count();
  std::vector<Clock::duration> all;
  for (const auto& own : times) all.insert(all.end(), own.begin(), own.end());
  std::ranges::sort(all);
  const auto operations = static_cast<double>(2 * all.size());
  fmt::print("{} ops_per_s={:.0f} p50_us={:.1f} p99_us={:.1f} cores={:.1f} requests_per_op={:.2f}\n", name,
             operations / kLength.count(), all[all.size() / 2] / 1.0us, all[all.size() * 99 / 100] / 1.0us,
             cores, static_cast<double>(worker.counters().requests - requests_before) / operations);
}

void time_threads_alone(Worker& worker) {
  for (const unsigned count : {1, 2, 4, 16, 64})
    time_threads(worker, fmt::format("threads-{}", count), count);
}

void time_beside_an_accept(Worker& worker) {
  const auto stop = worker.accept_async(
      {.tag = "nobody gives this"}, [](const Result<Claim>&) {}, 1h);
  time_threads(worker, "beside-accept", 1);
  stop();
}

// One thread takes 4 blocks and drops them, at each of several paces.
void time_reserve(Worker& worker) {
  constexpr Seconds kLength = 2s;
  Reserve reserve = worker.reserve(4096);
  for (const Clock::duration pause : {100us, 10us, 0us}) {
    std::vector<Clock::duration> times;
    const double cpu_before = cpu_seconds();
    const uint64_t requests_before = worker.counters().requests;
    const auto end = Clock::now() + kLength;
    for (auto began = Clock::now(); began < end; began = Clock::now()) {
      const Claim claim = reserve.take(4);
      times.push_back(Clock::now() - began);
      while (Clock::now() < began + pause) {
      }
    }
    const double cores = (cpu_seconds() - cpu_before) / kLength.count();
    std::ranges::sort(times);
    const auto operations = static_cast<double>(2 * times.size());
    fmt::print(
        "reserve ops_per_s={:.0f} p50_us={:.2f} p99_us={:.1f} cores={:.1f} requests_per_op={:.3f} "
        "in_hand={}\n",
        operations / kLength.count(), times[times.size() / 2] / 1.0us, times[times.size() * 99 / 100] / 1.0us,
        cores, static_cast<double>(worker.counters().requests - requests_before) / operations,
        reserve.block_count());
  }
}

std::vector<Claim> claim_singly(Worker& worker, size_t count) {
  std::vector<Claim> claims(count);
  std::atomic<size_t> granted = 0;
  for (size_t index = 0; index < claims.size(); ++index) {
    worker.claim_async({}, [&, index](Result<Claim> result) {
      claims[index] = std::move(result.value());
      ++granted;
    });
    while (granted + 256 < index) std::this_thread::yield();
  }
  while (granted < claims.size()) std::this_thread::yield();
  return claims;
}

// It needs a pool of 4 TiB.
void time_close(Worker& worker) {
  std::vector<Claim> claims = claim_singly(worker, 1'000'000);
  const long held = resident_mib();
  const auto began = Clock::now();
  worker.close(60s);
  const Seconds took = Clock::now() - began;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  claims = std::vector<Claim>();
  fmt::print("close seconds={:.2f} mib_before={} mib_at_most={} mib_after={}\n", took.count(), held,
             usage.ru_maxrss >> 10, resident_mib());
}

// Pauses the pool's one device, whose process is $DEVICE_PID, while many releases wait for it.
void time_outage(Worker& worker) {
  const pid_t device = std::stoi(std::getenv("DEVICE_PID"));
  const long idle = resident_mib();
  std::vector<Claim> claims = claim_singly(worker, 500'000);
  std::atomic<size_t> waiting = claims.size();
  kill(device, SIGSTOP);
  for (Claim& claim : claims) claim.release_async([&waiting](const Result<bool>&) { --waiting; }, 60s);
  claims = std::vector<Claim>();
  const double cpu_before = cpu_seconds();
  std::this_thread::sleep_for(3s);
  const double cpu = cpu_seconds() - cpu_before;
  const long during = resident_mib();
  kill(device, SIGCONT);
  const auto back = Clock::now();
  Clock::duration slowest{};
  while (waiting > 0) {
    const auto began = Clock::now();
    worker.claim({});
    slowest = std::max(slowest, Clock::now() - began);
  }
  const Clock::duration cleared = Clock::now() - back;
  std::this_thread::sleep_for(2500ms);
  fmt::print(
      "outage cpu_ms={:.0f} slowest_claim_ms={:.1f} cleared_ms={:.0f} mib_before={} mib_during={} "
      "mib_after={}\n",
      cpu * 1e3, slowest / 1.0ms, cleared / 1.0ms, idle, during, resident_mib());
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  const std::map<std::string_view, void (*)(tenure::Worker&)> cases{{"threads", tenure::time_threads_alone},
                                                                    {"accept", tenure::time_beside_an_accept},
                                                                    {"reserve", tenure::time_reserve},
                                                                    {"close", tenure::time_close},
                                                                    {"outage", tenure::time_outage}};
  for (const char* name : std::span(argv, argc).subspan(2)) {
    tenure::Worker worker = tenure::connect({.directory = argv[1], .head = 0});
    cases.at(name)(worker);
  }
}
