#include "client/cache/sharing/heir.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <ranges>

#include "client/cache/sharing/bequest.h"
#include "client/cache/sharing/epochs.h"
#include "client/cache/sharing/inquiry.h"
#include "client/cache/value_mover.h"
#include "client/library/grant_reader.h"
#include "control/pool/policy.h"

namespace tenure::cache {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kTimeout = 5s;
constexpr Duration kPauseForHints = 50ms;
// A holder writes every second, unless no device can bring its letters.
constexpr Duration kEstatesLast = 1h;

bool is_sound(std::span<const Heirloom> values) {
  uint64_t bytes = 0;
  for (const Heirloom& value : values) {
    if (!is_shared(value.space) || value.idle < 0s || bytes >= kOfferBytes) return false;
    bytes += std::min(value.size, kOfferBytes);
  }
  return values.size() <= kMostAsked;
}

void send_receipt(Lines& lines, size_t device, const Delivery& offer, Receipt front, ByteView contents) {
  const DeviceSet prompt = lines.prompt();
  if (prompt.none()) return;
  Bytes receipt = copy_of(bytes_of(front));
  append(receipt, contents);
  lines.send(prompt[device] ? device : *members(prompt).begin(), Op::kLetter,
             write_letter({.ticket = offer.ticket, .to = offer.from}, receipt));
}

// By what another device knows of their duties.
bool any_would_grant(Lines& lines, DeviceSet devices) {
  if (devices.none() || lines.prompt().none()) return devices.any();
  const size_t witness = *members(lines.prompt()).begin();
  const Layout& layout = lines.layout(witness);
  for (const size_t device : members(DeviceSet(devices))) {
    const uint64_t offset = offsetof(control::ManagersBoard, devices) + device * sizeof(DevicePolicy);
    const Range range{device < kFirstDevices ? control::ManagersBoard::at(layout, offset)
                                             : layout.later_devices.at(device - kFirstDevices),
                      sizeof(DevicePolicy)};
    lines.send(witness, Op::kLoad, bytes_of(range), &devices, [&devices, device](const ReplyView& reply) {
      for (const DevicePolicy& policy : read_all<DevicePolicy>(reply.payload))
        devices[device] = policy.duty.value() == raw(control::Duty::kServing);
    });
  }
  lines.wait();
  lines.forget(&devices);
  return devices.any();
}

}  // namespace

// The work on one offer.
class Heir::Intake {
 public:
  Intake(Heir& heir, Lines& lines, const Offer& offer)
      : heir_(heir), lines_(lines), offer_(offer), causes_(offer.values.size(), Decline::kFailed) {}

  // Returns the values that the host still lacks.
  std::vector<Decline> run() {
    std::vector<size_t> lacking;
    for (size_t place = 0; place < offer_.values.size(); ++place) {
      // First, or the rest of the batch might evict the copy as a cold one.
      const std::optional<Location> copy = find(place);
      copy ? index_.raise_use(copy->entry, last_use(place)) : lacking.push_back(place);
    }
    try {
      if (!lacking.empty()) fetch(lacking);
    } catch (const std::exception& error) {
      // With no receipt, the holder would wait for this host for ever.
      spdlog::warn("cannot store head {}'s values: {}", raw(offer_.holder()), error.what());
    }
    publish();
    std::vector<Decline> declined;
    for (size_t place = 0; place < offer_.values.size(); ++place) {
      if (const std::optional<Location> copy = find(place)) {
        estate_.taken.push_back(offer_.values[place].hash);
        for (const PermitRun& run : copy->runs) estate_.samples[run.permit.era] = run;
      } else {
        declined.push_back({static_cast<uint16_t>(place), causes_[place]});
      }
    }
    return declined;
  }

 private:
  Instant last_use(size_t place) const {
    return std::max(estate_.began + offer_.terms.elapsed(), Instant()) - offer_.values[place].idle;
  }

  std::optional<Location> find(size_t place) const {
    std::optional<Location> copy = index_.find({offer_.values[place].hash}, Duration::max());
    return copy && is_within_reach(lines_, *copy) ? std::move(copy) : std::nullopt;
  }

  void fetch(std::span<const size_t> places) {
    std::vector<KeyHash> hashes;
    std::vector<std::unique_ptr<std::byte[]>> buffers;  // NOLINT(*-avoid-c-arrays)
    std::deque<std::span<std::byte>> rooms;
    std::vector<Sought> sought;
    for (const size_t place : places) {
      const uint64_t size = std::min(offer_.values[place].size, lines_.pool_bytes());
      // Left untouched, so that only bytes which arrive take memory, whatever size was offered.
      buffers.push_back(std::make_unique_for_overwrite<std::byte[]>(size));  // NOLINT(*-avoid-c-arrays)
      sought.push_back({{hashes.emplace_back(offer_.values[place].hash), offer_.values[place].size, size},
                        {&rooms.emplace_back(buffers.back().get(), size), 1}});
    }
    Hints hints(lines_, hashes);
    lines_.wait();
    inquire(lines_, heir_.board_, hints, Errand::kGet, sought, offer_.holder());
    KeeperLink keeper(heir_.agent_socket_);
    for (size_t at = 0; const size_t place : places) {
      const Sought& got = sought[at];
      const std::byte* const bytes = buffers[at++].get();
      if (got.finding == Finding::kEnclosed && !store(keeper, place, {bytes, got.size}, got.digest)) break;
    }
  }

  // No value that is offered has a later one. The holder's word stands unless every device has answered.
  ClearEpoch latest_epoch(NamespaceId space) {
    const auto [known, is_new] = epochs_.try_emplace(space, offer_.latest_epoch);
    if (is_new && lines_.prompt() == lines_.in_pool()) {
      lines_.compared(space).reset();
      const std::optional<ClearEpoch> epoch = Epochs(lines_, space).present();
      if (epoch && lines_.compared(space) == lines_.in_pool()) known->second = *epoch;
    }
    return known->second;
  }

  // False if a device has failed it. The keeper abandons a reservation that is left unfinished.
  bool store(KeeperLink& keeper, size_t place, ByteView bytes, uint64_t digest) {
    const Heirloom& value = offer_.values[place];
    const KeeperRequest request{.verb = Verb::kInherit,
                                .index = index_.header().id,
                                .space = value.space,
                                .patience = kPatience,
                                .epoch = latest_epoch(value.space)};
    const Resort resort = offer_.terms.resort();
    const WantedForHeirloom wanted{
        .value = {value.hash, value.size},
        .evicts_before = resort == Resort::kEvict ? last_use(place) : Instant::min(),
        .demands = resort == Resort::kDemand ? 1U : 0U};
    const auto room = keeper.ask<Placement>(request, bytes_of(wanted), kTimeout, interrupted_)[0];
    const std::optional<Location> location = room.reserved ? index_.locate(room.reserved) : std::nullopt;
    if (!room.reserved) causes_[place] = cause_of(room.denial, room_of(value.space, value.size));
    if (!location) return true;
    if (was_fenced_before(*location)) return false;
    ValueMover<const std::byte>::Value moving{&*location, {&bytes, 1}};
    ValueMover<const std::byte>::move(heir_.worker_, {&moving, 1}, kTimeout, [&] {
      index_.touch_unfinished(room.reserved);
      return interrupted_();
    });
    if (moving.outcome != Moved::kWhole) return false;
    index_.note_digest(*location, digest);
    return index_.finish(room.reserved, last_use(place));
  }

  // Deletes do not ask a fenced host, so what it had fetched by then may have been deleted since.
  bool was_fenced_before(const Location& room) const {
    return std::ranges::any_of(room.runs, [this](const PermitRun& run) {
      const Era era{run.permit.era};
      return std::ranges::count(standing_.enrolled, era) + std::ranges::count(standing_.awaited, era) == 0;
    });
  }

  Decline::Cause cause_of(Denial denial, uint64_t size) {
    if (denial == Denial::kAtCapacity || denial == Denial::kDrained) return Decline::kNoRoom;
    if (room_is_away() || (is_refusal(denial) && survey().lacks_one)) return not_yet();
    if (denial == Denial::kAtQuota) return cause_at_quota(size);
    return is_refusal(denial) ? Decline::kPoolIsFull : Decline::kFailed;
  }

  Decline::Cause cause_at_quota(uint64_t size) {
    const std::optional<uint64_t> left = survey().quota_left;
    // A drained device that is away has no part of a quota, but keeps the parts from being added up.
    if (away_.any() || (left && *left * kBlockBytes < size)) return Decline::kNoRoom;
    // What is left of a quota may lie on another device, until a manager moves it.
    return survey().quota_is_stuck ? not_yet() : Decline::kFailed;
  }

  // A holder of 0.5.0 takes any other cause than a failure for a lack of room.
  Decline::Cause not_yet() const {
    return offer_.terms.elapsed() == 0s ? Decline::kFailed : Decline::kNotYet;
  }

  bool room_is_away() {
    const DeviceSet away = devices_away(lines_);
    if (std::exchange(away_, away) != away) room_is_away_ = any_would_grant(lines_, away);
    return room_is_away_;
  }

  const library::GrantReader::Devices& survey() {
    if (!devices_.host_is_drained)
      devices_ = library::GrantReader::await_survey(heir_.worker_, std::exchange(survey_patience_, 0s));
    return devices_;
  }

  // The holder gives its copies up at the receipt, so others must find these by then. A device that stays
  // away gets its hints when it is back, and until then the holder's were of no use either.
  void publish() {
    std::vector<KeyHash> hashes;
    for (size_t place = 0; place < offer_.values.size(); ++place) {
      if (find(place)) hashes.push_back(offer_.values[place].hash);
    }
    std::vector<size_t> all(hashes.size());
    std::iota(all.begin(), all.end(), 0);
    DeviceSet lacking;
    poll_until(kPatience, kPauseForHints, [&] {
      if (lacking.any()) lines_.begin(lines_.waits());
      Hints hints(lines_, hashes);
      lines_.wait();
      lacking = hints.publish(all);
      return (lacking & ~lines_.refusing()).none() || interrupted_() ||
             !library::GrantReader::survey(heir_.worker_, {}).all_up;
    });
    index_.header().lacking_hints |= lacking.to_ullong();
  }

  Heir& heir_;
  const Index& index_ = heir_.index_;
  Lines& lines_;
  const Interrupted interrupted_ = lines_.waits().interrupted;
  const Standing standing_ = lines_.standing();  // before any value was fetched
  const Offer& offer_;
  Estate& estate_ = heir_.estate_for(offer_);
  std::vector<Decline::Cause> causes_;  // by place, for those that it turns out to lack
  std::map<NamespaceId, ClearEpoch> epochs_;
  DeviceSet away_;
  bool room_is_away_ = false;
  library::GrantReader::Devices devices_;
  Duration survey_patience_ = kPatience;
};

// A bequest's offers are all dated from its quickest. If each were dated by its own arrival, a slow one's
// values would seem newer than they are, and evict those of an earlier offer.
Heir::Estate& Heir::estate_for(const Offer& offer) {
  const uint32_t bequest = bequest_of(offer.letter.ticket);
  const auto [found, is_new] = estates_.try_emplace(offer.holder());
  Estate& estate = found->second;
  if (is_new || estate.bequest != bequest)
    estate = {.bequest = bequest, .evictions_before = index_.header().evictions};
  estate.began = std::min(estate.began, offer.came_at - offer.terms.elapsed());
  return estate;
}

// Values may also have been deleted, or passed on again, which is no loss.
Account Heir::account_for(Estate& estate, const Lines& lines) const {
  const auto has_ended = [&lines](const PermitRun& run) { return !lines.place_of(run); };
  const uint64_t evictions = index_.header().evictions - estate.evictions_before;
  const bool has_lost_any = std::ranges::any_of(estate.samples | std::views::values, has_ended);
  if (evictions == 0 && !has_lost_any) return {};
  std::ranges::sort(estate.taken);  // since an offer may be repeated
  estate.taken.erase(std::ranges::unique(estate.taken).begin(), estate.taken.end());
  const auto gone = static_cast<uint32_t>(std::ranges::count_if(estate.taken, [&](const KeyHash& hash) {
    const std::optional<Location> copy = index_.find({hash}, Duration::max());
    return !copy || std::ranges::any_of(copy->runs, has_ended);  // the keeper may have yet to notice
  }));
  const auto evicted = static_cast<uint32_t>(std::min<uint64_t>(evictions, gone));
  return {evicted, has_lost_any ? gone - evicted : 0};
}

void Heir::offer(size_t device, const Delivery& letter, ByteView note) {
  const auto terms = read_as<OfferTerms>(note);
  std::vector<Heirloom> values = read_all<Heirloom>(note.subspan(sizeof terms));
  if (!is_sound(values)) return;
  const ByteView rest = note.subspan(sizeof terms + values.size() * sizeof(Heirloom));
  const ClearEpoch epoch = rest.size() == sizeof(ClearEpoch) ? read_as<ClearEpoch>(rest) : ClearEpoch{};
  try {
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&Heir::run, this));
  } catch (const std::system_error&) {
    return;
  }
  const std::lock_guard lock(mutex_);
  // It keeps the place of the one that it repeats.
  const auto earlier = std::ranges::find(offers_, letter.from.head, &Offer::holder);
  (earlier != offers_.end() ? *earlier : offers_.emplace_back()) = {device, letter, std::move(values), terms,
                                                                    epoch};
  index_.header().inherits = 1;
  offered_.notify_one();
}

void Heir::decline(Lines& lines, size_t device, const Delivery& letter, ByteView note) {
  std::vector<Decline> all(std::min((note.size() - sizeof(OfferTerms)) / sizeof(Heirloom), kMostAsked));
  for (uint16_t place = 0; Decline & each : all) each = {place++, Decline::kNoRoom};
  send_receipt(lines, device, letter, {}, bytes_of_all(all));
}

void Heir::answer(const Offer& offer, Lines& lines) {
  const Receipt front{.index = index_.header().id};
  if (offer.terms.resort() == Resort::kAccount) {
    return send_receipt(lines, offer.device, offer.letter, front,
                        bytes_of(account_for(estate_for(offer), lines)));
  }
  send_receipt(lines, offer.device, offer.letter, front, bytes_of_all(Intake(*this, lines, offer).run()));
}

void Heir::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "heir");
  const Interrupted interrupted = [stop] { return stop.stop_requested(); };
  const auto has_work = [this] {
    index_.header().inherits = offers_.empty() ? 0 : 1;
    return !offers_.empty();
  };
  while (!interrupted()) {
    std::unique_lock lock(mutex_);
    if (!offered_.wait_for(lock, stop, kEstatesLast, has_work) || interrupted()) {
      estates_.clear();
      continue;
    }
    const Offer offer = std::move(offers_.front());
    offers_.pop_front();
    lock.unlock();
    try {
      const Switchboard::Borrowed lines = board_.borrow(worker_, interrupted);
      lines->begin({kPatience, kTimeout, interrupted});
      if (lines->prompt().any()) answer(offer, *lines);
    } catch (const std::exception& error) {
      spdlog::warn("cannot take over head {}'s values: {}", raw(offer.holder()), error.what());
    }
  }
}

}  // namespace tenure::cache
