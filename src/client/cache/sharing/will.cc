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
constexpr Duration kShareComesWithin = 3s;
constexpr Duration kLookAgainAfter = 20ms;
constexpr uint64_t kWideWay = 256;   // one block in so many
constexpr uint64_t kSmallPart = 8;   // of what is left
constexpr uint64_t kWidenAfter = 8;  // times as much has been passed on

}  // namespace

bool Will::Refusal::covers(const Value& value) const {
  return value.space == space && value.size >= size && value.used <= used;
}

Will::Will(std::span<const Value> values, Examine examine) : examine_(std::move(examine)) {
  for (const Value& value : values) items_.push_back({value});
  blocks_at_first_ = blocks().size();
  wide_way_ = std::clamp(blocks_at_first_ / kWideWay * kBlockBytes, kBlockBytes, kOfferBytes / 2);
  order_by_use();
}

void Will::order_by_use() {
  is_ordered_by_blocks_ = false;
  std::ranges::sort(items_, std::greater(), [](const Item& item) { return item.value.used; });
}

std::map<BlockId, Will::Block> Will::blocks() const {
  std::map<BlockId, Block> blocks;
  for (size_t at = 0; at < items_.size(); ++at) {
    for (const ValuePiece piece : items_[at].value.pieces) {
      Block& block = blocks[piece.block()];
      block.left += piece.length();
      block.used = std::max(block.used, items_[at].value.used);
      block.items.push_back(at);
    }
  }
  return blocks;
}

bool Will::can_be_offered(Item& item) {
  const Condition condition = examine_(item.value);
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
  const uint64_t room = way_ > 0 ? std::max(way_, kBlockBytes) : wide_way_;
  const uint64_t enough = is_ordered_by_blocks_ ? std::min(room, kOfferBytes) : kOfferBytes;
  for (uint64_t bytes = 0; taker.next < items_.size() && bytes < enough && batch.size() < kMostAsked;
       ++taker.next) {
    Item& item = items_[taker.next];
    const auto covers = [&item](const Refusal& refusal) { return refusal.covers(item.value); };
    if (item.fate != Fate::kWaits || (makes_way_ && !item.is_in_the_way)) continue;
    if (std::ranges::any_of(taker.refusals, covers) || !can_be_offered(item)) continue;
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
      taken.push_back(value.ref);
      if (!evicts_) bytes_in_free_room_ += room_of(value.space, value.size);
      if (item.has_failed) failing_since_.reset();
      ++tally_.passed_on;
      round_.took = true;
    } else if (decline->cause == Decline::kFailed) {
      round_.failed = item.has_failed = true;
    } else {
      const bool lasts = decline->cause == Decline::kNoRoom;
      (lasts ? round_.learned : round_.found_pool_full) = true;
      round_.awaits_room |= decline->cause == Decline::kNotYet;
      const auto implies = [&](const Refusal& known) { return known.covers(value) && known.lasts == lasts; };
      const Instant used = evicts_ ? value.used : Instant::max();
      if (std::ranges::none_of(taker.refusals, implies))
        taker.refusals.push_back({value.space, value.size, used, lasts});
    }
  }
  // Or later values would fill the room for those that are left, whose blocks would then not come free.
  const auto must_go_first = [&taken](Decline decline) {
    return decline.cause == Decline::kPoolIsFull || (decline.cause == Decline::kFailed && !taken.empty());
  };
  if (!evicts_ && is_ordered_by_blocks_ && std::ranges::any_of(declines, must_go_first))
    taker.next = items_.size();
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

void Will::take_account(Account account) {
  const uint32_t evicted = std::min(account.evicted, tally_.passed_on);
  const uint32_t lost = std::min(account.lost, tally_.passed_on - evicted);
  tally_.passed_on -= evicted + lost;
  tally_.without_room += evicted;
  tally_.evicted += evicted;
  tally_.out_of_reach += lost;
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
  if (round.found_pool_full && !evicts_) order_by_blocks();
  if (items_.empty()) return {};
  return judge(round, now, more_heirs);
}

Will::Verdict Will::judge(const Round& round, Duration now, bool more_heirs) {
  // An eviction may have left room for what was refused before it.
  if (round.took && evicts_) let_evict(true);
  if (round.found_pool_full && !round.awaits_room && !more_heirs && is_time_to_widen())
    return {.pause = 0s, .lacks_way = true};
  if (round.took || round.learned) return {0s};
  if (round.found_pool_full && !evicts_ && now < took_at_ + (demands_ ? kShareComesWithin : kRoomComesWithin))
    return {std::max(kLookAgainAfter, (now - took_at_) / 2)};
  if (more_heirs || round.awaits_room || (failing_since_ && now < *failing_since_ + kLongestFailure))
    return {kTryAgainAfter};
  Verdict verdict{0s};
  took_at_ = now;
  if (round.found_pool_full && !makes_way_) {
    // Otherwise the shortage is only of second copies, for which no other host should evict.
    verdict.lacks_way = !others_take_the_way() || std::exchange(demands_, true);
  } else if (!evicts_) {
    if (!makes_way_) order_by_use();
    let_evict(true);
    return verdict;
  } else {
    give_up(makes_way_, verdict);
    if (!std::exchange(makes_way_, false)) verdict.pause = kTryAgainAfter;
    if (items_.empty()) verdict.pause.reset();
  }
  let_evict(false);
  return verdict;
}

// The way begins as one block. It is widened only once the heirs have cold values to evict for its hot ones.
bool Will::is_time_to_widen() const {
  return !evicts_ && way_ > 0 && way_ + kBlockBytes <= wide_way_ &&
         bytes_in_free_room_ >= kWidenAfter * wide_way_;
}

// REQUIRES: the pool is full.
bool Will::others_take_the_way() const {
  uint64_t largest = 0;
  for (const Item& item : items_) largest = std::max(largest, item.value.size);
  const uint64_t freed = (blocks_at_first_ - blocks().size()) * kBlockBytes;
  const uint64_t gaps = bytes_in_free_room_ / 16 + takers_.size() * kBlockBytes;  // at most, in heirs' blocks
  return freed > bytes_in_free_room_ + gaps + largest;
}

void Will::let_evict(bool evicts) {
  evicts_ = evicts;
  for (auto& [head, taker] : takers_) taker.refusals.clear();
}

// Only a block that has been emptied makes room for the next values, and values lie across blocks. So this
// finds an order that leaves few blocks partly empty: from the coldest, always on to the emptiest that has
// been begun. The values are offered the other way round.
void Will::order_by_blocks() {
  if (std::exchange(is_ordered_by_blocks_, true)) return;
  std::map<BlockId, Block> blocks = this->blocks();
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
  std::vector<Block> coldest;
  const auto is_unreadable = [this](size_t at) { return items_[at].is_unreadable; };
  for (auto& [id, block] : blocks()) {
    if (std::ranges::any_of(block.items, is_unreadable))
      block.used = Instant::max();  // it would not come free
    coldest.push_back(std::move(block));
  }
  std::ranges::sort(coldest, {}, &Block::used);
  // Slowly, since what the last step frees beyond the need is dropped in vain.
  const bool has_paid = std::exchange(taken_by_last_way_, bytes_in_free_room_) < bytes_in_free_room_;
  const uint64_t left = coldest.size() * kBlockBytes;
  const uint64_t growth = std::max(way_ / 2, demands_ ? std::min(2 * way_, left / kSmallPart) : 0);
  const uint64_t step = std::max(std::min(growth, left / (has_paid ? kSmallPart : 2)), kBlockBytes);
  const uint64_t wanted = is_time_to_widen() ? wide_way_ - way_ : step;
  coldest.resize(std::min(coldest.size(), wanted / kBlockBytes));
  for (const Block& block : coldest) {
    for (const size_t at : block.items) items_[at].is_in_the_way = !is_unreadable(at);
    way_ = std::min(way_ + block.left, blocks_at_first_ * kBlockBytes);
  }
  makes_way_ = true;
  let_evict(true);
}

void Will::give_up(bool only_in_the_way, Verdict& verdict) {
  std::erase_if(items_, [&](const Item& item) {
    if (only_in_the_way && !item.is_in_the_way) return false;
    const Condition condition = examine_(item.value);
    if (condition == Condition::kAway) return false;
    if (condition == Condition::kGone && !item.is_unreadable) return true;
    const bool has_failed = item.is_unreadable || (item.has_failed && failing_since_) || has_lost_an_heir_;
    ++(has_failed ? tally_.out_of_reach : tally_.without_room);
    verdict.dropped.push_back(item.value.ref);
    return true;
  });
}

}  // namespace tenure::cache
