#include "client/worker/middle/claimer.h"

#include <algorithm>

namespace tenure::worker {
namespace {

constexpr Duration kSecondThoughts = 25ms;
// An attempt outlives its claim's timeout, for as long as its device is away.
constexpr size_t kMostJobsInAnOutage = 4096;
// The pause between a worker's tries for its waiting claims doubles, between these.
constexpr Duration kShortestPause = 1ms;
constexpr Duration kLongestPause = 32ms;
// For this long after a worker has met a rival in a lean device, one look is enough to refuse a claim.
constexpr Duration kContestLasts = 50ms;

// Drops the entries from `first` on that missed. Returns why the device will grant no more, if it has said
// so.
std::optional<Failure> drop_misses(DeviceSession& session, Entries& entries, size_t first,
                                   std::span<const Miss> misses) {
  std::optional<Failure> failure;
  auto miss = misses.begin();
  size_t kept = first;
  for (size_t index = first; index < entries.size(); ++index) {
    if (miss == misses.end() || first + miss->index != index) {
      entries[kept++] = entries[index];
      continue;
    }
    session.set_mine(entries[index].block, false);
    if (miss->status == Status::kQuota) failure = miss->over_share ? Failure::kFull : Failure::kQuota;
    if (miss->status == Status::kBadRequest) failure = Failure::kUnavailable;
    ++miss;
  }
  entries.resize(kept);
  return failure;
}

}  // namespace

std::optional<size_t> Claimer::take_candidates(const ClaimOrder& order, Entries& out) {
  const Need need{order.blocks, order.contiguous, order.began};
  const std::optional<size_t> device = closed_ ? std::nullopt : choice_.choose(need, {}, false);
  return device && router_.tenancy(*device)->search.take(need, out) ? device : std::nullopt;
}

Cancel Claimer::carry_on(const ClaimOrder& order, Done<WonBlocks> done, std::optional<FirstPass> first) {
  const auto claiming = make_recycled<Claiming>(order, std::move(done));
  if (order.wait) {
    claiming->end_of_wait = runtime_.at(order.deadline, [this, &waiter = *claiming] {
      waiter.call.answer(std::exchange(waiter.waited_out, {})
                             .value_or(unavailable(std::string("timed out: ").append(explain(obstacle_)))));
    });
  } else {
    claiming->call.limit(runtime_, order.deadline, obstacle_);
  }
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
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (router_.is_live(device)) want_.introduce(router_.tenancy(device)->session);
  }
  for (const auto& claiming : parked_.take()) route(claiming);
}

void Claimer::close() {
  closed_ = true;
  while (!waiting_.empty()) retry(waiting_.extract(waiting_.begin()).mapped());
  for (const auto& claiming : parked_.take()) route(claiming);
}

void Claimer::route(const std::shared_ptr<Claiming>& claiming) {
  if (closed_) claiming->call.answer(worker_closed());
  if (claiming->call.answered()) return;

  const Need need = claiming->need();
  if (claiming->gave_way && claiming->refusal) claiming->tried |= choice_.known_scarce(need);
  const bool hopeless = claiming->under_way.none() && !claiming->refusal;
  std::optional<size_t> device = choice_.choose(need, claiming->tried, false);
  if (!device && hopeless && jobs_.size() < kMostJobsInAnOutage) {
    device = choice_.choose(need, claiming->tried, true);
  }
  const bool weighs = router_.devices() > 1 && need.blocks > kLargestSmall;
  if (device && weighs && !std::exchange(claiming->weighed, true)) {
    weigh_devices(claiming, *device);
  } else if (device) {
    attempt(claiming, {*device, router_.tenancy(*device), {}, {}});
  }

  // A device that is only late may yet grant what the others have refused.
  if (device || (claiming->refusal ? claiming->under_way & router_.answering() : claiming->under_way).any()) {
    if (router_.devices() > 1) watch(claiming);
  } else if (claiming->refusal) {
    refuse(claiming);
  } else if (obstacle_ == Status::kBanned) {
    claiming->call.answer(fenced(FenceCause::kBan));
  } else {
    parked_.push(claiming);
    look_soon();
  }
}

// Every device that answers has refused the claim.
void Claimer::refuse(const std::shared_ptr<Claiming>& claiming) {
  const ClaimOrder& order = claiming->order;
  Failure failure = claiming->refusal.value_or(Failure::kFull);
  if (order.for_reserve && failure != Failure::kUnavailable) {
    return claiming->call.answer(refused(failure, order.blocks));
  }
  if (claiming->moving_quota) return;
  if (failure == Failure::kQuota && router_.devices() > 1 && claiming->quota_moves_left > 0) {
    move_quota(claiming);
    return;
  }
  claiming->quota_moves_left = 1;  // for its next try, if it waits
  if (failure != Failure::kUnavailable && router_.is_live(claiming->refused_by)) {
    want_.post(router_.tenancy(claiming->refused_by)->session, order.blocks,
               order.wait ? DatedCount::kWaits : 0);
  }
  if (failure == Failure::kFull && !claiming->gave_way && choice_.is_spread(claiming->need()))
    failure = Failure::kFragmented;
  const Error error = failure == Failure::kUnavailable ? unavailable(explain(Status::kBadRequest))
                                                       : refused(failure, order.blocks);
  const auto could_hold = [&](const Ticket& device) {
    return !device.removed && device.blocks >= order.blocks;
  };
  if (!order.wait || failure == Failure::kUnavailable ||
      std::ranges::none_of(router_.grant().devices, could_hold)) {
    return claiming->call.answer(error);
  }
  claiming->waited_out = error;
  if (!std::exchange(claiming->queued, true)) waiting_.emplace(order.began, claiming);
  if (!next_retry_) retry_later();
}

// The parts of a quota move only while every device answers.
Job Claimer::move_quota(std::shared_ptr<Claiming> claiming) {
  std::vector<std::shared_ptr<DeviceTenancy>> tenants;
  std::vector<DeviceSession*> ports;
  bool all_answer = true;
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (router_.answers(device)) ports.push_back(&tenants.emplace_back(router_.tenancy(device))->session);
    all_answer &= router_.answers(device) || router_.is_removed(device);
  }
  bool moved = false;
  claiming->moving_quota = true;
  if (all_answer && !ports.empty()) moved = co_await want_.await_quota(ports, claiming->order.blocks);
  claiming->moving_quota = false;
  claiming->quota_moves_left = moved ? claiming->quota_moves_left - 1 : 0;
  moved ? retry(claiming) : route(claiming);
}

void Claimer::retry_later() {
  pause_ = std::clamp(2 * pause_, kShortestPause, kLongestPause);
  const Duration chance(runtime_.random() % pause_.count());
  next_retry_ = runtime_.after(pause_ / 2 + chance, [this] { retry_waiting(); });
}

// However many claims wait, at most three try: the oldest, and the smallest of each kind, which neither a
// large claim nor a run that has no place must hold up.
void Claimer::retry_waiting() {
  next_retry_.reset();
  std::erase_if(waiting_, [](const auto& each) { return each.second->call.answered(); });
  if (waiting_.empty()) {
    pause_ = {};
    return;
  }
  retry_later();
  std::vector<std::shared_ptr<Claiming>> trying{waiting_.extract(waiting_.begin()).mapped()};
  for (const bool contiguous : {false, true}) {
    const auto size = [contiguous](const Claiming& each) {
      return each.order.contiguous == contiguous ? each.order.blocks : kMaxClaimBlocks + 1;
    };
    const auto smallest =
        std::ranges::min_element(waiting_, {}, [&](auto& each) { return size(*each.second); });
    if (smallest != waiting_.end() && size(*smallest->second) < size(*trying.front())) {
      trying.push_back(waiting_.extract(smallest).mapped());
    }
  }
  for (const std::shared_ptr<Claiming>& claiming : trying) retry(claiming);
}

void Claimer::retry(const std::shared_ptr<Claiming>& claiming) {
  claiming->since = runtime_.now();
  claiming->tried = claiming->under_way;
  claiming->refusal.reset();
  claiming->gave_way = claiming->queued = false;
  route(claiming);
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

// Waiting claims are not retried until a device changes. Otherwise a backlog would use up the time that is
// needed to clear it.
void Claimer::look_for_silence() {
  const DeviceSet answering = router_.answering();
  DeviceSet prompt;
  for (size_t device = 0; device < router_.devices(); ++device) prompt[device] = router_.is_prompt(device);
  if (std::exchange(answered_, answering) != answering || prompt != relied_on_) {
    for (const auto& claiming : watched_.take()) {
      if (claiming->call.answered()) continue;
      claiming->watched = false;
      (claiming->under_way & (claiming->weighed ? answering : prompt)).any() ? watch(claiming)
                                                                             : route(claiming);
    }
    relied_on_ = prompt;
  }
  if (answering.any()) {
    for (const auto& claiming : parked_.take()) route(claiming);
  }
  next_look_.reset();
  if (watched_.any_open() || parked_.any_open()) look_soon();
}

// A large claim can take much of a device's room, so it first asks every device how much it has.
Job Claimer::weigh_devices(std::shared_ptr<Claiming> claiming, size_t device) {
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(device);
  claiming->under_way[device] = true;
  choice_.probe(DeviceSet().set());
  co_await tenancy->session.reachable();
  claiming->under_way[device] = false;
  if (claiming->under_way.none() && !claiming->queued) route(claiming);
}

Job Claimer::attempt(std::shared_ptr<Claiming> claiming, FirstPass pass) {
  const ClaimOrder& order = claiming->order;
  const size_t device = pass.device;
  DeviceSession& session = pass.tenancy->session;
  Placement& placement = pass.tenancy->search;
  Entries& won = pass.entries;
  Need need = claiming->need();
  claiming->tried[device] = claiming->under_way[device] = true;

  std::optional<Failure> failure;
  const auto wanted = [&] { return !failure && !session.lost() && !closed_ && !claiming->call.answered(); };
  bool searched = false;
  unsigned lost_races = 0;
  for (size_t first = 0;;) {
    if (!pass.misses.empty()) {
      failure = drop_misses(session, won, first, pass.misses);
      // One miss may be chance. Two mean that another worker has had to take this one's candidates.
      if (!failure && ++lost_races > 1) placement.drop_candidates(need);
      // In a lean device a second search would most likely meet the same rivals.
      if (!failure && searched && placement.space().lean() && placement.space().has_rival(need)) {
        failure = Failure::kFull;
      }
      if (order.contiguous && !failure) placement.note_lost_run();
      if (order.contiguous) co_await give_back(*pass.tenancy, std::exchange(won, {}));
      need.blocks = order.blocks - won.size();
    }
    if (won.size() == order.blocks || !wanted()) break;

    first = won.size();
    searched = !placement.has_at_hand(need);
    won.reserve(order.blocks);
    Placement::Gather gathering{placement, need, won, wanted};
    failure = co_await gathering;
    if (failure) break;
    DeviceSession::AwaitedChange taking = session.pass(std::span(won).subspan(first), session.owner());
    sent(device, runtime_.now());
    pass.misses = co_await taking;
  }

  if (wanted()) {
    if (searched) choice_.prefer(claiming->need(), device);
    claiming->call.answer(WonBlocks{pass.tenancy, std::move(won)});
    // There is room again, so two more of the waiting claims try, and for each of those two more.
    for (int more = claiming->waited_out ? 2 : 0; more > 0 && !waiting_.empty(); --more) {
      pause_ = {};
      retry(waiting_.extract(waiting_.begin()).mapped());
    }
    co_return;
  }
  if (failure == Failure::kFull && placement.space().lean() && placement.space().has_rival(need)) {
    contested_until_ = runtime_.now() + kContestLasts;
  }
  claiming->gave_way |=
      failure == Failure::kFull && placement.space().lean() && runtime_.now() < contested_until_;
  if (failure && !claiming->gave_way) choice_.probe(~claiming->tried);
  co_await give_back(*pass.tenancy, std::move(won));
  claiming->under_way[device] = false;
  if (session.lost()) {
    claiming->tried[device] = false;  // the next tenancy may grant it
  } else if (failure) {
    claiming->refused_by = device;
    claiming->refusal = std::max(claiming->refusal.value_or(*failure), *failure);
  }
  route(claiming);
}

}  // namespace tenure::worker
