#include "client/cache/sharing/heir.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "client/cache/sharing/bequest.h"
#include "client/cache/sharing/inquiry.h"
#include "client/cache/value_mover.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kTimeout = 5s;
constexpr Duration kPause = 1ms;
constexpr Duration kPauseForHints = 50ms;

bool is_sound(std::span<const Heirloom> values) {
  uint64_t bytes = 0;
  for (const Heirloom& value : values) {
    if (!is_shared(value.space) || value.idle < 0s || bytes >= kOfferBytes) return false;
    bytes += std::min(value.size, kOfferBytes);
  }
  return values.size() <= kMostAsked;
}

void send_receipt(Lines& lines, size_t device, const Delivery& offer, std::span<const Decline> declines) {
  const DeviceSet prompt = lines.prompt();
  if (prompt.none()) return;
  Bytes receipt = copy_of(bytes_of(Ask{Errand::kReceipt}));
  append(receipt, bytes_of_all(declines));
  lines.send(prompt[device] ? device : *members(prompt).begin(), Op::kLetter,
             write_letter({.ticket = offer.ticket, .to = offer.from}, receipt));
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
    if (!lacking.empty()) fetch(lacking);
    publish();
    std::vector<Decline> declined;
    for (size_t place = 0; place < offer_.values.size(); ++place) {
      if (!find(place)) declined.push_back({static_cast<uint16_t>(place), causes_[place]});
    }
    return declined;
  }

 private:
  Instant last_use(size_t place) const { return offer_.written_at - offer_.values[place].idle; }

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
    inquire(lines_, heir_.board_, hints, Errand::kGet, sought, offer_.letter.from.head);
    KeeperLink keeper(heir_.agent_socket_);
    for (size_t at = 0; at < places.size(); ++at) {
      if (sought[at].finding == Finding::kEnclosed && !store(keeper, places[at], sought[at])) break;
    }
  }

  // False if a device has failed it. The keeper abandons a reservation that is left unfinished.
  bool store(KeeperLink& keeper, size_t place, const Sought& got) {
    const Heirloom& value = offer_.values[place];
    const KeeperRequest request{
        .verb = Verb::kInherit, .index = index_.header().id, .space = value.space, .patience = kPatience};
    const WantedForHeirloom wanted{{value.hash, value.size},
                                   offer_.may_evict ? last_use(place) : Instant::min()};
    const auto room = keeper.ask<HeirloomsRoom>(request, bytes_of(wanted), kTimeout, interrupted_)[0];
    const std::optional<Location> location = room.reserved ? index_.locate(room.reserved) : std::nullopt;
    if (!room.reserved) causes_[place] = cause_of(room.denial, room_of(value.space, value.size));
    if (!location) return true;
    const ByteView bytes = got.parts[0];
    ValueMover<const std::byte>::Value moving{&*location, {&bytes, 1}};
    ValueMover<const std::byte>::move(heir_.worker_, {&moving, 1}, kTimeout, [&] {
      index_.touch_unfinished(room.reserved);
      return interrupted_();
    });
    if (moving.outcome != Moved::kWhole) return false;
    index_.note_digest(*location, got.digest);
    return index_.finish(room.reserved, last_use(place));
  }

  Decline::Cause cause_of(Denial denial, uint64_t size) {
    if (denial == Denial::kAtCapacity || denial == Denial::kDrained) return Decline::kNoRoom;
    // A device that is away may have the room.
    if (!is_refusal(denial) || (lines_.prompt() | lines_.refusing()) != lines_.in_pool())
      return Decline::kFailed;
    if (denial == Denial::kRefused) return Decline::kPoolIsFull;
    // What is left of a quota may lie on another device, until a manager moves it.
    if (!devices_.all_read) {
      poll_until(std::exchange(survey_patience_, 0s), kPause, [this, since = Instant::clock::now()] {
        devices_ = library::GrantReader::survey(heir_.worker_, since);
        return devices_.all_read;
      });
    }
    const bool may_fit = !devices_.all_read || devices_.quota_left * kBlockBytes >= size;
    return may_fit ? Decline::kFailed : Decline::kNoRoom;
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
  const Offer& offer_;
  std::vector<Decline::Cause> causes_;  // by place, for those that it turns out to lack
  library::GrantReader::Devices devices_;
  Duration survey_patience_ = kPatience;
};

// A bequest's offers are all dated from its quickest. If each were dated by its own arrival, a slow one's
// values would seem newer than they are, and evict those of an earlier offer.
Instant Heir::time_of_writing(Head holder, OfferTerms terms, bool is_first) {
  const Instant latest = Instant::clock::now() - terms.elapsed();
  Instant& began = bequests_began_.try_emplace(holder, latest).first->second;
  began = is_first || terms.elapsed() == 0s ? latest : std::min(began, latest);
  return std::max(began + terms.elapsed(), Instant());
}

void Heir::offer(size_t device, const Delivery& letter, ByteView note) {
  const auto terms = read_as<OfferTerms>(note);
  std::vector<Heirloom> values = read_all<Heirloom>(note.subspan(sizeof terms));
  if (!is_sound(values)) return;
  try {
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&Heir::run, this));
  } catch (const std::system_error&) {
    return;
  }
  const Instant written_at = time_of_writing(letter.from.head, terms, values.empty());
  const std::lock_guard lock(mutex_);
  std::erase_if(offers_, [&](const Offer& offer) { return offer.letter.from.head == letter.from.head; });
  offers_.push_back({device, letter, std::move(values), written_at, terms.may_evict()});
  index_.header().inherits = 1;
  offered_.notify_one();
}

void Heir::decline(Lines& lines, size_t device, const Delivery& letter, ByteView note) {
  std::vector<Decline> all(std::min((note.size() - sizeof(OfferTerms)) / sizeof(Heirloom), kMostAsked));
  for (uint16_t place = 0; Decline & each : all) each = {place++, Decline::kNoRoom};
  send_receipt(lines, device, letter, all);
}

void Heir::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "heir");
  const Interrupted interrupted = [stop] { return stop.stop_requested(); };
  const auto has_work = [this] {
    index_.header().inherits = offers_.empty() ? 0 : 1;
    return !offers_.empty();
  };
  for (std::unique_lock lock(mutex_); offered_.wait(lock, stop, has_work) && !interrupted(); lock.lock()) {
    const Offer offer = std::move(offers_.front());
    offers_.pop_front();
    lock.unlock();
    try {
      const Switchboard::Borrowed lines = board_.borrow(worker_, interrupted);
      lines->begin({kPatience, kTimeout, interrupted});
      if (lines->prompt().any())
        send_receipt(*lines, offer.device, offer.letter, Intake(*this, *lines, offer).run());
    } catch (const std::exception& error) {
      spdlog::warn("cannot take over head {}'s values: {}", raw(offer.letter.from.head), error.what());
    }
  }
}

}  // namespace tenure::cache
