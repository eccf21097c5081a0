#include "daemons/manager/run_maker.h"

#include <algorithm>

#include "control/offers/request.h"
#include "control/pool/within.h"

namespace tenure::manager {
namespace {

using enum WorkerRecord::Flag;

constexpr Duration kLongestStep = 2s;
constexpr Duration kWishLasts = 2s;         // in an ample pool, workers take a second to begin their records
constexpr Duration kBetweenWishes = 250ms;  // of one device
constexpr Duration kRest = 400ms;           // of a run for which no device had a place
constexpr Duration kRecordLags = 150ms;     // behind the claim that has won its place
constexpr size_t kSearchesInAStep = 4;
constexpr BlockCount kSparePart = 256;  // of the pool, at most
constexpr BlockCount kLevels = 32;      // of a device's room: few, so that managers choose the same device

// A listener frees the very blocks that it is asked for. The others free them when their turn comes.
std::optional<unsigned> slowness_of(const WorkerUse& worker) {
  if (!worker.recorded || worker.record.has(kFirm)) return std::nullopt;
  if (worker.record.has(kListens)) return Holder::kListener;
  if (!worker.record.has(kEvicts)) return 64;
  return worker.record.want > 0 ? std::optional(Holder::kEvicting) : std::nullopt;
}

Clearing::Party party_of(const HostUse& host, const WorkerUse& worker) {
  return worker.slot == kSlotOfAdds ? Clearing::add_to(host.head)
                                    : Clearing::party_of(host.head, worker.slot);
}

BlockCount capacity_of(const PoolUse& pool) {
  BlockCount capacity = 0;
  for (const DeviceUse& use : pool.devices) capacity += use.counted ? use.capacity : 0;
  return capacity;
}

bool has_run(const HostUse& host) {
  return std::ranges::any_of(host.workers, &WorkerRecord::lacks_a_run, &WorkerUse::record);
}

bool needs_a_spare(const PoolUse& pool) {
  BlockCount slow = 0;
  for (const HostUse& host : pool.hosts) {
    for (const WorkerUse& worker : host.workers)
      slow += worker.record.has(kEvicts) && slowness_of(worker) > Holder::kListener ? worker.record.held : 0;
  }
  return capacity_of(pool) >= kSparePart * kSegmentBlocks && slow > capacity_of(pool) / 2;
}

// The roomiest come first. Among equals, that on which the worker looks anyway.
std::vector<size_t> devices_for(const PoolUse& pool, BlockCount blocks, size_t usual,
                                std::bitset<kMaxDevices> lacks) {
  std::vector<size_t> devices;
  for (size_t step = 0; step < pool.devices.size(); ++step) {
    const size_t device = (usual + step) % pool.devices.size();
    const DeviceUse& use = pool.devices[device];
    if (use.answers && use.counted && use.capacity >= blocks && !lacks[device]) devices.push_back(device);
  }
  std::ranges::stable_sort(devices, std::greater(), [&pool](size_t device) {
    return pool.devices[device].free * kLevels / pool.devices[device].capacity;
  });
  return devices;
}

Future<Reply> read_words(control::ManagerPort& port, Clearing place) {
  return port.reader.load(port.layout.table.at(raw(place.first())),
                          place.blocks_within(port.layout) * sizeof(Word));
}

// Small claims go there only if they find no other blocks.
void keep_small_claims_out(control::ManagerPort& port, Clearing place, DeviceTime until) {
  const uint32_t first = raw(segment_of(place.first()));
  const uint32_t last = raw(segment_of(place.first() + (place.blocks_within(port.layout) - 1)));
  const std::vector<Home> homes(last - first + 1, Home::evacuating(until));
  std::ignore = port.reader.store(port.layout.homes.at(first), bytes_of_all(homes));
}

}  // namespace

void RunMaker::tend(PoolUse& pool) {
  note_waiters(pool);
  for_each_standing([&](Spot spot, Clearing place) {
    DeviceUse& use = pool.devices[spot.device];
    const BlockCount free = devices_.at(spot.device).free[spot.index];
    use.cleared += free;
    if (place.party == kSpare) use.capacity = beyond(use.capacity, free);
  });
  for (HostUse& host : pool.hosts) {
    for (WorkerUse& worker : host.workers) {
      if (!worker.record.lacks_a_run()) continue;
      if (const std::optional<Spot> spot = spot_of(party_of(host, worker))) {
        worker.record.flags |= kPressed;
        worker.record.device = static_cast<DeviceIndex>(spot->device);
      } else {
        worker.record.drop_claim();
        worker.record.flags &= ~kWaits;
      }
    }
  }
  if (waiters_.empty() && !has_wish()) return;
  for (size_t device = 0; device < pool.devices.size(); ++device) {
    Task<>& stepping = devices_[device].stepping;
    if (pool.devices[device].answers && !stepping.running()) stepping = step_in_time(device).in_background();
  }
}

bool RunMaker::has_wish() const {
  return !wishes_.empty() || tends([](Party /*any*/) { return true; });
}

void RunMaker::note_waiters(const PoolUse& pool) {
  const Instant now = runtime_.now();
  std::map<Party, Waiter> earlier = std::exchange(waiters_, {});
  const auto note = [&](const RunTerms& terms, std::bitset<kMaxDevices> lacks, DeviceIndex usual = {}) {
    Waiter waiter = std::move(earlier[terms.party]);
    waiter.terms = terms;
    waiter.devices = devices_for(pool, terms.blocks, raw(usual), lacks);
    if (spot_of(terms.party)) waiter.rests_until = now + kRecordLags;
    if (!waiter.devices.empty()) waiters_[terms.party] = std::move(waiter);
  };
  if (needs_a_spare(pool)) note({.party = kSpare, .blocks = kSegmentBlocks, .is_rich = true}, {});

  uint64_t weights = 0;
  for (const HostUse& host : pool.hosts) {
    if (has_run(host)) waited_at_[host.head] = now;
    if (has_run(host) || host.owned() > 0 || wishes_.contains(host.head)) weights += host.weight;
  }
  // Each try of a run that waits leaves a wish too, and a refusal leaves one on each device.
  std::erase_if(waited_at_, [now](const auto& each) { return now >= each.second + kFiguresLast; });
  std::erase_if(wishes_, [&](const auto& wish) {
    return now >= wish.second.until || waited_at_.contains(wish.first) || tends(is_wisher);
  });
  if (waited_at_.empty() && waiters_.empty() && !has_wish()) return;

  holders_.clear();
  BlockCount free = 0;
  for (const DeviceUse& use : pool.devices) free += use.free;
  const bool is_short = free * kShortDivisor < capacity_of(pool);
  const std::optional<PoolUse> hopeful =
      waited_at_.empty() ? std::nullopt : std::optional(without_hopeless_claims(pool));
  for (size_t index = 0; index < pool.hosts.size(); ++index) {
    const HostUse& host = pool.hosts[index];
    const BlockCount even = capacity_of(pool) * host.weight / std::max<uint64_t>(weights, 1);
    const auto terms = [&](Party party, BlockCount blocks) {
      return RunTerms{party, host.head, blocks, host.owned() + blocks > even};
    };
    for (size_t each = 0; each < host.workers.size(); ++each) {
      const WorkerRecord& record = host.workers[each].record;
      const Party party = party_of(host, host.workers[each]);
      // With ample room a listener may move its data. One that competes for room soon has as much again.
      const bool is_owed = record.has(is_short ? kCache | kListens : unsigned{kCache}) &&
                           host.owned() <= even && !(record.has(kPressed) && record.has(kActive));
      if (const auto slowness = slowness_of(host.workers[each])) holders_[party] = {*slowness, is_owed};
      if (hopeful && hopeful->hosts[index].workers[each].record.lacks_a_run())
        note(terms(party, record.claim), host.lacks, record.device);
    }
    const auto wish = wishes_.find(host.head);
    if (wish != wishes_.end() && would_grant(pool, host.head, wish->second.blocks))
      note(terms(kFirstWisher + raw(host.head), wish->second.blocks), ~wish->second.devices);
  }
}

void RunMaker::for_each_standing(absl::FunctionRef<void(Spot, Clearing)> visit) const {
  for (const auto& [device, seen] : devices_) {
    for (size_t index = 0; index < kClearings && runtime_.now() < seen.seen_at + kFiguresLast; ++index) {
      if (seen.words[index].stands_at(seen.time)) visit({device, index}, seen.words[index]);
    }
  }
}

std::optional<RunMaker::Spot> RunMaker::spot_of(Party party) const {
  std::optional<Spot> first;
  for_each_standing([&](Spot spot, Clearing place) {
    if (!first && place.party == party) first = spot;
  });
  return first;
}

bool RunMaker::tends(absl::FunctionRef<bool(Party)> is_it) const {
  return std::ranges::any_of(devices_, [&](const auto& device) {
    return runtime_.now() < device.second.seen_at + kLongestStep &&
           std::ranges::any_of(device.second.places,
                               [&](const Place& place) { return is_it(place.clearing.party); });
  });
}

Task<> RunMaker::step_in_time(size_t device) {
  Task<std::optional<bool>> stepping = control::within(runtime_, kLongestStep, step(device));
  co_await stepping;
}

// Each device has steps of its own, so that a slow one holds up no other's places.
Task<bool> RunMaker::step(size_t device) {
  const bool has_seen = co_await look(device);
  if (!has_seen) co_return false;
  std::list<Place>& places = devices_.at(device).places;
  std::vector<Task<>> keeping;
  for (Place& place : places) keeping.push_back(keep_up(device, place));
  for (Task<>& each : keeping) co_await each;
  places.remove_if([](const Place& place) { return place.has_ended; });

  std::multimap<Instant, Party> due;  // those that have rested longest come first
  const std::optional<Spot> spare = spot_of(kSpare);
  for (const auto& [party, waiter] : waiters_) {
    const bool has_spare = spare && !is_wisher(party) && waiter.terms.blocks <= kSegmentBlocks &&
                           std::ranges::count(waiter.devices, spare->device) > 0;
    const size_t next = has_spare ? spare->device : waiter.devices[waiter.searches % waiter.devices.size()];
    if (next == device && runtime_.now() >= waiter.rests_until && !spot_of(party) &&
        vacating_.may_begin(waiter.terms.blocks) && (party != kSpare || waiters_.size() == 1))
      due.emplace(waiter.rests_until, party);
  }
  for (size_t left = kSearchesInAStep; left > 0 && !due.empty(); --left)
    co_await begin(device, due.extract(due.begin()).mapped());
  co_return true;
}

Task<bool> RunMaker::look(size_t device) {
  control::ManagerPort& port = replicas_.ports()[device];
  const std::array ranges = clearing_ranges(port.layout);
  const Reply reply = co_await port.reader.load(ranges);
  if (!reply.ok()) co_return false;
  Device& seen = devices_.at(device);
  seen.words = read_as<Clearings>(reply.payload);
  seen.time = reply.now;
  seen.seen_at = runtime_.now();
  std::map<size_t, Future<Reply>> loads;
  for (size_t index = 0; index < kClearings; ++index) {
    if (seen.words[index].stands_at(reply.now)) loads.emplace(index, read_words(port, seen.words[index]));
  }
  for (auto& [index, load] : loads) {
    const Reply words = co_await load;
    seen.free[index] = std::ranges::count_if(read_all<Word>(words.payload), &Word::is_free);
  }
  co_return true;
}

// Managers that begin at once take the same word of the same device, so one of them loses.
Task<> RunMaker::begin(size_t device, Party party) {
  if (!waiters_.contains(party)) co_return;
  control::ManagerPort& port = replicas_.ports()[device];
  Device& seen = devices_.at(device);
  RunTerms terms = waiters_.at(party).terms;
  terms.shunned = waiters_.at(party).shunned[device];
  const auto stands = [&seen](Clearing each) { return each.stands_at(seen.time); };
  Spot spot{device, static_cast<size_t>(std::ranges::find_if_not(seen.words, stands) - seen.words.begin())};

  std::optional<Clearing> found;
  const std::optional<Spot> spare = spot_of(kSpare);
  if (spare && spare->device == device && !is_wisher(party) && terms.blocks <= kSegmentBlocks) {
    spot = *spare;
    found = seen.words[spot.index];
    found->party = party;
  } else if (is_wisher(party) ||
             spot.index < (port.reader.features().has(Feature::kClearings) ? kClearings : 1)) {
    std::vector<Clearing> taken;
    std::ranges::copy_if(seen.words, std::back_inserter(taken), stands);
    found = co_await find_place(port.reader, port.layout, terms, holders_, std::move(taken));
  }
  if (!waiters_.contains(party)) co_return;
  if (!found) {
    Waiter& waiter = waiters_.at(party);
    if (++waiter.searches % waiter.devices.size() == 0) waiter.rests_until = runtime_.now() + kRest;
    co_return;
  }
  if (is_wisher(party)) {
    if (tends(is_wisher)) co_return;
    keep_small_claims_out(port, *found, seen.time + Vacating::kAskFor);
  } else {
    const bool is_kept = co_await swap(spot, seen.words[spot.index], *found);
    if (!is_kept) co_return;
  }
  seen.places.push_back({*found, spot.index, terms.head, runtime_.now()});
  co_await keep_up(device, seen.places.back());
}

Task<bool> RunMaker::swap(Spot spot, Clearing expected, Clearing next) {
  control::ManagerPort& port = replicas_.ports()[spot.device];
  if (next.groups > 0) next.renewed = Clearing::tick_of(port.reader.device_time());
  const Reply reply = co_await port.reader.cas(
      clearing_at(port.layout, spot.index), std::bit_cast<uint64_t>(expected), std::bit_cast<uint64_t>(next));
  if (won(reply)) devices_.at(spot.device).words[spot.index] = next;
  co_return won(reply);
}

bool RunMaker::goes_on(size_t device, Place& place, std::span<const Word> words) {
  const Instant now = runtime_.now();
  const Party party = place.clearing.party;
  const BlockCount free = std::ranges::count_if(words, &Word::is_free);
  if (is_wisher(party))
    return free < words.size() && now <= std::max(place.since, place.asked.at) + Vacating::kAskFor;
  if (!waiters_.contains(party) || spot_of(party) != Spot{device, place.index}) return false;
  Waiter& waiter = waiters_.at(party);
  if (waiter.terms.blocks > words.size() || std::ranges::count(waiter.devices, device) == 0) return false;
  if (std::exchange(place.free, free) < free) place.gained_at = now;
  if (party == kSpare && free == words.size()) {
    waiter = {waiter.terms, waiter.devices};
    return true;
  }
  // The last victim takes about as long to come as all the others did.
  if (now <= place.gained_at + std::max(waiter.patience, place.gained_at - place.since)) return true;
  const size_t stuck = std::ranges::find_if_not(words, &Word::is_free) - words.begin();
  waiter.shunned[device].insert(place.clearing.first() + stuck % words.size());
  waiter.patience *= 2;
  return false;
}

Task<> RunMaker::keep_up(size_t device, Place& place) {
  if (place.has_ended) co_return;
  control::ManagerPort& port = replicas_.ports()[device];
  const Party party = place.clearing.party;
  const Reply table = co_await read_words(port, place.clearing);
  if (!table.ok()) co_return;
  const std::vector<Word> words = read_all<Word>(table.payload);
  if (place.first_words.empty()) place.first_words = words;
  // The run itself must not be asked to leave. In a place that is not kept, any new claim may be it.
  const bool is_won = !std::ranges::equal(place.first_words, words, [&](Word old, Word word) {
    if (word.is_free() || holder_of(word) == holder_of(old)) return true;
    if (party < Clearing::kFirstAdd) return holder_of(word) != party;
    return party == kSpare || (!is_wisher(party) && word.owner().head() != place.head);
  });
  const Spot spot{device, place.index};
  const Clearing seen = is_wisher(party) ? Clearing() : devices_.at(device).words[spot.index];
  const bool is_kept = seen.groups > 0 && seen.party == party && seen.first() == place.clearing.first();
  place.has_ended = is_won || (!is_kept && !is_wisher(party)) || !goes_on(device, place, words);
  if (is_kept) co_await swap(spot, seen, place.has_ended ? Clearing() : seen);
  if (!place.has_ended) {
    co_await vacating_.ask(port, place.clearing, is_kept, words, holders_, place.asked);
    co_return;
  }
  vacating_.judge(place.clearing, words, is_won, place.asked);
  if (is_wisher(party)) co_return;  // its requests still keep their workers off those blocks
  std::vector<Task<>> retracting;
  for (const auto& [until, head] : place.asked.requests)
    retracting.push_back(offers::retract_request(port.reader, port.layout, head, until));
  for (Task<>& each : retracting) co_await each;
}

void RunMaker::hear_wish(size_t device, uint64_t word) {
  Task<>& taking = devices_[device].taking_wish;
  if (word != 0 && !taking.running())
    taking = take_wish(device, std::bit_cast<RunWish>(word)).in_background();
}

Task<> RunMaker::take_wish(size_t device, RunWish wish) {
  control::ManagerPort& port = replicas_.ports()[device];
  const Address word = port.layout.header.start + offsetof(ControlHeader, wanted);
  const Reply taken = co_await port.reader.cas(word, std::bit_cast<uint64_t>(wish), 0);
  if (won(taken) && wish.is_named == 1 && wish.blocks > 0 && wish.blocks <= kMaxClaimBlocks) {
    Wish& known = wishes_[wish.head];
    if (std::exchange(known.blocks, wish.blocks) != wish.blocks) known.devices.reset();
    known.devices.set(device);
    known.until = runtime_.now() + kWishLasts;
  }
  co_await sleep(runtime_, kBetweenWishes);
}

}  // namespace tenure::manager
