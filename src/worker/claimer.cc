#include "worker/claimer.h"

#include <algorithm>

namespace tenure::worker {
namespace {

constexpr Duration kSecondThoughts = 25ms;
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

std::optional<size_t> Claimer::take_candidates(const ClaimOrder& order, Entries& out) {
  if (closed_ || order.contiguous) return std::nullopt;
  const std::optional<size_t> device = router_.choose(false, {}, false);
  return device && router_.tenant(*device)->placement.try_take(order.blocks, out) ? device : std::nullopt;
}

Cancel Claimer::carry_on(const ClaimOrder& order, Done<WonBlocks> done, std::optional<FirstPass> first) {
  const auto claiming = make_recycled<Claiming>(order, std::move(done));
  claiming->call.limit(runtime_, order.deadline, obstacle_);
  if (first) {
    attempt(claiming, std::move(*first));
    if (router_.devices() > 1) watch(claiming);
  } else {
    route(claiming);
  }
  return std::shared_ptr<Cancellable>(claiming, &claiming->call);
}

void Claimer::regranted() {
  const std::vector<Ticket>& tickets = router_.grant().devices;
  const auto blocked = std::ranges::find_if(tickets, [](auto& each) { return each.obstacle != Status::kOk; });
  obstacle_ = blocked == tickets.end() ? Status::kBroken : blocked->obstacle;
  for (const auto& claiming : parked_.take()) route(claiming);
}

void Claimer::close() {
  closed_ = true;
  for (const auto& claiming : parked_.take()) route(claiming);
}

void Claimer::route(const std::shared_ptr<Claiming>& claiming) {
  if (closed_) claiming->call.answer(worker_closed());
  if (claiming->call.answered()) return;

  const bool contiguous = claiming->order.contiguous;
  const bool hopeless = claiming->under_way.none() && !claiming->refusal;
  std::optional<size_t> device = router_.choose(contiguous, claiming->tried, false);
  if (!device && hopeless && jobs_.size() < kMostJobsInAnOutage) {
    device = router_.choose(contiguous, claiming->tried, true);
  }
  if (device) attempt(claiming, {*device, router_.tenant(*device), {}, {}});

  if (device || (claiming->under_way.any() && !claiming->refusal)) {
    if (router_.devices() > 1) watch(claiming);
  } else if (claiming->refusal) {
    claiming->call.answer(refused(*claiming->refusal, claiming->order.blocks));
  } else if (obstacle_ == Status::kBanned) {
    claiming->call.answer(fenced(FenceCause::kBan));
  } else {
    parked_.push(claiming);
    look_soon();
  }
}

// A claim does not wait for a silent device while another may answer.
void Claimer::watch(const std::shared_ptr<Claiming>& claiming) {
  if (!std::exchange(claiming->watched, true)) watched_.push(claiming);
  relied_on_ |= claiming->under_way;
  look_soon();
}

void Claimer::look_soon() {
  if (!next_look_) next_look_ = runtime_.after(kSecondThoughts, [this] { look_for_silence(); });
}

// Waiting claims cost nothing until a device changes, or a backlog would take the time needed to clear it.
void Claimer::look_for_silence() {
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

Job Claimer::attempt(std::shared_ptr<Claiming> claiming, FirstPass pass) {
  const ClaimOrder& order = claiming->order;
  const size_t device = pass.device;
  Port& port = pass.tenant->port;
  Placement& placement = pass.tenant->placement;
  Entries& won = pass.entries;
  Need need{order.blocks, order.began, claiming->gave_way};
  if (claiming->tried.none() && placement.gauge().scarce() && !placement.has_in_stock(need.blocks)) {
    router_.look_around(device, need);
  }
  claiming->tried[device] = claiming->under_way[device] = true;

  std::optional<Failure> failure;
  const auto wanted = [&] { return !failure && !port.lost() && !closed_ && !claiming->call.answered(); };
  for (size_t first = 0;;) {
    if (!pass.misses.empty()) {
      if (drop_misses(placement, won, first, pass.misses)) failure = Failure::kQuota;
      if (order.contiguous) co_await give_back(*pass.tenant, std::exchange(won, {}));
      need = {order.blocks - won.size(), runtime_.now()};
    }
    if (won.size() == order.blocks || !wanted()) break;

    first = won.size();
    won.reserve(order.blocks);
    if (order.contiguous) {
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
    placement.look_ahead(order.began);
    pass.misses = co_await taking;
  }

  if (wanted()) {
    router_.prefer(order.contiguous, device);
    claiming->call.answer(WonBlocks{pass.tenant, std::move(won)});
    co_return;
  }
  co_await give_back(*pass.tenant, std::move(won));
  claiming->under_way[device] = false;
  if (port.lost()) {
    claiming->tried[device] = false;  // the next tenancy may grant it
  } else if (failure) {
    claiming->gave_way |= placement.gauge().gives_way(need);
    claiming->refusal = std::max(claiming->refusal.value_or(*failure), *failure);
  }
  route(claiming);
}

}  // namespace tenure::worker
