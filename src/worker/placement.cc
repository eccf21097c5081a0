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
// With less than this free, a worker that has seen others at work gives way, for so long or until so many
// surveys show no change. It keeps out of their homes, and reads only a few tables for a claim.
constexpr double kScarceShare = 0.005;
constexpr Duration kContestedFor = 10ms;
constexpr uint64_t kCalmSurveys = 4;
constexpr size_t kFewTables = 8;
// Where to look when the first window has nothing. The whole device is dear, and each look may show rivals.
constexpr std::array kFurther{Scope::kWindow, Scope::kWindow, Scope::kWhole};

}  // namespace

void Placement::Gather::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
  since_survey_ = placement_.surveys_ + 1;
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
  scout_.count_own_claim(entries.size());
}

void Placement::relinquish(const Entry& entry) {
  port_.set_mine(entry.block, false);
  if (entry.word.is_free()) {
    stock_.put_back(entry);
  } else {
    stock_.forget(segment_of(entry.block));
  }
}

void Placement::look_ahead(Instant now) {
  scout_.renew_homes(now);
  if (last_run_ > 0 && !readying_.running()) {
    readying_ = ready_next_run(std::exchange(last_run_, 0)).in_background();
  }
  if (stock_.size() < low_water_ && now >= next_look_ahead_ && !scarce()) start_restocking();
}

void Placement::probe() {
  if (!probing_.running()) probing_ = scout_.survey(Scope::kTotal).in_background();
}

void Placement::start_restocking() {
  if (!restocking_.running()) restocking_ = restock().in_background();
}

// Each pass looks further, and only for claims that are still waiting.
Task<> Placement::restock() {
  update_appetite();
  first_survey_ = surveys_ + 1;
  do {
    const bool was_scarce = scarce();
    // The count alone is the cheapest ground for a refusal, and the first of two looks for rivals.
    if (was_scarce) {
      co_await restock_from(Scope::kTotal);
      if (waiters_.empty()) break;
    }
    bool found = co_await restock_from(Scope::kWindow);
    if (scarce() && !was_scarce) continue;
    bool yielding = gives_way();
    for (const Scope further : kFurther) {
      if (found || yielding || waiters_.empty()) break;
      found = co_await restock_from(further);
      yielding = gives_way();
    }
    if (found && !yielding) continue;
    next_look_ahead_ = port_.runtime().now() + kLookAheadBackoff;
    refuse_waiters(0, yielding ? last_rivalry_ : surveys_);
  } while (!waiters_.empty());
}

// Whether it found a segment to try.
Task<bool> Placement::restock_from(Scope scope) {
  ++surveys_;
  if (port_.lost()) co_await sleep(port_.runtime(), 0s);  // a waiter must not resume inside its own await
  const std::optional<Survey> survey = co_await scout_.survey(scope);
  if (!survey) co_return false;
  // A change since some earlier claim says nothing of now: it may be a release that made room for this one.
  if (scout_.rivals_active() && (surveys_ > first_survey_ || gives_way())) {
    last_rivalry_ = surveys_ - 1;
    contested_until_ = port_.runtime().now() + kContestedFor;
  }
  const bool modest = scope == Scope::kWindow && gives_way();
  const BlockCount reach = modest ? within_reach(*survey, kFewTables) : scout_.free();
  serve_waiters();
  refuse_waiters(scout_.free(), surveys_);
  if (modest) refuse_waiters(stock_.size() + reach, last_rivalry_);

  const Manners manners = modest ? Manners::kKeepOut : Manners::kTakeOver;
  const BlockCount ahead = scarce() ? 0 : fair_helping(*survey, helping_);
  std::vector<Segment> homes =
      choose_homes(*survey, std::min(shortfall(), reach), ahead, manners, port_.runtime().random(), spread_);
  if (homes.empty()) co_return false;
  const Scout::Aim urgent = scarce() ? Scout::Aim::kScarce : Scout::Aim::kNeeded;
  const Segment best = homes.front();
  co_await scout_.move_into(*survey, std::move(homes), waiters_.empty() ? Scout::Aim::kAhead : urgent);
  // All who survey within one round trip see the same best segments, so each lost race widens the choice.
  const bool won = std::ranges::count(stock_.shelves(), best, &Stock::Shelf::segment) > 0;
  spread_ = won ? std::max(spread_ * 3 / 4, 1U) : std::min(spread_ * 4, kWidestSpread);
  serve_waiters();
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

BlockCount Placement::shortfall() const {
  BlockCount needed = 0;
  for (const Gather* waiter : waiters_) needed += waiter->count_;
  return needed - std::min(needed, stock_.size());
}

bool Placement::scarce() const { return free_share() < kScarceShare; }

bool Placement::gives_way() const {
  return scarce() && surveys_ <= last_rivalry_ + kCalmSurveys && port_.runtime().now() < contested_until_;
}

void Placement::serve_waiters() {
  for (Gather* waiter : std::exchange(waiters_, {})) {
    if (try_take(waiter->count_, waiter->out_)) {
      waiter->waiter_.resume();
    } else {
      waiters_.push_back(waiter);
    }
  }
}

// Those that came before survey `as_of` was sent and that `room` cannot cover, in turn. Else a long queue
// would wait on a trickle of releases.
void Placement::refuse_waiters(BlockCount room, uint64_t as_of) {
  for (Gather* waiter : std::exchange(waiters_, {})) {
    if (waiter->count_ > room && waiter->since_survey_ <= as_of) {
      waiter->failure_ = port_.lost() ? Failure::kFenced : Failure::kFull;
      waiter->waiter_.resume();
    } else {
      room -= std::min(room, waiter->count_);
      waiters_.push_back(waiter);
    }
  }
}

}  // namespace tenure::worker
