#include "client/cache/relocation.h"

#include <spdlog/spdlog.h>

#include "client/library/grant_reader.h"
#include "core/base/bytes.h"

namespace tenure::cache {
namespace {

// A frozen block takes no values, so a full cache would evict in vain if many were.
constexpr BlockCount kMostAtOnce = 16;
constexpr BlockCount kMostFrozen = 128;  // one part in so many
constexpr Duration kCopyTimeout = 5s;
// In which a quota's parts move between devices, or other hosts make room.
constexpr Duration kRoomComesWithin = 2s;
constexpr size_t kEvictionsGrowBy = 4;
constexpr Duration kTryAgainAfter = 100ms;
// Or a device that is gone for good would keep a drain from ending.
constexpr Duration kLongestOutage = 30s;
// A claim passes over the device that it favours while that seems full or slow, and a device that has
// refused the keeper is asked again only after 2 s.
constexpr Duration kMisplacedForAtMost = 5s;

std::optional<Era> first_undrained(std::span<const Era> eras, const library::GrantReader::Devices& devices) {
  for (const Era era : eras) {
    if (devices.drains.contains(raw(era)) && !devices.drains.at(raw(era))) return era;
  }
  return std::nullopt;
}

}  // namespace

void Relocation::add(std::span<const BlockId> ids) {
  added_at_ = Instant::clock::now();
  if (waiting_.empty()) moved_at_ = added_at_;
  for (const BlockId id : ids) waiting_.push_back({id, holder_.permit(id)});
}

bool Relocation::step() {
  if (copying_.valid()) {
    if (copying_.wait_for(0s) == std::future_status::timeout) return true;
    holder_.set_usual_device(std::nullopt);
    finish(copying_.get());
  }
  if (waiting_.empty() && frozen_.empty()) return false;
  drop_undrained();
  const Instant now = Instant::clock::now();
  if (frozen_.empty() && now >= try_again_at_) {
    const BlockCount most = std::clamp<BlockCount>(store_.block_count() / kMostFrozen, 1, kMostAtOnce);
    for (; frozen_.size() < most && !waiting_.empty(); waiting_.pop_back()) {
      if (still_holds(waiting_.back()) && store_.freeze(waiting_.back().id))
        frozen_.push_back(std::move(waiting_.back()));
    }
  }
  std::erase_if(frozen_, [this](const Move& move) { return !still_holds(move); });
  const auto has_writers = [this](const Move& move) { return store_.has_writers(move.id); };
  if (!frozen_.empty() && std::ranges::none_of(frozen_, has_writers)) {
    // All to one device, so that the prompts which lay together still do.
    const std::vector<Era> eras = holder_.eras();
    const auto other =
        std::ranges::find_if(eras, [this](Era era) { return raw(era) != frozen_[0].from.era; });
    std::optional<Era> target =
        first_undrained(lender_.confinement(), library::GrantReader::survey(worker_, added_at_));
    if (!target && other != eras.end()) target = *other;
    holder_.set_usual_device(target);
    copying_ = std::async(copy, std::ref(worker_), std::exchange(frozen_, {}));
  }
  return true;
}

// On a thread of its own.
Relocation::Moves Relocation::copy(Worker& worker, Moves moves) {
  try {
    Bytes bytes(kBlockBytes);
    auto next = moves.begin();
    for (Result<Claim>& claim : worker.claim_many(std::vector<ClaimRequest>(moves.size()), kCopyTimeout)) {
      moves.front().failed |= !claim.ok() && claim.error().failure() == Failure::kUnavailable;
      if (!claim.ok() || claim.value().permit(0).era == next->from.era) continue;
      worker.load(next->from, 0, bytes, kCopyTimeout);
      claim.value().write(0, bytes, kCopyTimeout);
      next++->copy = std::move(claim.value());
    }
  } catch (const std::exception& error) {
    spdlog::info("cannot move a block: {}", error.what());
    moves.front().failed = true;
  }
  return moves;
}

// A shared value may lie only on a device that has the keeper on its roll.
void Relocation::keep_within_reach_of_deletes(Moves& moves) {
  const Standing standing = lender_.standing();
  const Instant now = Instant::clock::now();
  // Once it has waited in vain, the next blocks do not wait again.
  const bool may_do_better = now < moved_at_ + kMisplacedForAtMost && now > made_way_at_ + kRoomComesWithin;
  for (Move& move : moves) {
    if (!move.copy || !still_holds(move) || !store_.has_shared_values()) continue;
    const Era era{move.copy->permit(0).era};
    if (std::ranges::count(standing.enrolled, era) > 0) continue;
    if (std::ranges::count(standing.refusing, era) > 0 && !may_do_better) {
      store_.evict_shared_values_in(move.id);
      made_way_at_ = now;
    } else {
      move.copy.reset();
      moves.front().failed = true;
    }
  }
}

void Relocation::finish(Moves moves) {
  keep_within_reach_of_deletes(moves);
  const Instant now = Instant::clock::now();
  const bool found_room = moves.front().copy.has_value();
  if (std::exchange(moves.front().failed, false)) outage_at_ = now;
  for (Move& move : std::views::reverse(moves)) {
    if (!still_holds(move)) continue;
    std::optional<Claim> claim = std::exchange(move.copy, std::nullopt);
    if (store_.thaw(move.id) && claim) {
      store_.note_move(move.id, holder_.replace(move.id, std::move(*claim)));
    } else {
      waiting_.push_back(std::move(move));
    }
  }
  holder_.release_replaced();
  if (found_room) {
    moved_at_ = now;
    next_eviction_ = 1;
    return;
  }
  try_again_at_ = now + kTryAgainAfter;
  drop_undrained();
  // A claim is also refused while the device that has the room is silent.
  const Instant due = std::max({moved_at_, outage_at_, made_way_at_}) + kRoomComesWithin;
  const auto devices = library::GrantReader::survey(worker_, std::min(due, now));
  if (!devices.all_up) outage_at_ = now;
  const bool lacks_room = now > due && devices.all_up && devices.host_may_hold;
  if (devices.host_is_drained.value_or(false)) return;  // so its values go to other hosts
  if (lacks_room || now > moved_at_ + kLongestOutage) evict_coldest();
}

void Relocation::drop_undrained() {
  const auto devices = library::GrantReader::survey(worker_, added_at_);
  for (const auto& [era, drains] : devices.drains) {
    if (!drains) std::erase_if(waiting_, [ended = era](const Move& move) { return move.from.era == ended; });
  }
}

// A few at first, since under a quota that makes the room for all the rest, once a manager has moved it.
void Relocation::evict_coldest() {
  std::set<BlockId> ids;
  for (; ids.size() < next_eviction_ && !waiting_.empty(); waiting_.pop_front()) {
    if (still_holds(waiting_.front())) ids.insert(waiting_.front().id);
  }
  if (next_eviction_ == kEvictionsGrowBy) made_way_at_ = Instant::clock::now();
  next_eviction_ = waiting_.empty() ? 1 : kEvictionsGrowBy * next_eviction_;
  spdlog::info("giving back {} blocks, for which the other devices have no room", ids.size());
  store_.evict_blocks(std::vector(ids.begin(), ids.end()));
}

}  // namespace tenure::cache
