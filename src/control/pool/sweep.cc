#include "control/pool/sweep.h"

#include <algorithm>
#include <numeric>

#include "core/protocol/sweep.h"

namespace tenure::control {
namespace {

// Steps at the device go in flights. A step that finds nothing still reads much of the table, so a flight
// grows only while its steps free something.
constexpr uint64_t kFlightGrowth = 16;
constexpr uint64_t kLargestFlight = 256;
constexpr BlockCount kFullStep = SweepStep::kMostWords - kSegmentBlocks;

// A pass that frees this many more than its counts show has met a later fence.
constexpr BlockCount kMostUnexpected = 65'536;

// Frees what the device lists, whoever's it is, until the device's `counts` of some of those words are 0.
class Pass {
 public:
  Pass(Channel& channel, const Layout& layout, Stale kind, std::vector<Range> counts)
      : channel_(channel), layout_(layout), kind_(kind), counts_(std::move(counts)) {}

  Task<Swept> run() {
    if (counts_.empty()) co_return swept_;
    const Reply counts = co_await channel_.load(counts_);
    take_counts(counts);
    expected_ = left_;
    co_await ask_for_steps();
    co_return swept_;
  }

  // Whether it ended because it found far more than its counts show, and so may have too little in flight.
  bool is_outgrown() const {
    return swept_.status == Status::kUnswept && swept_.freed > expected_ + kMostUnexpected;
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
    if (kind_ == Stale::kOfIncarnations && swept_.freed > expected_ + kMostUnexpected) end(Status::kUnswept);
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

  Channel& channel_;
  const Layout& layout_;
  const Stale kind_;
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
  Pass pass(channel, layout, Stale::kOfSlots, std::move(counts));
  const Swept swept = co_await pass.run();
  co_return swept;
}

Task<Swept> sweep_workers(Channel& channel, const Layout& layout, std::set<Head> heads) {
  std::vector<Range> counts;
  counts.reserve(heads.size());
  for (const Head head : heads)
    counts.push_back({layout.heads.at(raw(head)) + offsetof(HeadRecord, owned), sizeof(BlockCount)});
  Pass pass(channel, layout, Stale::kOfSlots, std::move(counts));
  const Swept swept = co_await pass.run();
  co_return swept;
}

}  // namespace tenure::control
