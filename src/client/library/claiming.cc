// A Worker's calls that claim.
#include "client/library/eviction.h"
#include "client/worker/evicting/insert.h"

namespace tenure {
namespace {

using library::Engine;
using worker::Insert;
using worker::WorkerCore;
using Claims = std::vector<Result<Claim>>;

auto claiming(ClaimRequest request) {
  return [=](WorkerCore& core, Timeout left, worker::Done<worker::Handle> done) {
    return core.claim(request, left, std::move(done));
  };
}

auto claiming(std::span<const ClaimRequest> requests) {
  return [all = std::vector(requests.begin(), requests.end())](WorkerCore& core, Timeout left,
                                                               worker::Done<worker::Outcomes> done) {
    return core.claim_many(all, left, std::move(done));
  };
}

// Takes an Insert through its steps, and ends the victims that it asks for in between.
class Inserting : public std::enable_shared_from_this<Inserting> {
 public:
  Inserting(std::shared_ptr<Engine> engine, std::span<const ClaimRequest> requests, Evict evict,
            Timeout timeout)
      : engine_(std::move(engine)),
        evict_(std::move(evict)),
        deadline_(Instant::clock::now() + checked_timeout(timeout)),
        insert_(std::make_shared<Insert>(requests)) {
    for (size_t index = 0; index < requests.size(); ++index) results_.value().emplace_back(Claim());
  }

  Claims run() {
    const auto step = [insert = insert_](WorkerCore& core, Timeout left, worker::Done<Insert::Answers> done) {
      return insert->step(core, left, std::move(done));
    };
    while (!settle(engine_->block<Insert::Answers>(make_room(), step, results_.value().size()))) continue;
    return std::move(results_.value());
  }

  void start(Callback<Claims> done, Executor executor) {
    const auto step = [this](WorkerCore& core, Timeout left, worker::Done<Insert::Answers> answer) {
      if (stopped_) return worker::fail(answer, worker::interrupted());
      return step_ = insert_->step(core, left, std::move(answer));
    };
    auto finish = [self = shared_from_this(), done = std::move(done),
                   executor = std::move(executor)](Result<Insert::Answers> answers) {
      if (self->settle(std::move(answers))) return done(std::move(self->results_));
      if (executor) return executor([=] { self->go_on(done, executor); });
      // This is a callback, so no caller is there to catch what `evict` throws.
      try {
        self->start(done, nullptr);
      } catch (const std::exception& error) {
        done(unavailable(std::string("evict threw: ") + error.what()));
      } catch (...) {
        done(unavailable("evict threw"));
      }
    };
    engine_->start<Insert::Answers>(make_room(), step, std::move(finish), results_.value().size());
  }
  std::function<void()> stopping() {
    return [weak = weak_from_this()] {
      const std::shared_ptr<Inserting> self = weak.lock();
      if (!self || self->engine_->inert()) return;
      self->stopped_ = true;
      self->engine_->cancel(self->engine_->with_core([&](WorkerCore& /*core*/) { return self->step_; }));
    };
  }

 private:
  // On the executor's thread, which gets what `evict` throws. `done` still runs, as callbacks do.
  void go_on(const Callback<Claims>& done, const Executor& executor) {
    try {
      start(done, executor);
    } catch (...) {
      const auto fail = [](WorkerCore& /*core*/, Timeout /*left*/, worker::Done<> answer) {
        return worker::fail(answer, unavailable("evict threw"));
      };
      engine_->start<std::monostate>(0s, fail, [done](const Result<>& result) { done(result.error()); });
      throw;
    }
  }

  // Returns the time that is left.
  Timeout make_room() {
    library::Eviction eviction(*engine_, evict_, insert_->victims(), deadline_);
    for (;;) {
      const Timeout left = std::max<Timeout>(deadline_ - Instant::clock::now(), 0s);
      const auto ask = [&](WorkerCore& core) { return insert_->lack(core, left); };
      const BlockCount before = engine_->evicted();
      const BlockCount lack = stopped_ ? 0 : engine_->with_core(ask);
      if (lack == 0) return left;
      eviction.end_victims(lack, before);
    }
  }

  // True once every claim has its last answer.
  bool settle(Result<Insert::Answers> answers) {
    const library::OnShortage rule(library::OnShortage::kRetry);  // a Handle must not be lost
    if (!answers.ok()) {
      // The insert is not asked: a step that was abandoned may still begin.
      for (Result<Claim>& result : results_.value()) {
        if (result.ok() && result.value().block_count() == 0) result = answers.error();
      }
      return true;
    }
    for (auto& [place, outcome] : answers.value())
      results_.value()[place] = engine_->to_claim(std::move(outcome));
    return insert_->done();
  }

  const std::shared_ptr<Engine> engine_;
  const Evict evict_;
  const Instant deadline_;
  const std::shared_ptr<Insert> insert_;
  Result<Claims> results_ = Claims();
  worker::Cancel step_;  // under the engine's lock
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
  if (evict) return Inserting(engine_, requests, std::cref(evict), timeout).run();
  return std::move(
      engine_->to_claims(engine_->block<worker::Outcomes>(timeout, claiming(requests), requests.size()))
          .value());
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
  if (evict) {
    const auto inserting = std::make_shared<Inserting>(engine_, requests, std::move(evict), timeout);
    if (stop != nullptr) *stop = inserting->stopping();
    return inserting->start(std::move(done), std::move(executor));
  }
  const worker::Cancel cancel = engine_->start<worker::Outcomes>(
      timeout, claiming(requests),
      [engine = engine_, done = std::move(done)](Result<worker::Outcomes> all) {
        done(engine->to_claims(std::move(all)));
      },
      requests.size());
  if (stop != nullptr) *stop = engine_->stopping(cancel);
}

}  // namespace tenure
