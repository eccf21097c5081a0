// Evicting is paid for by progress: notices when victims have stopped lessening what a call lacks.
#pragma once

#include "core/base/units.h"

namespace tenure::worker {

class Progress {
 public:
  // `given` is the blocks of all the call's victims so far. Each time that this is true it allows twice as
  // many, since `evict` may rightly give a long row of victims that do not help.
  bool has_stalled(BlockCount want, BlockCount lack, BlockCount given) {
    const bool nearer = lack < least_lack_;
    if (!nearer && given - given_ < (2 * want + kSlack) << stalls_) return false;
    least_lack_ = lack;
    given_ = given;
    stalls_ += nearer ? 0 : 1;
    return !nearer;
  }

 private:
  static constexpr BlockCount kSlack = 8;  // the worker's other threads may have a few victims first

  BlockCount least_lack_ = UINT64_MAX;
  BlockCount given_ = 0;  // when that was
  unsigned stalls_ = 0;
};

}  // namespace tenure::worker
