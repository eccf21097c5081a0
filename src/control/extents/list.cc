// Reading what stands: offers, extents and release requests.
#include <fmt/core.h>

#include "control/extents/extent_operator.h"
#include "core/runtime/errors.h"

namespace tenure::extents {
namespace {

std::string name_of(offers::Wish wish) {
  constexpr auto kNames = std::to_array({"unknown", "tag", "range", "amount", "defragment"});
  return kNames[raw(wish) < kNames.size() ? raw(wish) : 0];
}

}  // namespace

void ExtentOperator::unreachable(size_t device, Status why) {
  unavailable(fmt::format("device {}: {}", device, explain(why))).raise();
}

void ExtentOperator::require_all(const control::PoolStatus& status) {
  for (const control::Unreached& first : status.unreached) unreachable(raw(first.device), first.why);
}

Task<std::vector<ExtentOperator::Found>> ExtentOperator::offers_to(Head head) {
  std::vector<Task<std::optional<offers::Inbox>>> reading;
  for (size_t device = 0; device < devices_; ++device) {
    reading.push_back(offers::read_standing(port(device).reader, port(device).layout, head));
  }
  std::vector<Found> found;
  for (size_t device = 0; device < devices_; ++device) {
    const std::optional<offers::Inbox> inbox = co_await reading[device];
    if (port(device).site.removed) continue;
    if (!inbox) unreachable(device);
    for (const offers::Offer& offer : inbox->offers) {
      found.push_back({static_cast<DeviceIndex>(device), inbox->now, offer});
    }
  }
  co_return found;
}

Task<std::optional<Extent>> ExtentOperator::describe(Head head, Found found) {
  control::ManagerPort& on = pool_.port(found.device);
  const offers::Terms& terms = found.offer.terms;
  Extent extent{raw(head),
                raw(found.device),
                std::string(terms.id.view()),
                std::string(terms.tag.view()),
                !found.offer.is_open(),
                terms.count};
  auto items = co_await offers::read_items(on.reader, on.layout, found.offer, /*struck_too=*/true);
  for (const offers::Item& item : reached(std::move(items), extent.device)) {
    extend(extent.ranges, on.site.first_block + raw(item.block));
  }
  if (extent.accepted) {
    const std::optional<BlockCount> held = co_await offers::count_held(on.reader, on.layout, found.offer);
    extent.blocks = reached(held, extent.device);
  } else {
    extent.time_left = std::max<Duration>(terms.deadline - found.now, 0s);
  }
  const std::optional<bool> ended = co_await offers::has_ended(on.reader, on.layout, found.offer);
  if (reached(ended, extent.device)) co_return std::nullopt;
  co_return extent;
}

Task<> ExtentOperator::list_device(DeviceIndex device, control::Heads heads, std::set<uint32_t>* orders,
                                   Listing& listing) {
  control::ManagerPort& on = pool_.port(device);
  for (Head head{}; raw(head) < heads.records.size(); head = head + 1) {
    const Tenancy<Incarnation> tenancy = heads.records[raw(head)].tenancy;
    if (!tenancy.is_live()) continue;
    auto asking = offers::read_requests(on.reader, on.layout, head);
    auto read = co_await offers::read_standing(on.reader, on.layout, head);
    const offers::Inbox inbox = reached(std::move(read), raw(device));
    for (const offers::Offer& offer : inbox.offers) {
      if (offer.state.stage() == OfferStage::kWriting) continue;
      const Found found{device, inbox.now, offer};
      std::optional<Extent> extent = co_await describe(head, found);
      if (extent && extent->blocks > 0) listing.extents.push_back(std::move(*extent));
    }
    auto requests = co_await asking;
    const std::vector<offers::Request> standing = reached(std::move(requests), raw(device));
    for (const offers::Request& request : standing) {
      if (request.order != 0 && (orders == nullptr || orders->contains(request.order))) continue;
      const BlockCount left = co_await left_of(head, device, request);
      if (left == 0) continue;
      if (request.order != 0) orders->insert(request.order);
      const BlockRange range{request.count > 0 ? on.site.first_block + raw(request.first) : 0, request.count};
      listing.releases.push_back({raw(head), raw(device), name_of(request.wish),
                                  std::string(request.tag.view()), range, left, request.until - inbox.now});
    }
  }
}

Task<Listing> ExtentOperator::list() {
  const control::PoolStatus status = co_await pool_.status();
  for (const auto [device, why] : status.unreached) {
    if (why == Status::kBadKey) unreachable(raw(device), why);
  }
  Listing listing;
  std::set<uint32_t> orders;
  for (size_t device = 0; device < devices_; ++device) {
    if (port(device).site.removed) continue;
    try {
      if (!status.devices[device].heads.ok()) unreachable(device);
      co_await list_device(static_cast<DeviceIndex>(device), status.devices[device].heads,
                           status.unreached.empty() ? &orders : nullptr, listing);
    } catch (const Unavailable&) {
      listing.unreached.push_back(device);
    }
  }
  for (const DeviceIndex device : status.policy.unlisted(devices_)) listing.unreached.push_back(raw(device));
  co_return listing;
}

}  // namespace tenure::extents
