#include <fmt/core.h>

#include "client/library/engine.h"
#include "client/worker/extents/offering.h"

namespace tenure {
namespace {

using library::kLetsGo;
using worker::Holding;
using worker::WorkerCore;

// These make a Handle of the pointer only when they run, under the lock.
auto accessing(Holding* handle, uint64_t offset, worker::Buffer buffer) {
  return [=](WorkerCore& core, Timeout left, worker::Done<> done) {
    return core.access(handle, offset, buffer, left, std::move(done));
  };
}

auto releasing(Holding* handle) {
  return [=](WorkerCore& core, Timeout left, worker::Done<bool> done) {
    library::Engine::of(*handle)->dropped_permits().end(*handle);
    core.release(handle, left, std::move(done));
    return worker::Cancel();
  };
}

auto releasing(Holding* handle, std::span<const uint64_t> blocks) {
  return [=](WorkerCore& core, Timeout left, worker::Done<uint64_t> done) {
    library::Engine::of(*handle)->dropped_permits().end(*handle, blocks);
    core.release_part(handle, blocks, left, std::move(done));
    return worker::Cancel();
  };
}

auto giving(Holding* handle, unsigned head, const std::string& tag, Timeout lifetime) {
  return [=, &tag](WorkerCore& core, Timeout left, worker::Done<> done) {
    return core.extents().give(handle, head, tag, lifetime, left, std::move(done));
  };
}

const worker::TableEntry& entry_at(Holding* handle, size_t index) {
  const size_t count = handle ? handle->entries.size() : 0;
  if (index >= count) {
    throw std::invalid_argument(fmt::format("a claim of {} blocks has no block {}", count, index));
  }
  return handle->entries[index];
}

}  // namespace

Claim::Claim(Claim&& other) noexcept : holding_(std::exchange(other.holding_, nullptr)) {}

Claim& Claim::operator=(Claim&& other) noexcept {
  Claim taken(std::move(other));
  std::swap(holding_, taken.holding_);
  return *this;
}

Claim::~Claim() {
  if (holding_) library::Engine::of(*holding_)->drop({holding_});
}

library::Engine& Claim::engine() const {
  if (!holding_) throw std::invalid_argument("this Claim is empty, or was moved from");
  return *library::Engine::of(*holding_);
}

// A holding's blocks never change, so these need no lock.
uint64_t Claim::id() const { return holding_ ? holding_->id : 0; }
size_t Claim::block_count() const { return holding_ ? holding_->entries.size() : 0; }
bool Claim::late() const { return holding_ && holding_->tenancy->session.late(); }

uint64_t Claim::block(size_t index) const {
  const Block block = entry_at(holding_, index).block;
  return holding_->tenancy->session.pool_block(block);
}

std::vector<uint64_t> Claim::blocks() const {
  std::vector<uint64_t> blocks(block_count());
  for (size_t index = 0; index < blocks.size(); ++index) blocks[index] = block(index);
  return blocks;
}

std::vector<uint64_t> Claim::held_blocks() const {
  std::vector<uint64_t> blocks;
  blocks.reserve(block_count());
  engine().with_core([&](WorkerCore& /*core*/) {
    if (holding_->let_go || holding_->tenancy->session.lost()) return;
    holding_->for_each_held([&](const worker::TableEntry& entry) {
      blocks.push_back(holding_->tenancy->session.pool_block(entry.block));
    });
  });
  return blocks;
}

Permit Claim::permit(size_t index) const {
  entry_at(holding_, index);
  return engine().dropped_permits().issue(*holding_, index);
}

void Claim::write(uint64_t offset, std::span<const std::byte> data, Timeout timeout) {
  engine().block<std::monostate>(timeout, accessing(holding_, offset, data)).value();
}

void Claim::write(uint64_t offset, std::span<const worker::Source> parts, Timeout timeout) {
  engine().block<std::monostate>(timeout, accessing(holding_, offset, parts)).value();
}

void Claim::read(uint64_t offset, std::span<std::byte> into, Timeout timeout) {
  engine().block<std::monostate>(timeout, accessing(holding_, offset, into)).value();
}

void Claim::read(uint64_t offset, std::span<const worker::Target> parts, Timeout timeout) {
  engine().block<std::monostate>(timeout, accessing(holding_, offset, parts)).value();
}

bool Claim::release(Timeout timeout) {
  return holding_ && !engine().inert() && engine().block<bool>(timeout, releasing(holding_), kLetsGo).value();
}

uint64_t Claim::release_blocks(std::span<const uint64_t> blocks, Timeout timeout) {
  return engine().block<uint64_t>(timeout, releasing(holding_, blocks), kLetsGo).value();
}

void Claim::give(unsigned head, const std::string& tag, Timeout timeout, Timeout lifetime) {
  engine().block<std::monostate>(timeout, giving(holding_, head, tag, lifetime)).value();
}

void Claim::keep() {
  const library::OnShortage rule(library::OnShortage::kRetry);  // to throw would lose a hand-over
  bool kept = false;
  bool frees_rest = false;
  engine().prompt([&](WorkerCore& core) {
    frees_rest = worker::ExtentCalls::is_provisional(*holding_) && !holding_->extras->origin->rest.empty();
    kept = core.extents().keep(holding_);
  });
  if (!kept) worker::worker_closed().raise();
  if (!frees_rest || library::callback_depth() > 0) return;

  // The rest of an extent is free when its accept returns. The wait is too short to be interrupted.
  constexpr Timeout kLongestWait = std::chrono::milliseconds(50);
  std::ignore =
      engine().block<bool>(kLongestWait, [this](WorkerCore& /*core*/, Timeout left, worker::Done<bool> done) {
        worker::DeviceTenancy& tenancy = *holding_->tenancy;
        const bool leaving = tenancy.outbox.leaving() > 0;
        leaving ? tenancy.outbox.flush(tenancy.session.runtime().now() + left, std::move(done)) : done(false);
        return worker::Cancel();
      });
}

void Claim::put_back() {
  const auto begin = [this](WorkerCore& core, Timeout /*left*/, worker::Done<> done) {
    if (worker::may_be_put_back(*holding_)) engine().dropped_permits().end(*holding_);
    core.extents().put_back(holding_);
    done(std::monostate());
    return worker::Cancel();
  };
  engine().start<std::monostate>(
      kDefaultTimeout, begin, [](const Result<>&) {}, kLetsGo);
}

void Claim::release_blocks_async(std::span<const uint64_t> blocks, Callback<uint64_t> done, Timeout timeout) {
  engine().start<uint64_t>(timeout, releasing(holding_, blocks), std::move(done), kLetsGo);
}

void Claim::give_async(unsigned head, const std::string& tag, Callback<> done, Timeout timeout,
                       Timeout lifetime) {
  engine().start<std::monostate>(timeout, giving(holding_, head, tag, lifetime), std::move(done));
}

void Claim::write_async(uint64_t offset, std::span<const std::byte> data, Callback<> done, Timeout timeout) {
  engine().start<std::monostate>(timeout, accessing(holding_, offset, data), std::move(done));
}

void Claim::write_async(uint64_t offset, std::span<const worker::Source> parts, Callback<> done,
                        Timeout timeout) {
  engine().start<std::monostate>(timeout, accessing(holding_, offset, parts), std::move(done));
}

void Claim::read_async(uint64_t offset, std::span<std::byte> into, Callback<> done, Timeout timeout) {
  engine().start<std::monostate>(timeout, accessing(holding_, offset, into), std::move(done));
}

void Claim::read_async(uint64_t offset, std::span<const worker::Target> parts, Callback<> done,
                       Timeout timeout) {
  engine().start<std::monostate>(timeout, accessing(holding_, offset, parts), std::move(done));
}

void Claim::release_async(Callback<bool> done, Timeout timeout) {
  if (!holding_ || engine().inert())
    return library::run_callback_unnested([done = std::move(done)] { done(false); });
  engine().start<bool>(timeout, releasing(holding_), std::move(done), kLetsGo);
}

}  // namespace tenure
