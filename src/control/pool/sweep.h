// The one sweep: CAS to free from the words of whatever is fenced. Anyone live may run it, twice, at once.
// The guard judges each CAS, so a sweeper that is wrong or late can waste time but never take a live block.
// The device finds those words, and each step that a sweeper asks for frees the next of them. So a sweep
// needs little of the link, and more sweepers add no reads.
#pragma once

#include <bitset>
#include <set>

#include "control/pool/read.h"

namespace tenure::control {

struct Swept {
  Status status = Status::kOk;  // kOk: the device's own count says that nothing is left
  BlockCount freed = 0;         // by this sweeper
  uint64_t loads = 0;           // of the device's list: one in each step
};

// Whether there are blocks to free or a watershed to raise.
inline bool needs_sweep(const HeadRecord& record) {
  if (record.tenancy.standing() == Standing::kFencing) {
    return false;  // its count includes what is not yet fenced
  }
  return record.stale != 0 || record.swept < record.tenancy.fenced_through();
}

// Until nothing is left of the incarnations that `heads` shows as fenced. It raises their watersheds.
// kUnswept: it has found nothing to free for a while, as when another sweeper has been given the rest.
Task<Swept> sweep_heads(Channel& channel, const Layout& layout, Heads heads);

// The same for fenced slots of the channel's own incarnation.
Task<Swept> sweep_slots(Channel& channel, const Layout& layout, std::bitset<kMaxSlots> slots);

// The same for live incarnations whose slots are all fenced.
Task<Swept> sweep_workers(Channel& channel, const Layout& layout, std::set<Head> heads);

}  // namespace tenure::control
