// Reads the epoch that releases up to 0.5.1 hashed into a namespace's keys, by which the values that they
// stored are found. No new value depends on it, and nothing raises it any more.
//
// Any device's answer will do: an earlier clear that succeeded raised it on all, and so did a delete.
#pragma once

#include <map>

#include "client/cache/sharing/lines.h"

namespace tenure::cache {

class OldEpoch {
 public:
  // Asks every device that answers promptly.
  OldEpoch(Lines& lines, NamespaceId space);
  OldEpoch(const OldEpoch&) = delete;
  ~OldEpoch() { lines_.forget(this); }

  // Waits, and returns the highest, or 0 if none has one. It tells that to the devices that are behind, or it
  // would go with the last old device.
  ClearEpoch spread();
  bool all_agree() const;

 private:
  Address address_on(size_t device) const;
  ClearEpoch highest() const;

  Lines& lines_;
  const NamespaceId space_;
  std::map<size_t, ClearEpoch> seen_;  // by device
};

}  // namespace tenure::cache
