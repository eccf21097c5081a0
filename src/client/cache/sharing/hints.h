// The hints for a batch of keys: loads their buckets, and then changes them.
//
// What always holds, once a host has published a key and while it holds the value: the key's bucket has a
// hint that names that host, or a flag that sends askers to every member. So each holder has a hint of its
// own, only its keeper clears that, and another host replaces it only by a flag for the whole bucket.
#pragma once

#include <absl/container/inlined_vector.h>

#include "client/cache/sharing/lines.h"

namespace tenure::cache {

inline constexpr size_t kMostHintsAtOnce = 1024;

using Holders = absl::InlinedVector<Head, 4>;

// For each other head whose keeper is on one of some devices' rolls, those devices.
using Enrolments = std::map<Head, DeviceSet>;
void note_enrolments(const Lines& lines, size_t device, const KeeperRoll& roll, Enrolments& enrolments);

// By rendezvous hashing, so a device that joins or leaves moves only its own share. REQUIRES: there is one.
size_t hint_device(const KeyHash& hash, DeviceSet devices);

class Hints {
 public:
  // Sends the loads. Their answers come while the lines wait.
  Hints(Lines& lines, std::span<const KeyHash> hashes);
  Hints(const Hints&) = delete;
  ~Hints() { lines_.forget(this); }

  size_t device(size_t key) const { return keys_[key].device; }
  bool is_loaded(size_t key) const { return keys_[key].loaded_at != DeviceTime(); }
  bool names(size_t key, Head holder) const { return keys_[key].place_of(holder).has_value(); }
  Holders other_holders(size_t key) const;
  bool is_flagged(size_t key) const { return keys_[key].flag().has_value(); }
  // Whether its bucket may not name every holder, as when one of those keepers was not on its device's roll.
  bool may_omit_any(size_t key, std::span<const Head> keepers) const;
  // The devices that have answered, and what their rolls said, which come with the hints.
  DeviceSet heard() const { return heard_; }
  // The keepers of the lines' last roll are there too, though they may be on none of these.
  const Enrolments& enrolments() const { return enrolments_; }

  // Lets other hosts find those keys here, and waits for that. Returns the devices that may lack some.
  DeviceSet publish(std::vector<size_t> keys);
  // Clears this host's hints, unless they have changed since they were loaded, and waits for that.
  void clear(std::span<const size_t> keys);

 private:
  struct Key {
    uint64_t hash = 0;  // the half that chose neither the device nor the bucket
    size_t device = 0;
    Address address{};
    DeviceTime loaded_at{};
    HintBucket bucket{};

    template <typename Test>
    std::optional<size_t> first(Test test) const;
    std::optional<size_t> place_of(Head holder) const;
    std::optional<size_t> flag() const;
    Cas change(size_t place, CacheHint next) const;
    // Nothing if a flag of this hour does as well.
    std::optional<Cas> publication(Head holder) const;
  };

  // Calls `send(device, keys)` for groups of these keys that fit one request.
  template <typename Send>
  void in_requests(std::span<const size_t> keys, Send send) const;

  Lines& lines_;
  std::vector<Key> keys_;
  DeviceSet heard_;
  DeviceSet awaiting_;  // the hints of another host that is new to their rolls
  Enrolments enrolments_;
  std::vector<size_t> outraced_;  // these two are for publishing
  std::array<size_t, kMaxDevices> unpublished_{};
};

}  // namespace tenure::cache
