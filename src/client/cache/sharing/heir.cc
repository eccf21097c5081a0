#include "client/cache/sharing/heir.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "client/cache/sharing/inquiry.h"
#include "client/cache/value_mover.h"

namespace tenure::cache {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kTimeout = 5s;
constexpr Duration kRoomComesWithin = 500ms;

}  // namespace

void Heir::offer(const Delivery& letter, ByteView heirlooms) {
  std::vector<Heirloom> values = read_all<Heirloom>(heirlooms);
  const auto is_sound = [](const Heirloom& value) { return is_shared(value.space) && value.idle >= 0s; };
  if (values.size() > kMostAsked || !std::ranges::all_of(values, is_sound)) return;
  try {
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&Heir::run, this));
  } catch (const std::system_error&) {
    return;
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(offers_, [&](const Offer& offer) { return offer.letter.from.head == letter.from.head; });
  offers_.push_back({letter, std::move(values)});
  index_.header().inherits = 1;
  offered_.notify_one();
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
      Bytes receipt = copy_of(bytes_of(Ask{Errand::kReceipt}));
      if (lines->prompt().any()) append(receipt, bytes_of_all(take(*lines, offer, interrupted)));
      const Letter letter{.ticket = offer.letter.ticket, .to = offer.letter.from};
      if (lines->prompt().any())
        lines->send(*members(lines->prompt()).begin(), Op::kLetter, write_letter(letter, receipt));
    } catch (const std::exception& error) {
      spdlog::warn("cannot take over head {}'s values: {}", raw(offer.letter.from.head), error.what());
    }
  }
}

std::vector<Decline> Heir::take(Lines& lines, const Offer& offer, const Interrupted& interrupted) {
  std::vector<uint16_t> lacking;
  std::vector<KeyHash> hashes;
  std::deque<Bytes> buffers;
  std::deque<std::span<std::byte>> rooms;
  std::vector<Sought> sought;
  for (uint32_t place = 0; place < offer.values.size(); ++place) {
    const Heirloom& value = offer.values[place];
    if (index_.find({value.hash}, Duration::max())) continue;
    lacking.push_back(place);
    sought.push_back({{hashes.emplace_back(value.hash), value.size, value.size},
                      {&rooms.emplace_back(buffers.emplace_back(value.size)), 1}});
  }
  // The hints of those that it has already may name the host that leaves.
  std::vector<size_t> held;
  for (uint32_t place = 0; place < offer.values.size(); ++place) {
    if (std::ranges::binary_search(lacking, place)) continue;
    held.push_back(hashes.size());
    hashes.push_back(offer.values[place].hash);
  }
  Hints hints(lines, hashes);
  lines.wait();
  inquire(lines, board_, hints, Errand::kGet, sought, offer.letter.from.head);

  std::vector<Decline> declined;
  KeeperLink keeper(agent_socket_);
  for (size_t at = 0; at < sought.size(); ++at) {
    const Stored stored =
        sought[at].finding == Finding::kEnclosed && index_.header().bequeaths == 0
            ? store(keeper, offer.values[lacking[at]], sought[at], offer.came_at, interrupted)
            : Stored::kFailed;
    // A device that is away may have the room.
    const bool for_room = stored == Stored::kNoRoom && lines.prompt() == lines.in_pool();
    stored == Stored::kWhole ? held.push_back(at) : declined.push_back({lacking[at], for_room});
  }
  // A host that is drained itself may not grow, and so has made room for one value by evicting another.
  for (const size_t at : held) {
    if (index_.header().bequeaths != 0 && at < lacking.size() && !index_.find({hashes[at]}, Duration::max()))
      declined.push_back({lacking[at], true});
  }
  index_.header().lacking_hints |= hints.publish(std::move(held)).to_ullong();
  return declined;
}

// The keeper abandons a reservation that is left unfinished.
Heir::Stored Heir::store(KeeperLink& keeper, const Heirloom& value, const Sought& got, Instant offered_at,
                         const Interrupted& interrupted) {
  const KeeperRequest request{.verb = Verb::kReserveTogether,
                              .index = index_.header().id,
                              .space = value.space,
                              .patience = kRoomComesWithin};
  // It cannot tell prompts apart, so it keeps a namespace's values together.
  Bytes items = copy_of(bytes_of(Grouping{.group = raw(value.space)}));
  append(items, bytes_of(Wanted{value.hash, value.size}));
  const EntryRef reserved = keeper.ask<EntryRef>(request, items, kTimeout, interrupted)[0];
  const std::optional<Location> location = reserved ? index_.locate(reserved) : std::nullopt;
  if (!location) return Stored::kNoRoom;
  const ByteView bytes = got.parts[0];
  ValueMover<const std::byte>::Value moving{&*location, {&bytes, 1}};
  ValueMover<const std::byte>::move(worker_, {&moving, 1}, kTimeout, interrupted);
  if (moving.outcome != Moved::kWhole) return Stored::kFailed;
  index_.note_digest(*location, got.digest);
  if (!index_.finish(reserved)) return Stored::kFailed;

  // It keeps its age, so that cold values do not push out the heir's hot ones.
  std::atomic<uint64_t>& used = index_.entry(reserved.id()).used;
  const uint64_t age =
      static_cast<uint64_t>(value.idle.count()) + (Instant::clock::now() - offered_at).count();
  if (uint64_t now = used; now < kUnfinished) used.compare_exchange_strong(now, now - std::min(now, age));
  return Stored::kWhole;
}

}  // namespace tenure::cache
