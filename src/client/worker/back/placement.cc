#include "client/worker/back/placement.h"

#include <cmath>

#include "client/worker/back/fair_share.h"

namespace tenure::worker {

void Placement::follow(const Figures& fresh) {
  figures_ = fresh;
  const size_t place = raw(fresh.place);
  const BlockCount there = router_.held(place);
  // A victim that is renewed is not one again for long, so both halves of the part are freed as they come.
  const auto moved = static_cast<BlockCount>(std::ceil(2 * fresh.move * static_cast<double>(there)));
  free_or_own_ = there + fresh.free[place];
  keep_ = moved > 0 ? beyond(there, moved) : Figures::kNoShare;
}

bool Placement::has_place_for_run() const {
  return share_.is_fresh() && demand_.insists_on_run() && demand_.claim() <= kLargestUnplaced &&
         has_placed_claim();
}

// Nothing is given up for a claim until the managers have found that it could be granted. They have judged
// only the one that the record names.
BlockCount Placement::awaited() const {
  if (!has_placed_claim()) return 0;
  const BlockCount blocks = demand_.claim() > kLargestUnplaced ? (demand_.claim_waits() ? demand_.claim() : 0)
                                                               : (demand_.run_waits() ? demand_.run() : 0);
  return makes_room_in_share(demand_.kind() | WorkerRecord::kWaits, blocks, share_.limit().value_or(0))
             ? blocks
             : 0;
}

std::optional<size_t> Placement::gathers_on() const {
  const size_t place = raw(figures_.place);
  const bool gathers = figures_.free[place] < figures_.leave && DeviceSet(figures_.counted).count() > 1;
  return gathers ? std::optional(place) : std::nullopt;
}

BlockCount Placement::to_move(size_t device) const {
  return share_.is_fresh() && raw(figures_.place) == device ? beyond(router_.held(device), keep_) : 0;
}

bool Placement::has_placed_claim() const { return (figures_.placed >> raw(router_.grant().slot) & 1) != 0; }

// Whether a claim of that size must leave room for another, which is placed. A worker whose own was refused
// may well have settled for less.
bool Placement::gives_way(BlockCount blocks) const {
  return share_.is_fresh() && figures_.leave > 0 &&
         (!has_placed_claim() || (demand_.claim_waits() && blocks < figures_.leave));
}

// What it may still take on the placed device. Its own releases count, or one that evicts would go on doing
// so until the next figures.
int64_t Placement::spare() const {
  const size_t place = raw(figures_.place);
  const bool saw = router_.is_live(place) && search(place).looked_at() >= share_.figures_at();
  const BlockCount free = saw ? search(place).free() : beyond(free_or_own_, router_.held(place));
  return static_cast<int64_t>(free) - figures_.leave;
}

DeviceSet Placement::barred(BlockCount blocks) const {
  const bool bars = gives_way(blocks) && static_cast<int64_t>(blocks) > spare();
  return bars ? DeviceSet().set(raw(figures_.place)) : DeviceSet();
}

BlockCount Placement::free_for(size_t device, BlockCount blocks) const {
  const bool leaves = gives_way(blocks) && raw(figures_.place) == device;
  return beyond(search(device).free(), leaves ? figures_.leave : 0);
}

int64_t Placement::allowance(int64_t left, BlockCount blocks) const {
  if (blocks < awaited() && std::cmp_less(left, awaited())) return left - static_cast<int64_t>(awaited());
  if (left > 0 && has_place_for_run() && demand_.run_waits() && blocks < demand_.run())
    return static_cast<int64_t>(beyond(left, demand_.run()));
  if (left <= 0 || !gives_way(blocks)) return left;
  // Its smaller claims must not use up the share that its own placed claim waits for.
  if (has_placed_claim()) left = static_cast<int64_t>(beyond(left, demand_.claim()));
  const bool only_there = figures_.counted == uint64_t{1} << raw(figures_.place);
  return only_there ? std::min(left, std::max<int64_t>(spare(), 0)) : left;
}

}  // namespace tenure::worker
