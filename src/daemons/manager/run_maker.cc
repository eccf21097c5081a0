#include "daemons/manager/run_maker.h"

#include <algorithm>

#include "control/pool/within.h"

namespace tenure::manager {
namespace {

using enum WorkerRecord::Flag;

constexpr Duration kLongestStep = 2s;
constexpr Duration kWishLasts = 2s;         // in an ample pool, workers take a second to begin their records
constexpr Duration kBetweenWishes = 250ms;  // of one device
constexpr Duration kRest = 400ms;           // of a run for which no device had a place
constexpr BlockCount kSparePart = 256;      // of the pool, at most

// A listener frees the very blocks that it is asked for. The others free them when their turn comes.
std::optional<unsigned> slowness_of(const WorkerUse& worker) {
  if (!worker.recorded || worker.record.has(kFirm)) return std::nullopt;
  if (worker.record.has(kListens)) return kListener;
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

// That may be the very run, which must not be asked to leave.
bool has_newcomer(std::span<const Word> before, std::span<const Word> now) {
  return !before.empty() && !std::ranges::equal(before, now, [](Word old, Word word) {
    return word.is_free() || holder_of(word) == holder_of(old);
  });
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
  if (stepping_.running() || (waiters_.empty() && !place_ && !has_wish())) return;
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
  if (std::ranges::none_of(pool.hosts, has_waiter) && (waiters_.empty() || place_) && !has_wish()) return;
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
  co_await serve_wish();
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
    return runtime_.now() >= each.second.rests_until && vacating_.may_begin(each.second.blocks) &&
           (each.first != kSpare || waiters_.size() == 1);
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
  const BlockCount blocks = place.clearing.blocks_within(port.layout);
  if (!waiters_.contains(party) || waiters_.at(party).blocks > blocks) co_return false;
  co_await replace(port, place.clearing, place.clearing);
  const Reply table = co_await read(place);
  if (!table.ok() || !waiters_.contains(party)) co_return false;

  const std::vector<Word> words = read_all<Word>(table.payload);
  Waiter& waiter = waiters_.at(party);
  if (is_won(place.clearing, words) || std::ranges::count(waiter.devices, place.device) == 0) co_return false;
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
  co_await vacating_.ask(port, place.clearing, true, words, slowness_, place.asked);
  co_return true;
}

// A request that stood on would ask for the run itself.
Task<> RunMaker::give_up(Place place) {
  control::ManagerPort& port = replicas_.ports()[place.device];
  Future<Reply> reading = read(place);
  std::vector<Task<>> steps;
  steps.push_back(replace(port, place.clearing, {}));
  for (const auto& [until, head] : place.asked.requests)
    steps.push_back(offers::retract_request(port.reader, port.layout, head, until));
  for (Task<>& each : steps) co_await each;
  const Reply table = co_await reading;
  vacating_.judge(place.clearing, read_all<Word>(table.payload), place.asked);
}

Future<Reply> RunMaker::read(const Place& place) {
  control::ManagerPort& port = replicas_.ports()[place.device];
  return port.reader.load(port.layout.table.at(raw(place.clearing.first())),
                          place.clearing.blocks_within(port.layout) * sizeof(Word));
}

void RunMaker::hear_wish(size_t device, BlockCount blocks) {
  if (blocks > 0 && !taking_wishes_[device].running())
    taking_wishes_[device] = take_wish(device, blocks).in_background();
}

Task<> RunMaker::take_wish(size_t device, BlockCount blocks) {
  control::ManagerPort& port = replicas_.ports()[device];
  const bool taken = co_await offers::take_wish(port.reader, port.layout, blocks);
  if (taken && blocks <= kMaxClaimBlocks) {
    wishes_[{device, blocks}] = wish_until_ = runtime_.now() + kWishLasts;
  }
  co_await sleep(runtime_, kBetweenWishes);
}

Task<> RunMaker::serve_wish() {
  // Each try of a run that waits leaves a wish too.
  if (place_ && place_->clearing.party != kSpare) waited_at_ = runtime_.now();
  if (runtime_.now() < waited_at_ + kFiguresLast) wishes_.clear();
  std::erase_if(wishes_, [this](const auto& wish) {
    // No place is kept that has the waiter's own blocks, so one that listens may need its wish.
    const auto is_its_own = [&](const auto& waiter) {
      const auto slowness = slowness_.find(waiter.first);
      return waiter.first != kSpare && waiter.second.blocks == wish.first.second &&
             (slowness == slowness_.end() || slowness->second != kListener);
    };
    return runtime_.now() >= wish.second || std::ranges::any_of(waiters_, is_its_own);
  });
  if (!wished_place_ && !wishes_.empty() && runtime_.now() >= wish_rests_until_) {
    wish_rests_until_ = runtime_.now() + kRest;
    const auto wishes = wishes_;
    for (const auto& wish : wishes) {
      const auto [device, blocks] = wish.first;
      if (!vacating_.may_begin(blocks)) continue;
      control::ManagerPort& port = replicas_.ports()[device];
      const RunTerms terms{blocks, slowness_};
      const std::optional<Clearing> found = co_await find_place(port.reader, port.layout, terms);
      if (!found) continue;
      wished_place_ = Place{device, *found, runtime_.now()};
      wished_place_->clearing.party = kWisher;
      break;
    }
  }
  if (!wished_place_) co_return;

  wishes_.clear();
  Place& place = *wished_place_;
  const Reply table = co_await read(place);
  const std::vector<Word> words = read_all<Word>(table.payload);
  const bool is_over = runtime_.now() > std::max(place.since, place.asked.at) + offers::kAskFor;
  if (is_over || std::ranges::all_of(words, &Word::is_free) || has_newcomer(place.first_words, words)) {
    vacating_.judge(place.clearing, words, place.asked);
    wished_place_.reset();
    co_return;
  }
  if (place.first_words.empty()) place.first_words = words;
  co_await vacating_.ask(replicas_.ports()[place.device], place.clearing, false, words, slowness_,
                         place.asked);
}

}  // namespace tenure::manager
