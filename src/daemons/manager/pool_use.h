// What a manager knows of the pool's use in one round.
#pragma once

#include <bitset>
#include <numeric>
#include <optional>
#include <vector>

#include "control/pool/fair_level.h"
#include "core/protocol/large_claims.h"

namespace tenure::manager {

inline constexpr BlockCount kShortDivisor =
    10;  // room is short while less than this part of the pool is free

// Many devices can have the room of more claims than this in such crumbs. To gather it claim by claim would
// keep a newcomer from its share.
inline constexpr BlockCount kMostGathered = 3;
// A firm worker is asked for this part of its blocks at a time. Its own blocks hold the level down, so the
// plain level would empty it as soon as it paid again.
inline constexpr BlockCount kGentleDivisor = 16;

struct DeviceUse {
  bool counted = false;  // it grants claims, or did until it lately fell silent
  bool answers = false;
  BlockCount capacity = 0;
  BlockCount free = 0;      // or about to be swept
  BlockCount unswept = 0;   // of those
  BlockCount yielding = 0;  // held by workers that are not firm: an estimate
  BlockCount firm = 0;      // likewise. Both are older than `free`
  BlockCount cleared = 0;   // of the free ones: kept for a run
};

inline constexpr Slot kSlotOfAdds{kMaxSlots};  // an add that lacks room is one more worker, with no record

struct WorkerUse {
  Slot slot{};
  bool recorded = false;  // if not, it is firm at the devices' counts, and gets no share
  WorkerRecord record;
  BlockCount draining = 0;  // what it holds on devices that drain, if its host has a quota
};

// A live host.
struct HostUse {
  BlockCount owned() const { return std::reduce(held_on.begin(), held_on.end()); }
  BlockCount recorded() const {
    BlockCount blocks = 0;
    for (const WorkerUse& worker : workers) blocks += worker.record.held;
    return blocks;
  }

  Head head{};
  uint32_t weight = 1;
  std::optional<BlockCount> quota;  // less what it has given, or holds on devices that are not counted
  BlockCount offered = 0;           // to it
  bool refused = false;             // within the last second
  std::vector<WorkerUse> workers;
  std::bitset<kMaxDevices> lacks;  // the devices to which it is not attached
  std::array<BlockCount, kMaxDevices> held_on{};
  std::bitset<kMaxDevices> drains{};  // the devices that its workers' `draining` is of
  BlockCount given = 0;               // and not yet accepted
  BlockCount uncounted = 0;           // what it holds on devices that are not counted
};

struct PoolUse {
  std::vector<DeviceUse> devices;
  std::vector<HostUse> hosts;
};

// Within a host, caches yield to all, and workers that give back yield to those that cannot.
inline control::Appetite appetite_of(const WorkerRecord& record) {
  const uint32_t weight = record.has(WorkerRecord::kCache)                             ? 1
                          : record.has(WorkerRecord::kEvicts | WorkerRecord::kListens) ? 1 << 10
                                                                                       : 1 << 20;
  return {BlockCount{record.held} + record.want + record.claim, weight,
          record.has(WorkerRecord::kFirm) ? record.held : 0};
}

inline bool claim_recurs(const WorkerRecord& record) {
  return record.claim > 0 &&
         (record.claim <= kLargestUnplaced || record.has(WorkerRecord::kWaits | WorkerRecord::kAgain));
}

// Sums over a host's workers, or over the pool's.
struct Tally {
  BlockCount held = 0;
  BlockCount firm = 0;
  BlockCount demand = 0;
  BlockCount drawn = 0;
  unsigned drawing = 0;  // the reserves that say how much
  unsigned busy = 0;
  unsigned growing = 0;
  unsigned pressed = 0;
  unsigned pressing = 0;  // pressed, and claiming right now
  unsigned steady = 0;
  unsigned waiting = 0;
  unsigned reserves = 0;
  unsigned in_default = 0;
  unsigned flags = 0;
  bool owed_room = false;  // to a pressed worker that is below its share

  void add(const WorkerRecord& record) {
    const control::Appetite appetite = appetite_of(record);
    held += record.held;
    firm += appetite.firm;
    demand += appetite.most;
    drawn += record.drawn();
    drawing += record.drawn() > 0 ? 1 : 0;
    busy += record.want + record.claim > 0 ? 1 : 0;
    growing += record.want > 1 && record.has(WorkerRecord::kActive | WorkerRecord::kWaits) ? 1 : 0;
    pressed += record.has(WorkerRecord::kPressed) ? 1 : 0;
    pressing += record.has(WorkerRecord::kPressed) && record.has(WorkerRecord::kActive | WorkerRecord::kWaits)
                    ? 1
                    : 0;
    steady += record.has(WorkerRecord::kSteady) ? 1 : 0;
    waiting += record.has(WorkerRecord::kWaits) ? 1 : 0;
    reserves += record.has(WorkerRecord::kReserves) ? 1 : 0;
    in_default +=
        record.has(WorkerRecord::kFirm) && record.has(WorkerRecord::kEvicts | WorkerRecord::kListens) ? 1 : 0;
    flags |= record.flags;
  }
};

// The pool, as it was last divided among the hosts.
struct Division {
  BlockCount even_share(size_t host) const {
    return (capacity - waste) * pool.hosts[host].weight / std::max<uint64_t>(weights, 1);
  }
  bool is_modest(size_t host) const { return hosts[host].held < even_share(host); }
  // What is free on devices that have too little for such a claim, besides the waste.
  BlockCount crumbs_for(BlockCount claim) const {
    BlockCount crumbs = 0;
    for (const BlockCount each : free_on) crumbs += each < claim ? each : 0;
    return beyond(crumbs, waste);
  }

  PoolUse pool;
  BlockCount capacity = 0;
  BlockCount reachable = 0;                     // of that
  std::array<uint32_t, kMaxDevices> free_on{};  // that each device could grant
  BlockCount free = 0;                          // their sum
  BlockCount waste = 0;                         // free, but in no share
  std::vector<Tally> hosts{};
  std::vector<BlockCount> shares{};  // of the hosts
  uint64_t weights = 0;              // of those that hold or want anything
};

}  // namespace tenure::manager
