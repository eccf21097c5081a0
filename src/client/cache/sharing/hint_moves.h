// When a device joins or leaves, hints belong elsewhere, and each host hears of that by itself. So a keeper
// that has published all of its hints for a set of devices says so, by one more hint. One that cannot reach a
// device has no hints there, which shows by its absence from that device's roll.
#pragma once

#include <set>

#include "client/cache/sharing/hints.h"

namespace tenure::cache {

class HintMoves {
 public:
  // For the keeper. Returns the device that may lack that hint.
  static DeviceSet declare_over(Lines& lines);
  // The other heads that have declared. That outlasts their keepers.
  static std::vector<Head> declarers(Lines& lines);
  // Finds out whether every other keeper has done so, for these lines' devices, unless that is known.
  void look(Lines& lines);
  // Whether it was known as these lines' call began, and so before they loaded any hint.
  bool were_over(const Lines& lines);
  // Whether a device that gave those hints lacks a keeper that this process has seen on any roll.
  bool may_lack_a_keeper(const Hints& hints);
  // Forgets the keepers that are on none of these rolls.
  void note_keepers(std::span<const Head> others);

 private:
  Mutex mutex_;
  size_t over_after_ ABSL_GUARDED_BY(mutex_) = 1;  // so many changes. A pool's first device moves nothing
  Instant known_since_ ABSL_GUARDED_BY(mutex_){};
  std::set<Head> keepers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::cache
