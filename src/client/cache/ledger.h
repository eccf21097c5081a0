// The names and counts of a host's namespaces, in a file beside the index, so that they outlast its users.
// No value depends on it: whoever cannot open it goes on without. See docs/formats/cache-keeper.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/cache/names.h"

namespace tenure::cache {

inline void add_to(NamespaceStats& sum, const NamespaceStats& part) {
  sum.values += part.values;
  sum.bytes += part.bytes;
  sum.coldest = std::max(sum.coldest, part.coldest);
  sum.hits += part.hits;
  sum.misses += part.misses;
  sum.evictions += part.evictions;
}

class Ledger {
 public:
  struct alignas(64) Row {
    std::atomic<NamespaceId> space;  // 0 if the row is free
    std::atomic<uint64_t> hits;
    std::atomic<uint64_t> misses;
    std::atomic<uint64_t> evictions;
    std::atomic<uint64_t> name_bytes;
  };
  static constexpr size_t kRows = 4096;
  static constexpr size_t kChoices = 64;  // the rows that one namespace may have

  // Null if it cannot be opened. Only the keeper `makes` it.
  static std::unique_ptr<Ledger> open(const std::filesystem::path& agent_socket, bool makes = false);

  // Its own row, or else a free one. Null if there is neither.
  Row* row_of(NamespaceId space) const;
  // The same with its name in it. If none is free, it takes that of a namespace that has no values.
  Row* enter(const SpaceName& name, const Index& index) const;

  struct Figures : NamespaceStats {
    std::optional<std::string> name;  // none unless a user on this host has opened it
  };
  using Census = absl::flat_hash_map<NamespaceId, Figures>;
  // Of every namespace that has values or counts, or `only` of one. `ledger` may be null.
  static Census census(const Ledger* ledger, const Index& index, std::optional<NamespaceId> only = {});

 private:
  struct File {
    std::array<Row, kRows> rows;
    // A name counts only if its hash is its row's id, so none is read half written.
    std::array<std::array<std::atomic<char>, kMaxCacheKeyBytes>, kRows> names;
  };

  explicit Ledger(const Fd& file) : mapping_(file, sizeof(File)) {}
  Row& choice(NamespaceId space, size_t number) const { return file_.rows[(raw(space) + number) % kRows]; }

  IndexMapping mapping_;
  File& file_ = mapping_.as<File>();
};

}  // namespace tenure::cache
