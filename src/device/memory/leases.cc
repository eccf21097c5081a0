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

}  // namespace

void note_lease(const Memory& memory, const Call& call, const Range& range) {
  const Caller& caller = call.caller;
  if (caller.role != Role::kWorker || call.standing != Status::kOk) return;
  if (range.address != memory.layout().heads.at(raw(caller.head)) || range.length < sizeof(HeadRecord))
    return;
  const Owner owner = Owner::offeree(caller.head, caller.incarnation);
  raise_to(lease_of(memory, owner), lease_until(call.now + kSweepWaitsFor, owner));
}

bool is_leased(const Memory& memory, Owner owner, DeviceTime now) {
  const uint64_t lease = get(lease_of(memory, owner));
  return static_cast<uint16_t>(lease) == owner.incarnation_bits() && lease > lease_until(now, owner);
}

bool has_leases(const Memory& memory, Head head, DeviceTime now) {
  return std::ranges::any_of(memory.tokens(head).leases, [&](const uint64_t& lease) {
    return is_leased(memory, Owner::offeree(head, Incarnation{static_cast<uint16_t>(get(lease))}), now);
  });
}

}  // namespace tenure::device
