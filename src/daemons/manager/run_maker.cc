#include "daemons/manager/run_maker.h"

#include <algorithm>

#include "control/offers/defragmenter.h"
#include "control/pool/within.h"

namespace tenure::manager {
namespace {

using enum WorkerRecord::Flag;

constexpr Duration kLongestStep = 2s;
constexpr Duration kAskAgain = 1s;
constexpr Duration kRest = 400ms;       // of a run for which no device had a place
constexpr BlockCount kSparePart = 256;  // of the pool, at most

// A listener frees the very blocks that it is asked for. The others free them when their turn comes.
std::optional<unsigned> slowness_of(const WorkerUse& worker) {
  if (!worker.recorded || worker.record.has(kFirm)) return std::nullopt;
  if (worker.record.has(kListens)) return 1;
  if (!worker.record.has(kEvicts)) return 64;
  return worker.record.want > 0 ? std::optional(16U) : std::nullopt;
}

Clearing::Party party_of(const HostUse& host, const WorkerUse& worker) {
  return worker.slot == kSlotOfAdds ? Clearing::add_to(host.head)
                                    : Clearing::party_of(host.head, worker.slot);
}

bool needs_a_spare(const PoolUse& pool) {
  BlockCount capacity = 0;
  for (const DeviceUse& use : pool.devices) capacity += use.counted ? use.capacity : 0;
  BlockCount slow = 0;
  for (const HostUse& host : pool.hosts) {
    for (const WorkerUse& worker : host.workers)
      slow += worker.record.has(kEvicts) && slowness_of(worker) > 1U ? worker.record.held : 0;
  }
  return capacity >= kSparePart * kSegmentBlocks && slow > capacity / 2;
}

bool is_same(Clearing one, Clearing other) {
  other.renewed = one.renewed;
  return std::bit_cast<uint64_t>(one) == std::bit_cast<uint64_t>(other);
}

// Puts `next` in the place of `expected`, or of one that has lapsed. A lost race shows in the next step.
Task<> replace(control::ManagerPort& port, Clearing expected, Clearing next) {
  const Reply seen = co_await port.reader.load(clearing_at(port.layout), sizeof(Clearing));
  if (!seen.ok()) co_return;
  const auto present = read_as<Clearing>(seen.payload);
  if (present.stands_at(seen.now) && !is_same(present, expected)) co_return;
  if (next.groups > 0) next.renewed = Clearing::tick_of(seen.now);
  co_await port.reader.cas(clearing_at(port.layout), std::bit_cast<uint64_t>(present),
                           std::bit_cast<uint64_t>(next));
}

}  // namespace

void RunMaker::tend(PoolUse& pool) {
  note_waiters(pool);
  const bool stands = place_ && runtime_.now() < place_->seen_at + kFiguresLast;
  if (stands && place_->clearing.party == kSpare) {
    DeviceUse& use = pool.devices[place_->device];
    use.capacity = beyond(use.capacity, place_->free);
    use.cleared = place_->free;
  }
  for (HostUse& host : pool.hosts) {
    for (WorkerUse& worker : host.workers) {
      if (!worker.record.lacks_a_run()) continue;
      if (!stands || place_->clearing.party != party_of(host, worker)) {
        worker.record.drop_claim();
        worker.record.flags &= ~kWaits;
        continue;
      }
      worker.record.flags |= kPressed;
      worker.record.device = static_cast<DeviceIndex>(place_->device);
      pool.devices[place_->device].cleared = place_->free;
    }
  }
  if (stepping_.running() || (waiters_.empty() && !place_)) return;
  std::vector<size_t> devices;
  for (size_t device = 0; device < pool.devices.size(); ++device) {
    if (pool.devices[device].answers) devices.push_back(device);
  }
  stepping_ = step_in_time(std::move(devices)).in_background();
}

void RunMaker::note_waiters(const PoolUse& pool) {
  std::map<Party, Waiter> earlier = std::exchange(waiters_, {});
  const auto note = [&](Party party, BlockCount blocks, std::bitset<kMaxDevices> lacks) {
    Waiter& waiter = waiters_[party] = std::move(earlier[party]);
    waiter.blocks = blocks;
    waiter.devices.clear();
    for (size_t device = 0; device < pool.devices.size(); ++device) {
      const DeviceUse& use = pool.devices[device];
      if (use.answers && use.counted && !lacks[device]) waiter.devices.push_back(device);
    }
    std::ranges::stable_sort(waiter.devices, std::greater(),
                             [&pool](size_t device) { return pool.devices[device].free; });
    if (waiter.devices.empty()) waiters_.erase(party);
  };
  if (needs_a_spare(pool)) note(kSpare, kSegmentBlocks, {});
  const auto has_waiter = [](const HostUse& host) {
    return std::ranges::any_of(host.workers, &WorkerRecord::lacks_a_run, &WorkerUse::record);
  };
  if (std::ranges::none_of(pool.hosts, has_waiter) && (waiters_.empty() || place_)) return;
  slowness_.clear();
  const PoolUse hopeful = without_hopeless_claims(pool);
  for (const HostUse& host : hopeful.hosts) {
    for (const WorkerUse& worker : host.workers) {
      const Party party = party_of(host, worker);
      if (const std::optional<unsigned> slowness = slowness_of(worker)) slowness_[party] = *slowness;
      if (worker.record.lacks_a_run()) note(party, worker.record.claim, host.lacks);
    }
  }
}

Task<> RunMaker::step_in_time(std::vector<size_t> devices) {
  Task<std::optional<bool>> stepping = control::within(runtime_, kLongestStep, step(std::move(devices)));
  co_await stepping;
}

Task<bool> RunMaker::step(std::vector<size_t> devices) {
  co_await follow_standing(std::move(devices));
  if (!place_) co_await choose_next();
  if (!place_) co_return false;
  bool goes_on = co_await pass_on_spare(*place_);
  if (goes_on) goes_on = co_await keep_up(*place_);
  if (goes_on) co_return true;
  Task<> ending = give_up(std::move(*place_));
  place_.reset();
  co_await ending;
  co_return false;
}

// If two managers have each begun one, that on the first device goes on, and the other lapses.
Task<> RunMaker::follow_standing(std::vector<size_t> devices) {
  std::map<size_t, Future<Reply>> loads;
  for (const size_t device : devices) {
    control::ManagerPort& port = replicas_.ports()[device];
    loads.emplace(device, port.reader.load(clearing_at(port.layout), sizeof(Clearing)));
  }
  for (auto& [device, load] : loads) {
    const Reply reply = co_await load;
    const Clearing seen = reply.ok() ? read_as<Clearing>(reply.payload) : Clearing();
    if (!seen.stands_at(reply.now)) continue;
    if (!place_ || place_->device != device || !is_same(place_->clearing, seen))
      place_ = Place{device, seen, runtime_.now()};
    place_->seen_at = runtime_.now();
    last_ = seen.party;
    co_return;
  }
  if (!place_) co_return;
  Task<> ending = give_up(std::move(*place_));
  place_.reset();
  co_await ending;
}

// The spare comes after all others.
std::optional<RunMaker::Party> RunMaker::next_due() const {
  const auto is_due = [this](const auto& each) {
    return runtime_.now() >= each.second.rests_until && (each.first != kSpare || waiters_.size() == 1);
  };
  auto next = std::find_if(waiters_.upper_bound(last_), waiters_.end(), is_due);
  if (next == waiters_.end()) next = std::ranges::find_if(waiters_, is_due);
  return next == waiters_.end() ? std::nullopt : std::optional(next->first);
}

Task<bool> RunMaker::pass_on_spare(Place& place) {
  const Party party = next_due().value_or(kSpare);
  if (place.clearing.party != kSpare || party == kSpare) co_return true;
  if (waiters_.at(party).blocks > place.clearing.blocks()) co_return false;
  const Clearing spare = place.clearing;
  place.clearing.party = last_ = party;
  place.since = place.gained_at = runtime_.now();
  co_await replace(replicas_.ports()[place.device], spare, place.clearing);
  co_return true;
}

Task<> RunMaker::choose_next() {
  const std::optional<Party> due = next_due();
  if (!due) co_return;
  const Party party = last_ = *due;
  Waiter& next = waiters_.at(party);
  const size_t device = next.devices[next.searches % next.devices.size()];
  RunTerms terms{next.blocks, slowness_, next.shunned[device]};
  terms.slowness.erase(party);  // it may be doing nothing but wait

  control::ManagerPort& port = replicas_.ports()[device];
  std::optional<Clearing> found = co_await find_place(port.reader, port.layout, terms);
  if (found) {
    found->party = party;
    place_ = Place{device, *found, runtime_.now()};
  } else if (waiters_.contains(party)) {
    Waiter& waiter = waiters_.at(party);
    if (++waiter.searches >= waiter.devices.size()) waiter.rests_until = runtime_.now() + kRest;
  }
}

Task<bool> RunMaker::keep_up(Place& place) {
  control::ManagerPort& port = replicas_.ports()[place.device];
  const Party party = place.clearing.party;
  const Block first = place.clearing.first();
  const BlockCount blocks = std::min(place.clearing.blocks(), beyond(port.layout.blocks, raw(first)));
  if (!waiters_.contains(party) || waiters_.at(party).blocks > blocks) co_return false;
  co_await replace(port, place.clearing, place.clearing);
  const Reply table = co_await port.reader.load(port.layout.table.at(raw(first)), blocks * sizeof(Word));
  if (!table.ok() || !waiters_.contains(party)) co_return false;

  const std::vector<Word> words = read_all<Word>(table.payload);
  const auto is_won = [party](Word word) {
    const Owner owner = word.owner();
    return owner.state() == BlockState::kOwned && Clearing::party_of(owner.head(), owner.slot()) == party;
  };
  Waiter& waiter = waiters_.at(party);
  if (std::ranges::any_of(words, is_won) || std::ranges::count(waiter.devices, place.device) == 0)
    co_return false;
  const Instant now = runtime_.now();
  const BlockCount free = std::ranges::count_if(words, &Word::is_free);
  if (std::exchange(place.free, free) < free) place.gained_at = now;
  if (party == kSpare && free == blocks) {
    waiter.patience = kFirstPatience;
    waiter.shunned.clear();
    co_return true;
  }
  // The last victim takes about as long to come as all the others did.
  if (now > place.gained_at + std::max(waiter.patience, place.gained_at - place.since)) {
    const auto stuck = std::ranges::find_if_not(words, &Word::is_free);
    waiter.shunned[place.device].insert(first + (stuck - words.begin()) % blocks);
    waiter.patience *= 2;
    co_return false;
  }
  if (now < place.asked_at + kAskAgain) co_return true;

  place.asked_at = now;
  place.requests.erase(place.requests.begin(), place.requests.lower_bound(table.now));
  std::multimap<DeviceTime, Head> posted =
      co_await offers::ask_to_vacate(port.reader, port.layout, first, words, party);
  place.requests.merge(posted);
  co_return true;
}

// A request that stood on would ask for the run itself.
Task<> RunMaker::give_up(Place place) {
  control::ManagerPort& port = replicas_.ports()[place.device];
  std::vector<Task<>> steps;
  steps.push_back(replace(port, place.clearing, {}));
  for (const auto& [until, head] : place.requests)
    steps.push_back(offers::retract_request(port.reader, port.layout, head, until));
  for (Task<>& each : steps) co_await each;
}

}  // namespace tenure::manager
