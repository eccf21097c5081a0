#include "client/cache/sharing/will.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tenure::cache {
namespace {

constexpr Duration kTryAgainAfter = 1s;
// Or one value that cannot be copied would keep a drain from ending.
constexpr Duration kLongestFailure = 30s;
// In which the blocks that this host has emptied reach the heirs.
constexpr Duration kRoomComesWithin = 1s;
constexpr Duration kLookAgainAfter = 20ms;
constexpr uint64_t kFirstWay = 256;  // one part in so many. It doubles each time

}  // namespace

bool Will::Refusal::covers(const Value& value) const {
  return value.space == space && value.size >= size && value.used <= used;
}

Will::Will(std::span<const Value> values, Examine examine) : examine_(std::move(examine)) {
  for (const Value& value : values) {
    items_.push_back({value});
    way_ += value.size;
  }
  way_ = std::clamp(way_ / kFirstWay, kBlockBytes, kOfferBytes / 2);
  order_by_use();
}

void Will::order_by_use() {
  is_ordered_by_blocks_ = false;
  std::ranges::sort(items_, std::greater(), [](const Item& item) { return item.value.used; });
}

// Those in hand come last, or they would fill the room that they have made.
bool Will::is_for(Head head, const Item& item) const {
  if (item.fate != Fate::kWaits || (makes_way_ && !item.is_in_the_way)) return false;
  return !item.in_hand_of || (item.in_hand_of == head && (all_are_in_hand_ || resort_ == Resort::kEvict));
}

bool Will::can_be_offered(Item& item) {
  const Condition condition = item.in_hand_of ? Condition::kReadable : examine_(item.value);
  if (condition == Condition::kGone) {
    item.fate = Fate::kSettled;
    if (item.is_unreadable) ++tally_.out_of_reach;  // it has gone with its device
  }
  if (condition == Condition::kOutOfReach) round_.failed = item.has_failed = true;
  item.is_unreadable = condition != Condition::kReadable;
  return !item.is_unreadable;
}

std::vector<Will::Value> Will::deal(Head head) {
  Taker& taker = takers_[head];
  std::vector<Value> batch;
  const uint64_t enough = is_ordered_by_blocks_ ? std::min(way_, kOfferBytes) : kOfferBytes;
  for (uint64_t bytes = 0; taker.next < items_.size() && bytes < enough && batch.size() < kMostAsked;
       ++taker.next) {
    Item& item = items_[taker.next];
    const auto covers = [&item](const Refusal& refusal) { return refusal.covers(item.value); };
    if (!is_for(head, item) || std::ranges::any_of(taker.refusals, covers) || !can_be_offered(item)) continue;
    item.fate = Fate::kOffered;
    taker.batch.push_back(taker.next);
    batch.push_back(item.value);
    bytes += item.value.size;
  }
  return batch;
}

std::vector<EntryRef> Will::settle(Head head, std::span<const Decline> declines) {
  Taker& taker = takers_[head];
  std::vector<EntryRef> taken;
  for (size_t place = 0; const size_t at : std::exchange(taker.batch, {})) {
    Item& item = items_[at];
    const Value& value = item.value;
    const auto decline = std::ranges::find(declines, place++, &Decline::place);
    item.fate = decline == declines.end() ? Fate::kSettled : Fate::kWaits;
    if (decline == declines.end()) {
      if (!item.in_hand_of) taken.push_back(value.ref);
      if (item.has_failed) failing_since_.reset();
      ++tally_.passed_on;
      round_.took = true;
    } else if (decline->cause == Decline::kInHand && !item.in_hand_of) {
      taken.push_back(value.ref);
      if (item.has_failed) failing_since_.reset();
      item.in_hand_of = head;
      item.is_in_the_way = false;
    } else if (decline->cause == Decline::kFailed) {
      round_.failed = item.has_failed = true;
    } else {
      const bool lasts = decline->cause == Decline::kNoRoom;
      (lasts ? round_.learned : round_.found_pool_full) = true;
      round_.awaits_room |= decline->cause == Decline::kNotYet;
      const auto implies = [&](const Refusal& known) { return known.covers(value) && known.lasts == lasts; };
      const Instant used = resort_ == Resort::kEvict ? value.used : Instant::max();
      if (std::ranges::none_of(taker.refusals, implies))
        taker.refusals.push_back({value.space, value.size, used, lasts});
    }
  }
  return taken;
}

void Will::take_back_from(Head head) {
  for (const size_t at : takers_[head].batch) items_[at].fate = Fate::kWaits;
  takers_.erase(head);
  round_.learned = true;
}

void Will::give_up_on(Head head) {
  take_back_from(head);
  has_lost_an_heir_ = true;
}

void Will::note_evicted(uint32_t count) {
  count = std::min(count, tally_.passed_on);
  tally_.passed_on -= count;
  tally_.without_room += count;
  tally_.evicted += count;
}

Will::Verdict Will::end_round(Duration now, bool more_heirs) {
  for (Item& item : items_) {
    if (item.is_unreadable && item.fate == Fate::kWaits && can_be_offered(item)) round_.learned = true;
  }
  std::erase_if(items_, [](const Item& item) { return item.fate == Fate::kSettled; });
  for (auto& [head, taker] : takers_) {
    taker.next = 0;
    std::erase_if(taker.refusals, [](const Refusal& refusal) { return !refusal.lasts; });
  }
  const Round round = std::exchange(round_, {});
  if (round.took) took_at_ = now;
  // A wait for room must not use up the patience for the failures that come after it.
  failing_since_ =
      round.failed && !round.awaits_room ? std::optional(failing_since_.value_or(now)) : std::nullopt;
  if (round.found_pool_full && resort_ == Resort::kNone) order_by_blocks();
  if (items_.empty()) return {};
  const auto is_in_hand = [](const Item& item) { return item.in_hand_of || item.is_unreadable; };
  const bool were_all = std::exchange(all_are_in_hand_, std::ranges::all_of(items_, is_in_hand));
  if (all_are_in_hand_ && !were_all) return {0s};
  return judge(round, now, more_heirs);
}

Will::Verdict Will::judge(const Round& round, Duration now, bool more_heirs) {
  // An eviction may have left room for what was refused before it.
  if (round.took && resort_ == Resort::kEvict) resort_to(Resort::kEvict);
  if (round.took || round.learned) return {0s};
  if (round.found_pool_full && resort_ == Resort::kNone && now < took_at_ + kRoomComesWithin)
    return {std::max(kLookAgainAfter, (now - took_at_) / 2)};
  if (more_heirs || round.awaits_room || (failing_since_ && now < *failing_since_ + kLongestFailure))
    return {kTryAgainAfter};
  Verdict verdict{0s};
  took_at_ = now;
  if (round.found_pool_full && !makes_way_) {
    verdict.lacks_way = true;
  } else if (resort_ != Resort::kEvict) {
    if (!makes_way_) order_by_use();
    resort_to(Resort::kEvict);
    return verdict;
  } else {
    give_up(makes_way_, verdict);
    if (!std::exchange(makes_way_, false)) verdict.pause = kTryAgainAfter;
    if (items_.empty()) verdict.pause.reset();
  }
  resort_to(Resort::kNone);
  return verdict;
}

void Will::resort_to(Resort resort) {
  resort_ = resort;
  for (auto& [head, taker] : takers_) taker.refusals.clear();
}

// Only a block that has been emptied makes room for the next values, and values lie across blocks. So this
// finds an order that leaves few blocks partly empty: from the coldest, always on to the emptiest that has
// been begun. The values are offered the other way round.
void Will::order_by_blocks() {
  if (std::exchange(is_ordered_by_blocks_, true)) return;
  struct Block {
    uint64_t left = 0;  // bytes
    std::vector<size_t> items;
  };
  std::map<BlockId, Block> blocks;
  for (size_t at = 0; at < items_.size(); ++at) {
    for (const ValuePiece piece : items_[at].value.pieces) {
      blocks[piece.block()].left += piece.length();
      blocks[piece.block()].items.push_back(at);
    }
  }
  std::vector<Item> ordered;
  std::vector<bool> is_ordered(items_.size());
  std::set<std::pair<uint64_t, BlockId>> begun;
  const auto add = [&](size_t at) {
    if (is_ordered[at]) return;
    is_ordered[at] = true;
    for (const ValuePiece piece : ordered.emplace_back(items_[at]).value.pieces) {
      uint64_t& left = blocks[piece.block()].left;
      begun.erase({left, piece.block()});
      left -= piece.length();
      if (left > 0) begun.emplace(left, piece.block());
    }
  };
  for (size_t coldest = items_.size(); coldest-- > 0;) {
    add(coldest);
    while (!begun.empty()) std::ranges::for_each(blocks[begun.begin()->second].items, add);
  }
  items_.assign(ordered.rbegin(), ordered.rend());
}

void Will::make_way() {
  order_by_blocks();
  uint64_t bytes = 0;
  for (auto item = items_.rbegin(); item != items_.rend() && bytes < way_; ++item) {
    item->is_in_the_way = !item->is_unreadable && (!item->in_hand_of || all_are_in_hand_);
    if (item->is_in_the_way) bytes += item->value.size;
  }
  way_ += std::min(way_, bytes);
  makes_way_ = true;
  resort_to(Resort::kHold);
}

void Will::give_up(bool only_in_the_way, Verdict& verdict) {
  std::erase_if(items_, [&](const Item& item) {
    if (only_in_the_way && !item.is_in_the_way) return false;
    const Condition condition = item.in_hand_of ? Condition::kReadable : examine_(item.value);
    if (condition == Condition::kAway) return false;
    if (condition == Condition::kGone && !item.is_unreadable) return true;
    const bool has_failed = item.is_unreadable || (item.has_failed && failing_since_) || has_lost_an_heir_;
    ++(has_failed ? tally_.out_of_reach : tally_.without_room);
    item.in_hand_of ? verdict.dropped_from_hands.push_back(item.value.space)
                    : verdict.dropped.push_back(item.value.ref);
    return true;
  });
}

}  // namespace tenure::cache
