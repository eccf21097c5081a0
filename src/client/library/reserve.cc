#include <absl/cleanup/cleanup.h>

#include "client/library/eviction.h"

namespace tenure {

using worker::WorkerCore;

// The stock is the worker's. A Reserve adds to its cap for as long as it is open.
struct Reserve::Opening {
  Worker worker;  // for the takes that are plain claims. It does not close the engine
  const uint64_t most;
  std::atomic<bool> open = false;

  Opening(std::shared_ptr<library::Engine> engine, uint64_t cap) : worker(std::move(engine)), most(cap) {}
  Opening(const Opening&) = delete;
  Opening& operator=(const Opening&) = delete;
  ~Opening() {
    const std::shared_ptr<library::Engine> engine = std::move(worker.engine_);
    if (!open || engine->inert()) return;
    engine->prompt([this](WorkerCore& core) { core.refill().close(most, 0s, [](const Result<>&) {}); });
  }
};

Reserve Worker::reserve(std::optional<uint64_t> most, Timeout timeout) {
  if (most) worker::check_blocks(*most, "reserve");
  Reserve made;
  made.opening_ = std::make_unique<Reserve::Opening>(engine_, most.value_or(kMaxClaimBlocks));
  const auto begin = [&opening = *made.opening_, most](WorkerCore& core, Timeout left,
                                                       worker::Done<> filled) {
    if (core.closed()) return worker::fail(filled, worker::worker_closed());
    opening.open = true;
    core.refill().open(opening.most, most.has_value(), left, std::move(filled));
    return worker::Cancel();
  };
  engine_->block<std::monostate>(timeout, begin).value();
  return made;
}

Reserve::Reserve() = default;
Reserve::Reserve(Reserve&& other) noexcept = default;
Reserve& Reserve::operator=(Reserve&& other) noexcept = default;
Reserve::~Reserve() = default;

Worker& Reserve::worker() const {
  if (!opening_) throw std::invalid_argument("this Reserve is empty, or was moved from");
  return opening_->worker;
}

std::optional<Claim> Reserve::try_take(uint64_t blocks, const Evict& evict) {
  return take_in_hand(blocks, evict, true);
}

// A take that goes on as a claim leaves its evicting to that.
std::optional<Claim> Reserve::take_in_hand(uint64_t blocks, const Evict& evict, bool only_try) {
  const std::shared_ptr<library::Engine>& engine = worker().engine_;
  worker::check_blocks(blocks, "claim");
  if (!opening_->open.load(std::memory_order_relaxed)) return std::nullopt;
  const worker::Stock::Taken taken = engine->take(blocks, evict != nullptr);
  std::optional<Claim> claim;
  if (taken.holding != nullptr) claim = engine->to_claim(taken.holding);
  // The victims come first, so that the refill which this take begins can renew them.
  const absl::Cleanup wake = [&] {
    if (taken.wake) engine->wake();
  };
  if (taken.lack > 0 && evict && (claim || only_try)) {
    worker::Victims victims(worker::Victims::kLateForStock);
    library::Eviction(*engine, evict, victims).end_victims(taken.lack, taken.evicted, blocks);
  }
  return claim;
}

Claim Reserve::take(uint64_t blocks, const Evict& evict, Timeout timeout) {
  checked_timeout(timeout);
  if (std::optional<Claim> taken = take_in_hand(blocks, evict, false)) return std::move(*taken);
  return worker().claim({blocks}, evict, timeout);
}

void Reserve::take_async(uint64_t blocks, Evict evict, Callback<Claim> done, Timeout timeout) {
  checked_timeout(timeout);
  std::optional<Claim> taken = take_in_hand(blocks, evict, false);
  if (!taken) return worker().claim_async({blocks}, std::move(evict), std::move(done), timeout);
  const auto begin = [](WorkerCore& /*core*/, Timeout /*left*/, worker::Done<> at_once) {
    at_once(std::monostate());
    return worker::Cancel();
  };
  worker().engine_->start<std::monostate>(
      timeout, begin, [claim = std::move(*taken), done = std::move(done)](const Result<>&) mutable {
        done(std::move(claim));
      });
}

uint64_t Reserve::block_count() const {
  return worker().engine_->with_core(
      [this](WorkerCore& core) { return opening_->open ? core.refill().size() : 0; });
}

void Reserve::close(Timeout timeout) {
  if (!opening_ || worker().engine_->inert()) return;
  const auto begin = [this](WorkerCore& core, Timeout left, worker::Done<> done) {
    opening_->open.exchange(false) ? void(core.refill().close(opening_->most, left, std::move(done)))
                                   : done(std::monostate());
    return worker::Cancel();
  };
  worker().engine_->block<std::monostate>(timeout, begin, library::kLetsGo).value();
}

}  // namespace tenure
