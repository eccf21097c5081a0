#include "client/cache/sharing/will.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tenure::cache {
namespace {

constexpr Duration kTryAgainAfter = 1s;
// Or a device that is gone for good would keep a drain from ending.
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
  way_ = std::max(way_ / kFirstWay, kBlockBytes);
  order_by_use();
}

void Will::order_by_use() {
  is_ordered_by_blocks_ = false;
  std::ranges::sort(items_, std::greater(), [](const Item& item) { return item.value.used; });
}

std::vector<Will::Value> Will::deal(Head head) {
  Taker& taker = takers_[head];
  std::vector<Value> batch;
  const uint64_t enough = is_ordered_by_blocks_ ? std::min(way_, kOfferBytes) : kOfferBytes;
  for (uint64_t bytes = 0; taker.next < items_.size() && bytes < enough && batch.size() < kMostAsked;
       ++taker.next) {
    Item& item = items_[taker.next];
    const auto covers = [&item](const Refusal& refusal) { return refusal.covers(item.value); };
    if (makes_way_ && !item.is_in_the_way) continue;
    if (item.fate != Fate::kWaits || std::ranges::any_of(taker.refusals, covers)) continue;
    const Condition condition = examine_(item.value);
    if (condition == Condition::kGone) item.fate = Fate::kSettled;
    if (condition == Condition::kOutOfReach) round_.failed = item.has_failed = true;
    if (condition != Condition::kReadable) continue;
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
    auto& [value, fate, has_failed, is_in_the_way] = items_[at];
    const auto decline = std::ranges::find(declines, place++, &Decline::place);
    fate = decline == declines.end() ? Fate::kSettled : Fate::kWaits;
    if (decline == declines.end()) {
      taken.push_back(value.ref);
      if (has_failed) failing_since_.reset();
    } else if (decline->cause == Decline::kFailed) {
      round_.failed = has_failed = true;
    } else {
      const bool lasts = decline->cause != Decline::kPoolIsFull;
      (lasts ? round_.learned : round_.found_pool_full) = true;
      const auto implies = [&, at](const Refusal& known) {
        return known.covers(items_[at].value) && known.lasts == lasts;
      };
      if (std::ranges::none_of(taker.refusals, implies))
        taker.refusals.push_back({value.space, value.size, evicts_ ? value.used : Instant::max(), lasts});
    }
  }
  tally_.passed_on += taken.size();
  round_.took |= !taken.empty();
  return taken;
}

void Will::give_up_on(Head head) {
  for (const size_t at : takers_[head].batch) items_[at].fate = Fate::kWaits;
  takers_.erase(head);
  round_.learned = has_lost_an_heir_ = true;
}

Will::Verdict Will::end_round(Duration now, bool more_heirs) {
  std::erase_if(items_, [](const Item& item) { return item.fate == Fate::kSettled; });
  for (auto& [head, taker] : takers_) {
    taker.next = 0;
    std::erase_if(taker.refusals, [](const Refusal& refusal) { return !refusal.lasts; });
  }
  const Round round = std::exchange(round_, {});
  if (round.took) took_at_ = now;
  failing_since_ = round.failed ? std::optional(failing_since_.value_or(now)) : std::nullopt;
  if (round.found_pool_full && !evicts_) order_by_blocks();
  Verdict verdict = items_.empty() ? Verdict() : judge(round, now, more_heirs);
  if (!verdict.pause) {
    for (const Item& item : std::exchange(items_, {})) give_up(item);
  }
  return verdict;
}

Will::Verdict Will::judge(const Round& round, Duration now, bool more_heirs) {
  // An eviction may have left room for what was refused before it.
  if (round.took && evicts_) let_heirs_evict(true);
  if (round.took || round.learned) return {0s};
  if (round.found_pool_full && !evicts_ && now < took_at_ + kRoomComesWithin)
    return {std::max(kLookAgainAfter, (now - took_at_) / 2)};
  if (more_heirs || (failing_since_ && now < *failing_since_ + kLongestFailure)) return {kTryAgainAfter};
  Verdict verdict{0s};
  took_at_ = now;
  if (std::exchange(makes_way_, false)) {
    for (; !items_.empty() && items_.back().is_in_the_way; items_.pop_back()) {
      if (give_up(items_.back())) verdict.dropped.push_back(items_.back().value.ref);
    }
  } else if (round.found_pool_full) {
    verdict.lacks_way = true;
  } else {
    if (evicts_) return {};
    order_by_use();
    let_heirs_evict(true);
    return verdict;
  }
  let_heirs_evict(false);
  return verdict;
}

void Will::let_heirs_evict(bool evicts) {
  evicts_ = evicts;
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
    item->is_in_the_way = true;
    bytes += item->value.size;
  }
  way_ *= 2;
  makes_way_ = true;
  let_heirs_evict(true);
}

bool Will::give_up(const Item& item) {
  if (examine_(item.value) == Condition::kGone) return false;
  ++((item.has_failed && failing_since_) || has_lost_an_heir_ ? tally_.out_of_reach : tally_.without_room);
  return true;
}

}  // namespace tenure::cache
