#include "client/worker/back/finder.h"

#include "core/protocol/gaps.h"
#include "core/protocol/picking.h"

namespace tenure::worker {
namespace {

// Under overload many more workers search within one round trip, and each lost race adds to the load. So each
// lost race multiplies the number of places, until none has been lost for a while.
constexpr uint64_t kMostPlaces = 1024;
constexpr Duration kRaceMemory = 100ms;

size_t view_for(Reach reach) { return raw(reach < Reach::kMarkedToo ? View::kUnmarked : View::kAll); }

}  // namespace

Task<std::optional<Batches>> Finder::scattered(BlockCount count, bool small, Reach reach) {
  const Layout& layout = session_.layout();
  if (reach != Reach::kUsual && widest() == Reach::kAskedToo) count += avoided_.size();
  count = std::clamp<BlockCount>(count, 1, std::min(2 * kMaxClaimBlocks, layout.blocks));
  BlockCount rank = starting_rank(layout, space_.unmarked(), count, small, session_.runtime().random());
  if (reach >= Reach::kMarkedToo) rank = random_to(space_.free());

  const Address start = layout.free_blocks[view_for(reach)].at(std::min(rank, layout.blocks - count));
  std::vector<Range> ranges(1, {start, count * sizeof(FreeBlock)});
  const std::optional<Reply> reply = co_await space_.look(std::move(ranges));
  if (!reply) co_return std::nullopt;
  Batches batches(1, read_all<FreeBlock>(reply->payload));
  std::erase_if(batches.front(), [&](const FreeBlock& each) {
    return each.block == FreeBlock::kNone || (reach != Reach::kAskedToo && avoids(each.block));
  });
  co_return batches;
}

Task<std::optional<Batches>> Finder::runs(std::vector<RunLength> lengths, Reach reach) {
  const Layout& layout = session_.layout();
  const Segment from = reach == Reach::kUsual ? above_small_ : Segment{};
  std::vector<Range> ranges;
  ranges.push_back(
      {layout.free_blocks[raw(View::kUnmarked)].at(small_part(layout, space_.unmarked()) * 7 / 8),
       sizeof(FreeBlock)});
  ranges.push_back(
      {layout.gaps[view_for(reach)].at(raw(from)), (layout.segments() - raw(from)) * sizeof(Gaps)});
  std::optional<Reply> reply = co_await space_.look(std::exchange(ranges, {}));
  if (!reply) co_return std::nullopt;
  const Block border = read_as<FreeBlock>(reply->payload).block;
  above_small_ = border == FreeBlock::kNone ? Segment{} : segment_of(border);
  std::vector<Gaps> gaps = read_all<Gaps>(ByteView(reply->payload).subspan(sizeof(FreeBlock)));
  for (uint32_t index = 0; index < gaps.size() && reach < widest(); ++index) {
    if (avoids(first_block_of(from + index), kSegmentBlocks)) gaps[index] = {};
  }

  std::vector<Stretch> stretches =
      stretches_in(gaps, from, std::ranges::min(lengths, {}, &RunLength::least).least);
  const uint64_t places = std::min(kRunPlaces * (is_racing() ? spread_ : 1) * lengths.size(), kMostPlaces);
  for (auto [least, most] : lengths) {
    const uint32_t unit = run_unit(least);
    while (most >= least) {
      auto run = cut_run(stretches, least, most - most % least, unit, random_to(places - 1));
      if (!run && reach >= Reach::kMarkedToo) run = cut_run(stretches, least, least, 1, 0);
      if (!run) break;
      const uint32_t group = run->first / Mark::kBlocks;
      const uint32_t groups = (run->first + run->blocks - 1) / Mark::kBlocks - group + 1;
      ranges.push_back({layout.table.at(run->first), run->blocks * sizeof(Word)});
      ranges.push_back({layout.marks.at(group), groups * sizeof(Mark)});
      most -= run->blocks;
    }
  }
  if (ranges.empty()) co_return Batches();
  reply = co_await session_.read(ranges);
  if (!reply) co_return std::nullopt;

  Batches batches;
  ByteView words = reply->payload;
  for (size_t index = 0; index < ranges.size(); index += 2) {
    const ByteView marks = words.subspan(ranges[index].length);
    const uint64_t first = layout.table.index_of(ranges[index].address);
    std::vector<FreeBlock>& run = batches.emplace_back();
    for (uint64_t offset = 0; offset < ranges[index].length / sizeof(Word); ++offset) {
      const Block block = Block{} + (first + offset);
      const auto word = read_as<Word>(words, offset);
      const auto mark = read_as<Mark>(marks, raw(block) / Mark::kBlocks - first / Mark::kBlocks);
      const bool marked =
          reach < Reach::kMarkedToo && (mark.standing_at(reply->now) & Mark::bit_of(block)) != 0;
      if (!word.is_free() || marked) {
        run.clear();  // another worker came first
        note_lost_race();
        break;
      }
      run.push_back({block, word.generation(), mark});
    }
    words = marks.subspan(ranges[index + 1].length);
  }
  co_return batches;
}

void Finder::note_lost_race() {
  spread_ = std::min(4 * (is_racing() ? spread_ : 1), kMostPlaces / kRunPlaces);
  racing_until_ = session_.runtime().now() + kRaceMemory;
}

void Finder::avoid(std::span<const PoolBlock> blocks, Instant until) {
  if (widest() != Reach::kAskedToo) avoided_.clear();
  for (const PoolBlock block : blocks) avoided_.insert(Block{} + (block - session_.pool_block(Block{})));
  avoided_until_ = std::max(avoided_until_, until);
}

bool Finder::avoids(Block first, uint32_t blocks) const {
  const auto found = avoided_.lower_bound(first);
  return found != avoided_.end() && *found < first + blocks && widest() == Reach::kAskedToo;
}

}  // namespace tenure::worker
