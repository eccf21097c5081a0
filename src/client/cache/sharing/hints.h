// The hints for a batch of keys: loads their buckets, and then changes them.
#pragma once

#include "client/cache/sharing/lines.h"

namespace tenure::cache {

inline constexpr size_t kMostHintsAtOnce = 1024;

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
  std::optional<Head> holder(size_t key) const;

  // Makes the hints of those keys name this host, and waits for that. Returns the devices that may lack some.
  DeviceSet publish(std::vector<size_t> keys);
  // Clears them, unless they have changed since they were loaded. It does not wait.
  void clear(std::span<const size_t> keys);

 private:
  struct Key {
    uint64_t hash = 0;  // the half that chose neither the device nor the bucket
    size_t device = 0;
    Address address{};
    DeviceTime loaded_at{};
    HintBucket bucket{};

    // That of its own hint, or else of the oldest.
    size_t place() const;
    Cas change_to(CacheHint next) const;
  };

  // Calls `send(device, keys)` for groups of these keys that fit one request.
  template <typename Send>
  void in_requests(std::span<const size_t> keys, Send send) const;

  Lines& lines_;
  std::vector<Key> keys_;
  std::vector<size_t> outraced_;  // these two are for publishing
  std::array<size_t, kMaxDevices> unpublished_{};
};

}  // namespace tenure::cache
