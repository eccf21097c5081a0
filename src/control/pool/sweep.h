// The one sweep: CAS to free from the words of whatever is fenced. Anyone live may run it, twice, at once.
// The guard judges each CAS, so a sweeper that is wrong or late can waste time but never take a live block.
#pragma once

#include <bitset>

#include "control/pool/read.h"

namespace tenure::control {

struct Swept {
  Status status = Status::kOk;  // kOk: the device's own count says that nothing is left
  BlockCount freed = 0;         // by this sweeper
  uint64_t segments_read = 0;
};

// Sweepers that run at once should begin at different parts of the table.
struct Start {
  double skipped = 0;  // in [0, 1), of the table in the order that it is read
  bool downward = false;
};
inline Start random_start(Runtime& runtime) { return {static_cast<double>(runtime.random() % 1024) / 1024}; }
// Each two set out towards each other, so that the faster does more and nothing is read twice.
inline Start start_of(unsigned sweeper, unsigned sweepers) {
  const bool downward = sweeper % 2 == 1;
  return {static_cast<double>(downward ? sweepers - 1 - sweeper : sweeper) / sweepers, downward};
}

// Whether there are blocks to free or a sweep mark to raise.
inline bool needs_sweep(const HeadRecord& record) {
  if (record.tenancy.standing() == Standing::kFencing) {
    return false;  // its count includes what is not yet fenced
  }
  return record.stale != 0 || record.swept < record.tenancy.fenced_through();
}

// One pass for every incarnation that `heads` shows as fenced. It raises their marks.
// kUnswept: something that was fenced later is still there.
Task<Swept> sweep_heads(Channel& channel, const Layout& layout, Heads heads, Start start);

// One pass for fenced slots of the channel's own incarnation.
Task<Swept> sweep_slots(Channel& channel, const Layout& layout, std::bitset<kMaxSlots> slots, Start start);

}  // namespace tenure::control
