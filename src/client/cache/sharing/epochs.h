// One call's reading of a namespace's ClearEpoch, which every device keeps. model/epochs.pml checks the
// rules.
//
// What always holds, once a clear has succeeded: each device has no epoch, or one that no key was hashed
// with before that clear began. So any one device's answer will do. A device that is restored breaks that
// rule, and its connections too, so all are asked once after any connection has opened.
#pragma once

#include <map>

#include "client/cache/sharing/lines.h"

namespace tenure::cache {

inline Address epoch_address(const Layout& layout, NamespaceId space) {
  return layout.clear_epochs.at(raw(space) % kClearEpochs);
}

class Epochs {
 public:
  // Asks the first device that answers promptly, since a host that clears may not yet know of the last. It
  // asks `other` too, so that one which is behind is found.
  Epochs(Lines& lines, NamespaceId space, std::optional<size_t> other = {});
  Epochs(const Epochs&) = delete;
  ~Epochs() { lines_.forget(this); }

  // Waits, and tells the devices that are behind. Nothing if no device answers. It asks them all before it
  // gives one below `known`. While a device is silent, only a set begins a namespace: that device would not
  // be told of an epoch that has no value, and could begin another, whose values the first would then clear.
  std::optional<ClearEpoch> present(ClearEpoch known = {}, bool is_for_a_set = false);
  // The same, but it makes none where no device has one.
  void pass_on();
  // Begins a new one. Nothing unless every device has it.
  std::optional<ClearEpoch> raise();

 private:
  std::optional<ClearEpoch> agree(ClearEpoch known, bool is_for_a_set);
  Address address_on(size_t device) const;
  void ask(DeviceSet devices, bool counts_devices = false);
  void offer(size_t device, ClearEpoch epoch);
  void spread(ClearEpoch epoch, bool needed);
  ClearEpoch highest() const;
  bool all_have(ClearEpoch epoch) const;

  Lines& lines_;
  const NamespaceId space_;
  std::map<size_t, ClearEpoch> seen_;  // by device
  DeviceTime latest_{};
};

}  // namespace tenure::cache
