#include "worker/placement.h"

#include <algorithm>

#include "worker/gaps.h"

namespace tenure::worker {
namespace {

// A look is for this long's claims, so that looks are a small share of the requests.
constexpr Duration kAheadTime = 32ms;
// And for at least this many claims, since they come in bursts.
constexpr BlockCount kAheadClaims = 4;
// No worker marks more than this part of what is free, or a few hundred would mark it all.
constexpr BlockCount kAheadDivisor = 16;
// In a scarce device a worker keeps what it frees for this long: enough to evict and ask again.
constexpr Duration kKeptTime = 5ms;
// Up to this size, to lose a race for the blocks costs less than to wait for their marks.
constexpr BlockCount kHasty = 64;

constexpr size_t kMostLooks = 8;

View view_of(bool marked_too) { return marked_too ? View::kAll : View::kUnmarked; }

}  // namespace

bool Placement::take(const Need& need, Entries& out) {
  Search& search = search_for(need);
  if (need.blocks <= kSegmentBlocks) search.largest = std::max(search.largest, need.blocks);
  if (!search.found.take(need.blocks, need.since, out)) return false;
  space_.count_own(-static_cast<int64_t>(need.blocks));
  evicted_until_ = {};
  if (&search == &small_) taken_ += need.blocks;
  if (&search == &runs_ && need.blocks <= kSegmentBlocks) last_run_ = need.blocks;
  return true;
}

BlockCount Placement::most_ahead() const { return std::min(space_.spare() / kAheadDivisor, kLargestSmall); }

void Placement::look_ahead(Instant now) {
  const Instant soon = now + Mark::kLongest / 2;
  const Duration elapsed = now - counted_at_;
  const BlockCount allowed = most_ahead();
  if (const BlockCount last = std::exchange(last_run_, 0);
      last > 0 && runs_.ahead == 0 && !runs_.reading_ahead) {
    next_run_ = runs_.found.lasts(runs_.largest, soon) ? last : runs_.largest;
    if (next_run_ <= allowed && !runs_.found.lasts(next_run_, soon)) {
      runs_.ahead =
          std::max(next_run_, std::min({next_run_ * kAheadClaims, allowed, BlockCount{kSegmentBlocks}}));
      start(runs_);
    }
  }
  if ((taken_ == 0 && small_.waiters.empty()) || small_.ahead > 0 || small_.reading_ahead || allowed < 8)
    return;
  const BlockCount by_rate =
      taken_ * kAheadTime.count() / std::max<Duration>(elapsed, kAheadTime / 4).count();
  const auto share = [&](BlockCount wish) {
    return std::clamp<BlockCount>(wish * 16 * space_.spare() / (12 * space_.free() + 1),
                                  std::min<BlockCount>(small_.largest, allowed), allowed);
  };
  const BlockCount low = share(kAheadClaims * small_.largest + by_rate / 4);
  if (small_.found.lasts(low, now + small_.life / 2)) return;
  small_.ahead = share(kAheadClaims * small_.largest + by_rate);
  const double lasting = static_cast<double>(low + small_.ahead) / static_cast<double>(taken_ + 1);
  small_.life = std::chrono::duration_cast<Duration>(
      std::clamp<std::chrono::duration<double>>(8 * lasting * elapsed, 2 * kAheadTime, Mark::kLongest));
  taken_ = 0;
  counted_at_ = now;
  start(small_);
}

void Placement::Gather::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
  Search& search = placement_.search_for(need_);
  search.waiters.push_back(this);
  placement_.look_ahead(need_.since);
  placement_.start(search);
}

// Whether the claim has its answer.
bool Placement::settle(Gather& claim) {
  if (port_.lost() || !claim.wanted_()) claim.failure_ = Failure::kFenced;
  if (claim.failure_ || take(claim.need_, claim.out_)) return true;
  if (space_.lacks(claim.need_) || (space_.gives_way(claim.need_) && !has_evicted(claim.need_)))
    claim.failure_ = Failure::kFull;
  return claim.failure_.has_value();
}

void Placement::settle_waiters(Search& search) {
  for (Gather* claim : std::exchange(search.waiters, {})) {
    settle(*claim) ? claim->waiter_.resume() : search.waiters.push_back(claim);
  }
}

// What the waiting claims need beyond the candidates that are at hand or being looked for.
BlockCount Placement::shortfall(const Search& search) const {
  const BlockCount covered = search.coming + (&search == &runs_ ? 0 : search.found.size());
  BlockCount blocks = 0;
  for (size_t index = 0; index < search.waiters.size() && blocks < covered + kMaxClaimBlocks; ++index) {
    blocks += search.waiters[index]->need_.blocks;
  }
  return std::min(blocks - std::min(blocks, covered), kMaxClaimBlocks);
}

// A small claim does not wait for the look of an earlier one. Others would only race with their own kind.
void Placement::start(Search& search) {
  std::erase_if(search.looks, [](const Task<>& each) { return !each.running(); });
  if (search.looks.size() >= (&search == &small_ ? kMostLooks : 1)) return;
  if (!search.looks.empty() && search.ahead == 0 && shortfall(search) == 0) return;
  search.looks.push_back(look(search).in_background());
}

Task<> Placement::look(Search& search) {
  Reach reach = Reach::kUsual;
  do {
    if (port_.runtime().now() > avoided_until_) avoided_ = {};
    if (&search != &runs_ && !search.waiters.empty() && space_.crowded(shortfall(search)) && !space_.scarce())
      reach = std::max(reach, Reach::kMarkedToo);
    if (reach >= Reach::kMarkedToo && search.coming == 0) search.found.clear();
    const BlockCount ahead = std::exchange(search.ahead, 0);
    const BlockCount asked = shortfall(search) + ahead;
    search.coming += asked;
    search.reading_ahead |= ahead > 0;
    Task<std::optional<Batches>> finding =
        &search == &runs_ ? find_runs(reach, ahead) : find_scattered(search, reach, asked);
    std::optional<Batches> batches = co_await finding;
    if (!batches) {
      for (Gather* claim : search.waiters) claim->failure_ = Failure::kUnavailable;
    }
    settle_waiters(search);
    search.coming -= asked;
    search.reading_ahead &= ahead == 0;
    if (!batches) break;

    const BlockCount needed = shortfall(search);
    const BlockCount later = reach >= Reach::kMarkedToo ? 0 : std::min(ahead, most_ahead());
    bool enough = !batches->empty();
    if (&search != &runs_) {
      enough = batches->front().size() >= asked - ahead;
      batches->front().resize(std::min<size_t>(batches->front().size(), needed + later));
    }
    if (later > 0) {
      search.found.drop_lapsing(port_.runtime().now() + search.life / 2);
      search.largest -= search.largest / 32;
    }
    const bool dips = needed > 0 && has_evicted(search.waiters.front()->need_);
    Future<bool> marked = adopt(search, *batches, later > 0);
    if (dips) evicted_until_ = {};
    if (needed > kHasty) co_await marked;
    settle_waiters(search);
    reach = enough || search.waiters.empty() ? Reach::kUsual : std::min(reach + 1, Reach::kAskedToo);
  } while (search.ahead > 0 || (search.coming == 0 && !search.waiters.empty()) || shortfall(search) > 0);
}

// The reply's payload begins with the device's Room.
Task<std::optional<Reply>> Placement::read(std::vector<Range> ranges) {
  ranges.insert(ranges.begin(), {port_.layout().room.start, sizeof(Room)});
  const FreeSpace::Look look = space_.begin_look(port_.runtime().now());
  std::optional<Reply> reply = co_await port_.read(ranges);
  if (!reply) co_return reply;
  const Instant now = port_.runtime().now();
  space_.end_look(look, read_as<Room>(reply->payload), now, port_.runtime().random());
  device_clock_ = reply->now.time_since_epoch() - now.time_since_epoch();
  co_return reply;
}

void Placement::probe() {
  if (!probing_.running()) probing_ = read({}).in_background();
}

// Small claims keep to the lowest free blocks, this many, so that the segments above them drain and stay
// empty.
BlockCount Placement::small_zone() const {
  const BlockCount widest = port_.layout().blocks / 32;
  return std::clamp(space_.unmarked() / 4, std::min(space_.unmarked(), widest / 4), widest);
}

Task<std::optional<Placement::Batches>> Placement::find_scattered(Search& search, Reach reach,
                                                                  BlockCount count) {
  const Layout& layout = port_.layout();
  count = std::clamp<BlockCount>(count + (reach != Reach::kUsual ? avoided_.size() : 0), 1,
                                 std::min(2 * kMaxClaimBlocks, layout.blocks));
  // Workers start at random ranks, so they seldom see the same blocks.
  BlockCount rank = port_.runtime().random() % (small_zone() + 1);
  if (&search == &large_) {
    const BlockCount highest = space_.unmarked() - std::min(space_.unmarked(), count);
    rank = highest - port_.runtime().random() % (highest - std::min(highest, small_zone()) + 1);
  }
  if (reach >= Reach::kMarkedToo) rank = port_.runtime().random() % (space_.free() + 1);
  rank = std::min(rank, layout.blocks - count);

  const Region<FreeBlock>& list = layout.free_blocks[raw(view_of(reach >= Reach::kMarkedToo))];
  std::vector<Range> ranges(1, {list.at(rank), count * sizeof(FreeBlock)});
  const std::optional<Reply> reply = co_await read(std::move(ranges));
  if (!reply) co_return std::nullopt;

  Batches batches(1, read_all<FreeBlock>(ByteView(reply->payload).subspan(sizeof(Room))));
  std::vector<FreeBlock>& seen = batches.front();
  std::erase_if(seen, [&](const FreeBlock& each) {
    return each.block == FreeBlock::kNone || (reach != Reach::kAskedToo && is_avoided(each.block));
  });
  co_return batches;
}

Task<std::optional<Placement::Batches>> Placement::find_runs(Reach reach, BlockCount ahead) {
  const Layout& layout = port_.layout();
  const View view = view_of(reach >= Reach::kMarkedToo);
  const Segment from = reach == Reach::kUsual ? small_zone_end_ : Segment{};
  std::vector<Range> ranges;
  ranges.push_back(
      {layout.free_blocks[raw(View::kUnmarked)].at(small_zone() - small_zone() / 8), sizeof(FreeBlock)});
  ranges.push_back({layout.gaps[raw(view)].at(raw(from)), (layout.segments() - raw(from)) * sizeof(Gaps)});
  std::optional<Reply> reply = co_await read(std::exchange(ranges, {}));
  if (!reply) co_return std::nullopt;

  ByteView rest = ByteView(reply->payload).subspan(sizeof(Room));
  const Block border = read_as<FreeBlock>(rest).block;
  if (border != FreeBlock::kNone) small_zone_end_ = segment_of(border);
  std::vector<Gaps> gaps = read_all<Gaps>(rest.subspan(sizeof(FreeBlock)));
  for (uint32_t index = 0; index < gaps.size() && reach != Reach::kAskedToo && !avoided_.empty(); ++index) {
    if (is_avoided(first_block_of(from + index), kSegmentBlocks)) gaps[index] = {};
  }
  BlockCount shortest = ahead > 0 ? next_run_ : kMaxClaimBlocks;
  for (const Gather* claim : runs_.waiters) shortest = std::min(shortest, claim->need_.blocks);
  const std::vector<Stretch> seen = stretches_in(gaps, from, shortest);

  std::vector<Stretch> left = seen;
  std::vector<Stretch> runs;
  BlockCount blocks = 0;
  const auto cut = [&](BlockCount least, BlockCount most) {
    const std::optional<Stretch> run = cut_run(left, least, most, port_.runtime().random() % (8 * spread_));
    if (!run) return BlockCount{0};
    runs.push_back(*run);
    blocks += run->blocks;
    const uint32_t group = run->first / Mark::kBlocks;
    const uint32_t groups = (run->first + run->blocks - 1) / Mark::kBlocks - group + 1;
    ranges.push_back({layout.table.at(run->first), run->blocks * sizeof(Word)});
    ranges.push_back({layout.marks.at(group), groups * sizeof(Mark)});
    return BlockCount{run->blocks};
  };
  for (Gather* claim : runs_.waiters) {
    const Need& need = claim->need_;
    if (!claim->wanted_() || blocks >= kMaxClaimBlocks || ranges.size() >= kMaxBatch / 2) continue;
    if (cut(need.blocks, need.blocks) > 0 ||
        reach < (avoided_.empty() ? Reach::kMarkedToo : Reach::kAskedToo) || !runs.empty())
      continue;
    if (!space_.is_current(need) || space_.lacks(need)) continue;
    claim->failure_ = Failure::kFragmented;
    const Range wish{layout.header.start + offsetof(ControlHeader, wanted), sizeof need.blocks};
    port_.claims().send(Op::kStore, bytes_of(wish), bytes_of(need.blocks), [](const ReplyView&) {});
  }
  for (BlockCount more = 1; ahead >= next_run_ && ahead > 0 && more > 0; ahead -= more) {
    more = cut(next_run_, ahead - ahead % next_run_);
  }
  if (runs.empty()) co_return Batches();

  reply = co_await port_.read(ranges);
  if (!reply) co_return std::nullopt;
  rest = reply->payload;
  Batches batches;
  for (size_t index = 0; index < runs.size(); ++index) {
    const ByteView marks = rest.subspan(ranges[2 * index].length);
    std::vector<FreeBlock> run;
    for (uint32_t offset = 0; offset < runs[index].blocks; ++offset) {
      const Block block{runs[index].first + offset};
      const auto word = read_as<Word>(rest, offset);
      const auto mark = read_as<Mark>(marks, raw(block) / Mark::kBlocks - runs[index].first / Mark::kBlocks);
      const bool marked = view != View::kAll && (mark.standing_at(reply->now) & Mark::bit_of(block)) != 0;
      if (!word.is_free() || marked) break;
      run.push_back({block, word.generation(), mark});
    }
    // All who look within one round trip see the same best places, so each lost race widens the choice.
    const bool whole = run.size() == runs[index].blocks;
    spread_ = whole ? std::max(spread_ * 7 / 8, 1U) : std::min(spread_ * 4, 32U);
    if (whole) batches.push_back(std::move(run));
    rest = marks.subspan(ranges[2 * index + 1].length);
  }
  co_return batches;
}

// Makes them candidates at once, and drops those whose marks it then fails to get.
Future<bool> Placement::adopt(Search& search, const Batches& batches, bool for_later) {
  const Instant until = port_.runtime().now() +
                        std::min<Duration>((for_later ? search.life : kKeptTime) + 4 * space_.round_trip(),
                                           Mark::kLongest - 10ms);
  const DeviceTime now(port_.runtime().now().time_since_epoch() + device_clock_);
  const Region<Mark>& region = port_.layout().marks;
  std::vector<Cas> marks;
  for (const std::vector<FreeBlock>& batch : batches) {
    Entries entries;
    entries.reserve(batch.size());
    for (const FreeBlock& each : batch) {
      entries.push_back({each.block, Word(Owner(), each.generation)});
      const Address group = region.at(raw(each.block) / Mark::kBlocks);
      if (marks.empty() || marks.back().address != group) {
        Mark renewed{each.mark.standing_at(now), Mark::millis(now + (until - port_.runtime().now()))};
        if (renewed.blocks != 0) renewed.until = std::max(renewed.until, each.mark.until);
        marks.push_back({group, std::bit_cast<uint64_t>(each.mark), std::bit_cast<uint64_t>(renewed)});
      }
      marks.back().desired |= Mark::bit_of(each.block);
    }
    search.found.add(std::move(entries), until);
  }

  Future<bool> marked(port_.runtime());
  if (marks.empty()) return std::move(marked).or_after(0s, true);
  marks.resize(std::min<size_t>(marks.size(), kMaxBatch));
  port_.claims().send(Op::kCas, bytes_of_all(marks), {},
                      [&search, &region, marks, done = marked.setter()](const ReplyView& reply) {
                        std::vector<uint32_t> lost;
                        for (const Miss& miss : read_all<Miss>(reply.payload))
                          lost.push_back(region.index_of(marks[miss.index].address));
                        std::ranges::sort(lost);
                        if (!lost.empty()) search.found.drop_groups(lost);
                        done(true);
                      });
  return marked;
}

// In a scarce device a search may end in a refusal, so a worker that evicts to make room keeps what it freed.
void Placement::pass_on(std::span<const Entry> freed) {
  for (const Entry& entry : freed) port_.set_mine(entry.block, false);
  if (refused_at_ < port_.runtime().now() - kKeptTime - 4 * space_.round_trip() || port_.lost()) return;
  evicted_until_ = port_.runtime().now() + kKeptTime;
  small_.found.drop_lapsing(port_.runtime().now());
  Batches kept(1);
  for (const Entry& entry : freed) {
    if (small_.found.size() + kept[0].size() >= kAheadClaims * small_.largest) break;
    if (entry.word.is_free() && !is_avoided(entry.block))
      kept[0].push_back({entry.block, entry.word.generation(), {}});
  }
  if (!kept[0].empty()) static_cast<void>(adopt(small_, kept, false));
}

void Placement::take_over(const Placement& other, Instant now) {
  small_.largest = other.small_.largest;
  taken_ = std::max<BlockCount>(other.taken_, 1);
  counted_at_ = other.counted_at_;
  look_ahead(now);
}

void Placement::avoid(std::span<const PoolBlock> blocks, Instant until) {
  for (const PoolBlock block : blocks) avoided_.push_back(Block{} + (block - port_.pool_block(Block{})));
  std::ranges::sort(avoided_);
  avoided_.erase(std::ranges::unique(avoided_).begin(), avoided_.end());
  avoided_until_ = std::max(avoided_until_, until);
}

bool Placement::is_avoided(Block first, uint32_t blocks) const {
  const auto found = std::ranges::lower_bound(avoided_, first);
  return found != avoided_.end() && *found < first + blocks;
}

}  // namespace tenure::worker
