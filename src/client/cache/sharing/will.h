// Decides which of a drained host's values is offered to which heir, and when one is given up. It does no
// I/O.
//
// It works in rounds. In each, every heir is offered what is left, the most recently used first, and one
// batch at a time, so the quick ones take more. Heirs may evict only once a round has found no free room.
// In a full pool the coldest few blocks make way, and are the room for the rest.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <optional>

#include "client/cache/sharing/notes.h"

namespace tenure::cache {

class Will {
 public:
  struct Value {
    EntryRef ref;
    KeyHash hash{};
    NamespaceId space{};
    uint64_t size = 0;
    Instant used;
    absl::InlinedVector<ValuePiece, 2> pieces;
  };
  enum class Condition : uint8_t {
    kReadable,
    kAway,  // until its device is back, or removed
    kOutOfReach,
    kGone,
  };
  using Examine = std::function<Condition(const Value&)>;
  struct Tally {
    uint32_t passed_on = 0;
    uint32_t without_room = 0;
    uint32_t out_of_reach = 0;  // the value was, or an heir that may have had room
    uint32_t evicted = 0;       // by their heirs. They count as without room
  };

  Will(std::span<const Value> values, Examine examine);

  void count_on_from(const Tally& earlier) { tally_ = earlier; }
  // Empty if this round has no more for that heir. REQUIRES: it has no batch.
  std::vector<Value> deal(Head head);
  Resort resort() const {
    if (evicts_) return Resort::kEvict;
    return demands_ ? Resort::kDemand : Resort::kNone;
  }
  // Ends the heir's batch. Returns what it has taken.
  std::vector<EntryRef> settle(Head head, std::span<const Decline> declines);
  // Its batch is for the others.
  void take_back_from(Head head);
  void give_up_on(Head head);
  // So many of the values that were passed on have had to go after all.
  void take_account(Account account);

  struct Verdict {
    std::optional<Duration> pause;  // before the next round, if there is one
    bool lacks_way = false;         // the heirs need the very blocks that this host holds
    std::vector<EntryRef> dropped;  // to make way
  };
  // `now` should stand still in an outage. While `more_heirs` may turn up, nothing is evicted or given up.
  // REQUIRES: no heir has a batch, or can be dealt one.
  Verdict end_round(Duration now, bool more_heirs);
  // Empties the coldest blocks next. Heirs evict older values for theirs, and the rest is dropped.
  void make_way();
  const Tally& tally() const { return tally_; }

 private:
  enum class Fate : uint8_t { kWaits, kOffered, kSettled };
  struct Item {
    Value value;
    Fate fate = Fate::kWaits;
    bool has_failed = false;
    bool is_unreadable = false;
    bool is_in_the_way = false;
  };
  // It also holds for all values of that namespace that are no smaller and no newer.
  struct Refusal {
    bool covers(const Value& value) const;

    NamespaceId space{};
    uint64_t size = 0;
    Instant used;
    bool lasts = false;  // beyond this round
  };
  struct Taker {
    std::vector<size_t> batch;
    std::vector<Refusal> refusals;
    size_t next = 0;  // in this round
  };
  struct Block {
    uint64_t left = 0;  // bytes
    Instant used = Instant::min();
    std::vector<size_t> items;
  };
  struct Round {
    bool took = false;
    bool learned = false;  // of a refusal that lasts, or that a value can be offered again
    bool failed = false;
    bool found_pool_full = false;
    bool awaits_room = false;
  };

  Verdict judge(const Round& round, Duration now, bool more_heirs);
  bool is_time_to_widen() const;
  bool others_take_the_way() const;
  bool can_be_offered(Item& item);
  void let_evict(bool evicts);
  std::map<BlockId, Block> blocks() const;
  void order_by_use();
  void order_by_blocks();
  // Spares those whose device is away.
  void give_up(bool only_in_the_way, Verdict& verdict);

  const Examine examine_;
  std::vector<Item> items_;
  std::map<Head, Taker> takers_;
  Round round_;
  Tally tally_;
  bool evicts_ = false;
  bool demands_ = false;  // since others have taken the blocks that it freed
  bool has_lost_an_heir_ = false;
  bool is_ordered_by_blocks_ = false;
  bool makes_way_ = false;
  uint64_t blocks_at_first_ = 0;
  uint64_t bytes_in_free_room_ = 0;  // of the values that heirs took with no leave to evict
  uint64_t taken_by_last_way_ = 0;   // of those
  uint64_t way_ = 0;                 // the bytes that have made way
  uint64_t wide_way_ = 0;            // so many keep a drain from crawling
  Duration took_at_{};
  std::optional<Duration> failing_since_;
};

}  // namespace tenure::cache
