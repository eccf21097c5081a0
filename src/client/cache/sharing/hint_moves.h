// When a device joins or leaves, hints belong elsewhere, and each host hears of that by itself. So a keeper
// that has published all of its hints for a set of devices says so, by one more hint.
#pragma once

#include "client/cache/sharing/lines.h"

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

 private:
  Mutex mutex_;
  size_t over_after_ ABSL_GUARDED_BY(mutex_) = 1;  // so many changes. A pool's first device moves nothing
  Instant known_since_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace tenure::cache
