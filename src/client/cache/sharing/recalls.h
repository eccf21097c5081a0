// No other host may read a value once its delete or clear has succeeded, not even with a pass that it got
// before. So whoever has erased values asks the keeper's lender, through the index, to end their letters.
//
// The lender sets `lends` before it looks a value up, and an eraser reads that after it has erased. So one of
// the two sees the other.
#pragma once

#include "client/cache/index.h"

namespace tenure::cache {

// Returns the number that has_recalled() takes.
inline uint32_t want_recalls(const Index& index) { return ++index.header().recalls.wanted; }

inline bool has_recalled(const Index& index, uint32_t number) {
  const Recalls& recalls = index.header().recalls;
  return recalls.lends == 0 || static_cast<int32_t>(recalls.done - number) >= 0;
}

// For the values that have been erased so far. False if a letter may still enclose one.
inline bool await_recalls(const Index& index, Duration patience,
                          const std::function<bool()>& keeper_is_gone) {
  bool is_done = false;
  poll_until(patience, 200us, [&, number = want_recalls(index)] {
    return is_done = has_recalled(index, number) || keeper_is_gone();
  });
  return is_done;
}

}  // namespace tenure::cache
