#include "control/pool/sweep.h"

#include <algorithm>
#include <numeric>

#include "core/protocol/batches.h"

namespace tenure::control {
namespace {

// A load's reply is as long as was asked for, so each asks for about twice what the last one found.
constexpr uint64_t kFewestEntries = 2 * kSegmentBlocks;
constexpr uint64_t kMostEntries = (256 << 10) / sizeof(StaleBlock);
constexpr uint64_t kMostStepsInFlight = 4;

// Frees what the device lists, whoever's it is, until the device's `counts` of some of those words are 0.
class Pass {
 public:
  Pass(Channel& channel, const Layout& layout, Stale kind, std::vector<Range> counts)
      : channel_(channel),
        layout_(layout),
        list_(layout.stale[raw(kind)].start),
        counts_(std::move(counts)) {}

  Task<Swept> run() {
    const Reply counts = co_await channel_.load(counts_);
    take_counts(counts);
    std::vector<Task<>> lanes;
    while (lanes.size() < kMostStepsInFlight) lanes.push_back(take_steps(lanes.size() * 4 * kMostEntries));
    for (Task<>& lane : lanes) co_await lane;
    co_return swept_;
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
      if (!listed.ok()) co_return end(listed.status);
      std::vector<Future<Reply>> freeing;
      for (const auto& batch : batches_of(std::span(victims))) freeing.push_back(channel_.cas(batch.items));
      const Reply counts = co_await channel_.load(counts_);
      BlockCount freed = victims.size();
      for (Future<Reply>& future : freeing) {
        const Reply reply = co_await future;
        freed -= reply.payload.size() / sizeof(Miss);
        if (!reply.ok()) end(reply.status);
      }
      swept_.freed += freed;
      take_counts(counts);
      idle_loads_ = freed > 0 ? 0 : idle_loads_ + 1;
      if (idle_loads_ * StaleBlock::kSegmentsPerLoad >= layout_.segments()) end(Status::kUnswept);
    }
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
      victims.push_back({layout_.table.at(raw(entry.block)), entry.word.bits(), entry.word.freed().bits()});
    }
    return victims;
  }

  Channel& channel_;
  const Layout& layout_;
  const Address list_;
  const std::vector<Range> counts_;
  BlockCount left_ = 0;
  uint64_t idle_loads_ = 0;  // in a row
  bool over_ = false;
  Swept swept_;
};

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
  std::vector<Range> counts;
  for (size_t head = 0; head < heads.records.size(); ++head) {
    if (needs_sweep(heads.records[head]))
      counts.push_back({layout.heads.at(head) + offsetof(HeadRecord, stale), sizeof(BlockCount)});
  }
  if (counts.empty()) co_return Swept{};
  Pass pass(channel, layout, Stale::kOfIncarnations, std::move(counts));
  Swept swept = co_await pass.run();

  const Heads after = co_await read_heads(channel, layout, heads.records.size());
  const std::vector<Cas> marks = marks_to_raise(layout, heads, after);
  if (!marks.empty()) co_await channel.cas(marks);
  if (!after.ok()) swept.status = after.status;
  co_return swept;
}

Task<Swept> sweep_slots(Channel& channel, const Layout& layout, std::bitset<kMaxSlots> slots) {
  std::vector<Range> counts;
  for (uint8_t slot = 0; slot < kMaxSlots; ++slot) {
    const Address record = layout.slots.at(Layout::slot_index(channel.identity().head, Slot{slot}));
    if (slots[slot]) counts.push_back({record + offsetof(SlotRecord, owned), sizeof(BlockCount)});
  }
  if (counts.empty()) co_return Swept{};
  Pass pass(channel, layout, Stale::kOfSlots, std::move(counts));
  const Swept swept = co_await pass.run();
  co_return swept;
}

}  // namespace tenure::control
