// Times a take and its write from a worker that sleeps between inserts: `insert_speed DIR RATE BYTES...`.
#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "tenure/tenure.h"
#include "tenure/tenure_c.h"

namespace tenure {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Clock = std::chrono::steady_clock;
using Value = std::span<const std::byte>;

constexpr size_t kKept = 64;
constexpr std::chrono::duration<double> kLength = 2s;

// `insert` says when its write has ended. The line is printed once the last has.
class Load {
 public:
  Load(std::string name, double rate) : name_(std::move(name)), gaps_(rate), times_(rate * kLength.count()) {}

  void run(const std::function<void(std::atomic<Clock::duration>& took, Clock::time_point began)>& insert) {
    const auto [cpu_before, switches_before] = usage();
    for (std::atomic<Clock::duration>& took : times_) {
      std::this_thread::sleep_for(1s * gaps_(random_));
      insert(took, Clock::now());
    }
    const auto [cpu, switches] = usage();
    while (std::ranges::any_of(times_, [](auto& took) { return took.load() == 0s; }))
      std::this_thread::yield();
    std::vector<Clock::duration> all(times_.begin(), times_.end());
    std::ranges::sort(all);
    const auto count = static_cast<double>(all.size());
    fmt::print("{} p50_us={:.0f} p99_us={:.0f} cpu_us={:.0f} switches={:.1f}\n", name_,
               all[all.size() / 2] / 1.0us, all[all.size() * 99 / 100] / 1.0us, (cpu - cpu_before) / count,
               (switches - switches_before) / count);
  }

 private:
  static std::pair<double, double> usage() {
    rusage used{};
    getrusage(RUSAGE_SELF, &used);
    return {1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC, used.ru_nvcsw + used.ru_nivcsw};
  }

  const std::string name_;
  std::mt19937 random_{1};
  std::exponential_distribution<> gaps_;
  std::vector<std::atomic<Clock::duration>> times_;
};

void time_cxx(const char* directory, Load load, Value value, bool blocks) {
  Worker worker = connect({.directory = directory, .head = 0});
  Reserve reserve = worker.reserve();
  std::deque<Claim> kept;
  load.run([&](std::atomic<Clock::duration>& took, Clock::time_point began) {
    if (kept.size() == kKept) kept.pop_front();
    Claim& claim = kept.emplace_back(reserve.take(1));
    if (blocks) {
      claim.write(0, value);
      took = Clock::now() - began;
      return;
    }
    claim.write_async(0, value, [&took, began](Result<> result) {
      result.value();
      took = Clock::now() - began;
    });
  });
}

void check(tenure_status status) {
  if (status != TENURE_OK) throw std::runtime_error(tenure_last_error());
}

void time_c(const char* directory, Load load, Value value) {
  tenure_worker* worker = nullptr;
  tenure_reserve* reserve = nullptr;
  check(tenure_connect_head(directory, 0, "", TENURE_DEFAULT_TIMEOUT, &worker));
  check(tenure_worker_reserve(worker, TENURE_NO_CAP, TENURE_DEFAULT_TIMEOUT, &reserve));
  std::array<tenure_claim*, kKept> kept{};
  size_t count = 0;
  load.run([&](std::atomic<Clock::duration>& took, Clock::time_point began) {
    tenure_claim*& claim = kept[count++ % kKept];
    tenure_claim_free(claim);
    check(tenure_reserve_take(reserve, 1, TENURE_DEFAULT_TIMEOUT, &claim));
    check(tenure_claim_write(claim, 0, value.data(), value.size(), TENURE_DEFAULT_TIMEOUT));
    took = Clock::now() - began;
  });
  std::ranges::for_each(kept, tenure_claim_free);
  tenure_reserve_free(reserve);
  tenure_worker_close(worker, TENURE_DEFAULT_TIMEOUT);
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using tenure::Load;
  const double rate = std::stod(argv[2]);
  Load("nothing", rate).run([](auto& took, auto /*began*/) { took = std::chrono::nanoseconds(1); });
  for (const char* bytes : std::span(argv, argc).subspan(3)) {
    const std::vector<std::byte> value(std::stoul(bytes), std::byte{1});
    tenure::time_cxx(argv[1], {fmt::format("blocking-{}", bytes), rate}, value, true);
    tenure::time_cxx(argv[1], {fmt::format("async-{}", bytes), rate}, value, false);
    tenure::time_c(argv[1], {fmt::format("c-{}", bytes), rate}, value);
  }
}
