#include "client/worker/middle/growth.h"

#include <cmath>

#include "client/worker/middle/claimer.h"

namespace tenure::worker {
namespace {

constexpr Duration kCeilingLasts = 250ms;  // after the last insert
constexpr Duration kSpareLasts = 1s;       // likewise, while no manager would give back what a rival gained
constexpr double kPaceSeconds = 0.25;
constexpr Duration kSlowRace = 10ms;
constexpr Duration kSlowRaceForLast = 3ms;
constexpr Duration kOrderTimeout = 10s;
constexpr BlockCount kLargestOrder = offers::Finder::kLargestSmall;
// It aims for what inserts use while so many orders are awaited, and for a while more, so that one serves
// many.
constexpr int kOrdersAhead = 2;
constexpr int kOrdersAheadIfOwed = 6;
constexpr Duration kOrderLasts = 150ms;
// At once, for a worker that is owed much. What others give up lies on many devices, a little on each.
constexpr size_t kMostOrders = 6;
// Parts of what the worker holds.
constexpr BlockCount kSparePart = 256;
constexpr BlockCount kLastingPart = 64;  // the most that it aims for on account of that while
constexpr BlockCount kUrgentPart = 64;   // with less than this left of its share, it orders only now and then
// Parts of a device, or of the pool.
constexpr BlockCount kRacedPart = 16;  // over the next, since many workers fill that much between two figures
constexpr BlockCount kAmplePart = 32;
constexpr BlockCount kRoomyPart = 256;  // less is not worth lying on one more device, but for a newcomer

constexpr Duration kShortPause = 10ms;
constexpr Duration kLongPause = 250ms;
constexpr Duration kRoundOfLooks = 750ms;  // at all devices, while no manager says where there is room
constexpr int kTripsAPause = 4;            // so a slow device gets fewer requests, not more
// A request that took longer has met an outage, which says nothing of the next.
constexpr Duration kSlowestTrip = 250ms;
constexpr Duration kSlowestOrder = 4 * kSlowestTrip;

}  // namespace

std::optional<BlockCount> Growth::ceiling() {
  if (ceiling_ && inserting_ == 0 && runtime_.now() >= until_) ceiling_.reset();
  return ceiling_;
}

void Growth::set_ceiling(BlockCount blocks) {
  watching_ &= ceiling().has_value();
  ceiling_ = blocks;
  until_ = trusted_until_ = runtime_.now() + kCeilingLasts;
  unasked_ = ~router_.prompt();
}

// While a refill races its stock runs dry, and every take then joins the race.
void Growth::lost_race(size_t device, const Order& order) {
  const Duration slow = is_ample(device) ? kSlowRace : kSlowRaceForLast;
  if (order.customer == Customer::kCaller || runtime_.now() < order.began + slow || ceiling()) return;
  if (!room_.demand().is(WorkerRecord::kEvicts) || !router_.is_live(device) ||
      free_on(device) > router_.capacity(device) / kRacedPart)
    return;
  set_ceiling(router_.held());
  unasked_ = {};
}

bool Growth::is_ample(size_t device) const {
  return router_.is_live(device) && free_on(device) > router_.capacity(device) / kAmplePart;
}

void Growth::devices_changed() {
  for (const size_t device : members(router_.prompt() & unasked_)) {
    if (inserting_ <= router_.held() / kUrgentPart || is_ample(device)) ceiling_.reset();
  }
}

void Growth::end_insert(BlockCount blocks, bool granted) {
  if (granted) count(blocks, blocks);
  inserting_ -= blocks;
}

void Growth::count(BlockCount blocks, BlockCount largest) {
  largest_ = largest;
  // From here on, whatever its share gains comes by an order.
  const int64_t allowed = room_.share().allowance(blocks);
  if (std::cmp_less(allowed, blocks)) {
    watching_ &= ceiling().has_value();
    if (!ceiling_) unasked_ = {};
    const BlockCount share = std::max<int64_t>(static_cast<int64_t>(router_.held()) + allowed, 0);
    ceiling_ = std::min(ceiling_.value_or(share), share);
  } else if (!ceiling()) {
    return;
  }
  watching_ = true;
  if (allowed <= 0) aim_ = 0;
  const double left =
      std::exp(in_seconds(std::exchange(counted_at_, runtime_.now()) - runtime_.now()) / kPaceSeconds);
  pace_ = pace_ * left + static_cast<double>(blocks) / kPaceSeconds;
  until_ = runtime_.now() + kCeilingLasts;
  // What it has ordered ahead must not be freed before its time.
  const Duration needed = aim_ > 0 ? std::clamp(2 * ahead(), kCeilingLasts, kSpareLasts) : kCeilingLasts;
  keeps_until_ = runtime_.now() + (room_.share().is_managed() ? needed : kSpareLasts);
  const size_t most_orders = room_.share().is_owed_much() ? kMostOrders : 1;
  if (allowed > 0 && !pause_ && (ordered_on_.none() || awaited().count() < most_orders))
    pause_ = runtime_.at(Runtime::kBeforeWaiting, [this] { step(); });
}

BlockCount Growth::keep(DeviceTenancy& tenancy, std::span<const TableEntry> entries) {
  const BlockCount before = tenancy.outbox.held().size();
  tenancy.outbox.expect_renewal();
  tenancy.outbox.hold(entries);
  changed_();
  return tenancy.outbox.held().size() - before;
}

BlockCount Growth::most_spare() const {
  return runtime_.now() < keeps_until_ ? router_.held() / kSparePart + aim_ + lump_ : 0;
}

void Growth::note_drop() { drops_until_ = std::min(drops_until_, runtime_.now() + kCeilingLasts); }

// What the program has dropped is not to wait behind slow inserts.
BlockCount Growth::surplus() {
  const BlockCount spare = claimer_.held_back();
  const bool flushes = spare == 0 || runtime_.now() >= drops_until_;
  if (flushes) drops_until_ = Instant::max();
  const BlockCount most = most_spare();
  return most == 0 ? 0 : flushes ? spare : std::max(beyond(spare, most), room_.share().excess());
}

// What no insert uses must not stay: its device may drain, or somebody may have asked for those blocks.
bool Growth::keeps_spare(size_t device) {
  if (most_spare() == 0 || claimer_.renewable(device, 1) == 0) return false;
  const std::span<const TableEntry> spare = router_.tenancy(device)->outbox.held();
  auto& [seen, until] = oldest_spare_[device];
  if (const std::pair oldest(spare.front().block, spare.front().word); std::exchange(seen, oldest) != oldest)
    until = keeps_until_;
  return runtime_.now() < until;
}

Duration Growth::ahead() const {
  return (room_.share().is_owed_much() ? kOrdersAheadIfOwed : kOrdersAhead) * order_took_;
}

void Growth::step() {
  pause_.reset();
  const auto allowed = static_cast<BlockCount>(std::max<int64_t>(claimer_.allowance(1), 0));
  if (allowed == 0 || !ceiling()) return;
  const auto ample = [this](size_t device) { return is_ample(device); };
  // In a backlog its counts may be old, and every insert of it would search.
  const bool calm = inserting_ <= router_.held() / kUrgentPart;
  if (calm && runtime_.now() >= trusted_until_ && allowed >= router_.held() / kUrgentPart &&
      std::ranges::any_of(members(room_.granting()), ample))
    return ceiling_.reset();
  const bool managed = room_.share().is_managed();
  if (!managed && calm) look_around();
  BlockCount spare = 0;
  for (const size_t device : members(awaited())) spare += ordered_[device];
  for (const size_t device : members(router_.usable())) {
    const BlockCount there = claimer_.renewable(device, kMaxPoolBlocks);
    spare += there >= largest_ ? there : 0;  // a claim lies on one device
  }
  const BlockCount due = room_.share().limit().value_or(router_.held());
  const auto used_in = [this](Duration time) { return static_cast<BlockCount>(pace_ * in_seconds(time)); };
  aim_ = 2 * largest_ + used_in(ahead()) + std::min(used_in(kOrderLasts), due / kLastingPart);
  if (spare > aim_ / 2) return;
  const BlockCount blocks = std::min({allowed, aim_ - spare, kLargestOrder});
  if (const std::optional<size_t> device = choose(blocks)) return order(*device, blocks);
  room_.demand().press();
  if (managed || !calm) look_around();
}

void Growth::pause(Duration least, Duration took) {
  pause_ = runtime_.after(std::max(least, kTripsAPause * std::min(took, kSlowestTrip)), [this] {
    pause_.reset();
    if (!room_.share().is_managed()) step();  // or it would hear of room only as often as it inserts
  });
}

// Its own two devices come first, and then the one that it lies on most. Chance picks among the rest, or all
// workers would race for one.
std::optional<size_t> Growth::choose(BlockCount blocks) const {
  const DeviceSet open =
      room_.granting() & ~ordered_on_ & ~failed_ & ~room_.share().placement().barred(blocks);
  const bool is_new = router_.held() < room_.share().limit().value_or(0) / 2;
  std::optional<size_t> best;
  std::tuple<bool, bool, BlockCount, BlockCount> most{};
  for (const size_t device : members(open)) {
    const BlockCount free = free_on(device);
    const bool own = room_.own()[device];
    const BlockCount held = router_.held(device);
    const BlockCount roomy = router_.capacity(device) / kRoomyPart;
    const BlockCount least = own || held > 0 ? 1 : 1 + (is_new ? std::min(blocks, roomy) / 2 : roomy);
    if (free < least || room_.share().should_free(device) || !router_.tenancy(device)->outbox.may_renew())
      continue;
    const std::tuple worth(free >= std::min(blocks, std::max(roomy, largest_)), own, held,
                           runtime_.random() % free + 1);
    if (worth > most) std::tie(best, most) = std::pair(device, worth);
  }
  return best;
}

void Growth::order(size_t device, BlockCount blocks) {
  const BlockCount free = free_on(device);
  const Instant began = runtime_.now();
  const Order order{.blocks = std::min(blocks, free - free / 8),
                    .began = began,
                    .deadline = began + kOrderTimeout,
                    .customer = Customer::kStock,
                    .grows_on = device};
  ordered_on_.set(device);
  ordered_[device] = order.blocks;
  claimer_.order(order, [this, order, device](Result<Handle> batch) {
    ordered_on_.reset(device);
    order_took_ = std::min(runtime_.now() - order.began, kSlowestOrder);
    BlockCount gained = 0;
    const bool owed = room_.share().is_owed_much();
    if (batch.ok()) {
      ledger_.remove(*batch.value());
      gained = lump_ = keep(*batch.value()->tenancy, batch.value()->entries);
      if (ceiling_) *ceiling_ += gained;
    }
    failed_ = gained == 0 ? failed_.set(device) : DeviceSet();
    if (gained < order.blocks) {
      return pause(owed ? kShortPause : kLongPause, owed ? 0s : order_took_);
    }
    if (std::cmp_less(claimer_.allowance(1), router_.held() / kUrgentPart)) pause(kLongPause, 0s);
  });
}

// One device at a time, and only if the figures do not tell it, or would too late.
void Growth::look_around() {
  const Figures* figures = room_.share().figures();
  const bool is_told =
      figures != nullptr && (!figures->has(Figures::kMissesADevice) || router_.prompt() != router_.serving());
  const DeviceSet devices = !is_told                       ? router_.prompt()
                            : room_.share().is_owed_much() ? router_.prompt() & room_.own()
                                                           : DeviceSet();
  if (std::exchange(failed_, {}).any() && !room_.share().is_owed_much()) return pause(kLongPause, 0s);
  if (devices.none()) return pause(kLookInterval, 0s);
  const auto search = [this](size_t device) -> Search& { return router_.tenancy(device)->search; };
  const size_t oldest =
      std::ranges::min(members(devices), {}, [&](size_t device) { return search(device).looked_at(); });
  room_.survey().refresh(DeviceSet().set(oldest), runtime_.now());
  pause(is_told ? kShortPause : std::min(kLongPause, kRoundOfLooks / static_cast<int>(devices.count())),
        search(oldest).look_took().value_or(0s));
}

// All devices fill at about the same moment. If each worker then tried them all, it would dial them all, race
// everywhere for the last blocks, and be left with a few on each.
DeviceSet Growth::shunned(DeviceSet tried) const {
  const Figures* figures = room_.share().figures();
  const DeviceSet own = room_.own() & room_.granting();
  if (figures == nullptr || router_.devices() <= kFewDevices || own.none() ||
      !room_.demand().is(WorkerRecord::kEvicts) || room_.share().is_bound_by_quota())
    return {};
  BlockCount free = 0;
  DeviceSet cramped;
  for (const size_t device : members(router_.live())) {
    free += free_on(device);
    cramped[device] = free_on(device) < router_.capacity(device) / kRoomyPart;
  }
  if (free >= router_.capacity_of(router_.live()) / kAmplePart) return {};
  return ~own & ((tried & ~own).any() ? ~DeviceSet() : cramped);
}

}  // namespace tenure::worker
