#include "control/extents/pick.h"

#include <fmt/core.h>

#include <unordered_set>

#include "core/protocol/batches.h"
#include "core/protocol/gaps.h"
#include "core/protocol/picking.h"

namespace tenure::extents {
namespace {

using offers::Entries;
using offers::TableEntry;
using offers::TableSession;
using FreeBlocks = std::vector<FreeBlock>;

// Marks keep workers off the blocks for the few round trips that an offer takes.
constexpr Duration kMarkLife = Mark::kLongest / 8;

// Each of the searches gives nothing if this does.
template <typename Record>
Task<std::optional<Reply>> load(TableSession& session, Region<Record> region, uint64_t first,
                                uint64_t count) {
  const Range range{region.at(first), count * sizeof(Record)};
  co_return co_await session.read(std::span(&range, 1));
}

// Up to `count` blocks.
Task<std::optional<FreeBlocks>> find_scattered(TableSession& session, View view, Room room, BlockCount count,
                                               bool small) {
  const Layout& layout = session.layout();
  const uint64_t random = session.runtime().random();
  const BlockCount rank =
      view == View::kAll ? random % room.free : starting_rank(layout, room.unmarked, count, small, random);
  const std::optional<Reply> list =
      co_await load(session, layout.free_blocks[raw(view)], std::min(rank, layout.blocks - count), count);
  if (!list) co_return std::nullopt;
  FreeBlocks found = read_all<FreeBlock>(list->payload);
  std::erase_if(found, [](const FreeBlock& each) { return each.block == FreeBlock::kNone; });
  co_return found;
}

// A run of `count` blocks, or none if the view has no place for one.
Task<std::optional<FreeBlocks>> find_run(TableSession& session, View view, uint32_t count) {
  const Layout& layout = session.layout();
  FreeBlocks found;
  while (found.size() < count) {
    found.clear();
    const std::optional<Reply> gaps = co_await load(session, layout.gaps[raw(view)], 0, layout.segments());
    if (!gaps) co_return std::nullopt;
    std::vector<Stretch> stretches = stretches_in(read_all<Gaps>(gaps->payload), Segment{}, count);
    auto run = cut_run(stretches, count, count, run_unit(count), session.runtime().random() % kRunPlaces);
    if (!run && view == View::kAll) run = cut_run(stretches, count, count, 1, 0);
    if (!run) break;

    const uint32_t group = run->first / Mark::kBlocks;
    const uint32_t groups = (run->first + count - 1) / Mark::kBlocks - group + 1;
    auto reading = load(session, layout.marks, group, groups);
    const std::optional<Reply> words = co_await load(session, layout.table, run->first, count);
    const std::optional<Reply> marks = co_await reading;
    if (!words || !marks) co_return std::nullopt;
    for (uint32_t offset = 0; offset < count; ++offset) {
      const Block block{run->first + offset};
      const auto word = read_as<Word>(words->payload, offset);
      const auto mark = read_as<Mark>(marks->payload, raw(block) / Mark::kBlocks - group);
      const bool marked =
          view == View::kUnmarked && (mark.standing_at(marks->now) & Mark::bit_of(block)) != 0;
      if (!word.is_free() || marked) break;  // a worker came first
      found.push_back({block, word.generation(), mark});
    }
  }
  co_return found;
}

// Returns the blocks whose marks did not go to another.
Task<FreeBlocks> keep_marked(TableSession& session, FreeBlocks found, DeviceTime now) {
  const Region<Mark>& groups = session.layout().marks;
  std::vector<Cas> marks;
  for (const FreeBlock& each : found) add_to_marks(marks, groups, each, now, kMarkLife);
  std::unordered_set<uint64_t> lost;
  for (const auto& batch : batches_of(std::span(marks))) {
    const Reply reply = co_await session.claims().call(Op::kCas, bytes_of_all(batch.items));
    for (const Miss& miss : read_all<Miss>(reply.payload)) {
      lost.insert(groups.index_of(batch.items[miss.index].address));
    }
  }
  std::erase_if(found, [&](const FreeBlock& each) { return lost.contains(raw(each.block) / Mark::kBlocks); });
  co_return found;
}

// It keeps to blocks that no worker has marked, unless there are too few.
Task<std::optional<Failure>> pick_by_size(TableSession& session, const AddOrder& order, Entries& entries) {
  const Layout& layout = session.layout();
  std::unordered_set<Block> picked;
  for (View view = View::kUnmarked; entries.size() < order.blocks;) {
    const std::optional<Reply> seen = co_await load(session, layout.room, 0, 1);
    if (!seen) co_return Failure::kUnavailable;
    const auto room = read_as<Room>(seen->payload);
    if (room.free < order.blocks) co_return Failure::kFull;

    const BlockCount lacking = order.blocks - entries.size();
    auto finding = order.contiguous
                       ? find_run(session, view, lacking)
                       : find_scattered(session, view, room, lacking, order.blocks <= kLargestSmall);
    const std::optional<FreeBlocks> found = co_await finding;
    if (!found) co_return Failure::kUnavailable;
    if (found->empty() && order.contiguous && view == View::kAll) {
      // A manager then asks holders to make room for such a run.
      const Address wish = layout.header.start + offsetof(ControlHeader, wanted);
      co_await session.claims().store(wish, bytes_of(order.blocks));
      co_return Failure::kFragmented;
    }
    if (found->size() < lacking) {
      view = View::kAll;
      entries.clear();
      picked.clear();
      continue;
    }

    const FreeBlocks marked = co_await keep_marked(session, *found, seen->now);
    const FreeBlocks& usable = view == View::kAll ? *found : marked;
    if (order.contiguous && usable.size() < lacking) continue;
    for (const FreeBlock& each : usable) {
      if (picked.insert(each.block).second) entries.push_back({each.block, Word(Owner(), each.generation)});
    }
  }
  co_return std::nullopt;
}

Task<std::optional<Failure>> pick_listed(TableSession& session, const AddOrder& order, Entries& entries) {
  std::unordered_set<Block> picked;
  for (const BlockRange& range : order.ranges) {
    const Block first = Block{} + (range.first - session.pool_block(Block{}));
    const std::optional<Reply> words =
        co_await load(session, session.layout().table, raw(first), range.count);
    if (!words) co_return Failure::kFenced;
    for (uint64_t index = 0; index < range.count; ++index) {
      const TableEntry entry{first + index, read_as<Word>(words->payload, index)};
      if (!picked.insert(entry.block).second) {
        throw std::invalid_argument(fmt::format("block {} is listed twice", range.first + index));
      }
      if (!entry.word.is_free()) {
        Error(Failure::kFull,
              fmt::format("block {} is not free: head {} has it", range.first + index,
                          raw(entry.word.owner().head())),
              "full")
            .raise();
      }
      entries.push_back(entry);
    }
  }
  co_return std::nullopt;
}

}  // namespace

Task<std::optional<Failure>> pick(TableSession& session, const AddOrder& order, Entries& entries) {
  return order.ranges.empty() ? pick_by_size(session, order, entries) : pick_listed(session, order, entries);
}

}  // namespace tenure::extents
