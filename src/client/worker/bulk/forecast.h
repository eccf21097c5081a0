// Tells which accesses would miss their deadlines, by how fast the line has lately moved.
//
// It gives each the benefit of the doubt until one has missed. From then on it keeps the line short for those
// that are as hurried, since a line that is kept at their limit makes half of them late.
#pragma once

#include <optional>
#include <vector>

#include "core/base/units.h"

namespace tenure::worker {

struct TimeLimit {
  Instant deadline;
  Duration timeout{};
};

class Forecast {
 public:
  // `others_wait`: so the time until the next answer shows the path's limit, and not the program's. Returns
  // whether the forecast has changed.
  bool note_answer(Instant now, uint64_t bytes, bool others_wait);
  // An access has timed out. Returns whether the line was moving, and so was too long.
  bool note_miss(Instant now, TimeLimit limit);

  bool has_samples() const { return !samples_.empty(); }
  // For an access of `size` bytes, with so many `ahead` of it. One that `is_new` has yet to wait.
  bool refuses(Instant now, TimeLimit limit, uint64_t ahead, uint64_t size, bool is_new);

 private:
  struct Sample {
    Duration time{};
    uint64_t bytes = 0;
    Instant end;

    Duration time_for(uint64_t others) const;
  };

  std::optional<Sample> pace(Instant now, Duration timeout, bool missed) const;
  bool is_pressed(Instant now, Duration timeout) const;
  void press(Instant now, Duration timeout);

  std::vector<Sample> samples_;  // oldest first
  Sample open_;
  bool measuring_ = false;
  Instant pressed_until_ = Instant::min();
  Duration missed_timeout_{};  // the longest
};

}  // namespace tenure::worker
