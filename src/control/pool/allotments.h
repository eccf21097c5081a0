// Turns a head's quota into the allotments that the devices enforce. A device knows only what the head holds
// there, so what it holds beyond its part of one device must come off its allotments of the others.
//
// Allotments rise only in a round, which anyone with the managers' key may run, and abandon at any point:
//  1. Lower: CAS the allotment on every device, to no more than it was. That voids every earlier round's
//  step 3.
//  2. Count: read the holdings, which from now on cannot grow past the lowered allotments.
//  3. Open: CAS each allotment from its value of step 1 to what the quota leaves.
// A round for an outdated quota or list of devices fails step 1 if a newer round came first: it expects the
// allotments that it read along with that policy.
#pragma once

#include "control/pool/replicas.h"

namespace tenure::control {

// A claim or a hand-over that a device has refused for its allotment of a head's quota.
struct QuotaWant {
  BlockCount blocks = 0;
  std::optional<size_t> device;  // where the hand-over or the run lies
  auto operator<=>(const QuotaWant&) const = default;
};
using QuotaWants = std::multimap<Head, QuotaWant>;  // each head's in the order in which they are served

// An operator has no worker's record, so an add leaves its want on the device, and every round serves it from
// there. It is a hint, which another head's may replace.
struct AddWant {
  enum class Lack : uint16_t { kPartOfQuota, kRoom, kRun };

  bool stands_at(DeviceTime now) const { return now < until && until <= now + kLasts; }

  DeviceTime until{};
  // For a part: what the head holds there once it has the extent, which thus ends the want. Otherwise its
  // size.
  uint32_t total = 0;
  Head head{};
  Lack lack{};

  using Table = std::array<AddWant, 8>;  // the last words of ControlHeader::managers
  static constexpr Duration kLasts = 10s;
  static constexpr Duration kLackLasts = 1s;  // of room or a run: the add says so again while it waits
  static size_t offset_of(Head head) {        // in the header
    constexpr size_t kEnd = offsetof(ControlHeader, managers) + sizeof(ControlHeader::managers);
    return kEnd - sizeof(Table) + raw(head) % std::tuple_size_v<Table> * sizeof(AddWant);
  }
};
static_assert(sizeof(ManagersBoard) + sizeof(AddWant::Table) <= sizeof(ControlHeader::managers));

// One head on one device.
struct Stake {
  BlockCount part = 0;  // of the quota: the most that its allotment may be
  BlockCount held = 0;
  BlockCount free = 0;  // on the device, if the head is attached there
  BlockCount kept = 0;  // an allotment that is in force meanwhile, so the head may be filling it
};

// Allotments, none above its part, under which no grant takes the total past `quota`. If room is short, it
// goes first to the device that could grant the largest claim.
std::vector<BlockCount> allotments_within(BlockCount quota, std::span<const Stake> stakes);

// The heads whose allotments are not what the quota and the holdings call for. `copies` are from settle().
std::vector<Head> allotments_due(const Replicas& replicas, const Policy& policy,
                                 const std::vector<Replica>& copies, const QuotaWants& wants = {});

// One round. True: it ended for all `heads`, and if every device serves, their quotas hold from now on.
// The references must outlive the task.
Task<bool> allot(const Replicas& replicas, const Policy& policy, const std::vector<Replica>& copies,
                 std::vector<Head> heads, QuotaWants wants = {});

}  // namespace tenure::control
