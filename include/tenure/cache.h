// Values by key, in the pool, for all processes of one host, or of all that share their caches. See
// docs/users/cache.md.
//
// Any number of threads may use a Cache at once, and so may a forked child. Once it is open, only a bad
// argument throws, or a callback of its options. A fence, a refusal, or a device or keeper that is out of
// reach makes gets miss and sets fail. No call is a cancellation point, and none touches a buffer once it has
// ended.
#pragma once

#include <string_view>

#include "tenure/tenure.h"

namespace tenure {

inline constexpr size_t kMaxCacheKeyBytes = 1024;  // of a key, and of a namespace

struct CacheOptions {
  // Where the agent is, as in ConnectOptions.
  std::filesystem::path socket;
  std::filesystem::path directory;
  std::optional<unsigned> head;
  std::string name_space = "default";
  // The most bytes that this namespace may hold while the Cache is open. The largest given stands.
  std::optional<uint64_t> capacity;
  Timeout timeout = std::chrono::seconds(1);  // for any one answer

  // What to run if the host has no keeper. It is given `--on-demand --socket PATH`. With the default, the
  // agent is asked to run it first. A process's caches share one slot on their host, and the command of the
  // one that took it.
  std::vector<std::string> keeper_command = {"tenure", "cache"};
  // Hears, on any thread, why the cache is out of reach. Destroying the Cache waits for it.
  std::function<void(const std::string&)> warn;
  std::function<bool()> interrupted;  // as in ConnectOptions, for this Cache's calls

  // The namespace is pool-wide, so a key must name its value's contents. With requests spread at random over
  // 64 hosts, that gives chat seven times the hits. It is off because members must trust each other, and each
  // call asks a device. See journal/pool-wide-cache.md.
  bool shared = false;
};

// Of the host's whole cache, except for `capacity`, which is the namespace's.
struct CacheStats {
  uint64_t values = 0;
  uint64_t value_bytes = 0;
  uint64_t claimed_bytes = 0;
  uint64_t capacity = 0;
  uint64_t hits = 0;
  uint64_t misses = 0;
  uint64_t evictions = 0;
  uint64_t keeper_pid = 0;
};

// What one namespace has on this host. The counts are of all the host's processes, and outlast them.
struct NamespaceStats {
  uint64_t values = 0;
  uint64_t bytes = 0;
  std::chrono::nanoseconds coldest{};  // since the last use of the value that has been idle longest
  uint64_t hits = 0;
  uint64_t misses = 0;
  uint64_t evictions = 0;
};

// A value to store: its parts, end to end.
struct CacheSet {
  std::string_view key;
  std::span<const std::span<const std::byte>> parts;
  bool stored = false;
};

// A batch lies on one device as far as there is room, so a device that is lost spoils few prompts. So do all
// batches of one `name`, such as each rank's pages, and the first group that comes `after` them.
struct CacheGroup {
  std::string_view name;  // the batch's last key, if empty
  std::string_view after;
};

// A value to load into the start of `parts`. Whatever it does not fill stays, or becomes zeros.
struct CacheGet {
  std::string_view key;
  std::span<const std::span<std::byte>> parts;
  bool exact = false;  // the value must fill the parts
  bool loaded = false;
  std::optional<uint64_t> size;  // if it was loaded, or if it was not because it does not fit
};

class Cache {
 public:
  // Unavailable if the agent's socket does not exist, or if it is `shared` and the host is no member.
  explicit Cache(const CacheOptions& options = {});
  Cache(Cache&&) noexcept;
  Cache& operator=(Cache&&) noexcept;
  ~Cache();  // the values stay

  // True once every process of the host can get it. Either way, none can get the earlier value any more.
  // That takes an index which this process can open, as erase() does. Other hosts' shared copies stay.
  bool set(std::string_view key, std::span<const std::byte> value);
  std::optional<std::vector<std::byte>> get(std::string_view key);
  // The value's size. Too small a buffer is std::invalid_argument.
  std::optional<uint64_t> get_into(std::string_view key, std::span<std::byte> buffer);

  // These fill in each item's outcome. A bad key throws before anything is done.
  void set_many(std::span<CacheSet> items);
  void set_many(std::span<CacheSet> items, CacheGroup group);
  void get_many(std::span<CacheGet> items);

  // The same for a prompt's pages, from first to last. No page is of use without all those before it, so
  // these have the prompt evicted from its end, and keep it on one device. `before` are the keys of its
  // earlier pages, if the call begins midway. Each returns how many leading pages it stored or loaded. A
  // page is loaded only if it fills its parts, and those after a miss may be loaded too.
  size_t set_prefix(std::span<CacheSet> pages, std::span<const std::string_view> before = {},
                    std::optional<CacheGroup> group = {});
  size_t get_prefix_into(std::span<CacheGet> pages, std::span<const std::string_view> before = {});

  // The value's size, if it is there. It does not count as a use. Only a shared cache asks anybody.
  std::optional<uint64_t> size_of(std::string_view key);
  // Whether it is there. This counts as a use.
  bool touch(std::string_view key);
  // The same for several keys, for which a shared cache asks each holder once.
  std::vector<std::optional<uint64_t>> size_of_many(std::span<const std::string_view> keys);
  std::vector<bool> touch_many(std::span<const std::string_view> keys);
  // For routers: the head that holds each value. It does not count as a use.
  std::vector<std::optional<unsigned>> where_many(std::span<const std::string_view> keys);
  // Only gets are counted. This adds those that were not made, because a lookup found nothing.
  void count_misses(uint64_t count);
  // Whether it was there. Nothing if the host has no index that this library can open, or if a shared value's
  // holder is out of reach.
  std::optional<bool> erase(std::string_view key);
  std::vector<std::optional<bool>> erase_many(std::span<const std::string_view> keys);
  // Erases the whole namespace. False if there is no such index, or for a shared one unless every device
  // and every member's keeper answers within the timeout.
  bool clear();
  struct Stats : CacheStats {
    NamespaceStats name_space;
  };
  // Nothing if the keeper is out of reach. It looks once at each of the host's values.
  std::optional<Stats> stats();

  // As on Worker.
  static SharedBuffer buffer(size_t size) { return SharedBuffer::make(size); }
  [[nodiscard]] static SharedBuffer share_memory(int fd, std::span<std::byte> bytes) {
    return SharedBuffer::of_file(fd, bytes);
  }

  // Throws std::invalid_argument for a key that is too long.
  static void check_key(std::string_view key);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure
