// What a worker knows of how full one device is, and whether that is ground for refusing a claim.
//
// The last blocks of a device are dear to find, and those who race for them only slow each other. So a worker
// leaves them while others are at work there. One that is alone still gets every block.
#pragma once

#include "worker/port.h"

namespace tenure::worker {

struct Need {
  BlockCount blocks = 0;
  bool contiguous = false;
  Instant since;  // what was seen before this is no ground for refusing it
};

class FreeSpace {
 public:
  explicit FreeSpace(Port& port) : port_(port), room_{port.layout().blocks, port.layout().blocks, {}} {}

  // Loads the device's Room with the ranges, whose bytes it returns. Nothing, if the port is lost or the
  // device refuses.
  Task<std::optional<Reply>> look(std::vector<Range> ranges);
  // The worker is sending CASes that free this many blocks, or that claim them if it is negative.
  void count_own(int64_t blocks) { own_balance_ += blocks; }

  Instant looked_at() const { return looked_at_; }
  BlockCount free() const { return room_.free; }
  BlockCount unmarked() const { return room_.unmarked; }
  Duration round_trip() const { return round_trip_; }
  DeviceTime device_time() const {
    return DeviceTime(port_.runtime().now().time_since_epoch() + clock_lead_);
  }

  // Whether a claim would leave fewer than the last blocks unmarked.
  bool crowded(BlockCount blocks) const { return unmarked() < last_blocks_ + blocks; }
  // Whether it would leave under 1% free, marked or not. Competing workers then refuse instead of trying
  // twice.
  bool lean(BlockCount blocks = 0) const { return free() < port_.layout().blocks / 128 + blocks; }
  bool scarce(BlockCount blocks = 0) const { return crowded(blocks) && lean(blocks); }
  // How many blocks may yet be marked for later claims. The rest keep searches from meeting.
  BlockCount spare() const { return unmarked() - std::min(unmarked(), free() / 4 + most_last_blocks()); }
  // The 0.1% of a device that competing workers may be refused.
  BlockCount most_last_blocks() const { return port_.layout().blocks / 1024; }

  // Whether the last look came after the claim, and the worker has freed nothing since.
  bool is_current(const Need& need) const {
    return looked_at_ >= need.since && own_balance_ <= balance_seen_;
  }
  bool lacks(const Need& need) const {
    return looked_at_ >= need.since &&
           std::cmp_less(static_cast<int64_t>(free()) + own_balance_ - balance_seen_, need.blocks);
  }
  // Work from before the claim will not do: it may be the very release that made room for it.
  bool has_rival(const Need& need) const { return rival_seen_ >= need.since; }
  bool gives_way(const Need& need) const { return scarce(need.blocks) && has_rival(need); }

 private:
  Port& port_;
  Room room_;
  BlockCount last_blocks_ = 0;
  Instant looked_at_ = Instant::min();
  Instant rival_seen_ = Instant::min();  // another party was at work at this time or later
  int64_t own_balance_ = 0;
  int64_t balance_seen_ = 0;
  uint64_t looks_ = 0;
  Duration round_trip_ = Mark::kLongest / 8;  // the shortest
  Duration clock_lead_{};
};

}  // namespace tenure::worker
