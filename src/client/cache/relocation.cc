#include "client/cache/relocation.h"

#include <sodium.h>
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
// The room under a quota is used once in each round of the managers. So one part in so many of the blocks
// makes way for the rest, which then take as many rounds.
constexpr size_t kRoundsAtQuota = 32;
constexpr Duration kLongestRefusal = 1s;
constexpr Duration kTargetPatience = 1s;
constexpr Duration kSurveyPatience = 250ms;  // for which the keeper serves nobody
constexpr Duration kTryAgainAfter = 100ms;
// What is left of a quota may be of no use, as when only full devices could have it.
constexpr Duration kQuotaMovesWithin = 30s;
// A claim passes over the device that it favours while that seems full or slow, and a device that has
// refused the keeper is asked again only after 2 s.
constexpr Duration kMisplacedForAtMost = 5s;

// A claim passes over a device that is a few milliseconds late, so those that did are made once more.
std::vector<Result<Claim>> claim_on(Worker& worker, std::optional<Era> target, size_t count) {
  const auto claim = [&worker](size_t blocks) {
    return worker.claim_many(std::vector<ClaimRequest>(blocks), kCopyTimeout);
  };
  std::vector<Result<Claim>> claims = claim(count);
  for (Result<Claim>& first : claims) {
    if (!target || !first.ok() || first.value().permit(0).era == raw(*target)) continue;
    if (!library::GrantReader::await_device(worker, raw(*target), kTargetPatience)) break;
    Result<Claim> second = std::move(claim(1)[0]);
    if (!second.ok() || second.value().permit(0).era != raw(*target)) break;
    first = std::move(second);
  }
  return claims;
}

}  // namespace

void Relocation::add(std::span<const BlockId> ids, std::span<const uint64_t> asked) {
  // No block is asked for twice.
  if (copying_.valid()) asked_while_copying_.insert(asked.begin(), asked.end());
  holder_.release_spares();
  added_at_ = Instant::clock::now();
  if (waiting_.empty() && frozen_.empty() && !copying_.valid()) {
    moved_at_ = tried_at_ = added_at_;
    refused_for_ = 0s;
    next_eviction_ = 1;
    has_yielded_ = false;
  }
  for (const BlockId id : ids) waiting_.push_back({id, holder_.permit(id)});
}

bool Relocation::step() {
  if (holder_.has_replaced()) holder_.release_replaced(store_.lent_blocks());
  if (copying_.valid()) {
    if (copying_.wait_for(0s) == std::future_status::timeout) return true;
    holder_.set_usual_device(std::nullopt);
    finish(copying_.get());
    asked_while_copying_.clear();
  }
  if (waiting_.empty() && frozen_.empty()) return holder_.has_replaced();
  drop_undrained();
  const Instant now = Instant::clock::now();
  if (frozen_.empty() && lender_.inherits()) {
    // A drained host may need each block that it frees for its next values.
    has_yielded_ = true;
    moved_at_ = tried_at_ = now;
    refused_for_ = 0s;
  } else if (frozen_.empty() && now >= try_again_at_) {
    const BlockCount most = std::clamp<BlockCount>(store_.block_count() / kMostFrozen, 1, kMostAtOnce);
    for (; frozen_.size() < most && !waiting_.empty(); waiting_.pop_back()) {
      if (still_holds(waiting_.back()) && store_.freeze(waiting_.back().id))
        frozen_.push_back(std::move(waiting_.back()));
    }
  }
  std::erase_if(frozen_, [this](const Move& move) { return !still_holds(move); });
  const auto has_writers = [this](const Move& move) { return store_.has_writers(move.id); };
  if (!frozen_.empty() && std::ranges::none_of(frozen_, has_writers)) {
    const std::optional<Era> target = choose_target();
    holder_.set_usual_device(target);
    copying_ = std::async(copy, std::ref(worker_), std::exchange(frozen_, {}), target);
  }
  return true;
}

// All to one device, so that the prompts which lay together still do.
std::optional<Era> Relocation::choose_target() const {
  const auto devices =
      library::GrantReader::survey(worker_, std::max(added_at_, Instant::clock::now() - kRoomComesWithin));
  std::vector<Era> eras = lender_.confinement();
  std::ranges::copy(holder_.eras(), std::back_inserter(eras));
  for (const Era era : eras) {
    const auto found = devices.drains.find(raw(era));
    if (found != devices.drains.end() ? !found->second : devices.all_up && raw(era) != frozen_[0].from.era)
      return era;
  }
  return std::nullopt;
}

// On a thread of its own.
Relocation::Moves Relocation::copy(Worker& worker, Moves moves, std::optional<Era> target) {
  try {
    Bytes bytes(kBlockBytes);
    auto next = moves.begin();
    for (Result<Claim>& claim : claim_on(worker, target, moves.size())) {
      moves.front().failed |= !claim.ok() && claim.error().failure() == Failure::kUnavailable;
      moves.front().met_quota |= !claim.ok() && claim.error().failure() == Failure::kQuota;
      if (!claim.ok() || claim.value().permit(0).era == next->from.era) continue;
      worker.load(next->from, 0, bytes, kCopyTimeout);
      claim.value().write(0, bytes, kCopyTimeout);
      next++->copy = std::move(claim.value());
    }
  } catch (const Refused&) {
    // The device has no memory left, which is a lack of room.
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
      report({move.id}, &DrainReport::Dropped::out_of_reach, true);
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
  const bool failed = std::exchange(moves.front().failed, false);
  const bool met_quota = std::exchange(moves.front().met_quota, false);
  for (Move& move : std::views::reverse(moves)) {
    if (!still_holds(move)) continue;
    std::optional<Claim> claim = std::exchange(move.copy, std::nullopt);
    if (store_.thaw(move.id) && claim && !asked_while_copying_.contains(claim->permit(0).block)) {
      store_.note_move(move.id, holder_.replace(move.id, std::move(*claim)));
    } else {
      waiting_.push_back(std::move(move));
    }
  }
  if (!found_room) return judge_failure(failed, met_quota);
  moved_at_ = tried_at_ = now;
  refused_for_ = 0s;
  next_eviction_ = 1;
}

// Only a lack of room costs values. A busy or silent device, or absent managers, cost time.
void Relocation::judge_failure(bool failed, bool met_quota) {
  const Instant now = Instant::clock::now();
  const Instant before = std::exchange(tried_at_, now);
  // Soon at first, since under a quota the room is that of the block which has just moved.
  try_again_at_ = now + std::min((now - moved_at_) / 2, kTryAgainAfter);
  drop_undrained();
  const auto devices =
      library::GrantReader::survey(worker_, std::max(before, now - kCopyTimeout) - kLongestRefusal);
  // While the drained device itself is silent, no eviction would end its drain.
  if (waiting_.empty() || !devices.drains.contains(waiting_.front().from.era)) return;
  if (devices.host_is_drained.value_or(false)) return;  // so its values go to other hosts
  const bool awaits_managers = met_quota && devices.quota_left > 0;
  if (failed || !devices.all_up || devices.lacks_one || holder_.has_replaced() ||
      (met_quota && devices.quota_is_stuck)) {
    refused_for_ = 0s;
    return;
  }
  refused_for_ += std::min(now - before, kLongestRefusal);
  if (!devices.host_may_hold || refused_for_ <= (awaits_managers ? kQuotaMovesWithin : kRoomComesWithin))
    return;
  // Only once, since others may take the room that this makes.
  if (!met_quota && std::exchange(has_yielded_, false) && evict_colder_elsewhere(devices.drains)) return;
  const bool is_at_quota = met_quota && !awaits_managers;
  if (is_at_quota || next_eviction_ == kEvictionsGrowBy) refused_for_ = 0s;
  evict_coldest(is_at_quota ? (waiting_.size() - 1) / kRoundsAtQuota + 1 : next_eviction_);
}

void Relocation::drop_undrained() {
  const auto devices = library::GrantReader::survey(worker_, added_at_);
  for (const auto& [era, drains] : devices.drains) {
    if (!drains) std::erase_if(waiting_, [ended = era](const Move& move) { return move.from.era == ended; });
  }
}

void Relocation::report(const std::set<BlockId>& ids, Cause cause, bool only_shared) {
  const uint64_t count = store_.count_values([&](const IndexEntry& entry) {
    return (!only_shared || is_shared(entry.space)) && store_.has_piece_in(entry, ids);
  });
  reporter_.change([&](DrainReport& report) {
    if (report.series == 0) report.series = randombytes_random() | 1;
    report.by_devices.*cause += count;
  });
}

void Relocation::suspend() {
  if (!waiting_.empty() || !frozen_.empty() || copying_.valid()) return;
  reporter_.change([](DrainReport& report) {
    report.series = 0;
    report.by_devices = {};
  });
}

// A request does not say why it is made. A drain has made the pool smaller, so it is to blame unless the
// devices show otherwise.
void Relocation::note_shortage(std::span<const BlockId> given_up) {
  const auto devices = library::GrantReader::await_survey(worker_, kSurveyPatience);
  if (devices.is_above_quota) return;
  if (devices.all_read && std::ranges::none_of(devices.drains | std::views::values, std::identity())) return;
  report({given_up.begin(), given_up.end()}, &DrainReport::Dropped::without_room);
}

// Heirlooms take free room however cold they are, and it may have been the room for these moves.
bool Relocation::evict_colder_elsewhere(const std::map<uint64_t, bool>& drains) {
  const auto lacking =
      std::ranges::count_if(waiting_, [this](const Move& move) { return still_holds(move); });
  std::vector<BlockId> ids = store_.coldest_blocks(
      static_cast<BlockCount>(lacking), [&](BlockId id) { return drains.contains(raw(store_.era_of(id))); });
  std::erase_if(ids, [&](BlockId id) { return drains.at(raw(store_.era_of(id))); });
  if (ids.empty()) return false;
  spdlog::info("giving back {} blocks on other devices, to make room for hotter ones", ids.size());
  evict({ids.begin(), ids.end()});
  refused_for_ = 0s;
  return true;
}

// A few at first, since other hosts may yet make room for the rest.
void Relocation::evict_coldest(size_t count) {
  std::set<BlockId> ids;
  for (; ids.size() < count && !waiting_.empty(); waiting_.pop_front()) {
    if (still_holds(waiting_.front())) ids.insert(waiting_.front().id);
  }
  next_eviction_ = std::min<size_t>(kEvictionsGrowBy * next_eviction_, kMaxCacheBlocks);
  spdlog::info("giving back {} blocks, for which the other devices have no room", ids.size());
  evict(ids);
}

void Relocation::evict(const std::set<BlockId>& ids) {
  report(ids, &DrainReport::Dropped::without_room);
  store_.evict_blocks(std::vector(ids.begin(), ids.end()));
  tried_at_ = Instant::clock::now();
}

}  // namespace tenure::cache
