// What a worker knows of how full one device is, and whether that is ground for refusing a claim.
//
// The last blocks of a device are dear to find, and those who race for them only slow each other. So a worker
// leaves them while others are at work there. One that is alone still gets every block.
#pragma once

#include "protocol/summaries.h"

namespace tenure::worker {

struct Need {
  BlockCount blocks = 0;
  bool contiguous = false;
  Instant since;  // what was seen before this is no ground for refusing it
};

class FreeSpace {
 public:
  explicit FreeSpace(BlockCount blocks)
      : fewest_last_(blocks / kLastBlocksDivisor), free_(blocks), unmarked_(blocks) {}

  struct Look {
    Instant sent;
    int64_t own_balance = 0;
  };
  Look begin_look(Instant now) const { return {now, own_balance_}; }
  void end_look(const Look& look, const Room& room, Instant now, uint64_t chance) {
    last_blocks_ = fewest_last_ + chance % (fewest_last_ + 1);
    look_ = look;
    free_ = room.free;
    unmarked_ = room.unmarked;
    round_trip_ = std::min(round_trip_, now - look.sent);
    // A change that came before the claim was answered before it too, so it is a whole round trip old.
    rival_seen_ = look.sent - room.quiet + (++looks_ > kLooksToTime ? round_trip_ / 2 : 0s);
  }
  // The worker is sending CASes that free this many blocks, or that claim them if it is negative.
  void count_own(int64_t blocks) { own_balance_ += blocks; }

  Instant looked_at() const { return look_.sent; }
  BlockCount free() const { return free_; }
  BlockCount unmarked() const { return unmarked_; }
  // How many of the unmarked blocks are not needed to keep searches from meeting.
  BlockCount spare() const { return unmarked_ - std::min(unmarked_, free_ / 4 + 2 * fewest_last_); }
  Duration round_trip() const { return round_trip_; }
  bool crowded(BlockCount blocks, BlockCount times = 1) const {
    return unmarked_ < times * last_blocks_ + blocks;
  }
  // Whether a claim would leave less than `times` the last blocks. Marked ones count once they are nearly 1%.
  bool scarce(BlockCount blocks = 0, BlockCount times = 1) const {
    return unmarked_ < times * last_blocks_ + blocks && free_ < 16 * fewest_last_ + blocks;
  }

  bool is_current(const Need& need) const {
    return look_.sent >= need.since && own_balance_ <= look_.own_balance;
  }
  bool lacks(const Need& need) const {
    const int64_t left = static_cast<int64_t>(free_) + own_balance_ - look_.own_balance;
    return look_.sent >= need.since && left < static_cast<int64_t>(need.blocks);
  }
  // A change from before the claim will not do: it may be the very release that made room for it.
  bool gives_way(const Need& need) const { return scarce(need.blocks) && rival_seen_ >= need.since; }

 private:
  // Half of the 0.1% of a pool that competing workers may be refused. The rest is slack between devices.
  static constexpr BlockCount kLastBlocksDivisor = 2048;
  // The first looks may all be slow.
  static constexpr uint64_t kLooksToTime = 16;

  const BlockCount fewest_last_;
  BlockCount last_blocks_ = 0;
  BlockCount free_;
  BlockCount unmarked_;
  int64_t own_balance_ = 0;
  Duration round_trip_ = Mark::kLongest / 8;  // the shortest
  uint64_t looks_ = 0;
  Look look_{Instant::min()};
  Instant rival_seen_ = Instant::min();  // another party claimed or released at this time or later
};

}  // namespace tenure::worker
