// How the cache's users and its keeper name the counts that they pass to their agent. See
// docs/formats/agent.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tenure {

enum class CacheEvent : uint8_t {
  kLocalHit,
  kRemoteHit,
  kMiss,
  kStored,
  kFailed,
  // The rest are the causes of evictions.
  kCapacity,   // the namespace had reached its own
  kFull,       // the cache could not grow
  kAskedBack,  // for another host, an operator or a drain
  kLost,       // with a fence, or a device's memory
};
inline constexpr std::array<std::string_view, 9> kCacheEvents = {
    "local_hit", "remote_hit", "miss", "stored", "failed", "capacity", "full", "asked_back", "lost"};

// A count is named "cache:EVENT:ID:NAMESPACE". The keeper knows only a namespace's id, and leaves its name
// empty. A user leaves the id empty, except in a count of zero that links the two.
inline constexpr std::string_view kCacheCountPrefix = "cache:";
inline constexpr std::string_view kDefaultNamespace = "(default)";
inline constexpr std::string_view kOtherNamespaces = "(other)";
inline constexpr std::string_view kSharedSuffix = " (shared)";  // of a shared namespace's name
inline constexpr size_t kMostCountedNamespaces = 128;

}  // namespace tenure
