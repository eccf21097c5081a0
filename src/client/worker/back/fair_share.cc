#include "client/worker/back/fair_share.h"

#include <cmath>
#include <numeric>

namespace tenure::worker {
namespace {

constexpr BlockCount kFewFree = 32;  // the part of the pool
constexpr Duration kMemory = 5s;

}  // namespace

void FairShare::follow(const Figures& fresh, Instant until) {
  figures_ = fresh;
  until_ = until;
  remembered_until_ = until + kMemory;
  last_limit_ = limit();
  last_most_reserved_ = fresh.most_reserved;
  const BlockCount free = std::reduce(fresh.free.begin(), fresh.free.end(), BlockCount{});
  const BlockCount before = std::exchange(not_others_, free + held());
  others_take_the_last_ = few_are_free() && (others_take_the_last_ || not_others_ < before);
  const size_t place = raw(fresh.place);
  const BlockCount there = router_.held(place);
  // A victim that is renewed is not one again for long, so both halves of the part are freed as they come.
  const auto moved = static_cast<BlockCount>(std::ceil(2 * fresh.move * static_cast<double>(there)));
  free_or_own_ = there + fresh.free[place];
  keep_ = moved > 0 ? beyond(there, moved) : Figures::kNoShare;
}

void FairShare::remember_longer() {
  if (!had_figures_lately()) return;
  remembered_until_ = std::clamp(managed_at_ + kMemory, remembered_until_, until_ + kLongestLapse);
}

bool FairShare::is_contested() const {
  return recent_limit() || (others_take_the_last_ && figures() != nullptr && few_are_free());
}

// Its own releases since the figures count. If it has gained much more than was free, others have released.
bool FairShare::few_are_free() const {
  const auto [less, more] = std::minmax({not_others_, held()});
  return more - less < router_.capacity_of(router_.serving() & DeviceSet(figures_->counted)) / kFewFree;
}

std::optional<BlockCount> FairShare::limit() const {
  const uint32_t share = figures() ? figures_->shares[raw(router_.grant().slot)] : Figures::kNoShare;
  return share == Figures::kNoShare ? std::nullopt : std::optional<BlockCount>(share);
}

BlockCount FairShare::held_on(DeviceSet devices) const {
  BlockCount blocks = 0;
  for (const size_t device : members(router_.serving() & devices)) blocks += router_.held(device);
  return blocks;
}

BlockCount FairShare::held() const {
  return held_on(figures_ ? figures_->counted | figures_->marked : ~DeviceSet());
}

BlockCount FairShare::to_move(size_t device) const {
  return figures() && raw(figures_->place) == device ? beyond(router_.held(device), keep_) : 0;
}

bool FairShare::has_placed_claim() const { return (figures_->placed >> raw(router_.grant().slot) & 1) != 0; }

// Whether a claim of that size must leave room for another, which is placed. A worker whose own was refused
// may well have settled for less.
bool FairShare::gives_way(BlockCount blocks) const {
  return figures() && figures_->leave > 0 &&
         (!has_placed_claim() || (demand_.claim_waits() && blocks < figures_->leave));
}

// What it may still take on the placed device. Its own releases count, or one that evicts would go on doing
// so until the next figures.
int64_t FairShare::spare() const {
  const size_t place = raw(figures_->place);
  const bool saw = router_.is_live(place) && search(place).looked_at() >= figures_at();
  const BlockCount free = saw ? search(place).free() : beyond(free_or_own_, router_.held(place));
  return static_cast<int64_t>(free) - figures_->leave;
}

DeviceSet FairShare::barred(BlockCount blocks) const {
  const bool bars = gives_way(blocks) && static_cast<int64_t>(blocks) > spare();
  return bars ? DeviceSet().set(raw(figures_->place)) : DeviceSet();
}

BlockCount FairShare::free_for(size_t device, BlockCount blocks) const {
  const bool leaves = gives_way(blocks) && raw(figures_->place) == device;
  return beyond(search(device).free(), leaves ? figures_->leave : 0);
}

int64_t FairShare::bounded_allowance(BlockCount blocks) const {
  const std::optional<BlockCount> most = limit();
  int64_t left = most ? static_cast<int64_t>(*most) - static_cast<int64_t>(held()) : kNoLimit;
  if (left > 0 && has_place_for_run() && blocks < demand_.run())
    return static_cast<int64_t>(beyond(left, demand_.run()));
  if (left <= 0 || !gives_way(blocks)) return left;
  // Its smaller claims must not use up the share that its own placed claim waits for.
  if (has_placed_claim()) left = static_cast<int64_t>(beyond(left, demand_.claim()));
  const bool only_there = figures_->counted == uint64_t{1} << raw(figures_->place);
  return only_there ? std::min(left, std::max<int64_t>(spare(), 0)) : left;
}

}  // namespace tenure::worker
