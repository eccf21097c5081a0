#include "control/pool/sweep.h"

#include <algorithm>
#include <numeric>

#include "control/pool/table_scan.h"
#include "core/protocol/batches.h"

namespace tenure::control {
namespace {

// A load's reply is as long as was asked for, so each asks for about twice what the last one found.
constexpr uint64_t kFewestEntries = 2 * kSegmentBlocks;
constexpr uint64_t kMostEntries = (256 << 10) / sizeof(StaleBlock);
constexpr uint64_t kMostStepsInFlight = 4;
constexpr BlockCount kLaneWorth = 4 * kMostEntries;

// Frees what the device lists, whoever's it is, until the device's `counts` of some of those words are 0.
// A device of 0.3.0 has no list. There it reads the table, and frees the words whose owners it `wants`.
class Pass {
 public:
  Pass(Channel& channel, const Layout& layout, Stale kind, std::vector<Range> counts,
       std::function<bool(Owner)> wants)
      : channel_(channel),
        layout_(layout),
        kind_(kind),
        list_(layout.stale[raw(kind)].start),
        counts_(std::move(counts)),
        wants_(std::move(wants)) {}

  Task<Swept> run() {
    const Reply counts = co_await channel_.load(counts_);
    take_counts(counts);
    expected_ = left_;
    std::vector<Task<>> lanes;
    while (lanes.size() < kMostStepsInFlight) lanes.push_back(take_steps(lanes.size() * kLaneWorth));
    for (Task<>& lane : lanes) co_await lane;
    if (!over_) co_await scan();
    co_return swept_;
  }

  // Whether it ended because it found far more than its counts show, and so may have too few lanes.
  bool is_outgrown() const {
    return swept_.status == Status::kUnswept && swept_.freed > expected_ + kLaneWorth;
  }

 private:
  void end(Status status) {
    if (!std::exchange(over_, true)) swept_.status = status;
  }

  void take_counts(const Reply& reply) {
    const std::vector<BlockCount> counts = read_all<BlockCount>(reply.payload);
    left_ = std::accumulate(counts.begin(), counts.end(), BlockCount{});
    if (left_ == 0) end(reply.status);
  }

  // It leaves the last `spared` words to the others, since steps that go round together get the same ones.
  Task<> take_steps(BlockCount spared) {
    std::vector<Cas> victims;
    for (uint64_t entries = left_; !over_ && left_ > spared; entries = 2 * victims.size()) {
      const Reply listed = co_await load_list(entries);
      victims = victims_in(listed.payload);
      if (listed.status == Status::kBadRequest) co_return;
      if (!listed.ok()) co_return end(listed.status);
      const BlockCount freed = co_await free_all(victims);
      idle_loads_ = freed > 0 ? 0 : idle_loads_ + 1;
      if (idle_loads_ * StaleBlock::kSegmentsPerLoad >= layout_.segments()) end(Status::kUnswept);
      if (kind_ == Stale::kOfIncarnations && swept_.freed > expected_ + kLaneWorth) end(Status::kUnswept);
    }
  }

  // It starts at random, so that sweepers seldom meet.
  Task<> scan() {
    Loaded<Segment> route = co_await segments_in_use(channel_, layout_);
    if (!route.ok()) co_return end(route.status);
    const uint64_t skipped = channel_.runtime().random() % (route.records.size() + 1);
    std::ranges::rotate(route.records, route.records.begin() + static_cast<ptrdiff_t>(skipped));
    TableScan table(channel_, layout_, std::move(route.records));
    std::vector<Task<>> lanes;
    while (lanes.size() < kMostStepsInFlight) lanes.push_back(take_chunks(table));
    for (Task<>& lane : lanes) co_await lane;
    end(Status::kUnswept);
  }

  Task<> take_chunks(TableScan& table) {
    std::vector<Cas> victims;
    const StretchVisitor find_victims = [&](const TableStretch& words) {
      for (size_t index = 0; index < words.size(); ++index) {
        const Word word = words[index];
        if (!word.is_free() && wants_(word.owner())) victims.push_back(freeing_of(words.first + index, word));
      }
    };
    while (!over_ && !table.done()) {
      victims.clear();
      const Status status = co_await table.next(find_victims);
      if (status != Status::kOk) co_return end(status);
      co_await free_all(victims);
    }
  }

  // Returns how many it freed, and reads the counts after them.
  Task<BlockCount> free_all(std::span<const Cas> victims) {
    std::vector<Future<Reply>> freeing;
    for (const auto& batch : batches_of(victims)) freeing.push_back(channel_.cas(batch.items));
    const Reply counts = co_await channel_.load(counts_);
    BlockCount freed = victims.size();
    for (Future<Reply>& future : freeing) {
      const Reply reply = co_await future;
      freed -= reply.payload.size() / sizeof(Miss);
      if (!reply.ok()) end(reply.status);
    }
    swept_.freed += freed;
    take_counts(counts);
    co_return freed;
  }

  Cas freeing_of(Block block, Word word) const {
    return {layout_.table.at(raw(block)), word.bits(), word.freed().bits()};
  }

  Future<Reply> load_list(uint64_t entries) {
    ++swept_.loads;
    return channel_.load(
        list_, std::clamp(entries + kSegmentBlocks, kFewestEntries, kMostEntries) * sizeof(StaleBlock));
  }

  std::vector<Cas> victims_in(ByteView list) const {
    std::vector<Cas> victims;
    for (size_t index = 0; index < list.size() / sizeof(StaleBlock); ++index) {
      const auto entry = read_as<StaleBlock>(list, index);
      if (entry.word.is_free()) break;
      victims.push_back(freeing_of(entry.block, entry.word));
    }
    return victims;
  }

  Channel& channel_;
  const Layout& layout_;
  const Stale kind_;
  const Address list_;
  const std::vector<Range> counts_;
  const std::function<bool(Owner)> wants_;
  BlockCount expected_ = 0;
  BlockCount left_ = 0;
  uint64_t idle_loads_ = 0;  // in a row
  bool over_ = false;
  Swept swept_;
};

// Whether `owner` names an incarnation that `heads` shows as fenced, and not one that has begun since.
bool was_fenced(const Heads& heads, Owner owner) {
  const Tenancy<Incarnation> tenancy = heads.of(owner.head()).tenancy;
  const uint64_t newest = raw(tenancy.fenced_through());
  return standing_of(owner, tenancy) == Standing::kFenced &&
         Owner::low_bits(Incarnation{newest - owner.incarnation_bits()}) < newest;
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

Task<Swept> sweep_heads(Channel& channel, const Layout& layout, Heads heads) {
  Swept all;
  for (bool again = true; again;) {
    std::vector<Range> counts;
    for (size_t head = 0; head < heads.records.size(); ++head) {
      if (needs_sweep(heads.records[head]))
        counts.push_back({layout.heads.at(head) + offsetof(HeadRecord, stale), sizeof(BlockCount)});
    }
    if (counts.empty()) co_return Swept{Status::kOk, all.freed, all.loads};
    Pass pass(channel, layout, Stale::kOfIncarnations, std::move(counts),
              [&heads](Owner owner) { return was_fenced(heads, owner); });
    const Swept swept = co_await pass.run();

    Heads after = co_await read_heads(channel, layout, heads.records.size());
    const std::vector<Cas> marks = marks_to_raise(layout, heads, after);
    if (!marks.empty()) co_await channel.cas(marks);
    all = {after.ok() ? swept.status : after.status, all.freed + swept.freed, all.loads + swept.loads};
    again = after.ok() && pass.is_outgrown();
    heads = std::move(after);
  }
  co_return all;
}

Task<Swept> sweep_slots(Channel& channel, const Layout& layout, std::bitset<kMaxSlots> slots) {
  std::vector<Range> counts;
  for (uint8_t slot = 0; slot < kMaxSlots; ++slot) {
    const Address record = layout.slots.at(Layout::slot_index(channel.identity().head, Slot{slot}));
    if (slots[slot]) counts.push_back({record + offsetof(SlotRecord, owned), sizeof(BlockCount)});
  }
  if (counts.empty()) co_return Swept{};
  Pass pass(
      channel, layout, Stale::kOfSlots, std::move(counts), [self = channel.identity(), slots](Owner owner) {
        return slots[raw(owner.slot())] && owner == Owner::holder(self.head, self.incarnation, owner.slot());
      });
  const Swept swept = co_await pass.run();
  co_return swept;
}

}  // namespace tenure::control
