#include "client/worker/back/placement.h"

namespace tenure::worker {
namespace {

// A worker finds blocks ahead for the claims that it makes in this time, so that searches are a small share
// of its requests. It finds them for this many more claims too, since claims come in bursts.
constexpr Duration kAheadTime = 32ms;
constexpr BlockCount kAheadClaims = 4;
// Marks for claims that are waiting, or are about to follow an eviction, need to stand only this long.
constexpr Duration kBriefMark = 5ms;
// Up to this size, to lose a race for the blocks costs less than to wait for their marks.
constexpr BlockCount kHasty = 64;
// A small claim does not wait for an earlier one's look, unless this many are under way.
constexpr size_t kMostLooks = 8;

}  // namespace

bool Placement::take(const Need& need, Entries& out) {
  Search& search = search_for(need);
  if (need.blocks <= kLargestSmall) search.largest = std::max(search.largest, need.blocks);
  if (!is_turn_of(search, need) || !search.found.take(need.blocks, need.since, out)) return false;
  space_.count_claim(need.blocks);
  evicted_until_ = {};
  if (&search == &small_) taken_ += need.blocks;
  if (&search == &runs_ && need.blocks <= kLargestSmall) last_run_ = need.blocks;
  return true;
}

// The limit is a small part of the spare blocks, so that many workers can mark ahead at once without taking
// them all.
BlockCount Placement::most_ahead() const { return std::min(space_.spare() / 16, kLargestSmall); }

void Placement::look_ahead(Instant now) {
  const BlockCount most = most_ahead();
  if (const BlockCount last = std::exchange(last_run_, 0); last > 0 && runs_.ahead.most == 0) {
    const BlockCount next = runs_.found.lasts(runs_.largest, now + runs_.life / 2) ? last : runs_.largest;
    if (next <= most && !runs_.found.lasts(next, now + runs_.life / 2)) {
      runs_.ahead = {next, std::clamp<BlockCount>(std::min<BlockCount>(next * kAheadClaims, kSegmentBlocks),
                                                  next, most)};
      start(runs_, true);
    }
  }
  if ((taken_ == 0 && small_.waiters.empty()) || small_.ahead.most > 0 || most == 0) return;
  // The more blocks all workers have marked, the smaller the part of what it wants that each one marks.
  const auto share_of = [&](BlockCount wish) {
    return std::min(std::max(wish * space_.spare() / (space_.free() * 3 / 4 + 1), small_.largest), most);
  };
  const BlockCount burst = kAheadClaims * small_.largest;
  const BlockCount steady = taken_ * kAheadTime.count() / std::max(now - counted_at_, kAheadTime / 4).count();
  if (small_.found.lasts(share_of(burst + steady / 4), now + small_.life / 2)) return;
  small_.ahead = {1, share_of(burst + steady)};
  // A busy worker marks much, so its marks must soon lapse if it stops.
  small_.life =
      std::max(Mark::kLongest * static_cast<int64_t>(burst) / static_cast<int64_t>(burst + steady + 1),
               2 * kAheadTime);
  taken_ = 0;
  counted_at_ = now;
  start(small_, true);
}

void Placement::take_over(const Placement& other, Instant now) {
  small_.largest = other.small_.largest;
  taken_ = other.taken_ + 1;
  counted_at_ = other.counted_at_;
  look_ahead(now);
}

void Placement::Gather::await_suspend(std::coroutine_handle<> coroutine) {
  waiter = coroutine;
  Search& search = placement.search_for(need);
  search.waiters.push_back(this);
  search.waiting += need.blocks;
  placement.look_ahead(need.since);
  placement.start(search, false);
}

// Whether the claim has its answer.
bool Placement::settle(Gather& claim) {
  if (session_.lost() || !claim.wanted()) claim.failure = Failure::kFenced;
  if (claim.failure || take(claim.need, claim.out)) return true;
  // A large claim that took the last of a device would stop all the small ones.
  const bool gives_way = claim.need.blocks > kLargestSmall
                             ? space_.lean(claim.need.blocks)
                             : space_.scarce(claim.need.blocks) && !has_evicted(claim.need);
  if (space_.lacks(claim.need) || (gives_way && space_.has_rival(claim.need))) {
    claim.failure = Failure::kFull;
  }
  return claim.failure.has_value();
}

void Placement::settle_waiters(Search& search) {
  const auto answer = [&search](Gather* claim) {
    search.waiting -= claim->need.blocks;
    claim->waiter.resume();
  };
  while (!search.waiters.empty() && settle(*search.waiters.front())) {
    Gather* first = search.waiters.front();
    search.waiters.pop_front();
    answer(first);
  }
  // Where there is room the others must wait their turn, and a long queue is dear to walk.
  if (search.waiters.size() < 2 || (&search == &small_ && !space_.lean(kLargestSmall))) return;
  for (Gather* claim : std::exchange(search.waiters, {}))
    settle(*claim) ? answer(claim) : search.waiters.push_back(claim);
}

// What the waiting claims need beyond the candidates that are at hand or being looked for.
BlockCount Placement::shortfall(const Search& search) const {
  const BlockCount covered = search.coming + (&search == &runs_ ? 0 : search.found.size());
  return std::min(search.waiting - std::min(search.waiting, covered), kMaxClaimBlocks);
}

void Placement::start(Search& search, bool ahead) {
  std::erase_if(search.looks, [](const Task<>& each) { return !each.running(); });
  const bool room = search.looks.size() < (&search == &small_ ? kMostLooks : 1);
  if (ahead || search.looks.empty() || (room && shortfall(search) > 0))
    search.looks.push_back(look(search, ahead).in_background());
}

// Looks again and again, for as long as claims wait that no other look will serve.
Task<> Placement::look(Search& search, bool ahead) {
  for (Reach reach = Reach::kUsual;
       ahead || (search.coming == 0 && !search.waiters.empty()) || shortfall(search) > 0; ahead = false) {
    if (!ahead && &search == &small_ && space_.crowded(shortfall(search)) && !space_.lean(shortfall(search)))
      reach = std::max(reach, Reach::kMarkedToo);
    if (reach >= Reach::kMarkedToo && search.coming == 0) search.found.clear();
    const BlockCount lacking = shortfall(search);
    const BlockCount asked = lacking + (ahead ? search.ahead.most : 0);
    search.coming += asked;
    Task<std::optional<Batches>> finding =
        &search == &runs_
            ? find_runs(reach, ahead)
            : finder_.scattered(std::min(asked, &search == &small_ ? space_.free() + small_.largest : asked),
                                &search == &small_, reach);
    std::optional<Batches> found = co_await finding;
    for (size_t index = 0; !found && index < search.waiters.size(); ++index)
      search.waiters[index]->failure = Failure::kUnavailable;
    settle_waiters(search);
    search.coming -= asked;
    const BlockCount later = ahead ? std::min(std::exchange(search.ahead, {}).most, most_ahead()) : 0;
    if (!found) break;

    // Claims that came too late for this look to refuse them must not take the last blocks instead.
    if (!search.waiters.empty() && space_.has_rival({.since = space_.looked_at()})) {
      const Need& first = search.waiters.front()->need;
      if (space_.scarce(first.blocks) && !has_evicted(first)) continue;
    }
    const BlockCount needed = shortfall(search);
    const bool enough = !found->empty() && (&search == &runs_ || found->front().size() >= lacking);
    if (&search != &runs_) found->front().resize(std::min<size_t>(found->front().size(), needed + later));
    if (needed > 0) evicted_until_ = {};
    if (ahead) {
      search.found.drop_lapsing(session_.runtime().now() + search.life / 2);
      search.largest -= search.largest / 32;
    }
    Future<bool> marked =
        search.found.add(*found, ahead || needed > kLargestSmall ? search.life : kBriefMark);
    const bool likely_ours = &search == &runs_ && reach == Reach::kUsual && !finder_.is_racing();
    if (needed > kHasty && !space_.lean() && !likely_ours) co_await marked;
    settle_waiters(search);
    reach = enough || search.waiters.empty() ? Reach::kUsual : std::min(reach + 1, finder_.widest());
  }
}

// A run is refused if the widest search, made after its claim, had no place for it or for any other.
Task<std::optional<Batches>> Placement::find_runs(Reach reach, bool ahead) {
  std::vector<Finder::RunLength> lengths(ahead ? 1 : 0, runs_.ahead);
  std::vector<Gather*> served;
  for (BlockCount blocks = 0;
       served.size() < runs_.waiters.size() && served.size() < kMaxBatch / 4 && blocks < kMaxClaimBlocks;) {
    const BlockCount length = served.emplace_back(runs_.waiters[served.size()])->need.blocks;
    lengths.push_back({length, length});
    blocks += length;
  }
  Task<std::optional<Batches>> finding = finder_.runs(std::move(lengths), reach);
  std::optional<Batches> found = co_await finding;
  if (!found || !found->empty() || reach < finder_.widest()) co_return found;
  for (Gather* claim : runs_.waiters) {
    if (std::ranges::count(served, claim) == 0 || !space_.is_current(claim->need) ||
        space_.lacks(claim->need))
      continue;
    claim->failure = Failure::kFragmented;
    const Range wish{session_.layout().header.start + offsetof(ControlHeader, wanted), sizeof(BlockCount)};
    session_.claims().send(Op::kStore, bytes_of(wish), bytes_of(claim->need.blocks), [](const ReplyView&) {});
  }
  co_return found;
}

// In a lean device a search may end in a refusal, so a worker that evicts to make room keeps what it freed.
void Placement::freed(std::span<const TableEntry> freed) {
  space_.count_release(freed.size());
  space_.count_freed(freed.size());
  if (!space_.lean(std::min<BlockCount>(freed.size(), small_.largest)) || session_.lost()) return;
  small_.found.drop_lapsing(session_.runtime().now());
  Batches kept(1);
  for (const TableEntry& entry : freed) {
    if (small_.found.size() + kept[0].size() >= kAheadClaims * small_.largest) break;
    if (entry.word.is_free() && !finder_.avoids(entry.block))
      kept[0].push_back({entry.block, entry.word.generation(), {}});
  }
  if (kept[0].empty()) return;
  evicted_until_ = session_.runtime().now() + kBriefMark;
  static_cast<void>(small_.found.add(kept, kBriefMark));
}

void Placement::probe() {
  if (!probing_.running()) probing_ = space_.look({}).in_background();
}

}  // namespace tenure::worker
