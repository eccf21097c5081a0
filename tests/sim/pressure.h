// Which workers may count as pressed for room, going by what they asked and were told. Only then may a share
// bind.
#pragma once

#include <algorithm>

#include "process.h"

namespace tenure::sim {

class Pressure {
 public:
  explicit Pressure(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // A claim found no room.
  void press(Pid worker) { workers_[worker].until = scheduler_.now() + kLasts; }
  // Any claim or take makes it last longer.
  void keep_up(Pid worker) {
    if (is_pressed(workers_[worker], scheduler_.now())) press(worker);
  }
  void begin_wait(Pid worker) { ++workers_[worker].waits; }
  void end_wait(Pid worker) {
    --workers_[worker].waits;
    press(worker);
  }
  void died(Pid worker) {
    if (std::exchange(workers_[worker].waits, 0) > 0) press(worker);
  }

  // At any time since then, as far as managers' figures may still show.
  bool any_since(Time since, std::optional<Pid> except = {}) const {
    return std::ranges::any_of(workers_, [&](const auto& each) {
      return each.first != except && is_pressed(each.second, since - kFiguresLag);
    });
  }

 private:
  static constexpr Duration kLasts = 2s;
  static constexpr Duration kFiguresLag = 600ms;
  struct Worker {
    Time until = Time::min();
    unsigned waits = 0;
  };
  static bool is_pressed(const Worker& worker, Time when) { return worker.waits > 0 || worker.until > when; }

  const Scheduler& scheduler_;
  std::map<Pid, Worker> workers_;
};

}  // namespace tenure::sim
