// The operator's side of extents, as protocol logic: fabric.cc gives it a real runtime and deadlines.
// Destroying one of its tasks at any step is a crash, which leaks nothing.
#pragma once

#include <set>

#include "control/offers/request.h"
#include "control/pool/operator.h"
#include "tenure/error.h"
#include "tenure/extent.h"

namespace tenure::extents {

using offers::kLongestLifetime;

inline void extend(std::vector<BlockRange>& ranges, PoolBlock block) {
  if (ranges.empty() || ranges.back().first + ranges.back().count != block) ranges.push_back({block, 0});
  ++ranges.back().count;
}

// Tasks throw tenure::Error and std::invalid_argument. They may wait for ever, so give each a deadline.
class ExtentOperator {
 public:
  ExtentOperator(Runtime& runtime, control::Operator& pool, size_t devices, const ManagersKey& managers_key)
      : runtime_(runtime), pool_(pool), devices_(devices), key_(managers_key) {}

  // It waits for up to `patience` while the managers make room.
  Task<Extent> add(Head head, AddOrder order, Duration patience = {});

  struct Posted {
    DeviceIndex device{};
    offers::Request request;
  };
  Task<std::vector<Posted>> request_release(Head head, ReleaseOrder order);
  // What is left of them. Those that are met are retracted.
  Task<BlockCount> outstanding(Head head, std::vector<Posted> posted);

  // Fences and sweeps, with or without a manager.
  Task<> reclaim(Head head);

  Task<Listing> list();

  // What a call that fails or is given up now has done, as a sentence. Empty if it has changed nothing.
  std::string_view done_so_far() const { return done_so_far_; }

  [[noreturn]] static void unreachable(size_t device, Status why = Status::kBroken);
  static void require_all(const control::PoolStatus& status);

 private:
  struct Found {
    DeviceIndex device{};
    DeviceTime now{};
    offers::Offer offer;
  };

  control::ManagerPort& port(size_t device) { return pool_.port(static_cast<DeviceIndex>(device)); }
  template <typename T>
  static T reached(std::optional<T> answer, size_t device) {
    if (!answer) unreachable(device);
    return std::move(*answer);
  }

  // The head's offers and extents on every device.
  Task<std::vector<Found>> offers_to(Head head);
  // Nothing if its record ended meanwhile.
  Task<std::optional<Extent>> describe(Head head, Found found);
  Task<BlockCount> left_of(Head head, DeviceIndex device, offers::Request request);
  Task<BlockCount> amount_left(Head head, DeviceIndex device, offers::Request request);
  // `orders` has the requests by size that are listed already. It is null if a device is away, since what is
  // left of them is then unknown.
  Task<> list_device(DeviceIndex device, control::Heads heads, std::set<uint32_t>* orders, Listing& listing);

  Task<Extent> add_now(Head head, const AddOrder& order, bool strict);
  Task<std::optional<Extent>> earlier_add(Head head, const AddOrder& order);
  Task<size_t> count_adds(Head head, std::string id);
  Task<bool> is_only_add(Head head, std::string id);
  Task<std::optional<Extent>> try_add(Head head, const AddOrder& order, bool strict, unsigned& moves_left);
  std::vector<size_t> devices_for(const AddOrder& order, const control::PoolStatus& status);

  using OffersSeen = std::set<std::pair<DeviceIndex, DeviceTime>>;  // with their deadlines
  Task<> withdraw_by_tag(Head head, std::string tag, OffersSeen& first_seen, Instant end);
  Task<bool> await_answers(Head head, const std::vector<Posted>& posted, Duration patience);
  Task<bool> is_listed(Head head, std::string tag);
  Task<std::vector<Posted>> plan_release(Head head, const ReleaseOrder& order);

  Runtime& runtime_;
  control::Operator& pool_;
  const size_t devices_;
  const ManagersKey key_;
  std::string_view done_so_far_;
};

}  // namespace tenure::extents
