// What a worker knows of how full one device is, and whether that is ground for refusing a claim.
//
// The last blocks of a device are dear to find, and those who race for them only slow each other. So a worker
// leaves them while others are at work there. One that is alone still gets every block.
#pragma once

#include "client/worker/device_session.h"

namespace tenure::worker {

struct Need {
  BlockCount blocks = 0;
  bool contiguous = false;
  Instant since;  // what was seen before this is no ground for refusing it
};

class FreeSpace {
 public:
  explicit FreeSpace(DeviceSession& session)
      : session_(session), room_{session.layout().blocks, session.layout().blocks, {}} {}

  // Loads the device's Room with the ranges, whose bytes it returns. Nothing, if the session is lost or the
  // device refuses.
  Task<std::optional<Reply>> look(std::vector<Range> ranges);
  // The worker's own CASes: claims as they are sent, and releases as they are queued and as they are
  // answered.
  void count_claim(BlockCount blocks) { claimed_ += blocks; }
  void count_release(BlockCount blocks) { released_ += blocks; }
  void count_freed(BlockCount blocks) { freed_ += blocks; }

  Instant looked_at() const { return looked_at_; }
  BlockCount free() const { return room_.free; }
  BlockCount unmarked() const { return room_.unmarked; }
  Duration round_trip() const { return latest_trip_; }
  DeviceTime device_time() const {
    return DeviceTime(session_.runtime().now().time_since_epoch() + clock_lead_);
  }

  // Whether a claim would leave fewer than the last blocks unmarked.
  bool crowded(BlockCount blocks) const { return unmarked() < last_blocks_ + blocks; }
  // Whether it would leave under 1% free, marked or not. Competing workers then refuse instead of trying
  // twice.
  bool lean(BlockCount blocks = 0) const { return free() < session_.layout().blocks / 128 + blocks; }
  bool scarce(BlockCount blocks = 0) const { return crowded(blocks) && lean(blocks); }
  // How many blocks may yet be marked for later claims. The rest keep searches from meeting.
  BlockCount spare() const { return unmarked() - std::min(unmarked(), free() / 4 + most_last_blocks()); }
  // The 0.1% of a device that competing workers may be refused.
  BlockCount most_last_blocks() const { return session_.layout().blocks / 1024; }

  // Whether the last look came after the claim, and shows at least the room that there is about to be.
  bool is_current(const Need& need) const { return looked_at_ >= need.since && gained() <= spent(); }
  bool lacks(const Need& need) const {
    return looked_at_ >= need.since && free() + gained() < spent() + need.blocks;
  }
  // Work from before the claim does not show a rival, since it may be the very release that made room for the
  // claim.
  bool has_rival(const Need& need);

 private:
  // What the last look did not show of the worker's own releases and claims.
  BlockCount gained() const { return released_ - freed_seen_; }
  BlockCount spent() const { return claimed_ - claimed_seen_; }

  DeviceSession& session_;
  Room room_;
  BlockCount last_blocks_ = 0;
  Instant looked_at_ = Instant::min();
  Instant rival_seen_ = Instant::min();       // another party was at work at this time or later
  Instant contested_until_ = Instant::min();  // a rival has lately been at work during one of our claims
  BlockCount claimed_ = 0, released_ = 0, freed_ = 0;
  BlockCount claimed_seen_ = 0, freed_seen_ = 0;
  uint64_t looks_ = 0;
  Duration quick_trip_ = Mark::kLongest / 8;  // of the quickest recent looks
  Duration latest_trip_{};
  Duration clock_lead_{};
};

}  // namespace tenure::worker
