// The calls of a Cache whose namespace is pool-wide. Each looks in the host's own index first, and asks other
// members for the rest. It goes by the epoch of the last call, and starts again if a device has another.
#pragma once

#include "client/cache/host_access.h"

namespace tenure::cache {

class SharedSpace {
 public:
  using Keys = std::span<const std::string_view>;

  explicit SharedSpace(const CacheOptions& options);

  // Throws Unavailable if the devices say that the host is no member.
  void open(HostAccess& host);

  void set(HostAccess& host, std::span<CacheSet> items, const CacheGroup& group);
  void get(HostAccess& host, std::span<CacheGet> items);
  std::vector<std::optional<uint64_t>> find(HostAccess& host, Keys keys, bool use);
  std::vector<std::optional<unsigned>> where(HostAccess& host, Keys keys);
  std::vector<std::optional<bool>> erase(HostAccess& host, Keys keys);
  bool clear(HostAccess& host);

 private:
  struct Batch;
  using Step = std::function<void(Batch&)>;
  enum class Aim { kFind, kSet, kErase };

  // Does nothing if the host has no slot, or no descriptor to spare.
  void with_lines(HostAccess& host, const std::function<void(Lines&)>& use, bool needs_latest_grant = false);
  // `finish` runs for each batch once its epoch is confirmed. `meanwhile` runs before that, for each attempt.
  // Returns how many keys were finished.
  size_t in_batches(HostAccess& host, Keys keys, Aim aim, const Step& finish, const Step& meanwhile = {});

  // Returns how many came from other hosts.
  uint64_t get_once(HostAccess& host, std::span<CacheGet> items);
  std::vector<std::optional<uint64_t>> find_once(HostAccess& host, Keys keys, bool use);

  const CacheOptions& options_;
  const NamespaceId id_;
  std::atomic<ClearEpoch> last_epoch_{};
  std::atomic<bool> warned_ = false;
};

}  // namespace tenure::cache
