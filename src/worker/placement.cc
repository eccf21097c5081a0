// Scattered claims: the stock, and how it is refilled. Runs are in placement_runs.cc.
#include "worker/placement.h"

#include <algorithm>

namespace tenure::worker {
namespace {

using Scope = Scout::Scope;

// The stock should outlast a refill, and a refill should last long enough to be a small share of the
// requests.
constexpr std::chrono::duration<double> kLowWaterTime = 4ms;
constexpr std::chrono::duration<double> kHelpingTime = 64ms;
constexpr BlockCount kMostAhead = 1024;
constexpr uint32_t kWidestSpread = 256;
constexpr Duration kLookAheadBackoff = 10ms;
// Where to look, in turn. The whole device is dear, and each look may show rivals.
constexpr std::array kScopes{Scope::kWindow, Scope::kWindow, Scope::kWindow, Scope::kWhole};

}  // namespace

void Placement::Gather::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
  placement_.waiters_.push_back(this);
  placement_.start_restocking();
}

bool Placement::try_take(BlockCount count, Entries& out) {
  if (stock_.size() < count) return false;
  stock_.take(count, out);
  mark_taken(std::span(out).last(count));
  taken_ += count;
  largest_ = std::max(largest_, count);
  return true;
}

void Placement::mark_taken(std::span<const Entry> entries) {
  for (const Entry& entry : entries) port_.set_mine(entry.block, true);
  gauge_.count_own_claim(entries.size());
}

void Placement::relinquish(const Entry& entry, Stock::Keep keep) {
  port_.set_mine(entry.block, false);
  if (entry.word.is_free()) {
    stock_.put_back(entry, keep);
  } else {
    stock_.forget(segment_of(entry.block));
  }
}

// Searches alone cannot keep up with a busy worker there. Kept for later, the blocks would be others' by
// then.
void Placement::pass_on(std::span<const Entry> freed) {
  const BlockCount wanted = gauge_.lean() && !freed.empty() ? shortfall(freed.size()) : 0;
  for (size_t index = 0; index < freed.size(); ++index) {
    const bool passed = index < wanted && !is_spared(segment_of(freed[index].block));
    relinquish(freed[index], passed ? Stock::Keep::kAnywhere : Stock::Keep::kInHomes);
  }
  // Only from the front: after an outage, each release would otherwise walk a queue of many thousands.
  while (wanted > 0 && !waiters_.empty() && settle(*waiters_.front(), 0)) {
    const std::coroutine_handle<> first = waiters_.front()->waiter_;
    waiters_.pop_front();
    first.resume();
  }
}

void Placement::spare(Segment segment, Duration period) {
  stock_.forget(segment);
  Instant& until = spared_[segment];
  until = std::max(until, port_.runtime().now() + period);
}

bool Placement::is_spared(Segment segment) const {
  const auto found = spared_.find(segment);
  return found != spared_.end() && port_.runtime().now() < found->second;
}

void Placement::look_ahead(Instant now) {
  scout_.renew_homes(now);
  if (gauge_.lean()) scout_.move_out();  // or used-up homes would soon cover the device
  if (last_run_ > 0 && !readying_.running()) {
    readying_ = ready_next_run(std::exchange(last_run_, 0)).in_background();
  }
  if (stock_.size() < low_water_ && now >= next_look_ahead_ && !gauge_.scarce()) start_restocking();
}

void Placement::probe() {
  if (!probing_.running()) probing_ = restock_from(Scope::kTotal).in_background();
}

void Placement::start_restocking() {
  if (!restocking_.running()) restocking_ = restock().in_background();
}

// Each pass looks further, and only for claims that are still waiting.
Task<> Placement::restock() {
  update_appetite();
  do {
    // The count alone is the cheapest ground for a refusal.
    if (gauge_.scarce()) {
      co_await restock_from(Scope::kTotal);
      if (waiters_.empty() || gauge_.wary()) continue;
    }
    bool found = false;
    Instant looked;
    for (const Scope scope : kScopes) {
      looked = port_.runtime().now();
      found = co_await restock_from(scope);
      if (found || gauge_.wary() || waiters_.empty()) break;
    }
    if (found || gauge_.wary()) continue;
    next_look_ahead_ = port_.runtime().now() + kLookAheadBackoff;
    refuse_waiters(looked);
  } while (!waiters_.empty());
}

// Whether it found a segment to try.
Task<bool> Placement::restock_from(Scope scope) {
  if (port_.lost()) co_await sleep(port_.runtime(), 0s);  // a waiter must not resume inside its own await
  const std::optional<Survey> survey = co_await scout_.survey(scope);
  settle_waiters();
  if (!survey || scope == Scope::kTotal || gauge_.wary()) co_return false;

  // Where homes are raced for, half as much again, so that losing a few does not cost another survey.
  const BlockCount lacking = shortfall(gauge_.free());
  const BlockCount needed = std::min(gauge_.lean() ? lacking * 3 / 2 : lacking, gauge_.free());
  const BlockCount ahead = gauge_.scarce() ? 0 : fair_helping(*survey, helping_);
  std::vector<Segment> homes = choose_homes(*survey, needed, ahead, port_.runtime().random(), spread_);
  if (homes.empty()) co_return false;
  const Scout::Aim urgent = gauge_.scarce() ? Scout::Aim::kScarce : Scout::Aim::kNeeded;
  const Segment best = homes.front();
  co_await scout_.move_into(*survey, std::move(homes), waiters_.empty() ? Scout::Aim::kAhead : urgent);
  // All who survey within one round trip see the same best segments, so each lost race widens the choice.
  const bool won = std::ranges::count(stock_.shelves(), best, &Stock::Shelf::segment) > 0;
  spread_ = won ? std::max(spread_ * 3 / 4, 1U) : std::min(spread_ * 4, kWidestSpread);
  settle_waiters();
  co_return true;
}

void Placement::update_appetite() {
  const Instant now = port_.runtime().now();
  const std::chrono::duration<double> elapsed =
      std::max<Duration>(now - std::exchange(measured_at_, now), 1ms);
  const double weight = std::min(1.0, elapsed / kHelpingTime / 2);
  blocks_per_second_ +=
      weight * (static_cast<double>(std::exchange(taken_, 0)) / elapsed.count() - blocks_per_second_);
  const auto blocks_in = [this](auto time) {
    return static_cast<BlockCount>(blocks_per_second_ * time.count());
  };
  const BlockCount burst = 3 * std::max<BlockCount>(std::exchange(largest_, 0), 8);
  low_water_ = std::min(burst + blocks_in(kLowWaterTime), kMostAhead);
  helping_ = std::min(burst + blocks_in(kHelpingTime), kMostAhead);
}

BlockCount Placement::shortfall(BlockCount enough) const {
  BlockCount needed = 0;
  for (const Gather* waiter : waiters_) {
    needed += waiter->need_.blocks;
    if (needed >= stock_.size() + enough) break;
  }
  return needed - std::min(needed, stock_.size());
}

bool Placement::settle(Gather& claim, BlockCount ahead) {
  if (try_take(claim.need_.blocks, claim.out_)) return true;
  if (gauge_.lacks(claim.need_, ahead) || gauge_.gives_way(claim.need_)) claim.failure_ = Failure::kFull;
  return claim.failure_.has_value();
}

// In turn, or a long queue would wait on a trickle of releases.
void Placement::settle_waiters() {
  BlockCount ahead = 0;
  for (Gather* waiter : std::exchange(waiters_, {})) {
    if (port_.lost()) waiter->failure_ = Failure::kFenced;
    if (waiter->failure_ || settle(*waiter, ahead)) {
      waiter->waiter_.resume();
    } else {
      ahead += waiter->need_.blocks;
      waiters_.push_back(waiter);
    }
  }
}

// For want of a place to look. Later ones may have come after a release.
void Placement::refuse_waiters(Instant came_by) {
  for (Gather* waiter : waiters_) {
    if (waiter->need_.since <= came_by) waiter->failure_ = Failure::kFull;
  }
  settle_waiters();
}

}  // namespace tenure::worker
