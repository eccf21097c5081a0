// How a Cache's namespace and keys become what the index knows them by. A private namespace's hashes are
// keyed by a secret of its host's index. A shared one's are the same on every host.
#pragma once

#include "client/cache/index.h"
#include "core/protocol/cache_hints.h"
#include "tenure/cache.h"

namespace tenure::cache {

NamespaceId shared_id_of(std::string_view name_space);

// A private and a shared namespace of one name have nothing in common.
struct SpaceName {
  explicit SpaceName(const CacheOptions& options) : text(options.name_space), shared(options.shared) {}
  NamespaceId id_in(const Index& index) const { return shared ? shared_id_of(text) : index.id_of(text); }
  auto operator<=>(const SpaceName&) const = default;

  std::string text;
  bool shared = false;
};

class KeyNames {
 public:
  // With an epoch, they are the names under which releases up to 0.5.1 stored a shared namespace's values.
  explicit KeyNames(const CacheOptions& options, ClearEpoch epoch = {});

  NamespaceId space_in(const Index& index) const {
    return options_.shared ? shared_id_ : index.id_of(options_.name_space);
  }
  HashedKey in(const Index& index, std::string_view key) const {
    return options_.shared ? shared(key) : index.name_of(options_.name_space, key);
  }
  // REQUIRES: the namespace is shared.
  HashedKey shared(std::string_view key) const;

 private:
  const CacheOptions& options_;
  NamespaceId shared_id_{};
  std::array<uint64_t, 3> prefix_{};  // the namespace's hash, and the epoch
};

}  // namespace tenure::cache
