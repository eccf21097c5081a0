#include "control/pool/sweep.h"

#include <algorithm>
#include <numeric>

#include "core/protocol/batches.h"
#include "core/protocol/sweep.h"

namespace tenure::control {
namespace {

// Steps at the device go in flights. A step that finds nothing still reads much of the table, so a flight
// grows only while its steps free something.
constexpr uint64_t kFlightGrowth = 16;
constexpr uint64_t kLargestFlight = 256;
constexpr BlockCount kFullStep = SweepStep::kMostWords - kSegmentBlocks;

// A load's reply is as long as was asked for, so each asks for about twice what the last one found.
constexpr uint64_t kFewestEntries = 2 * kSegmentBlocks;
constexpr uint64_t kMostEntries = (256 << 10) / sizeof(StaleBlock);
constexpr uint64_t kMostStepsInFlight = 4;
constexpr BlockCount kLaneWorth = 4 * kMostEntries;

// Frees what the device lists, whoever's it is, until the device's `counts` of some of those words are 0.
// A device of 0.4.0 takes no steps itself. There it loads the list, and sends a CAS for each word.
class Pass {
 public:
  Pass(Channel& channel, const Layout& layout, Stale kind, std::vector<Range> counts)
      : channel_(channel),
        layout_(layout),
        kind_(kind),
        list_(layout.stale[raw(kind)].start),
        counts_(std::move(counts)) {}

  Task<Swept> run() {
    const Reply counts = co_await channel_.load(counts_);
    take_counts(counts);
    expected_ = left_;
    std::vector<Task<>> lanes;
    if (channel_.features().has(Feature::kSweep)) {
      lanes.push_back(ask_for_steps());
    } else {
      while (lanes.size() < kMostStepsInFlight) lanes.push_back(take_steps(lanes.size() * kLaneWorth));
    }
    for (Task<>& lane : lanes) co_await lane;
    co_return swept_;
  }

  // Whether it ended because it found far more than its counts show, and so may have too little in flight.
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

  uint64_t loads_in_a_round() const {
    return (layout_.segments() + StaleBlock::kSegmentsPerLoad - 1) / StaleBlock::kSegmentsPerLoad;
  }

  void end_unless_gaining(uint64_t loads, BlockCount freed) {
    idle_loads_ = freed > 0 ? 0 : idle_loads_ + loads;
    if (idle_loads_ >= loads_in_a_round()) end(Status::kUnswept);
    if (kind_ == Stale::kOfIncarnations && swept_.freed > expected_ + kLaneWorth) end(Status::kUnswept);
  }

  Task<> ask_for_steps() {
    for (uint64_t flight = 1; !over_;) {
      std::vector<Future<Reply>> steps;
      while (steps.size() < flight) steps.push_back(channel_.call(Op::kSweep, bytes_of(SweepStep{kind_})));
      const Reply counts = co_await channel_.load(counts_);
      BlockCount freed = 0;
      for (Future<Reply>& step : steps) {
        const Reply reply = co_await step;
        if (reply.ok()) freed += read_as<BlockCount>(reply.payload);
        if (!reply.ok()) end(reply.status);
      }
      swept_.loads += flight;
      swept_.freed += freed;
      take_counts(counts);
      end_unless_gaining(flight, freed);
      flight =
          freed == 0
              ? loads_in_a_round() - idle_loads_
              : std::min({kFlightGrowth * flight, kLargestFlight, loads_in_a_round() + left_ / kFullStep});
    }
  }

  // It leaves the last `spared` words to the others, since steps that go round together get the same ones.
  Task<> take_steps(BlockCount spared) {
    std::vector<Cas> victims;
    for (uint64_t entries = left_; !over_ && left_ > spared; entries = 2 * victims.size()) {
      const Reply listed = co_await load_list(entries);
      victims = cases_that_free(layout_, listed.payload);
      if (!listed.ok()) co_return end(listed.status);
      const BlockCount freed = co_await free_all(victims);
      end_unless_gaining(1, freed);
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

  Future<Reply> load_list(uint64_t entries) {
    ++swept_.loads;
    return channel_.load(
        list_, std::clamp(entries + kSegmentBlocks, kFewestEntries, kMostEntries) * sizeof(StaleBlock));
  }

  Channel& channel_;
  const Layout& layout_;
  const Stale kind_;
  const Address list_;
  const std::vector<Range> counts_;
  BlockCount expected_ = 0;
  BlockCount left_ = 0;
  uint64_t idle_loads_ = 0;  // in a row
  bool over_ = false;
  Swept swept_;
};

// A watershed rises to what was fenced `before`, once a later read has counted none of its words.
std::vector<Cas> watersheds_to_raise(const Layout& layout, const Heads& before, const Heads& after) {
  std::vector<Cas> watersheds;
  for (size_t head = 0; head < std::min(before.records.size(), after.records.size()); ++head) {
    const Incarnation fenced = before.records[head].tenancy.fenced_through();
    const HeadRecord& record = after.records[head];
    if (record.stale == 0 && record.swept < fenced) {
      watersheds.push_back(
          {layout.heads.at(head) + offsetof(HeadRecord, swept), raw(record.swept), raw(fenced)});
    }
  }
  return watersheds;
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
    Pass pass(channel, layout, Stale::kOfIncarnations, std::move(counts));
    const Swept swept = co_await pass.run();

    Heads after = co_await read_heads(channel, layout, heads.records.size());
    const std::vector<Cas> watersheds = watersheds_to_raise(layout, heads, after);
    if (!watersheds.empty()) co_await channel.cas(watersheds);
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
  Pass pass(channel, layout, Stale::kOfSlots, std::move(counts));
  const Swept swept = co_await pass.run();
  co_return swept;
}

Task<Swept> sweep_workers(Channel& channel, const Layout& layout, std::set<Head> heads) {
  std::vector<Range> counts;
  counts.reserve(heads.size());
  for (const Head head : heads)
    counts.push_back({layout.heads.at(raw(head)) + offsetof(HeadRecord, owned), sizeof(BlockCount)});
  if (counts.empty()) co_return Swept{};
  Pass pass(channel, layout, Stale::kOfSlots, std::move(counts));
  const Swept swept = co_await pass.run();
  co_return swept;
}

}  // namespace tenure::control
