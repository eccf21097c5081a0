#include "device/memory/leases.h"

#include <algorithm>

#include "core/protocol/lease.h"
#include "device/memory/sync.h"

namespace tenure::device {
namespace {

// Each incarnation has its own, or a host that keeps rebooting would never be swept.
uint64_t& lease_of(const Memory& memory, Owner owner) {
  auto& leases = memory.tokens(owner.head()).leases;
  return leases[owner.incarnation_bits() % leases.size()];
}

uint64_t lease_until(DeviceTime end, Owner owner) {
  return static_cast<uint64_t>(end.time_since_epoch() / 1ms) << 16 | owner.incarnation_bits();
}

bool runs(uint64_t lease, Owner owner, DeviceTime now) {
  return static_cast<uint16_t>(lease) == owner.incarnation_bits() && lease > lease_until(now, owner);
}

bool may_live(const Memory& memory, Owner holder) {
  return (get(memory.tokens(holder.head()).slots_that_may_live) >> raw(holder.slot()) & 1) != 0;
}

}  // namespace

void note_lease(const Memory& memory, const Call& call, const Range& range) {
  const Caller& caller = call.caller;
  if (caller.role != Role::kWorker || call.standing != Status::kOk) return;
  if (range.address != memory.layout().heads.at(raw(caller.head)) || range.length < sizeof(HeadRecord))
    return;
  const Owner owner = Owner::offeree(caller.head, caller.incarnation);
  raise_to(lease_of(memory, owner), lease_until(call.now + kSweepWaitsFor, owner));
}

void note_if_slot_may_live(const Memory& memory, Owner holder, bool may_live) {
  uint32_t& slots = memory.tokens(holder.head()).slots_that_may_live;
  const uint32_t bit = 1U << raw(holder.slot());
  put(slots, may_live ? get(slots) | bit : get(slots) & ~bit);
}

void keep_slots_lease(const Memory& memory, Owner holder) {
  if (may_live(memory, holder)) put(memory.tokens(holder.head()).slots_lease, get(lease_of(memory, holder)));
}

bool is_leased(const Memory& memory, Owner owner, DeviceTime now) {
  return runs(get(lease_of(memory, owner)), owner, now);
}

bool is_slot_leased(const Memory& memory, Owner holder, DeviceTime now) {
  return holder.state() == BlockState::kOwned && may_live(memory, holder) &&
         runs(get(memory.tokens(holder.head()).slots_lease), holder, now);
}

bool has_leases(const Memory& memory, Head head, DeviceTime now) {
  return std::ranges::any_of(memory.tokens(head).leases, [&](const uint64_t& lease) {
    return is_leased(memory, Owner::offeree(head, Incarnation{static_cast<uint16_t>(get(lease))}), now);
  });
}

}  // namespace tenure::device
