#include "client/library/engine.h"
#include "client/worker/middle/reserved_blocks.h"

namespace tenure {
namespace {

using worker::WorkerCore;

auto taking(worker::ReservedBlocks& reserve, uint64_t blocks) {
  return [&reserve, blocks](WorkerCore& /*core*/, Timeout left, worker::Done<worker::Handle> done) {
    return reserve.take(blocks, left, std::move(done));
  };
}

}  // namespace

Reserve Worker::reserve(uint64_t blocks, Timeout timeout) {
  Reserve made(engine_);
  const auto begin = [&made, blocks](WorkerCore& core, Timeout left, worker::Done<> filled) {
    made.reserve_ = std::make_unique<worker::ReservedBlocks>(core, blocks, left, std::move(filled));
    return worker::Cancel();
  };
  engine_->block<std::monostate>(timeout, begin).value();
  return made;
}

Reserve::Reserve() = default;
Reserve::Reserve(std::shared_ptr<library::Engine> engine) : engine_(std::move(engine)) {}
Reserve::Reserve(Reserve&& other) noexcept = default;

Reserve& Reserve::operator=(Reserve&& other) noexcept {
  Reserve taken(std::move(other));
  std::swap(engine_, taken.engine_);
  std::swap(reserve_, taken.reserve_);
  return *this;
}

Reserve::~Reserve() {
  if (!reserve_) return;
  if (engine_->inert()) {
    std::ignore = reserve_.release();
    return;
  }
  engine_->prompt([this](WorkerCore& /*core*/) {
    reserve_.reset();
    return true;
  });
}

library::Engine& Reserve::engine() const {
  if (!reserve_) throw std::invalid_argument("this Reserve is empty, or was moved from");
  return *engine_;
}

std::optional<Claim> Reserve::try_take(uint64_t blocks) {
  worker::Handle taken;
  engine().prompt([&](WorkerCore& /*core*/) {
    taken = reserve_->try_take(blocks);
    return reserve_->wants_turn();
  });
  if (!taken) return std::nullopt;
  return std::move(engine_->to_claim(std::move(taken)).value());
}

Claim Reserve::take(uint64_t blocks, Timeout timeout) {
  checked_timeout(timeout);
  if (std::optional<Claim> taken = try_take(blocks)) return std::move(*taken);
  return std::move(
      engine_->to_claim(engine_->block<worker::Handle>(timeout, taking(*reserve_, blocks))).value());
}

void Reserve::take_async(uint64_t blocks, Callback<Claim> done, Timeout timeout) {
  library::Engine& on = engine();
  on.start<worker::Handle>(timeout, taking(*reserve_, blocks), on.wrapping_claim(std::move(done)));
}

uint64_t Reserve::block_count() const {
  return engine().with_core([this](WorkerCore& /*core*/) { return reserve_->size(); });
}

void Reserve::close(Timeout timeout) {
  if (!reserve_ || engine_->inert()) return;
  engine_->block<uint64_t>(timeout, [this](WorkerCore& /*core*/, Timeout left, worker::Done<uint64_t> done) {
    reserve_->close(left, std::move(done));
    return worker::Cancel();
  });
}

}  // namespace tenure
