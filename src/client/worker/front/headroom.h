// Memory that the process sets aside for its workers, since a step of theirs cannot be undone halfway.
//
// A call is refused unless the headroom covers it. After that, an `operator new` of the worker's that fails
// is given some of the headroom and tried again, by a std::new_handler. See journal/headroom.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <new>

#include "core/base/units.h"

namespace tenure::worker {

// Any thread may call these. The first two are false if the process cannot get the memory.
bool keep_headroom_for_calls(size_t calls);
bool keep_headroom_for_blocks(BlockCount blocks);
// For a call that lets go, which may use what others have kept. Throws std::bad_alloc if too little is left.
void need_some_headroom();
// Makes it worth trying again to get memory: frees some of the headroom, or if none is left, waits a moment.
void await_memory();

// Says what a failed `operator new` does on this thread, for as long as this lives.
class OnShortage {
 public:
  enum Rule : uint8_t {
    kThrow,  // or whatever the program's own handler does
    kSpend,  // the same, once the headroom is used up
    kRetry,  // with await_memory(), for ever
  };

  explicit OnShortage(Rule rule);
  OnShortage(const OnShortage&) = delete;
  OnShortage& operator=(const OnShortage&) = delete;
  ~OnShortage() { current_ = outer_; }

  Rule outer() const { return outer_; }

 private:
  Rule& current_;
  const Rule outer_;
};

// Runs `allocate`, which must change nothing if it throws. A hot path pays for the rule only once it fails.
template <typename Allocate>
auto surely(Allocate allocate) {
  try {
    return allocate();
  } catch (const std::bad_alloc&) {
    const OnShortage rule(OnShortage::kRetry);
    return allocate();
  }
}

}  // namespace tenure::worker
