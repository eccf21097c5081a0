// A worker's accesses to blocks for which it has permits.
#include "client/library/engine.h"

namespace tenure {
namespace {

auto accessing(std::span<const PermitRun> runs, worker::Buffer buffer) {
  return [runs, buffer = std::move(buffer)](worker::WorkerCore& core, Timeout left, worker::Done<> done) {
    return core.access_permitted(runs, buffer, left, std::move(done));
  };
}

}  // namespace

void Worker::store(std::span<const PermitRun> runs, std::span<const std::span<const std::byte>> data,
                   Timeout timeout) {
  engine_->block<std::monostate>(timeout, accessing(runs, data)).value();
}

void Worker::load(std::span<const PermitRun> runs, std::span<const std::span<std::byte>> into,
                  Timeout timeout) {
  engine_->block<std::monostate>(timeout, accessing(runs, into)).value();
}

void Worker::store_async(std::span<const PermitRun> runs, std::span<const std::span<const std::byte>> data,
                         Callback<> done, Timeout timeout) {
  engine_->start<std::monostate>(timeout, accessing(runs, data), std::move(done));
}

void Worker::load_async(std::span<const PermitRun> runs, std::span<const std::span<std::byte>> into,
                        Callback<> done, Timeout timeout) {
  engine_->start<std::monostate>(timeout, accessing(runs, into), std::move(done));
}

void Worker::store(const Permit& permit, uint64_t offset, std::span<const std::byte> data, Timeout timeout) {
  store(std::array{PermitRun{permit, offset, data.size()}}, {&data, 1}, timeout);
}

void Worker::load(const Permit& permit, uint64_t offset, std::span<std::byte> into, Timeout timeout) {
  load(std::array{PermitRun{permit, offset, into.size()}}, {&into, 1}, timeout);
}

void Worker::store_async(const Permit& permit, uint64_t offset, std::span<const std::byte> data,
                         Callback<> done, Timeout timeout) {
  store_async(std::array{PermitRun{permit, offset, data.size()}}, {&data, 1}, std::move(done), timeout);
}

void Worker::load_async(const Permit& permit, uint64_t offset, std::span<std::byte> into, Callback<> done,
                        Timeout timeout) {
  load_async(std::array{PermitRun{permit, offset, into.size()}}, {&into, 1}, std::move(done), timeout);
}

}  // namespace tenure
