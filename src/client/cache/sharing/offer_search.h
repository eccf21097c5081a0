// Accepts the offers of one parcel, however long that takes, and without a thread.
#pragma once

#include <future>

#include "client/cache/sharing/lines.h"

namespace tenure::cache {

// For a parcel's offers. It is the longest that the devices allow.
inline constexpr Duration kParcelLifetime = 24h;

// This host's latest on that device, if it has had one.
inline std::optional<Era> era_of(const Ticket& device) {
  if (!device.credential) return std::nullopt;
  return Era{raw(device.credential->identity.device) ^ raw(device.credential->identity.incarnation)};
}

class OfferSearch {
 public:
  // With no `blocks`, the offers may be on any device.
  OfferSearch(Worker& worker, std::string tag, std::vector<uint64_t> blocks = {})
      : worker_(worker), tag_(std::move(tag)), blocks_(std::move(blocks)) {}
  OfferSearch(const OfferSearch&) = delete;
  ~OfferSearch() { stop_(); }

  // The next offer, if it has come. Until that claim is kept, the next keeper can have it. The worker does
  // not accept in the eras that are `awaited`.
  std::optional<Claim> step(std::span<const Era> awaited);
  // There is none left if an accept has found none while the devices answered many readings in a row. A
  // timeout would not say whether it had been able to look.
  bool is_over() const { return is_called_off_ && !answer_.valid(); }

 private:
  void look(std::span<const Era> awaited);

  Worker& worker_;
  const std::string tag_;
  const std::vector<uint64_t> blocks_;
  std::future<Result<Claim>> answer_;
  std::function<void()> stop_ = [] {};
  Instant accepts_at_{};
  Instant read_since_ = Instant::clock::now();
  int readings_ = 0;
  bool is_called_off_ = false;
  Grant grant_;
};

}  // namespace tenure::cache
