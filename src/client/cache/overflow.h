// What a host's shared sets ask of the members with colder values: the room that they have had to evict or
// to wait for in a full pool. What they then claim of that room is asked for again, so that a host which goes
// on storing need not evict again. So no more is ever on its way than they have lacked.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "client/cache/layout.h"

namespace tenure::cache {

inline constexpr Duration kRefusalCounts = 1s;  // as a sign that the pool is full

class Overflow {
 public:
  void evicted(NamespaceId space, uint64_t bytes, Instant now);
  void claimed(NamespaceId space, Instant now);
  // Before each take(), for each set that waits.
  void waits(NamespaceId space, uint64_t bytes, Instant now);

  bool is_short(Instant now) const;
  // The bytes to ask for since the last call. A namespace asks for no more than it may yet grow by.
  uint64_t take(Instant now, absl::FunctionRef<uint64_t(NamespaceId)> may_grow_by);

 private:
  struct Lack {
    uint64_t fresh = 0;    // not yet asked for
    uint64_t waiting = 0;  // likewise
    uint64_t awaited = 0;  // asked for, and not yet claimed
    Instant awaited_since;
    Instant short_at;
  };

  std::map<NamespaceId, Lack> lacks_;
};

}  // namespace tenure::cache
