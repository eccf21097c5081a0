#include "client/worker/back/room.h"

#include <fmt/core.h>

#include <cmath>

namespace tenure::worker {
namespace {

using enum WorkerRecord::Flag;

constexpr Duration kAmpleLookInterval = 1s;
constexpr Duration kShortestLookInterval = 20ms;
// A worker wants this many times what it gained in one interval, since its share comes that much later.
constexpr BlockCount kRamp = 3;
constexpr BlockCount kFirstWantDivisor = 200;  // of the pool: the most that one which holds nothing may want
constexpr BlockCount kLargestRepeated = 16;    // a larger claim that is retried counts only once
constexpr BlockCount kSmallReserve = 256;
constexpr Duration kRefusalStands = 1s;
constexpr Duration kWaitStands = 250ms;  // a waiting claim tries again much sooner
// The managers cannot see that the blocks where a claim is placed belong to workers that will not move them.
// So when no more room has come for this long, it moves on to the next device, and wants as much again.
constexpr Duration kPlaceStalls = 500ms;
constexpr Duration kBusyLasts = 2s;
constexpr Duration kPatience = 250ms;  // for a quarter of a debt to be paid
constexpr Duration kAskAgain = 500ms;  // after a listener's last sign of life

BlockCount less(BlockCount count, BlockCount taken) { return count - std::min(count, taken); }

}  // namespace

void Room::close() {
  closed_ = true;
  next_look_ = {};
}

std::optional<BlockCount> Room::share() const {
  const uint32_t share = figures() ? figures_->shares[raw(router_.grant().slot)] : Figures::kNoShare;
  return share == Figures::kNoShare ? std::nullopt : std::optional<BlockCount>(share);
}

BlockCount Room::held() const {
  BlockCount blocks = 0;
  for (const size_t device : members(router_.serving() & (figures_ ? figures_->counted : ~DeviceSet()))) {
    blocks += router_.held(device);
  }
  return blocks;
}

BlockCount Room::to_move(size_t device) const {
  return figures() && raw(figures_->place) == device ? less(router_.held(device), keep_) : 0;
}

// The device where a larger claim needs what is free.
DeviceSet Room::barred(BlockCount blocks) const {
  const bool bars = figures() && blocks<figures_->leave&& static_cast<int64_t>(blocks)> spare_;
  return bars ? DeviceSet().set(raw(figures_->place)) : DeviceSet();
}

int64_t Room::bounded_allowance(BlockCount blocks) const {
  const std::optional<BlockCount> limit = share();
  int64_t left = limit ? static_cast<int64_t>(*limit) - static_cast<int64_t>(held()) : kNoLimit;
  if (left <= 0 || blocks >= figures_->leave) return left;
  // Its smaller claims must not use up the share that its own placed claim waits for.
  if (claim_.blocks == figures_->leave) left = static_cast<int64_t>(less(left, claim_.blocks));
  const bool only_there = figures_->counted == 1U << raw(figures_->place);
  return only_there ? std::min(left, std::max<int64_t>(spare_, 0)) : left;
}

// With no figures it cannot know how many reserves there are, and allows for two on each host.
BlockCount Room::most_reserved() const {
  if (figures()) return figures_->most_reserved;
  BlockCount free = 0;
  BlockCount blocks = 0;
  for (const size_t device : members(router_.answering())) {
    free += router_.tenancy(device)->search.free();
    blocks += router_.grant().devices[device].blocks;
  }
  if (blocks == 0) return kMaxClaimBlocks;
  return std::max(std::min(free / 4, kSmallReserve),
                  std::max(free / 4, blocks / 50) / 2 / router_.grant().hosts);
}

Dues Room::take_dues(BlockCount idle) {
  const Instant now = runtime_.now();
  // One request at a time, so that a program may either add the amounts up or go by the latest.
  if (unanswered_ > 0 && now < ask_again_at_) return {};
  // The inserts of a worker that evicts pay its debt, if they come soon.
  const bool pays_itself =
      (kind_ & kEvicts) != 0 && now < busy_until_ && now < owes_since_.value_or(now) + kLookInterval;
  if (!figures() || pays_itself) return {};
  Dues dues{less(debt(), idle)};
  const size_t place = raw(figures_->place);
  const bool gathers = figures_->free[place] < figures_->leave && DeviceSet(figures_->counted).count() > 1;
  if (const BlockCount there = gathers ? less(router_.held(place), idle) : 0; there > 0) {
    dues = {std::min(there, dues.blocks > 0 ? dues.blocks : to_move(place)), place, dues.blocks == 0};
  }
  ask_again_at_ = now + kAskAgain;
  unanswered_ = dues.blocks;
  return dues;
}

// Only a cache gains by lying on two devices: a claim that meets a late one simply tries the next.
std::optional<size_t> Room::choose(const Need& need, DeviceSet tried, bool growing) {
  return choice_.choose(need, tried | barred(need.blocks),
                        {.figures = figures(),
                         .figures_at = figures_until_ - kFiguresLast,
                         .in_turn = growing && (kind_ & (kCache | kEvicts | kReserves)) != 0,
                         .contested = share().has_value()});
}

void Room::granted(size_t device, const Need& need) {
  pace_.granted += need.blocks;
  pace_.largest_granted = std::max(pace_.largest_granted, need.blocks);
  if (figures_ && raw(figures_->place) == device) spare_ -= static_cast<int64_t>(need.blocks);
  if (claim_.blocks == 0 || need.blocks < claim_.blocks || (claim_.flags & kInPlace) != 0) return;
  // Until the managers hear of it, they go on making room.
  if (std::exchange(claim_, {}).blocks > kLargestRepeated) look_soon();
}

void Room::refused_by(size_t device, const Need& need, Failure failure) {
  choice_.refused_by(device, need, failure);
  if (failure == Failure::kQuota) quota_.review();
}

Error Room::refusal(const Need& need, std::optional<Failure> from_devices) {
  if ((kind_ & kEvicts) != 0) press();
  const auto blocks = static_cast<int64_t>(need.blocks);
  const std::optional<BlockCount> limit = share();
  if (limit && held() + need.blocks > *limit) {
    constexpr std::array kCauses{"the pool is full", "its host's quota is used up",
                                 "the devices' backing memory is used up"};
    return refused(
        figures_->cause == Figures::Cause::kQuota ? Failure::kQuota : Failure::kFull, need.blocks,
        fmt::format("{}, and this worker holds {} blocks of its share of {}; release some, or try later",
                    kCauses.at(raw(figures_->cause)), held(), *limit));
  }
  if (!from_devices || allowance(need.blocks) < blocks ||
      (*from_devices == Failure::kFull && barred(need.blocks).any())) {
    return refused(Failure::kFull, need.blocks,
                   "the free blocks are kept for a larger claim; try again shortly");
  }
  if (*from_devices != Failure::kFull) return refused(*from_devices, need.blocks);
  if (limit) {
    return refused(Failure::kFull, need.blocks,
                   "the pool is full, and no room has been made for this worker's share yet; wait, or try "
                   "again shortly");
  }
  return refused(choice_.is_spread(need) ? Failure::kFragmented : Failure::kFull, need.blocks);
}

Task<bool> Room::await_quota(BlockCount blocks) {
  const bool moved = co_await quota_.await(blocks);
  if (moved) choice_.forget_refusals();
  co_return moved;
}

void Room::denied(const Need& need, bool waits) {
  if (waits) busy_until_ = runtime_.now() + kBusyLasts;
  stand(need.blocks, waits ? kWaits : 0, waits ? kWaitStands : kRefusalStands);
}

void Room::offered(Head receiver, size_t device, BlockCount refused) {
  if (refused == 0 && receiver != offer_.offer_to) return;
  if (offer_.offer != refused || runtime_.now() >= offer_until_) look_soon();
  offer_ = {.offer = static_cast<uint32_t>(refused),
            .offer_to = receiver,
            .offer_on = static_cast<DeviceIndex>(device)};
  offer_until_ = runtime_.now() + kRefusalStands;
}

void Room::asked(BlockCount blocks, BlockCount largest) {
  const bool repeats = blocks == claim_.blocks && blocks > kLargestRepeated && pace_.asked > 0;
  if (!repeats) pace_.asked += blocks;
  pace_.largest = std::max(pace_.largest, largest);
}

void Room::let_go(BlockCount blocks) {
  pace_.let_go += blocks;
  unanswered_ = less(unanswered_, blocks);
}

void Room::stand(BlockCount blocks, unsigned flags, Duration lasts) {
  press();
  const Instant now = runtime_.now();
  if (now >= claim_.until || blocks > claim_.blocks) {
    claim_ = {blocks, flags, choice_.usual(), now};
    if (blocks > kLargestRepeated) look_soon();
  }
  if (blocks < claim_.blocks) {
    pace_.denied = blocks;
    return;
  }
  claim_.flags |= flags;
  claim_.until = now + lasts;
}

void Room::press() {
  denied_at_ = runtime_.now();
  if (std::exchange(pressed_until_, denied_at_ + kBusyLasts) < denied_at_) look_soon();
}

void Room::look_soon() {
  if (!closed_)
    next_look_ =
        runtime_.at(std::max(runtime_.now(), looked_at_ + kShortestLookInterval), [this] { look(); });
}

// The record goes to the head's home, and also to the next device while that one fails.
void Room::look() {
  if (figures_ && !figures()) {
    figures_.reset();
    changed_();
  }
  const WorkerRecord record = next_record();
  for (size_t step = 0; step < router_.devices(); ++step) {
    const size_t device = (home_of(router_.grant().head, router_.devices()) + step) % router_.devices();
    if (!router_.is_live(device)) continue;
    if (!looks_[device].running()) looks_[device] = look_on(device, record).in_background();
    if (!failed_[device] && router_.answers(device)) break;
  }
  const bool is_short =
      figures_ || record.claim + record.offer > 0 || looked_at_ < denied_at_ + kRefusalStands;
  next_look_ = runtime_.after(is_short ? kLookInterval : kAmpleLookInterval, [this] { look(); });
}

// One large claim sets no pace, unless another was just granted. Retries could set any, so they count only up
// to a cap. Claims that wait were asked for long ago, so their grants count as well.
BlockCount Room::want_from(const Pace& pace, bool over_a_second) const {
  const BlockCount single = less(pace.largest, runtime_.now() < repeats_until_ ? repeated_ : 0);
  BlockCount pool = 0;
  for (const size_t device : members(router_.serving())) pool += router_.grant().devices[device].blocks;
  const auto ramp = [&](BlockCount blocks) {
    return kRamp * less(blocks, pace.let_go) / (over_a_second ? kAmpleLookInterval / kLookInterval : 1);
  };
  return std::max(std::min(ramp(less(pace.asked, single)), held() + pool / kFirstWantDivisor),
                  ramp(less(pace.granted, pace.largest_granted)));
}

WorkerRecord Room::next_record() {
  const Instant now = runtime_.now();
  // A write that found no backing memory counts as a claim of its block, in its place.
  for (const size_t device : members(router_.live())) {
    if (router_.tenancy(device)->session.out_of_memory_at() <= looked_at_) continue;
    busy_until_ = now + kBusyLasts;
    stand(1, kInPlace, kRefusalStands);
    if (claim_.blocks == 1) claim_.device = device;
  }
  const Instant before = std::exchange(looked_at_, now);
  const Pace pace = std::exchange(pace_, {});
  if (now >= claim_.until) claim_ = {};
  if (pace.asked > 0) busy_until_ = now + kBusyLasts;
  if (pace.asked > 0 && now < pressed_until_) pressed_until_ = now + kBusyLasts;
  if (pace.asked > 0 && (kind_ & kEvicts) != 0 &&
      allowance(pace.largest) < static_cast<int64_t>(pace.asked)) {
    denied_at_ = now;
    pressed_until_ = now + kBusyLasts;
  }
  if (pace.let_go > 0) lets_go_until_ = now + kRefusalStands;
  if (pace.let_go > 0) ask_again_at_ = now + kAskAgain;

  want_ = std::max(want_from(pace, before + 2 * kLookInterval < now), want_ * 4 / 5);
  if (pace.granted > 0)
    std::tie(repeated_, repeats_until_) = std::pair(pace.largest_granted, now + kRefusalStands);

  review_debt();
  const bool gives_back = (kind_ & (kEvicts | kListens)) != 0 || now < lets_go_until_;
  unsigned flags = kind_ | claim_.flags;
  if (!gives_back || now > owes_since_.value_or(now) + kPatience) flags |= kFirm;
  if (denied_at_ > before) flags |= kDenied;
  if (now < pressed_until_) flags |= kPressed;
  if (pace.asked > 0) flags |= kActive;

  WorkerRecord record = now < offer_until_ ? offer_ : WorkerRecord();
  record.held = held();
  record.want =
      std::max({want_, pace.denied, claim_.stalls * claim_.blocks, BlockCount{now < busy_until_ ? 1U : 0U}});
  record.claim = claim_.blocks;
  record.flags = flags;
  record.device = static_cast<DeviceIndex>(claim_.device);
  return record;
}

Task<> Room::look_on(size_t device, WorkerRecord record) {
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(device);
  DeviceSession& session = tenancy->session;
  const Identity& self = session.identity();
  const Instant sent = runtime_.now();
  constexpr size_t kOwn = offsetof(WorkerRecord, held);
  std::ignore =
      session.claims().store(session.layout().records.at(Layout::slot_index(self.head, self.slot)) + kOwn,
                             bytes_of(record).subspan(kOwn));
  const Reply reply =
      co_await session.claims().load(session.layout().figures.at(raw(self.head)), sizeof(Figures));
  session.should_retry(reply.status, reply.cause);
  failed_[device] = !reply.ok();
  if (session.lost()) changed_();
  if (!reply.ok() || closed_) co_return;

  // A manager that was paused may have stored older figures over newer ones.
  auto fresh = read_as<Figures>(reply.payload);
  if (raw(fresh.place) >= router_.devices())
    std::tie(fresh.place, fresh.leave, fresh.move) = std::tuple(DeviceIndex{}, 0U, 0.0F);
  if (reply.now - fresh.polled >= kFiguresLast) co_return;
  const Instant until = sent + kFiguresLast - (reply.now - fresh.polled);
  if (figures_ && (until <= figures_until_ || fresh.polled == figures_->polled)) co_return;
  review_debt();
  const bool was_ample = !std::exchange(figures_, fresh);
  figures_until_ = until;
  const size_t place = raw(fresh.place);
  const BlockCount there = router_.held(place);
  spare_ = int64_t{fresh.free[place]} - fresh.leave;
  keep_ = fresh.move > 0
              ? less(there, static_cast<BlockCount>(std::ceil(fresh.move * static_cast<double>(there))))
              : Figures::kNoShare;
  review_debt();
  review_place(fresh);
  if (was_ample) look_soon();
  changed_();
}

void Room::review_place(const Figures& fresh) {
  const Instant now = runtime_.now();
  const size_t place = raw(fresh.place);
  const bool placed = fresh.leave == claim_.blocks && (claim_.flags & kInPlace) == 0;
  const bool stalled = placed && fresh.free[place] <= claim_.most_free;
  if (stalled && now < claim_.rose_at + kPlaceStalls) return;
  if (stalled) {
    claim_.device = (place + 1) % router_.devices();
    claim_.stalls = std::min(claim_.stalls + 1, router_.devices() - 1);
  }
  claim_.most_free = placed && !stalled ? fresh.free[place] : 0;
  claim_.rose_at = now;
}

void Room::review_debt() {
  const BlockCount owed = debt();
  if (owed == 0) {
    owes_since_.reset();
  } else if (!owes_since_ || held() <= paying_below_) {
    owes_since_ = runtime_.now();
    paying_below_ = held() - (owed + 3) / 4;
  }
}

}  // namespace tenure::worker
