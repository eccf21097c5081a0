// What a worker knows of one device's count of free blocks, and whether that is ground for refusing a claim.
//
// The last blocks of a device are dear to find, and those who race for them only slow each other. So a worker
// gives way if others are at work there. One that is alone still gets every block.
#pragma once

#include "base/units.h"

namespace tenure::worker {

struct Need {
  BlockCount blocks = 0;
  Instant since;          // what was seen before this is no ground for refusing it
  bool gave_way = false;  // on another device
};

class Gauge {
 public:
  explicit Gauge(BlockCount blocks) : blocks_(blocks), free_(blocks) {}

  // A read of the count, with what the worker itself has sent since the one before.
  struct Look {
    Instant sent;
    BlockCount claimed = 0;
    BlockCount released = 0;
    bool resent = false;  // so that its own later CASes may have overtaken it
  };
  Look begin_look(Instant now);
  // REQUIRES: looks end in the order in which they began.
  void end_look(const Look& look, BlockCount free);
  // To be told as the CASes are sent.
  void count_own_claim(BlockCount blocks) { next_.claimed += blocks; }
  void count_own_release(BlockCount blocks) { next_.released += blocks; }

  BlockCount free() const { return free_; }
  double free_share() const { return static_cast<double>(free_) / static_cast<double>(blocks_); }
  bool lean() const;    // so full that a home lasts for a claim or two
  bool scarce() const;  // so full that it may give way
  // Whether others claimed or released between the last two looks.
  bool rivals_active() const { return calm_looks_ == 0; }
  // Whether it should look at the count again, and not search.
  bool wary() const;

  // Too few are free for this claim, after `ahead` for those that came before it.
  bool lacks(const Need& need, BlockCount ahead = 0) const;
  bool gives_way(const Need& need) const;

 private:
  const BlockCount blocks_;
  BlockCount free_;
  Look next_;
  Instant looked_ = Instant::min();
  Instant rivalry_ = Instant::min();  // others were at work after this
  uint64_t calm_looks_ = 0;
};

}  // namespace tenure::worker
