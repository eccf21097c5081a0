// Taking capacity back: by asking, or by force.
#include <fmt/core.h>

#include <algorithm>
#include <bitset>

#include "control/extents/extent_operator.h"
#include "core/runtime/errors.h"

namespace tenure::extents {
namespace {

using offers::Request;
using offers::Wish;

constexpr Duration kLookAgain = 1ms;
// Workers list the hand-overs that they hold only when they are asked for them. One that has missed the ring
// takes the longer time, and those that have heard it answer within the shorter.
constexpr Duration kListingPatience = offers::kRequestPoll + 250ms;
constexpr Duration kListingTime = 50ms;
// For an offer whose party has stalled in making or taking it. It is then left, and counts as outstanding.
constexpr Duration kSettlingTime = 5s;

// Asks each slot for a part in proportion to what it holds.
void allot(BlockCount wanted, uint32_t order, Head head, const control::PoolStatus& status,
           std::vector<Request>& by_device) {
  std::vector<control::WorkerStatus> holders;
  BlockCount held = 0;
  for (size_t device = 0; device < by_device.size(); ++device) {
    for (const control::WorkerStatus& worker : status.devices[device].workers) {
      if (worker.head != head || worker.record.owned == 0) continue;
      holders.push_back(worker);
      held += worker.record.owned;
    }
  }
  if (wanted > held) {
    throw std::invalid_argument(fmt::format("head {} holds only {} blocks, not {}", raw(head), held, wanted));
  }
  std::array<BlockCount, kMaxSlots> kept{};
  std::bitset<kMaxSlots> asked;
  for (const control::WorkerStatus& worker : holders) {
    const BlockCount part = wanted * worker.record.owned / held;
    wanted -= part;
    held -= worker.record.owned;
    kept[raw(worker.slot)] += worker.record.owned - part;
    if (part > 0) asked.set(raw(worker.slot));
  }
  // Every device gets a copy, since a worker looks only where it holds blocks, and that may change.
  for (size_t device = 0; device < by_device.size(); ++device) {
    for (const control::WorkerStatus& worker : status.devices[device].workers) {
      if (worker.head != head || !asked[raw(worker.slot)]) continue;
      by_device[device].wish = Wish::kAmount;
      by_device[device].order = order;
      by_device[device].keep_in_all(worker.slot, worker.record.tenancy.number(), kept[raw(worker.slot)]);
    }
  }
}

}  // namespace

// An offer that is being taken is waited for. Those that come after the first look are not its concern.
Task<> ExtentOperator::withdraw_by_tag(Head head, std::string tag, OffersSeen& first_seen, Instant end) {
  for (bool first = first_seen.empty();; first = false) {
    bool unsettled = false;
    const std::vector<Found> all = co_await offers_to(head);
    for (const Found& found : all) {
      const offers::Offer& offer = found.offer;
      if (offer.terms.tag.view() != tag) continue;
      if (first) first_seen.emplace(found.device, offer.terms.deadline);
      if (!offer.is_open() || !first_seen.contains({found.device, offer.terms.deadline})) continue;
      control::ManagerPort& on = pool_.port(found.device);
      bool withdrawn = false;
      done_so_far_ = "Open offers under that tag may have been withdrawn; ask again";
      if (offer.state.stage() == OfferStage::kReady)
        withdrawn = co_await offers::withdraw(on.reader, on.layout, offer);
      unsettled |= !withdrawn;
    }
    if (!unsettled || runtime_.now() >= end) break;
    co_await sleep(runtime_, kLookAgain);
  }
}

// Whether every worker that may hold a hand-over has answered in time.
Task<bool> ExtentOperator::await_answers(Head head, const std::vector<Posted>& posted, Duration patience) {
  const Instant end = runtime_.now() + patience;
  for (const Posted& each : posted) {
    for (Duration pause = kLookAgain;; pause = std::min(2 * pause, kListingTime)) {
      control::ManagerPort& on = pool_.port(each.device);
      auto unanswered = co_await offers::read_unanswered(on.reader, on.layout, head);
      if (reached(std::move(unanswered), raw(each.device)).empty()) break;
      if (runtime_.now() >= end) co_return false;
      co_await sleep(runtime_, pause);
    }
  }
  co_return true;
}

// Whether some worker has said that it holds blocks under that tag.
Task<bool> ExtentOperator::is_listed(Head head, std::string tag) {
  const std::vector<Found> all = co_await offers_to(head);
  co_return std::ranges::any_of(all, [&tag](const Found& found) {
    return !found.offer.is_open() && found.offer.terms.tag.view() == tag;
  });
}

Task<std::vector<ExtentOperator::Posted>> ExtentOperator::plan_release(Head head, const ReleaseOrder& order) {
  const control::PoolStatus status = co_await pool_.status();
  require_all(status);
  std::vector<Request> by_device(devices_);
  if (order.blocks > 0) allot(order.blocks, runtime_.random() >> 32 | 1, head, status, by_device);
  for (size_t device = 0; device < devices_ && !order.tag.empty(); ++device) {
    const offers::Tag tag = offers::Tag::of(order.tag, "a tag");
    const HeadRecord record = status.devices[device].heads.of(head);
    if (record.owned + record.offered > 0) by_device[device] = {.wish = Wish::kTag, .tag = tag};
  }

  std::vector<Posted> planned;
  BlockCount covered = 0;
  for (size_t device = 0; device < devices_; ++device) {
    const control::Site& site = port(device).site;
    Request& request = by_device[device];
    const PoolBlock begin = std::max(order.range.first, site.first_block);
    const PoolBlock end = std::min(order.range.first + order.range.count, site.first_block + site.blocks);
    if (begin < end) {
      request = {.first = Block{} + (begin - site.first_block),
                 .count = static_cast<uint32_t>(end - begin),
                 .wish = Wish::kRange,
                 .of_a_release = 1};
      covered += end - begin;
    }
    const std::vector<HeadRecord>& records = status.devices[device].heads.records;
    if (request.wish == Wish::kNone || raw(head) >= records.size()) continue;
    request.incarnation = records[raw(head)].tenancy.number();
    planned.push_back({static_cast<DeviceIndex>(device), request});
  }
  if (covered != order.range.count) throw std::invalid_argument("the range passes the end of the pool");
  co_return planned;
}

Task<std::vector<ExtentOperator::Posted>> ExtentOperator::request_release(Head head, ReleaseOrder order) {
  if (std::ranges::count(std::array{!order.tag.empty(), order.range.count > 0, order.blocks > 0}, true) !=
      1) {
    throw std::invalid_argument("a release names one of a tag, a range and a size");
  }
  if (order.lifetime <= 0s || order.lifetime > kLongestLifetime) {
    throw std::invalid_argument("a release request lasts for up to 24 hours");
  }
  const control::PoolStatus pool = co_await pool_.status();
  require_all(pool);
  OffersSeen seen;
  const Instant settled_by = runtime_.now() + kSettlingTime;
  if (!order.tag.empty()) co_await withdraw_by_tag(head, order.tag, seen, settled_by);
  bool known = order.tag.empty() || !seen.empty();
  std::vector<Posted> planned = co_await plan_release(head, order);
  for (Posted& posted : planned) {
    control::ManagerPort& on = pool_.port(posted.device);
    if (!order.tag.empty()) co_await offers::make_room_in_inbox(on.reader, on.layout, head);
    done_so_far_ =
        "The host may have been asked; see `tenure extent list` and `tenure status` before you ask again";
    const Status status =
        co_await offers::post_request(on.reader, on.layout, head, posted.request, order.lifetime);
    if (status == Status::kOk) continue;
    for (const auto& [device, request] : std::span(planned.data(), &posted)) {
      co_await offers::retract_request(pool_.port(device).reader, pool_.port(device).layout, head,
                                       request.until);
    }
    if (status != Status::kQuota) unreachable(raw(posted.device));
    done_so_far_ = {};
    unavailable("the host has too many release requests standing; wait for some to end").raise();
  }
  done_so_far_ = "The host has been asked, and `tenure extent list` shows what is outstanding";
  // An accept that timed out may have put its offer back meanwhile. One that does so later sees the request.
  if (!seen.empty()) co_await withdraw_by_tag(head, order.tag, seen, settled_by);
  if (!order.tag.empty() && !planned.empty()) {
    const bool answered = co_await await_answers(head, planned, std::min(kListingPatience, order.lifetime));
    known |= !answered;
    if (!known) known = co_await is_listed(head, order.tag);
    if (known) co_await sleep(runtime_, kListingTime);
  }
  if (known) co_return planned;
  co_await outstanding(head, planned);  // which retracts them
  throw std::invalid_argument(
      fmt::format("head {} has no extent, hand-over or offer with the tag \"{}\"; see `tenure extent list`",
                  raw(head), order.tag));
}

Task<BlockCount> ExtentOperator::outstanding(Head head, std::vector<Posted> posted) {
  BlockCount total = 0;
  for (const auto& [device, request] : posted) {
    const BlockCount left = co_await left_of(head, device, request);
    if (left == 0) {
      co_await offers::retract_request(pool_.port(device).reader, pool_.port(device).layout, head,
                                       request.until);
    }
    total = request.order != 0 ? std::max(total, left) : total + left;
  }
  co_return total;
}

Task<BlockCount> ExtentOperator::amount_left(Head head, DeviceIndex device, Request request) {
  std::array<BlockCount, kMaxSlots> owned{};
  std::array<BlockCount, kMaxSlots> kept{};
  for (size_t each = 0; each < devices_; ++each) {
    if (each != raw(device) && port(each).site.removed) continue;
    const auto slots = co_await control::read_region(port(each).reader, port(each).layout.slots, kMaxSlots,
                                                     Layout::slot_index(head, Slot{}));
    if (!slots.ok()) unreachable(each);
    for (uint8_t slot = 0; slot < kMaxSlots; ++slot) {
      owned[slot] += slots.records[slot].owned;
      if (each != raw(device)) continue;
      const Epoch epoch = slots.records[slot].tenancy.number();
      kept[slot] = request.kept_in_all(Slot{slot}, epoch).value_or(kMaxPoolBlocks);
    }
  }
  BlockCount left = 0;
  for (size_t slot = 0; slot < kMaxSlots; ++slot) left += beyond(owned[slot], kept[slot]);
  co_return left;
}

Task<BlockCount> ExtentOperator::left_of(Head head, DeviceIndex device, Request request) {
  control::ManagerPort& on = pool_.port(device);
  // A worker lists before it answers, so the answers are read first.
  std::map<Slot, BlockCount> unanswered;
  if (request.wish == Wish::kTag) {
    auto read = co_await offers::read_unanswered(on.reader, on.layout, head);
    unanswered = reached(std::move(read), raw(device));
  }
  auto reading = request.wish == Wish::kTag ? offers::read_standing(on.reader, on.layout, head)
                                            : offers::read_inbox(on.reader, on.layout, head, false);
  auto read = co_await reading;
  const offers::Inbox inbox = reached(std::move(read), raw(device));
  const Incarnation incarnation = inbox.head.tenancy.number();
  if (!inbox.head.tenancy.is_live() || !request.concerns(incarnation)) co_return 0;

  BlockCount left = 0;
  if (request.wish == Wish::kTag) {
    // Until a worker answers, any block of its may be under the tag.
    for (const auto& [slot, owned] : unanswered) left += owned;
    for (const offers::Offer& offer : inbox.offers) {
      if (offer.terms.tag.view() != request.tag.view()) continue;
      if (!offer.is_open() && unanswered.contains(Owner::from_bits(offer.state.party()).slot())) continue;
      std::optional<BlockCount> held = offer.terms.count;
      if (!offer.is_open()) held = co_await offers::count_held(on.reader, on.layout, offer);
      left += reached(held, raw(device));
    }
  } else if (request.wish == Wish::kAmount) {
    left = co_await amount_left(head, device, request);
  } else {
    const auto words =
        co_await control::read_region(on.reader, on.layout.table, request.count, raw(request.first));
    if (!words.ok()) unreachable(raw(device));
    left = std::ranges::count_if(words.records,
                                 [&](Word word) { return word.owner().names(head, incarnation); });
  }
  co_return left;
}

Task<> ExtentOperator::reclaim(Head head) {
  done_so_far_ = "The host may have been fenced; reclaim again";
  const control::ChangeOutcome outcome = co_await pool_.fence(head, FenceCause::kReclaim);
  done_so_far_ = outcome.complete()
                     ? "The host is fenced, but not all of its blocks may be free yet; reclaim again"
                     : "";
  if (!outcome.complete()) unavailable(outcome.shortfall()).raise();
  for (size_t device = 0; device < devices_; ++device) {
    if (port(device).site.removed) continue;
    const Status status = co_await pool_.sweep(static_cast<DeviceIndex>(device), head);
    if (status != Status::kOk) unreachable(device);
  }
}

}  // namespace tenure::extents
