#include "device/summaries.h"

#include <bit>

namespace tenure::device {
namespace {

// Gaps in ten bits each, and when a mark that shaped them may have lapsed.
struct KnownGaps {
  uint64_t leading : 10, trailing : 10, longest : 10, longest_at : 10;
  uint64_t until : 23;  // the low bits of Mark::millis(), or 0 if no mark stood
  uint64_t whole : 1;
};

int blocks_in(uint64_t mark) { return std::popcount(std::bit_cast<Mark>(mark).blocks); }

// A mark may name used blocks, and counts may be read between their changes, so the count can be out of
// range.
uint32_t left(uint32_t whole, const uint32_t& hidden) { return whole - std::min(whole, get(hidden)); }

uint64_t party_of(const Caller& caller) {
  return Layout::slot_index(caller.head, caller.slot) << 8 | raw(caller.role);
}

}  // namespace

Summaries::Summaries(Memory& memory, Staging& staging)
    : memory_(memory),
      layout_(memory.layout()),
      staging_(staging),
      groups_(layout_.marks.count),
      in_segment_(layout_.segments()),
      in_zone_(zones()),
      known_gaps_(layout_.segments()) {
  in_zone_[zones() - 1].fill((zones() * kZoneSegments - layout_.segments()) * kSegmentBlocks);
  if (const uint32_t past_end = -layout_.blocks % kSegmentBlocks) {
    set_used(Block{} + layout_.blocks, past_end, true);
  }
}

void Summaries::rebuild() {
  for (uint32_t first = 0; first < layout_.blocks; first += Mark::kBlocks) {
    uint32_t used = 0;
    for (Block block{first}; raw(block) < std::min<BlockCount>(first + Mark::kBlocks, layout_.blocks);
         block = block + 1) {
      used |= memory_.word(block).is_free() ? 0 : Mark::bit_of(block);
    }
    groups_[first / Mark::kBlocks].used |= used;
    changed(first / kSegmentBlocks, std::popcount(used), 0);
  }
}

void Summaries::record_change(const Call& call, Block first, uint32_t blocks, bool freed) {
  set_used(first, blocks, !freed);
  note_work(call);
}

void Summaries::note_work(const Call& call) {
  LaneChanges& lane = changes_[raw(call.lane)];
  if (lane.party != party_of(call.caller)) put(lane.by_another, lane.latest);
  put(lane.party, party_of(call.caller));
  put(lane.latest, call.now);
}

void Summaries::set_used(Block first, uint32_t blocks, bool used) {
  int marked = 0;
  for (uint32_t at = raw(first), end = at + blocks; at < end; at += Mark::kBlocks - at % Mark::kBlocks) {
    const auto bits =
        static_cast<uint32_t>(((uint64_t{1} << std::min(end - at, Mark::kBlocks)) - 1) << at % Mark::kBlocks);
    Group& group = groups_[at / Mark::kBlocks];
    put(group.used, used ? group.used | bits : group.used & ~bits, std::memory_order_seq_cst);
    for (uint64_t mark = get(group.mark); (mark & bits) != 0;) {
      const uint64_t rest = blocks_in(mark & ~uint64_t{bits}) == 0 ? 0 : mark & ~uint64_t{bits};
      if (!std::atomic_ref(group.mark).compare_exchange_weak(mark, rest)) continue;
      marked -= blocks_in(mark & bits);
      break;
    }
  }
  changed(raw(segment_of(first)), static_cast<int>(used ? blocks : -blocks), marked);
}

bool Summaries::change_mark(uint32_t group, uint64_t& expect, uint64_t desired) {
  if (!std::atomic_ref(groups_[group].mark).compare_exchange_strong(expect, desired)) return false;
  changed(group / kSegmentGroups, 0, blocks_in(desired) - blocks_in(expect));
  return true;
}

void Summaries::changed(uint32_t segment, int used, int marked) {
  for (Hidden* hidden : {&in_segment_[segment], &in_zone_[segment / kZoneSegments]}) {
    if (used != 0) std::atomic_ref((*hidden)[raw(View::kAll)]) += used;
    if (used + marked != 0) std::atomic_ref((*hidden)[raw(View::kUnmarked)]) += used + marked;
  }
  for (uint64_t& known : known_gaps_[segment]) {
    if (get(known) != 0) put(known, 0);
  }
}

uint32_t Summaries::swap_marks(const Call& call, ByteView batch, uint32_t first, Answer& misses) {
  const Address start = read_as<Cas>(batch, first).address;
  uint32_t index = first;
  Status status = call.standing;
  Cas cas = read_as<Cas>(batch, first);
  do {
    if (status != Status::kOk || !change_mark(layout_.marks.index_of(cas.address), cas.expect, cas.desired)) {
      if (index > first) break;  // the miss gets a record of its own
      status = call.verdict(false, Status::kMismatch);
      misses.append(Miss{.index = index++, .status = status, .seen = cas.expect});
      break;
    }
    if (++index == batch.size() / sizeof(Cas)) break;
    cas = read_as<Cas>(batch, index);
  } while (cas.address == start + (index - first) * sizeof(Mark) && layout_.marks.contains(cas.address));
  staging_.note(call, call.record(Op::kCas, status, raw(start), index - first));
  return index;
}

Status Summaries::load(const Call& call, const Range& range, BlockCount free, std::span<std::byte> out) {
  staging_.note(call, call.record(Op::kLoad, call.standing, raw(range.address), range.length));
  if (call.standing != Status::kOk) return call.standing;
  if (range.address == layout_.room.start) drop_some_lapsed(call);
  Answer answer(out);
  const auto fill = [&](const auto& region, auto record_at) {
    if (!region.contains(range.address)) return;
    for (uint64_t index = region.index_of(range.address); answer.size() < out.size(); ++index) {
      answer.append(record_at(index));
    }
  };
  fill(layout_.room, [&](uint64_t) {
    return Room{free, std::min(free, shown(View::kUnmarked)), quiet_for(call)};
  });
  fill(layout_.marks, [&](uint64_t group) { return get(groups_[group].mark); });
  for (const View view : {View::kUnmarked, View::kAll}) {
    fill(layout_.gaps[raw(view)],
         [&](uint64_t segment) { return free == 0 ? Gaps{} : gaps_in(segment, view, call); });
    const Region<FreeBlock>& entries = layout_.free_blocks[raw(view)];
    if (entries.contains(range.address)) note_work(call);
    if (entries.contains(range.address) && free > 0) {
      list(view, entries.index_of(range.address), call.now, answer, out.size() / sizeof(FreeBlock));
    }
    fill(entries, [](uint64_t) { return FreeBlock{FreeBlock::kNone, 0, {}}; });
  }
  return Status::kOk;
}

Duration Summaries::quiet_for(const Call& call) const {
  DeviceTime latest{};
  for (const LaneChanges& lane : changes_) {
    latest = std::max(latest, get(get(lane.party) == party_of(call.caller) ? lane.by_another : lane.latest));
  }
  return std::max(call.now - latest, Duration{});
}

void Summaries::drop_some_lapsed(const Call& call) {
  uint32_t& segment = changes_[raw(call.lane)].next_to_tidy;
  for (uint32_t count = 0; count < std::min(16U, layout_.segments()); ++count) {
    segment = (segment + 1) % layout_.segments();
    if (get(in_segment_[segment][0]) == get(in_segment_[segment][1])) continue;
    for (uint32_t index = 0; index < kSegmentGroups; ++index)
      visible(segment * kSegmentGroups + index, View::kUnmarked, call.now);
  }
}

BlockCount Summaries::shown(View view) const {
  BlockCount blocks = 0;
  for (uint32_t zone = 0; zone < zones(); ++zone)
    blocks += left(kZoneSegments * kSegmentBlocks, in_zone_[zone][raw(view)]);
  return blocks;
}

// A mark that has lapsed is dropped when it is next seen, so that the counts come right.
uint32_t Summaries::visible(uint32_t group, View view, DeviceTime now) {
  const uint32_t free = ~get(groups_[group].used);
  uint64_t mark = get(groups_[group].mark);
  if (view == View::kAll || mark == 0) return free;
  const uint32_t standing = std::bit_cast<Mark>(mark).standing_at(now);
  if (standing == 0) change_mark(group, mark, 0);
  return free & ~standing;
}

// The group that holds the block of that rank, and a bit for each of its blocks from that one on.
std::pair<uint32_t, uint32_t> Summaries::locate(View view, BlockCount rank, DeviceTime now) {
  const auto descend = [&rank](uint32_t index, uint32_t end, auto count_at) {
    for (; index + 1 < end; ++index) {
      const BlockCount count = count_at(index);
      if (rank < count) break;
      rank -= count;
    }
    return index;
  };
  const uint32_t zone = descend(0, zones(), [&](uint32_t index) {
    return left(kZoneSegments * kSegmentBlocks, in_zone_[index][raw(view)]);
  });
  const uint32_t segment =
      descend(zone * kZoneSegments, std::min((zone + 1) * kZoneSegments, layout_.segments()),
              [&](uint32_t index) { return left(kSegmentBlocks, in_segment_[index][raw(view)]); });
  const uint32_t group = descend(segment * kSegmentGroups, (segment + 1) * kSegmentGroups,
                                 [&](uint32_t index) { return std::popcount(visible(index, view, now)); });
  uint32_t blocks = visible(group, view, now);
  for (; rank > 0 && blocks != 0; --rank) blocks &= blocks - 1;
  return {group, blocks};
}

void Summaries::list(View view, uint64_t index, DeviceTime now, Answer& out, size_t entries) {
  const auto [start, from_rank] = locate(view, index % std::max<BlockCount>(shown(view), 1), now);

  // The table's words are fetched while the walk goes on, and read after it.
  thread_local std::vector<Block> found;
  found.clear();
  const auto groups = static_cast<uint32_t>(layout_.marks.count);
  size_t patience = 64 + 4 * entries;  // for groups whose free blocks are all marked
  // The first group comes up twice: for the blocks from the rank on, and at last for those before it.
  for (uint32_t step = 0; step <= groups && found.size() < entries && patience > 0; ++step) {
    const uint32_t group = start + step - (start + step < groups ? 0 : groups);
    if (const uint32_t segment = group / kSegmentGroups; step == 0 || group % kSegmentGroups == 0) {
      const auto home = get(memory_.at(layout_.homes, segment));
      if (get(in_segment_[segment][raw(View::kAll)]) == kSegmentBlocks ||
          (view == View::kUnmarked && home.stands_at(now))) {
        step += kSegmentGroups - 1 - group % kSegmentGroups;
        continue;
      }
    }
    uint32_t blocks = visible(group, view, now);
    if (blocks == 0 && get(groups_[group].used) != UINT32_MAX) --patience;
    if (group == start) blocks &= step == 0 ? from_rank : ~from_rank;
    for (; blocks != 0 && found.size() < entries; blocks &= blocks - 1) {
      __builtin_prefetch(
          &memory_.word(found.emplace_back(Block{group * Mark::kBlocks + std::countr_zero(blocks)})));
    }
  }
  for (const Block block : found) {
    const Word word = get(memory_.word(block));
    const auto mark = std::bit_cast<Mark>(get(groups_[raw(block) / Mark::kBlocks].mark));
    if (word.is_free()) out.append(FreeBlock{block, word.generation(), mark});
  }
}

// Kept until the segment changes, since each search for a run reads thousands.
Gaps Summaries::gaps_in(uint32_t segment, View view, const Call& call) {
  constexpr uint32_t kUntilMask = (1 << 23) - 1;
  uint64_t& kept = known_gaps_[segment][raw(view)];
  auto known = std::bit_cast<KnownGaps>(get(kept));
  const uint32_t now = Mark::millis(call.now);
  if (known.whole == 0 || (known.until != 0 && ((known.until - now) & kUntilMask) > Mark::kLongest / 1ms)) {
    // A change that comes during the count replaces this token, and so keeps the count from being kept.
    uint64_t token = raw(call.lane) + 1;
    put(kept, token, std::memory_order_seq_cst);
    known = {.whole = 1};
    uint32_t length = 0;  // of the gap so far
    uint32_t soonest = UINT32_MAX;
    for (uint32_t at = 0; at < kSegmentBlocks; at += Mark::kBlocks) {
      const uint32_t group = segment * kSegmentGroups + at / Mark::kBlocks;
      const uint32_t free = visible(group, view, call.now);
      if (free != visible(group, View::kAll, call.now)) {
        soonest = std::min(soonest, std::bit_cast<Mark>(get(groups_[group].mark)).until - now);
      }
      // Each turn ends a gap at a used block, and passes the used blocks that follow it.
      for (uint32_t bit = 0;;) {
        const uint32_t more = std::countr_one(uint64_t{free} >> bit);
        length += more;
        if ((bit += more) >= Mark::kBlocks) break;
        if (length == at + bit) {
          known.leading = length;
        } else if (length > known.longest) {
          known.longest = length;
          known.longest_at = at + bit - length;
        }
        length = 0;
        bit = std::min<uint32_t>(bit + std::countr_zero(free >> bit), Mark::kBlocks);
      }
    }
    known.trailing = length;
    if (length == kSegmentBlocks) known.leading = length;
    if (soonest != UINT32_MAX) known.until = (now + soonest - 1) | 1;
    std::atomic_ref(kept).compare_exchange_strong(token, std::bit_cast<uint64_t>(known));
  }
  return {static_cast<uint16_t>(known.leading), static_cast<uint16_t>(known.trailing),
          static_cast<uint16_t>(known.longest), static_cast<uint16_t>(known.longest_at)};
}

}  // namespace tenure::device
