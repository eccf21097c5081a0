// A Worker's calls that claim.
#include <numeric>

#include "client/library/eviction.h"

namespace tenure {
namespace {

using library::Engine;
using worker::Customer;
using worker::WorkerCore;
using Claims = std::vector<Result<Claim>>;

auto claiming(ClaimRequest request) {
  return [=](WorkerCore& core, Timeout left, worker::Done<worker::Handle> done) {
    return core.claim(request, left, std::move(done));
  };
}

// Claims that are tried in rounds. Before each, victims make room for those that have been refused so far.
class Rounds {
 public:
  Rounds(std::shared_ptr<Engine> engine, std::span<const ClaimRequest> requests, Evict evict, Timeout timeout)
      : engine_(std::move(engine)),
        evict_(std::move(evict)),
        deadline_(Instant::clock::now() + checked_timeout(timeout)),
        open_(requests.begin(), requests.end()) {
    WorkerCore::check(requests);  // before any victim ends
  }

  Claims run() && {
    while (!settle(engine_->block<worker::Outcomes>(prepare(), begin()))) continue;
    return std::move(results_.value());
  }

  static void start(const std::shared_ptr<Rounds>& self, Callback<Claims> done, Executor executor) {
    const Timeout left = self->prepare();
    self->engine_->start<worker::Outcomes>(
        left, self->begin(),
        [self, done = std::move(done), executor = std::move(executor)](Result<worker::Outcomes> outcomes) {
          if (self->settle(std::move(outcomes))) return done(std::move(self->results_));
          const auto again = [self, done, executor] { start(self, done, executor); };
          executor ? executor(again) : again();
        });
  }
  static std::function<void()> stopping(const std::weak_ptr<Rounds>& weak) {
    return [weak] {
      const std::shared_ptr<Rounds> self = weak.lock();
      if (!self || self->engine_->inert()) return;
      self->stopped_ = true;
      self->engine_->cancel(self->engine_->with_core([&](WorkerCore& /*core*/) { return self->round_; }));
    };
  }

 private:
  // Another thread's claim may take the room, and the devices may have less than the worker thought.
  static constexpr unsigned kMostRounds = 16;

  // Returns the time that is left.
  Timeout prepare() {
    const bool evicts = evict_ && ++rounds_ < kMostRounds && !stopped_ && eviction_.make_room(open_);
    const Timeout left = std::max<Timeout>(deadline_ - Instant::clock::now(), 0s);
    customer_ = evicts && left > 0s ? Customer::kEvictor : Customer::kCaller;
    return left;
  }

  struct Begin {
    worker::Cancel operator()(WorkerCore& core, Timeout left, worker::Done<worker::Outcomes> done) const {
      rounds.round_ = core.claim_many(rounds.open_, left, std::move(done), rounds.customer_);
      if (const auto round = rounds.round_.lock(); round && rounds.stopped_) round->cancel();
      return rounds.round_;
    }
    Rounds& rounds;
  };
  Begin begin() { return {*this}; }

  // True once every claim has its last answer.
  bool settle(Result<worker::Outcomes> outcomes) {
    Result<Claims> round = engine_->to_claims(std::move(outcomes));
    if (!round.ok() || places_.empty()) {
      results_ = std::move(round);
      if (!results_.ok() || customer_ == Customer::kCaller) return true;
      places_.resize(open_.size());
      std::iota(places_.begin(), places_.end(), 0);
    } else {
      for (size_t index = 0; index < places_.size(); ++index)
        results_.value()[places_[index]] = std::move(round.value()[index]);
    }
    size_t kept = 0;
    for (size_t index = 0; index < open_.size() && customer_ == Customer::kEvictor; ++index) {
      const Result<Claim>& result = results_.value()[places_[index]];
      if (result.ok() || result.error().failure() >= Failure::kFenced) continue;
      // No victim is known to make a run, so such a claim has one last try.
      if (open_[index].contiguous && result.error().failure() == Failure::kFragmented) rounds_ = kMostRounds;
      open_[kept] = open_[index];
      places_[kept++] = places_[index];
    }
    open_.resize(kept);
    places_.resize(kept);
    return kept == 0;
  }

  const std::shared_ptr<Engine> engine_;
  const Evict evict_;
  library::Eviction eviction_{*engine_, evict_};
  const Instant deadline_;
  std::vector<ClaimRequest> open_;
  std::vector<size_t> places_;  // of those, among the results
  Result<Claims> results_ = Claims();
  Customer customer_ = Customer::kCaller;
  unsigned rounds_ = 0;
  worker::Cancel round_;  // under the engine's lock
  std::atomic<bool> stopped_ = false;
};

}  // namespace

Claim Worker::claim(ClaimRequest request, Timeout timeout) {
  return std::move(engine_->to_claim(engine_->block<worker::Handle>(timeout, claiming(request))).value());
}

Claim Worker::claim(ClaimRequest request, const Evict& evict, Timeout timeout) {
  return evict ? std::move(claim_many({&request, 1}, evict, timeout)[0].value()) : claim(request, timeout);
}

Claims Worker::claim_many(std::span<const ClaimRequest> requests, const Evict& evict, Timeout timeout) {
  return Rounds(engine_, requests, evict ? Evict(std::cref(evict)) : nullptr, timeout).run();
}

void Worker::claim_async(ClaimRequest request, Callback<Claim> done, Timeout timeout,
                         std::function<void()>* stop) {
  const worker::Cancel cancel =
      engine_->start<worker::Handle>(timeout, claiming(request), engine_->wrapping_claim(std::move(done)));
  if (stop != nullptr) *stop = engine_->stopping(cancel);
}

void Worker::claim_async(ClaimRequest request, Evict evict, Callback<Claim> done, Timeout timeout,
                         std::function<void()>* stop) {
  if (!evict) return claim_async(request, std::move(done), timeout, stop);
  auto finish = [done = std::move(done)](Result<Claims> claims) {
    claims.ok() ? done(std::move(claims.value()[0])) : done(claims.error());
  };
  claim_many_async({&request, 1}, std::move(evict), std::move(finish), timeout, stop);
}

void Worker::claim_many_async(std::span<const ClaimRequest> requests, Evict evict, Callback<Claims> done,
                              Timeout timeout, std::function<void()>* stop, Executor executor) {
  const auto rounds = std::make_shared<Rounds>(engine_, requests, std::move(evict), timeout);
  if (stop != nullptr) *stop = Rounds::stopping(rounds);
  Rounds::start(rounds, std::move(done), std::move(executor));
}

}  // namespace tenure
