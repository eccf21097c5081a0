#include "worker/client.h"

#include <fmt/core.h>

#include <algorithm>

namespace tenure::worker {
namespace {

constexpr Duration kSecondThoughts = 25ms;
constexpr Duration kClosePoll = 200us;
// An attempt outlives its claim's timeout, for as long as its device is away.
constexpr size_t kMostJobsInAnOutage = 4096;

// Drops the entries from `first` on that missed. Returns whether the quota was why.
bool drop_misses(Placement& placement, Entries& entries, size_t first, std::span<const Miss> misses) {
  auto miss = misses.begin();
  size_t kept = first;
  for (size_t index = first; index < entries.size(); ++index) {
    if (miss != misses.end() && first + miss->index == index) {
      placement.relinquish(entries[index]);
      ++miss;
    } else {
      entries[kept++] = entries[index];
    }
  }
  entries.resize(kept);
  return std::ranges::count(misses, Status::kQuota, &Miss::status) > 0;
}

}  // namespace

// A transfer keeps its tenant alive from inside the tenant's channel, so the channels must be emptied.
Client::~Client() {
  closed_ = true;
  extents_.close();
  router_.end_all(FenceCause::kWorkerGone);
}

void Client::update(const Grant& grant) {
  if (closed_) return;
  router_.update(grant);
  const auto blocked =
      std::ranges::find_if(grant.devices, [](auto& ticket) { return ticket.obstacle != Status::kOk; });
  obstacle_ = blocked == grant.devices.end() ? Status::kBroken : blocked->obstacle;
  for (const auto& claiming : parked_.take()) route(claiming);
  for (size_t device = 0; device < router_.devices(); ++device) extents_.ring(device);
}

Cancel Client::claim(BlockCount blocks, bool contiguous, Duration timeout, Done<Handle> done) {
  if (blocks < 1 || blocks > kMaxClaimBlocks) {
    throw std::invalid_argument(fmt::format("a claim is of 1 to {} blocks, not {}", kMaxClaimBlocks, blocks));
  }
  const auto claiming = make_recycled<Claiming>(blocks, contiguous && blocks > 1, std::move(done));
  claiming->began = runtime_.now();
  claiming->call.limit(runtime_, claiming->began + timeout, obstacle_);
  route(claiming);
  return std::shared_ptr<Cancellable>(claiming, &claiming->call);
}

void Client::route(const std::shared_ptr<Claiming>& claiming) {
  if (closed_) claiming->call.answer(worker_closed());
  if (claiming->call.answered()) return;

  const bool hopeless = claiming->under_way.none() && !claiming->refusal;
  std::optional<size_t> device = router_.choose(claiming->contiguous, claiming->tried, false);
  if (!device && hopeless && jobs_.size() < kMostJobsInAnOutage) {
    device = router_.choose(claiming->contiguous, claiming->tried, true);
  }
  if (device) attempt(claiming, *device);

  if (device || (claiming->under_way.any() && !claiming->refusal)) {
    if (router_.devices() > 1) watch(claiming);
  } else if (claiming->refusal) {
    const Refused refusal(refused(*claiming->refusal, claiming->blocks));
    ++tally_.refusals[refusal.reason()];
    claiming->call.answer(refusal);
  } else if (obstacle_ == Status::kBanned) {
    claiming->call.answer(fenced(FenceCause::kBan));
  } else {
    parked_.push(claiming);
    look_soon();
  }
}

// A claim does not wait for a silent device while another may answer.
void Client::watch(const std::shared_ptr<Claiming>& claiming) {
  if (!std::exchange(claiming->watched, true)) watched_.push(claiming);
  relied_on_ |= claiming->under_way;
  look_soon();
}

void Client::look_soon() {
  if (!next_look_) next_look_ = runtime_.after(kSecondThoughts, [this] { look_for_silence(); });
}

// Waiting claims cost nothing until a device changes, or a backlog would take the time needed to clear it.
void Client::look_for_silence() {
  DeviceSet answering;
  for (size_t device = 0; device < router_.devices(); ++device) answering[device] = router_.answers(device);
  if (answering != relied_on_) {
    for (const auto& claiming : watched_.take()) {
      if (claiming->call.answered()) continue;
      claiming->watched = false;
      (claiming->under_way & answering).any() ? watch(claiming) : route(claiming);
    }
    relied_on_ = answering;
  }
  if (answering.any()) {
    for (const auto& claiming : parked_.take()) route(claiming);
  }
  next_look_.reset();
  if (watched_.any_open() || parked_.any_open()) look_soon();
}

Job Client::attempt(std::shared_ptr<Claiming> claiming, size_t device) {
  const std::shared_ptr<Tenant> tenant = router_.tenant(device);
  Port& port = tenant->port;
  Placement& placement = tenant->placement;
  Need need{claiming->blocks, claiming->began, claiming->gave_way};
  if (claiming->tried.none() && placement.gauge().scarce() && !placement.has_in_stock(need.blocks)) {
    router_.look_around(device, need);
  }
  claiming->tried[device] = claiming->under_way[device] = true;

  Entries won;
  won.reserve(claiming->blocks);
  std::optional<Failure> failure;
  const auto wanted = [&] { return !failure && !port.lost() && !closed_ && !claiming->call.answered(); };
  while (won.size() < claiming->blocks && wanted()) {
    const size_t first = won.size();
    if (claiming->contiguous) {
      failure = co_await placement.gather_run(need, won);
    } else {
      failure = co_await placement.gather(need, won);
    }
    if (!wanted()) {
      for (const Entry& unsent : std::span(won).subspan(first)) placement.relinquish(unsent);
      won.resize(first);
      break;
    }

    Port::Pass taking = port.pass(std::span(won).subspan(first), port.owner());
    placement.look_ahead(claiming->began);
    const std::vector<Miss> misses = co_await taking;
    if (misses.empty()) continue;
    if (drop_misses(placement, won, first, misses)) failure = Failure::kQuota;
    if (claiming->contiguous) {
      co_await give_back(*tenant, std::exchange(won, {}));
    }
    need = {claiming->blocks - won.size(), runtime_.now()};
  }

  if (wanted()) {
    router_.prefer(claiming->contiguous, device);
    tally_.granted(runtime_.now() - claiming->began);
    claiming->call.answer(ledger_.add(tenant, std::move(won)));
    co_return;
  }
  co_await give_back(*tenant, std::move(won));
  claiming->under_way[device] = false;
  if (port.lost()) {
    claiming->tried[device] = false;  // the next tenancy may grant it
  } else if (failure) {
    claiming->gave_way |= placement.gauge().gives_way(need);
    claiming->refusal = std::max(claiming->refusal.value_or(*failure), *failure);
  }
  route(claiming);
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
    if (!tenant) return fail(done, unavailable(explain(obstacle_)));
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
  for (const auto& claiming : parked_.take()) route(claiming);
  extents_.close();
  while (!ledger_.handles().empty()) release(ledger_.handles().back(), timeout, [](auto) {});
  const Instant deadline = runtime_.now() + timeout;
  while (jobs_.size() > 1 && runtime_.now() < deadline) co_await sleep(runtime_, kClosePoll);
  router_.end_all(FenceCause::kWorkerGone);
  while (jobs_.size() > 1) co_await sleep(runtime_, kClosePoll);
  done(std::monostate());
}

}  // namespace tenure::worker
