// Whether a worker may grow, and on which device. No safety depends on it.
#pragma once

#include "client/worker/back/device_choice.h"
#include "client/worker/back/want.h"

namespace tenure::worker {

class Room {
 public:
  static constexpr int64_t kNoLimit = INT64_MAX / 4;

  // `changed` runs when new figures have come.
  Room(Router& router, bool is_cache, const Runtime::Callback& /*changed*/)
      : router_(router), want_(is_cache) {}

  // Call it after the router has had a new grant.
  void regranted();
  void close() {}

  // How many blocks the worker may still claim, for a claim of that size. Negative while it owes.
  static int64_t allowance(BlockCount /*blocks*/) { return kNoLimit; }
  // The cap on its reserve.
  BlockCount most_reserved() const;
  // Whether its blocks there should be freed, and not renewed.
  static bool should_free(size_t /*device*/) { return false; }

  // The next device to try: not one in `tried`, nor one that seems down.
  std::optional<size_t> choose(const Need& need, DeviceSet tried, bool /*in_turn*/) {
    return choice_.choose(need, tried, false);
  }
  void granted(size_t device, const Need& need) { choice_.prefer(need, device); }
  void refused_by(size_t device, const Need& need, Failure failure);
  Error refusal(const Need& need, std::optional<Failure> from_devices) const;
  // True if a manager has moved the parts of the host's quota, so that the devices are worth trying again.
  Task<bool> await_quota(BlockCount blocks);

  // A caller's claim was refused, or waits.
  void denied(const Need& need, bool waits);
  static void asked(BlockCount /*blocks*/, BlockCount /*largest*/) {}
  static void let_go(BlockCount /*blocks*/) {}
  static void set_gives_back() {}

 private:
  Router& router_;
  WantSignal want_;
  DeviceChoice choice_{router_};
  size_t refused_by_ = 0;
};

}  // namespace tenure::worker
