// Shares are of the whole pool, but a claim lies on one device. This gathers room on one device, for a large
// claim or for a host that is not attached to them all.
#pragma once

#include <functional>

#include "daemons/manager/pool_use.h"

namespace tenure::manager {

class Placing {
 public:
  // `divide_again` brings the division up to date with its pool's records.
  Placing(Division& division, std::function<void()> divide_again)
      : division_(division), divide_again_(std::move(divide_again)) {}

  // A device that could hold the record's claim.
  std::optional<size_t> device_for(size_t host, const WorkerRecord& record) const;
  std::vector<BlockCount> confine(std::vector<control::Appetite>& appetites) const;
  BlockCount capacity_without(std::bitset<kMaxDevices> lacks) const;
  // Call it once the hopeless claims are out. It may raise the records' wants.
  void choose();
  // Sets `leave`, `move`, `place` and `placed`.
  void tell(size_t host, Figures& figures) const;

 private:
  std::pair<size_t, uint32_t> place_largest_claim();
  BlockCount movable(size_t index, size_t from) const;
  BlockCount payable(size_t index, size_t from) const;
  void limit_move(size_t host, Figures& figures) const;
  BlockCount free_out_of_reach(const HostUse& host) const;
  void look_past_lacked_devices();
  bool place_for_confined_host();

  Division& division_;
  const std::function<void()> divide_again_;
  uint32_t leave_ = 0;
  DeviceIndex place_{};
  float move_ = 0;
  std::pair<size_t, uint32_t> placed_;
  bool for_a_host_ = false;
  bool insists_ = false;                 // the placed claim does, so hosts below an even share give way too
  bool for_rich_ = false;                // it would take its host above an even share
  std::optional<size_t> yielding_host_;  // its own, if a cache there must yield to it
};

}  // namespace tenure::manager
