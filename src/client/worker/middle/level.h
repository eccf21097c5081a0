// How many blocks a reserve aims to hold. It rises at once, and falls by at least half each second.
// journal/renewal.md has the rules that lost.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace tenure::worker {

class Level {
 public:
  static constexpr Duration kPeriod = 1s;

  BlockCount blocks() const { return std::min(level_, cap_); }
  bool in_use() const {
    return level_ + needed_ > 0;
  }  // so it must go on being reviewed, even under a cap of 0
  BlockCount cap() const { return cap_; }
  // Lately: see count_drawn(). An idle reserve says 1, since 0 would say nothing.
  BlockCount drawn() const { return std::max<BlockCount>({most_drawn_, drawn_before_, 1}); }
  bool is_cramped() const { return kHeadroom * std::max(largest_, largest_before_) > cap_; }
  void limit(BlockCount cap) { cap_ = cap; }
  void raise(BlockCount blocks) {
    level_ = std::max(level_, std::min(blocks, cap_));
    idle_periods_ = 0;
  }

  // How often a refill is worth its packets, as far as the cap leaves room for what is taken meanwhile.
  Duration pace() const { return pace_; }

  void count(uint64_t takes, BlockCount asked, BlockCount largest) {
    takes_ += takes;
    asked_ += asked;
    largest_ = std::max(largest_, largest);
    count_drawn(largest);
  }
  // That many were taken while one refill was awaited. A refill begins by half of the level.
  void count_drawn(BlockCount blocks) {
    if (blocks == 0) return;
    most_drawn_ = std::max(most_drawn_, blocks);
    raise(kHeadroom * blocks);
  }

  // Once in each period. Half of the level then lasts from one refill to the next, so a steady load wakes
  // nobody.
  void review(Duration least_interval) {
    const Duration worth = kPeriod * kTakesPerRefill / std::max<uint64_t>(std::exchange(takes_, 0), 1);
    const Duration fits = kPeriod * 5 / 16 * cap_ / (asked_ + 1);  // in three quarters of the cap
    pace_ = asked_ > 0 ? std::min({worth, fits, kSlowestPace}) : 0s;
    const Duration tick = std::max(least_interval, pace_);
    if (asked_ > 0)
      needed_ = std::max<BlockCount>(asked_ * (tick * 12 / 5) / kPeriod, kHeadroom * most_drawn_);
    idle_periods_ = asked_ > 0 ? 0 : idle_periods_ + 1;
    const BlockCount kept = asked_ > 0 ? std::min(blocks() / 2, kHeadroom * needed_) : blocks() / 2;
    if (idle_periods_ >= kIdlePeriods) needed_ = 0;
    level_ = idle_periods_ >= kIdlePeriods ? 0 : std::max(kept, needed_);
    largest_before_ = std::exchange(largest_, 0);
    drawn_before_ = std::max(std::exchange(most_drawn_, 0), drawn_before_ / 2);
    asked_ = 0;
  }

 private:
  static constexpr BlockCount kHeadroom = 4;
  static constexpr uint64_t kTakesPerRefill = 16;
  static constexpr Duration kSlowestPace = 125ms;
  // Promise 9 needs idle reserves to be empty well within 10 s.
  static constexpr unsigned kIdlePeriods = 5;

  BlockCount cap_ = 0;
  BlockCount level_ = 0;
  BlockCount needed_ = 0;  // in the last period that had a take
  BlockCount asked_ = 0;
  uint64_t takes_ = 0;
  Duration pace_{};
  BlockCount most_drawn_ = 0;
  BlockCount drawn_before_ = 0;
  BlockCount largest_ = 0;  // take
  BlockCount largest_before_ = 0;
  unsigned idle_periods_ = 0;
};

}  // namespace tenure::worker
