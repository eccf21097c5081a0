// One run's clock, chance and order of events. Everything follows from the seed.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace tenure::sim {

using Time = Duration;  // since the run began

// The standard fixes the engine's output but not the distributions', so those are written out here.
class Chance {
 public:
  explicit Chance(uint64_t seed) : engine_(seed) {}

  uint64_t bits() { return engine_(); }
  uint64_t below(uint64_t limit) { return bits() % limit; }
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  bool one_in(uint64_t odds) { return below(odds) == 0; }
  Duration up_to(Duration limit) { return Duration(below(limit.count() + 1)); }
  // Each doubling between the two is about as likely as any other.
  uint64_t spread(uint64_t low, uint64_t high);
  Duration spread(Duration low, Duration high) { return Duration(spread(low.count(), high.count())); }
  template <typename Items>
  auto& pick(Items& items) {
    return *std::next(std::begin(items), static_cast<ptrdiff_t>(below(std::size(items))));
  }

 private:
  std::mt19937_64 engine_;
};

// Something with timers of its own.
class Sleeper {
 public:
  virtual ~Sleeper() = default;
  virtual Time next_wake() const = 0;  // or Time::max()
  virtual void wake() = 0;
};

class Scheduler {
 public:
  Scheduler(uint64_t seed, bool verbose) : chance(seed), verbose_(verbose) {}

  Time now() const { return now_; }
  void at(Time when, std::function<void()> event) { events_.emplace(std::max(when, now_), std::move(event)); }
  void after(Duration delay, std::function<void()> event) { at(now_ + delay, std::move(event)); }
  void add(Sleeper& sleeper) { sleepers_.push_back(&sleeper); }
  void remove(Sleeper& sleeper) { std::erase(sleepers_, &sleeper); }

  // Runs until `end`, or until `done` holds, or until something fails.
  void run_until(Time end, const std::function<bool()>& done = {});

  // Adds to the hash that tells one run from another.
  void mix(ByteView bytes);
  uint64_t hash() const { return hash_; }

  bool verbose() const { return verbose_; }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (verbose_) print(fmt::format(format, std::forward<Args>(args)...));
  }
  // Only the first failure is kept: the rest follow from it.
  template <typename... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (failed()) return;
    failure_ = fmt::format(format, std::forward<Args>(args)...);
    trace("FAILED: {}", failure_);
  }
  bool failed() const { return !failure_.empty(); }
  const std::string& failure() const { return failure_; }

  // Counts what a run met, so that a reader can see that the seeds reach what they are meant to.
  void count(std::string_view what, uint64_t amount = 1) { counts_[what] += amount; }
  const std::map<std::string_view, uint64_t>& counts() const { return counts_; }

  Chance chance;

 private:
  void print(const std::string& line) const;

  const bool verbose_;
  Time now_{};
  std::multimap<Time, std::function<void()>> events_;
  std::vector<Sleeper*> sleepers_;
  uint64_t hash_ = 0;
  std::string failure_;
  std::map<std::string_view, uint64_t> counts_;
};

}  // namespace tenure::sim
