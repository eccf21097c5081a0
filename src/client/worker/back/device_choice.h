// Which device a claim should try next. A worker stays on one, and so needs one connection, while that has
// room.
#pragma once

#include "client/worker/router.h"

namespace tenure::worker {

class DeviceChoice {
 public:
  explicit DeviceChoice(const Router& router) : router_(router) {}

  // A device that is live and not in `tried`. One that seems down only if `desperate`.
  std::optional<size_t> choose(const Need& need, DeviceSet tried, bool desperate);
  // Later claims of that kind start here.
  void prefer(const Need& need, size_t device) { moved_to_[need.contiguous ? 1 : 0] = device; }
  // Whether the devices have that many blocks free between them, but none has alone.
  bool is_spread(const Need& need) const;

 private:
  Search& placement(size_t device) const { return router_.tenancy(device)->search; }
  BlockCount free_on(size_t device) const { return router_.answers(device) ? placement(device).free() : 0; }
  size_t usual() const { return (raw(router_.grant().head) + raw(router_.grant().slot)) % router_.devices(); }
  size_t current(bool contiguous) const { return moved_to_[contiguous ? 1 : 0].value_or(usual()); }

  const Router& router_;
  std::array<std::optional<size_t>, 2> moved_to_;
};

}  // namespace tenure::worker
