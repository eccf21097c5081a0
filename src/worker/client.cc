#include "worker/client.h"

#include <fmt/core.h>

#include <algorithm>

namespace tenure::worker {
namespace {

constexpr Duration kClosePoll = 200us;

}  // namespace

// A transfer keeps its tenant alive from inside the tenant's channel, so the channels must be emptied.
Client::~Client() {
  closed_ = true;
  claimer_.close();
  extents_.close();
  router_.end_all(FenceCause::kWorkerGone);
}

void Client::update(const Grant& grant) {
  if (closed_) return;
  router_.update(grant);
  claimer_.regranted();
  for (size_t device = 0; device < router_.devices(); ++device) extents_.ring(device);
}

Cancel Client::claim(BlockCount blocks, bool contiguous, Duration timeout, Done<Handle> done) {
  if (blocks < 1 || blocks > kMaxClaimBlocks) {
    throw std::invalid_argument(fmt::format("a claim is of 1 to {} blocks, not {}", kMaxClaimBlocks, blocks));
  }
  const Instant began = runtime_.now();
  const ClaimOrder order{blocks, contiguous && blocks > 1, false, began, began + timeout};
  return claimer_.carry_on(order, [this, began, done = std::move(done)](Result<WonBlocks> won) mutable {
    if (won.ok()) {
      tally_.granted(runtime_.now() - began);
      return done(ledger_.add(std::move(won.value().tenant), std::move(won.value().entries)));
    }
    if (won.error().failure() < Failure::kFenced) ++tally_.refusals[Refused(won.error()).reason()];
    done(won.error());
  });
}

void Client::release(Handle handle, Duration timeout, Done<bool> done) {
  if (!ledger_.remove(*handle)) return done(false);
  Entries entries = handle->held();
  free_entries(std::move(handle), std::move(entries), timeout, std::move(done));
}

// Answers with how many it freed, or with whether it freed any.
template <typename Freed>
Job Client::free_entries(Handle handle, Entries entries, Duration timeout, Done<Freed> done) {
  Call<Freed> call(std::move(done));
  const Port& port = handle->tenant->port;
  const BlockCount count = entries.size();
  call.limit(runtime_, runtime_.now() + timeout, port.obstacle());
  co_await handle->drained();
  co_await give_back(*handle->tenant, std::move(entries));
  tally_.releases += count > 0 ? 1 : 0;
  call.answer(static_cast<Freed>(port.lost() ? 0 : count));
}

void Client::release_part(const Handle& handle, std::span<const PoolBlock> blocks, Duration timeout,
                          Done<BlockCount> done) {
  const std::set<PoolBlock> named(blocks.begin(), blocks.end());
  Entries part;
  for (size_t index = 0; index < handle->entries.size() && !handle->let_go; ++index) {
    const Entry& entry = handle->entries[index];
    if (!handle->holds(index) || !named.contains(handle->tenant->port.pool_block(entry.block))) continue;
    handle->need_extras().gaps.resize(handle->entries.size());
    handle->extras->gaps[index] = true;
    part.push_back(entry);
  }
  free_entries(handle, std::move(part), timeout, std::move(done));
}

Cancel Client::access(const Handle& handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done) {
  const uint64_t size = handle->entries.size() * kBlockBytes;
  if (offset > size || size_of(buffer) > size - offset) {
    throw std::invalid_argument(fmt::format("{} bytes at offset {} pass the end of a claim of {} bytes",
                                            size_of(buffer), offset, size));
  }
  if (closed_) return fail(done, worker_closed());
  return transfer(handle, offset, buffer, timeout, std::move(done));
}

Cancel Client::access_raw(uint64_t pool_address, Buffer buffer, Duration timeout, Done<> done,
                          std::optional<Condition> condition) {
  const uint64_t length = size_of(buffer);
  if (length > kMaxAccessBytes) {
    throw std::invalid_argument(
        fmt::format("a raw access is of at most 8 MiB, not {} bytes; use a claim", length));
  }
  if (closed_) return fail(done, worker_closed());
  for (size_t device = 0; device < router_.grant().devices.size(); ++device) {
    const Ticket& ticket = router_.grant().devices[device];
    const uint64_t address = pool_address - ticket.first_block * kBlockBytes;
    const uint64_t size = ticket.blocks * kBlockBytes;
    if (address >= size || length > size - address) continue;
    const std::shared_ptr<Tenant>& tenant = router_.tenant(device);
    if (!tenant) return fail(done, unavailable(explain(obstacle())));
    if (condition && condition->era != tenant->port.era())
      return fail(done, error_for(Status::kNotOwner, {}));
    return transfer_raw(tenant, Address{address}, condition ? condition->word : Word(), buffer, timeout,
                        std::move(done));
  }
  throw std::invalid_argument(
      fmt::format("{} bytes at address {} do not lie within one device of the pool", length, pool_address));
}

Job Client::close(Duration timeout, Done<> done) {
  closed_ = true;
  claimer_.close();
  extents_.close();
  while (!ledger_.handles().empty()) release(ledger_.handles().back(), timeout, [](auto) {});
  const Instant deadline = runtime_.now() + timeout;
  while (jobs_.size() > 1 && runtime_.now() < deadline) co_await sleep(runtime_, kClosePoll);
  router_.end_all(FenceCause::kWorkerGone);
  while (jobs_.size() > 1) co_await sleep(runtime_, kClosePoll);
  done(std::monostate());
}

}  // namespace tenure::worker
