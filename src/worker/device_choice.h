// Which device a claim should try next. A worker stays on one, and so needs one connection, while that has
// room.
#pragma once

#include "worker/router.h"

namespace tenure::worker {

class DeviceChoice {
 public:
  DeviceChoice(Runtime& runtime, const Router& router) : runtime_(runtime), router_(router) {}

  // A device that is live and not in `tried`. One that seems down only if `desperate`.
  std::optional<size_t> choose(const Need& need, DeviceSet tried, bool desperate);
  // Later claims of that kind start here.
  void prefer(const Need& need, size_t device) { current(need) = device; }

  void look_ahead(size_t device, Instant now);
  void note_refusal();
  void prefer_roomiest(const Need& need);
  // Asks those devices at once how much is free.
  void probe(DeviceSet devices);
  // The devices that were lately seen to be all but full. A claim that has given way on one need not try
  // these.
  DeviceSet known_scarce(const Need& need) const;
  // Whether the devices have that many blocks free between them, but none has alone.
  bool is_spread(const Need& need) const;

 private:
  Placement& placement(size_t device) const { return router_.tenant(device)->placement; }
  size_t usual() const;
  std::optional<size_t>& current(const Need& need) { return current_[Placement::is_small(need) ? 0 : 1]; }
  void seek_room(Instant now);

  Runtime& runtime_;
  const Router& router_;
  std::array<std::optional<size_t>, 2> current_;
  size_t probed_ = 0;
  Instant next_probe_;
};

}  // namespace tenure::worker
