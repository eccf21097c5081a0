#include "client/worker/middle/reserved_blocks.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace tenure::worker {
namespace {

constexpr Duration kReviewPeriod = 1s;
// It aims to hold what is taken in this time.
constexpr Duration kCover = 50ms;
// It also holds this many times what is taken while a refill is awaited. A refill begins at half of the
// level.
constexpr BlockCount kHeadroom = 4;
// Requests are rare with a reserve, so releases wait longer for one to travel with: about until the next
// refill.
constexpr Duration kReleaseHold = kCover / 2;
// Promise 9 needs idle reserves to be empty well within 10 s.
constexpr unsigned kIdleReviews = 5;
// Placement reads ahead for claims up to this size.
constexpr BlockCount kLargestRefill = 2 * kSegmentBlocks;
constexpr Duration kRefillTimeout = 10s;
// No refill leaves less than 1/16 of a device free, and reserves empty when no device has 1/32.
constexpr BlockCount kTightParts = 16;
constexpr BlockCount kShortParts = 32;

void check_size(BlockCount blocks, std::string_view what) {
  if (blocks < 1 || blocks > kMaxClaimBlocks) {
    throw std::invalid_argument(
        fmt::format("a {} is of 1 to {} blocks, not {}", what, kMaxClaimBlocks, blocks));
  }
}

bool is_refusal(const Error& error) {
  return error.failure() != Failure::kFenced && error.failure() != Failure::kUnavailable;
}

Entries cut(Holding& batch, BlockCount blocks) {
  Entries part(batch.entries.end() - static_cast<ptrdiff_t>(blocks), batch.entries.end());
  batch.entries.resize(batch.entries.size() - blocks);
  return part;
}

}  // namespace

struct ReservedBlocks::Fallback final : Cancellable {
  Fallback(BlockCount count, Instant by, Done<Handle> done)
      : blocks(count), deadline(by), call(std::move(done)) {}
  void cancel() override {
    if (const auto sent = claim.lock()) sent->cancel();
    call.cancel();
  }

  const BlockCount blocks;
  const Instant deadline;
  OpenCall<Handle> call;
  Cancel claim;
  Runtime::Timer end_of_wait;
  bool retried = false;
};

ReservedBlocks::ReservedBlocks(WorkerCore& core, BlockCount most, Duration timeout, Done<> filled)
    : core_(core), runtime_(core.runtime()), most_(most), level_(most), filled_(std::move(filled)) {
  check_size(most, "reserve");
  watching_ = core_.extents().watch_requests(
      [this](const DeviceTenancy& tenancy, const offers::Request& request) { hear(tenancy, request); });
  fill_deadline_ = runtime_.after(timeout, [this] { filled_.answer(std::monostate()); });
  if (core_.closed()) filled_.answer(worker_closed());
  tend_soon();
}

ReservedBlocks::~ReservedBlocks() {
  closed_ = true;
  stop_refill();
  filled_.answer(std::monostate());
  *alive_ = false;
  retry_fallbacks();
  core_.extents().unwatch_requests(watching_);
}

void ReservedBlocks::close(Duration timeout, Done<uint64_t> done) {
  closed_ = true;
  stop_refill();
  next_tending_.reset();
  next_review_.reset();
  filled_.answer(std::monostate());
  std::vector<Holding*> holdings;
  const std::vector<Handle> batches = std::exchange(batches_, {});
  for (const Handle& batch : batches) holdings.push_back(batch.get());
  core_.release_many(holdings, timeout, std::move(done));
  retry_fallbacks();
}

// A batch is let go when the core closes.
bool ReservedBlocks::is_usable(const Holding& batch) const {
  DeviceSession& session = batch.tenancy->session;
  return !batch.let_go && !session.lost() && core_.router().answers(raw(session.identity().device_index));
}

BlockCount ReservedBlocks::size() const {
  BlockCount blocks = 0;
  for (const Handle& batch : batches_) blocks += is_usable(*batch) ? batch->entries.size() : 0;
  return blocks;
}

Handle ReservedBlocks::try_take(BlockCount blocks) {
  check_size(blocks, "claim");
  if (blocks > most_ || closed_) return {};
  taken_ += blocks;
  drawn_ = (next_tending_ || refilling_ ? drawn_ : 0) + blocks;
  most_drawn_ = std::max(most_drawn_, drawn_);
  const auto batch = std::ranges::find_if(
      batches_, [&](const Handle& each) { return each->entries.size() >= blocks && is_usable(*each); });
  if (batch == batches_.end()) {
    if (!refused_) level_ = std::min(most_, std::max(level_, kHeadroom * drawn_));
    filling_ = true;
    tend_soon();
    return {};
  }
  Handle claim = core_.ledger().add((*batch)->tenancy, cut(**batch, blocks));
  core_.tally().granted(0s);
  if (2 * size() <= level_) tend_soon();
  return claim;
}

Cancel ReservedBlocks::take(BlockCount blocks, Duration timeout, Done<Handle> done) {
  if (Handle claim = try_take(blocks)) {
    done(std::move(claim));
    return {};
  }
  // A take may make two claims, and only its own answer counts as a refusal.
  auto counted = [&tally = core_.tally(), done = std::move(done)](Result<Handle> answer) mutable {
    if (!answer.ok()) tally.failed(answer.error());
    done(std::move(answer));
  };
  const auto fallback = std::make_shared<Fallback>(blocks, runtime_.now() + timeout, std::move(counted));
  send(fallback);
  return fallback;
}

void ReservedBlocks::send(const std::shared_ptr<Fallback>& fallback) {
  auto settle = [this, fallback, alive = alive_, refills = refills_, had = size()](Result<Handle> result) {
    const bool may_retry =
        !result.ok() && is_refusal(result.error()) && !fallback->retried && *alive && !closed_;
    if (!may_retry || (had == 0 && !refilling_ && refills == refills_))
      return fallback->call.answer(std::move(result));
    fallback->end_of_wait = runtime_.at(
        fallback->deadline, [call = &fallback->call, refusal = result.error()] { call->answer(refusal); });
    crowded_out_.push_back(fallback);
    next_tending_.reset();
    tend_soon();
  };
  const Instant now = runtime_.now();
  const ClaimOrder order{.blocks = fallback->blocks,
                         .began = now,
                         .deadline = std::max(fallback->deadline, now),
                         .counts_refusal = false};
  fallback->claim = core_.direct_claims().claim(order, std::move(settle));
}

// The releases travel ahead of the claims.
void ReservedBlocks::retry_fallbacks() {
  empty_and_rest(kReviewPeriod);
  core_.send_releases();
  for (const std::shared_ptr<Fallback>& fallback : std::exchange(crowded_out_, {})) {
    fallback->end_of_wait = {};
    fallback->retried = true;
    if (!fallback->call.answered()) send(fallback);
  }
}

// Takes only set a timer, so that they make no system call.
void ReservedBlocks::tend_soon() {
  if (next_tending_ || refilling_ || closed_) return;
  const Instant now = runtime_.now();
  wants_turn_ = resting_until_ <= now || !crowded_out_.empty();
  next_tending_ = runtime_.at(wants_turn_ ? now : resting_until_, [this] { tend(); });
}

void ReservedBlocks::tend() {
  next_tending_.reset();
  if (!crowded_out_.empty()) retry_fallbacks();
  if (runtime_.now() < resting_until_) return tend_soon();
  std::erase_if(batches_, [this](const Handle& batch) {
    const bool spent = batch->entries.empty() || !is_usable(*batch);
    if (spent) release(batch);
    return spent;
  });
  if (spare_in_pool(kShortParts) == 0) empty_and_rest(kReviewPeriod);
  if (!next_review_) next_review_ = runtime_.after(kReviewPeriod, [this] { review(); });

  const BlockCount held = size();
  const BlockCount wanted =
      std::min({level_ - std::min(level_, held), kLargestRefill, spare_in_pool(kTightParts)});
  filling_ = (filling_ || 2 * held <= level_) && wanted > 0;
  if (filling_) return refill(wanted);
  if (held < level_ && wanted == 0) resting_until_ = runtime_.now() + kReviewPeriod;
  filled_.answer(std::monostate());
}

// The most that any device is thought to have free, beyond one part in `parts`.
BlockCount ReservedBlocks::spare_in_pool(BlockCount parts) const {
  const Router& router = core_.router();
  BlockCount spare = 0;
  for (size_t device = 0; device < router.devices(); ++device) {
    if (!router.is_live(device)) continue;
    const BlockCount free = router.tenancy(device)->search.space().free();
    spare = std::max(spare, free - std::min(free, router.tenancy(device)->session.layout().blocks / parts));
  }
  return spare;
}

void ReservedBlocks::refill(BlockCount blocks) {
  const Instant now = runtime_.now();
  refilling_.emplace();
  ++refills_;
  const ClaimOrder order{
      .blocks = blocks, .began = now, .deadline = now + kRefillTimeout, .for_reserve = true};
  const Cancel call = core_.claimer().carry_on(order, [this, blocks](Result<WonBlocks> won) {
    refilling_.reset();
    ++refills_;
    refused_ = !won.ok();
    if (won.ok()) {
      keep(std::move(won.value()));
    } else {
      // A smaller refill may fit. Nothing else that goes wrong depends on its size.
      const bool smaller = is_refusal(won.error()) && blocks > 1;
      if (smaller) level_ = size() + blocks / 2;
      if (!smaller) resting_until_ = runtime_.now() + kReviewPeriod;
      if (!smaller) filled_.answer(std::monostate());
    }
    tend_soon();
  });
  if (refilling_) refilling_ = call;
}

void ReservedBlocks::stop_refill() {
  if (const auto call = refilling_.value_or(Cancel()).lock()) call->cancel();
}

// Takes cut from the end, so the older blocks go first.
void ReservedBlocks::keep(WonBlocks won) {
  core_.set_release_hold(kReleaseHold);
  drawn_ = 0;
  const auto batch =
      std::ranges::find_if(batches_, [&](const Handle& each) { return each->tenancy == won.tenancy; });
  if (batch == batches_.end()) {
    batches_.push_back(core_.ledger().add(std::move(won.tenancy), std::move(won.entries)));
  } else {
    (*batch)->entries.insert((*batch)->entries.begin(), won.entries.begin(), won.entries.end());
    std::rotate(batch, batch + 1, batches_.end());
  }
}

// A miss raises the level at once. It falls here, and by no more than half.
void ReservedBlocks::review() {
  next_review_.reset();
  idle_reviews_ = taken_ == 0 ? idle_reviews_ + 1 : 0;
  const BlockCount needed = std::max<BlockCount>(taken_ / (kReviewPeriod / kCover), kHeadroom * most_drawn_);
  if (taken_ > 0) level_ = std::min(most_, std::max(level_ / 2, needed));
  if (idle_reviews_ >= kIdleReviews) level_ = 0;
  taken_ = drawn_ = most_drawn_ = 0;
  shrink_to(level_);
  if (spare_in_pool(kShortParts) == 0) empty_and_rest(kReviewPeriod);
  for (size_t device = 0; device < core_.router().devices(); ++device) {
    if (core_.router().answers(device)) core_.router().tenancy(device)->search.probe();
  }
  if (level_ > 0) next_review_ = runtime_.after(kReviewPeriod, [this] { review(); });
}

void ReservedBlocks::release(const Handle& batch) {
  if (core_.ledger().remove(*batch)) batch->tenancy->releases.release_later(batch->entries);
}

void ReservedBlocks::shrink_to(BlockCount blocks) {
  if (blocks == 0) core_.set_release_hold(ReleaseQueue::kLongestHold);
  BlockCount room = blocks;
  for (Handle& batch : batches_ | std::views::reverse) {
    const BlockCount kept = batch->let_go ? 0 : std::min<BlockCount>(room, batch->entries.size());
    room -= kept;
    if (kept == 0) {
      release(std::exchange(batch, {}));
    } else {
      batch->tenancy->releases.release_later(cut(*batch, batch->entries.size() - kept));
    }
  }
  std::erase(batches_, Handle());
}

void ReservedBlocks::empty_and_rest(Duration time) {
  stop_refill();
  shrink_to(0);
  resting_until_ = runtime_.now() + time;
}

// Each poll reads the request again, so the reserve stays empty for as long as the request stands.
void ReservedBlocks::hear(const DeviceTenancy& tenancy, const offers::Request& request) {
  const auto is_named = [&](const TableEntry& entry) {
    return raw(entry.block) - raw(request.first) < request.count;
  };
  const auto is_asked = [&](const Handle& batch) {
    return batch->tenancy.get() == &tenancy && std::ranges::any_of(batch->entries, is_named);
  };
  const bool by_amount = request.wish == offers::Wish::kAmount &&
                         request.keep[raw(tenancy.session.identity().slot)] != UINT32_MAX;
  if (by_amount || std::ranges::any_of(batches_, is_asked)) empty_and_rest(2 * offers::kRequestPoll);
}

}  // namespace tenure::worker
