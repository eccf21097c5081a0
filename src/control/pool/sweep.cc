#include "control/pool/sweep.h"

#include <algorithm>

#include "control/pool/table_scan.h"
#include "core/protocol/batches.h"

namespace tenure::control {
namespace {

constexpr unsigned kChunksInFlight = 4;

// The owners whose blocks a pass frees.
struct Quarry {
  std::array<bool, kMaxHeads> heads{};  // a filter that spares most words the call of `wants`
  std::function<bool(Owner)> wants;
  std::vector<Range> counts;  // the device's counts of those words
};

std::vector<Segment> plan_route(std::vector<Segment> in_use, Start start) {
  if (start.downward) std::ranges::reverse(in_use);
  const auto skipped = static_cast<ptrdiff_t>(start.skipped * static_cast<double>(in_use.size()));
  std::ranges::rotate(in_use, in_use.begin() + skipped);
  return in_use;
}

class Pass {
 public:
  Pass(Channel& channel, const Layout& layout, Quarry quarry)
      : channel_(channel), layout_(layout), quarry_(std::move(quarry)) {}

  Task<Swept> run(Start start) {
    co_await check_counts();
    if (over_) co_return swept_;

    const Loaded<Segment> in_use = co_await segments_in_use(channel_, layout_);
    if (!in_use.ok()) co_return Swept{in_use.status};
    TableScan scan(channel_, layout_, plan_route(in_use.records, start));

    std::vector<Task<>> lanes;
    for (unsigned lane = 0; lane < kChunksInFlight; ++lane) {
      lanes.push_back(take_chunks(scan, lane == kChunksInFlight - 1));
    }
    for (Task<>& lane : lanes) co_await lane;
    if (!over_) co_await check_counts();
    end(Status::kUnswept);
    swept_.segments_read = scan.segments_taken();
    co_return swept_;
  }

 private:
  void end(Status status) {
    if (!std::exchange(over_, true)) swept_.status = status;
  }

  // Other sweepers lower the counts too, so between them they read the table about once.
  Task<> check_counts() {
    const Reply reply = co_await channel_.load(quarry_.counts);
    if (std::ranges::all_of(reply.payload, [](std::byte b) { return b == std::byte{}; })) end(reply.status);
  }

  Task<> take_chunks(TableScan& scan, bool checks_counts) {
    std::vector<Cas> victims;
    const StretchVisitor find_victims = [&](const TableStretch& words) {
      for (size_t index = 0; index < words.size(); ++index) {
        const Word word = words[index];
        if (quarry_.heads[raw(word.owner().head())] && !word.is_free() && quarry_.wants(word.owner())) {
          victims.push_back({layout_.table.at(raw(words.first) + index), word.bits(), word.freed().bits()});
        }
      }
    };
    while (!over_ && !scan.done()) {
      victims.clear();
      const Status status = co_await scan.next(find_victims);
      if (status != Status::kOk) end(status);
      Task<> freeing = free_all(victims);
      if (checks_counts && !over_) co_await check_counts();  // on the heels of the CASes
      co_await freeing;
    }
  }

  Task<> free_all(std::span<const Cas> victims) {
    for (const auto& batch : batches_of(victims)) {
      if (over_) break;
      const Reply reply = co_await channel_.cas(batch.items);
      if (reply.ok()) {
        swept_.freed += batch.items.size() - reply.payload.size() / sizeof(Miss);
      } else {
        end(reply.status);
      }
    }
  }

  Channel& channel_;
  const Layout& layout_;
  const Quarry quarry_;
  bool over_ = false;
  Swept swept_;
};

// Whether `owner` names a fenced incarnation. The sweep mark plays no part, since any host can raise it.
bool awaits_sweep(const HeadRecord& record, Owner owner) {
  const Incarnation newest = record.tenancy.fenced_through();
  if (standing_of(owner, record.tenancy) != Standing::kFenced) return false;
  const uint32_t age = Owner::low_bits(Incarnation{raw(newest) - owner.incarnation_bits()});
  return age < raw(newest);
}

Quarry fenced_incarnations(const Layout& layout, const std::vector<HeadRecord>& records) {
  Quarry quarry{.wants = [records](Owner owner) { return awaits_sweep(records[raw(owner.head())], owner); }};
  for (size_t head = 0; head < records.size(); ++head) {
    if (!needs_sweep(records[head])) continue;
    quarry.heads[head] = true;
    quarry.counts.push_back({layout.heads.at(head) + offsetof(HeadRecord, stale), sizeof(BlockCount)});
  }
  return quarry;
}

// A mark rises to what was fenced `before`, once a later read has counted none of its words.
std::vector<Cas> marks_to_raise(const Layout& layout, const Heads& before, const Heads& after) {
  std::vector<Cas> marks;
  for (size_t head = 0; head < std::min(before.records.size(), after.records.size()); ++head) {
    const Incarnation fenced = before.records[head].tenancy.fenced_through();
    const HeadRecord& record = after.records[head];
    if (record.stale == 0 && record.swept < fenced) {
      marks.push_back({layout.heads.at(head) + offsetof(HeadRecord, swept), raw(record.swept), raw(fenced)});
    }
  }
  return marks;
}

}  // namespace

Task<Swept> sweep_heads(Channel& channel, const Layout& layout, Heads heads, Start start) {
  Quarry quarry = fenced_incarnations(layout, heads.records);
  if (quarry.counts.empty()) co_return Swept{};
  Pass pass(channel, layout, std::move(quarry));
  Swept swept = co_await pass.run(start);

  const Heads after = co_await read_heads(channel, layout, heads.records.size());
  const std::vector<Cas> marks = marks_to_raise(layout, heads, after);
  if (!marks.empty()) co_await channel.cas(marks);
  if (!after.ok()) swept.status = after.status;
  co_return swept;
}

Task<Swept> sweep_slots(Channel& channel, const Layout& layout, std::bitset<kMaxSlots> slots, Start start) {
  const Identity self = channel.identity();
  Quarry quarry;
  quarry.heads[raw(self.head)] = true;
  quarry.wants = [self, slots](Owner owner) {
    return slots[raw(owner.slot())] && owner == Owner::holder(self.head, self.incarnation, owner.slot());
  };
  for (uint8_t slot = 0; slot < kMaxSlots; ++slot) {
    const Address record = layout.slots.at(Layout::slot_index(self.head, Slot{slot}));
    if (slots[slot]) quarry.counts.push_back({record + offsetof(SlotRecord, owned), sizeof(BlockCount)});
  }
  if (quarry.counts.empty()) co_return Swept{};
  Pass pass(channel, layout, std::move(quarry));
  const Swept swept = co_await pass.run(start);
  co_return swept;
}

}  // namespace tenure::control
