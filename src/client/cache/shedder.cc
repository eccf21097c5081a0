#include "client/cache/shedder.h"

#include <spdlog/spdlog.h>

#include "client/cache/value_mover.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kCalmPeriod = 900ms;      // between reports, while no member evicts for a full pool
constexpr Duration kPeriodForEach = 2ms;     // otherwise, of the members, since each loads all the reports
constexpr Duration kReportsOutlast = 750ms;  // their period
constexpr Duration kRefusalCounts = 1s;
constexpr BlockCount kLongestStep = 32;             // which takes some tens of milliseconds
constexpr BlockCount kMostOwed = 4 * kLongestStep;  // a quarter of a debt must be paid promptly
constexpr Duration kPackingMayDelay = 200ms;        // that quarter, as when a device stalls
constexpr BlockCount kMostInGaps = 4;               // one part in so many of its blocks
constexpr Duration kPackAgainAfter = 1s;            // since each try walks the index
constexpr BlockCount kMostlyKept = 2;               // one part in so many of its blocks
constexpr uint64_t kMostPrivate = 16;  // one part in so many of its bytes, unless a floor is at stake
constexpr Duration kCopyTimeout = 1s;
constexpr Duration kClearLasts = 2s;  // after its last step. Each move makes one begin again

}  // namespace

void Shedder::tend() {
  const Instant now = Instant::clock::now();
  date_clears();
  if (now > owed_since_ + kPackingMayDelay) pay_with_whole_blocks();
  if (owed_ == 0) store_.shed_on(std::nullopt);
  if (now > followed_at_ + period_ + kReportsOutlast) store_.set_horizon(std::nullopt);
  const bool is_writer = now < store_.shared_refused_at() + kRefusalCounts && feeding_.may_ask(now);
  if (now < reported_at_ + period_ && (!is_writer || own_.pace > 0)) return;
  const double seconds = Seconds(now - std::exchange(reported_at_, now)).count();
  pace_ = (pace_ + static_cast<double>(store_.take_shared_intake()) / kBlockBytes / seconds) / 2;
  if (!store_.has_shared_values() || departure_.is_under_way()) return;
  own_ = {.age = std::max<Duration>(now - store_.oldest_shared_use(), 0s),
          .held = static_cast<uint32_t>((store_.shared_bytes() + kBlockBytes - 1) / kBlockBytes),
          .pace = is_writer ? static_cast<float>(pace_) : 0};
  std::set<uint64_t> eras;
  for (const Era era : lender_.standing().enrolled) eras.insert(raw(era));
  library::GrantReader::exchange_ages(worker_, eras, own_, period_ + kReportsOutlast,
                                      [this, post = post_](std::vector<AgeReport> others) {
                                        post([this, others = std::move(others)] { follow(others); });
                                      });
}

void Shedder::follow(std::span<const AgeReport> others) {
  const Instant now = Instant::clock::now();
  const Duration passed = std::min(now - std::exchange(followed_at_, now), period_ + kReportsOutlast / 2);
  const bool is_calm = own_.pace == 0 && std::ranges::none_of(others, &AgeReport::pace);
  period_ = std::max<Duration>(is_calm ? kCalmPeriod : 0s, kPeriodForEach * std::ssize(others));
  const AgeAdvice advice = advise(own_, others);
  feeding_.note(own_, advice, passed, now);
  store_.set_horizon(advice.horizon);
  to_evict_ = std::min(to_evict_, 0.0);
  if (is_calm || departure_.is_under_way()) return;
  const bool keeps_up = to_release_ < (store_.block_count() / kMostInGaps + 2) * kBlockBytes &&
                        (copying_.valid() || evicted_ahead_ < step_ * kBlockBytes);
  if (advice.horizon && advice.sheds > 0 && keeps_up) {
    to_evict_ += advice.sheds * Seconds(passed).count() * kBlockBytes;
    horizon_ = *advice.horizon;
  } else if (to_release_ < kBlockBytes || now < released_at_ + kPackAgainAfter) {
    return;
  }
  released_at_ = now;
  release_gaps();
}

BlockCount Shedder::can_take_on(BlockCount asked, std::optional<Era> on) {
  const uint64_t most_private = store_.value_bytes() / (store_.kept_bytes() > 0 ? kMostlyKept : kMostPrivate);
  if (!store_.has_shared_values() || store_.shared_bytes() + most_private < store_.value_bytes() ||
      (owed_ > 0 && on != store_.sheds_on()) || !may_move_values())
    return 0;
  return std::min(asked, kMostOwed - owed_);
}

void Shedder::take_on(BlockCount blocks, std::optional<Era> on) {
  if (blocks == 0) return;
  store_.shed_on(on);
  if (owed_ == 0) {
    owed_since_ = Instant::clock::now();
    store_.take_emptied();  // the request allows for those
  }
  owed_ += blocks;
  prompt_below_ = owed_ * 3 / 4;
  release_gaps();
}

// Only a step ahead of the blocks that it frees. Gaps that are not released, as on a slow link or beside
// private values, are room for nobody.
void Shedder::make_gaps() {
  if (copying_.valid() || departure_.is_under_way()) return;
  const uint64_t owed = std::min(owed_, step_) * kBlockBytes;
  store_.evict_shared(beyond(owed, store_.free_bytes()), 0s);
  to_release_ = std::max(to_release_, owed);
  const auto due = static_cast<uint64_t>(std::max(to_evict_, 0.0));
  const uint64_t evicted =
      store_.evict_shared(std::min(due, beyond(step_ * kBlockBytes, evicted_ahead_)), horizon_);
  to_evict_ -= static_cast<double>(evicted);
  to_release_ += evicted;
  evicted_ahead_ += evicted;
}

void Shedder::release_gaps(bool may_pack) {
  const Instant now = Instant::clock::now();
  bool are_read = false;
  for (bool goes_on = true, evicts = false; goes_on; evicts = true) {
    if (evicts) make_gaps();
    are_read = !store_.free_unread();
    store_.release_empty_blocks();
    const BlockCount released = store_.take_emptied();
    owed_ = beyond(owed_, released);
    to_release_ = beyond(to_release_, released * kBlockBytes);
    if (released > 0) evicted_ahead_ = 0;
    may_pack |= released > 0;
    goes_on = released > 0 || !evicts;
  }
  if (owed_ <= prompt_below_) {
    owed_since_ = now;
    prompt_below_ = owed_ * 3 / 4;
  }
  if (copying_.valid() || departure_.is_under_way()) return;
  // Readers of moved values keep the old blocks for a moment, and those would pay the debt. Half of the time
  // is left for moving others, if it may.
  if (are_read && owed_ > 0 && now < owed_since_ + kPackingMayDelay / (may_pack ? 2 : 1))
    return post_([this, may_pack] { release_gaps(may_pack); });
  to_release_ = std::min(to_release_, store_.free_bytes());
  evicted_ahead_ = std::min(evicted_ahead_, to_release_);
  if (!(may_pack && begin_packing())) pay_with_whole_blocks();
}

void Shedder::pay_with_whole_blocks() {
  const BlockCount blocks = std::exchange(owed_, 0);
  if (blocks == 0 || departure_.is_under_way()) return;
  spdlog::info("evicting {} whole blocks, since moving values has not freed them in {} ms", blocks,
               (Instant::clock::now() - owed_since_) / 1ms);
  store_.evict_blocks(store_.coldest_blocks(blocks, std::bind_front(&Store::may_shed, &store_)));
  to_release_ = 0;
}

bool Shedder::begin_packing() {
  if (to_release_ < kBlockBytes || !may_move_values()) return false;
  Store::Packing packing = store_.begin_packing(std::min(to_release_ / kBlockBytes, step_));
  if (packing.blocks.empty()) return false;
  packs_since_ = Instant::clock::now();
  const auto run = [this, packing]() mutable {
    Store::Packing copied = copy(worker_, std::move(packing));
    post_([this] { end_packing(true); });
    return copied;
  };
  try {
    copying_ = std::async(std::launch::async, run);
  } catch (const std::system_error&) {  // the process is at its limit of threads
    store_.end_packing(packing, [](const Location&) { return false; });
  }
  return copying_.valid();
}

void Shedder::date_clears() {
  if (const uint64_t clears = index_.header().clears; std::exchange(clears_seen_, clears) != clears)
    cleared_at_ = Instant::clock::now();
}

bool Shedder::may_move_values() {
  date_clears();
  return Instant::clock::now() > cleared_at_ + kClearLasts && !departure_.is_under_way();
}

// On a thread of its own. A value's bytes may be reused meanwhile, but then the store takes no copy of it.
Store::Packing Shedder::copy(Worker& worker, Store::Packing packing) {
  const Interrupted never = [] { return false; };
  std::vector<Bytes> bytes;
  for (const Store::Copy& each : packing.copies) bytes.emplace_back(each.from.size);
  const std::vector<std::span<std::byte>> into(bytes.begin(), bytes.end());
  const std::vector<ByteView> from(bytes.begin(), bytes.end());
  std::vector<ValueMover<std::byte>::Value> loads;
  std::vector<ValueMover<const std::byte>::Value> stores;
  for (size_t at = 0; at < bytes.size(); ++at) {
    loads.push_back({&packing.copies[at].from, {&into[at], 1}});
    stores.push_back({&packing.copies[at].to, {&from[at], 1}});
  }
  ValueMover<std::byte>::move(worker, loads, kCopyTimeout, never);
  if (!std::ranges::all_of(loads, [](const auto& load) { return load.outcome == Moved::kWhole; }))
    return packing;
  ValueMover<const std::byte>::move(worker, stores, kCopyTimeout, never);
  for (size_t at = 0; at < bytes.size(); ++at) {
    packing.copies[at].is_whole = stores[at].outcome == Moved::kWhole;
    if (stores[at].outcome >= Moved::kRejected) packing.copies[at].stores = Store::Stores::kMayLand;
  }
  return packing;
}

void Shedder::end_packing(bool goes_on) {
  if (!copying_.valid()) return;
  const Store::Packing packing = copying_.get();
  const bool was_quick = Instant::clock::now() < packs_since_ + kPackingMayDelay / 4;
  step_ =
      std::clamp<BlockCount>(was_quick ? 2 * packing.blocks.size() : step_ / 2, kShortestStep, kLongestStep);
  const bool moves = goes_on && may_move_values();
  store_.end_packing(packing, [&](const Location& to) { return moves && lender_.answers_for(to); });
  if (!departure_.is_under_way() && goes_on) release_gaps(false);
}

void Shedder::suspend() { end_packing(false); }

}  // namespace tenure::cache
