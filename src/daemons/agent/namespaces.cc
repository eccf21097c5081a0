#include "daemons/agent/namespaces.h"

#include "client/cache/ledger.h"
#include "client/cache/sharing/recalls.h"
#include "core/config/keeper_file.h"
#include "core/protocol/cache_counts.h"

namespace tenure::agent {
namespace {

using cache::Index;
using cache::Ledger;
using cache::NamespaceId;

constexpr size_t kMostListed = 8192;  // an answer with about 13,000 is refused
// An answer must come within 5 s. The next question goes on, since it passes quickly over what is erased.
constexpr uint32_t kSlice = 1 << 16;
constexpr Duration kClearsFor = 1s;

// An agent may have little address space.
std::unique_ptr<const Index> map_index(const std::filesystem::path& socket) {
  try {
    return Index::map(keeper_file(socket, "index"));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::not_enough_memory) throw;
  }
  return Index::map(keeper_file(socket, "index"), Index::Use::kErasing);
}

struct Row {
  cache::SpaceIdentity identity;
  Ledger::Figures figures;
  bool is_ruled = false;
};

void sum_the_idlest(std::vector<Row>& rows) {
  if (rows.size() <= kMostListed) return;
  std::ranges::nth_element(rows, rows.begin() + kMostListed, std::greater(), [](const Row& row) {
    return std::tuple(row.is_ruled, row.figures.hits + row.figures.misses, row.figures.bytes);
  });
  std::array others{Row{}, Row{{cache::shared_id(0)}}};
  for (const Row& row : std::span(rows).subspan(kMostListed))
    cache::add_to(others.at(is_shared(row.identity.id) ? 1 : 0).figures, row.figures);
  rows.resize(kMostListed);
  for (Row& other : others) {
    other.figures.name = kOtherNamespaces;
    if (other.figures.values + other.figures.hits + other.figures.misses > 0) rows.push_back(other);
  }
}

Json owners_of(const Index& index, NamespaceId id) {
  Json owners = Json::array();
  index.for_each_entry([&](cache::EntryId entry, uint64_t /*word*/) {
    const std::optional<NamespaceId> space =
        index.entry(entry).space == id ? index.owned_by(entry) : std::nullopt;
    if (const auto owner = space ? index.owner_of(*space) : std::nullopt)
      owners.push_back({owner->identity.tag, *space});
  });
  return owners;
}

}  // namespace

Json list_namespaces(const std::filesystem::path& socket, bool has_keeper) {
  const std::filesystem::path real = weakly_canonical(socket);
  const auto index = map_index(real);
  std::vector<Row> rows;
  for (auto& [id, own] : index ? Ledger::census(Ledger::open(real).get(), *index) : Ledger::Census()) {
    Row& row = rows.emplace_back(Row{{id}, std::move(own)});
    if (!is_shared(id)) continue;
    if (row.figures.name) row.identity = cache::identity_of(*row.figures.name);
    if (const std::optional<cache::SpaceOwner> owner = index->owner_of(id)) {
      row.identity = owner->identity;
      row.is_ruled = owner->notes.is_ruled != 0;
    }
  }
  sum_the_idlest(rows);
  Json listed = Json::array();
  for (const auto& [identity, own, is_ruled] : rows) {
    const NamespaceStats stored = has_keeper ? own : Ledger::Figures();  // no get finds them without one
    listed.push_back({identity.id, own.name ? Json(cache::as_text(*own.name)) : Json(), stored.values,
                      stored.bytes, stored.coldest.count(), own.hits, own.misses, own.evictions,
                      identity.tag});
  }
  return {{"namespaces", std::move(listed)}};
}

Json clear_namespace(const std::filesystem::path& socket, int64_t keepers, uint64_t hash, bool only_untold) {
  const auto index = map_index(weakly_canonical(socket));
  if (keepers > (index ? 1 : 0)) {
    return {
        {"failure", "a keeper runs there whose index its agent cannot find, as after a change of `socket`"}};
  }
  if (!index) return {{"erased", 0}, {"arrivals", 0}, {"owners", Json::array()}};
  const NamespaceId id = cache::shared_id(hash);
  const std::optional<uint64_t> arrivals = index->arrivals();
  const Instant end = Instant::clock::now() + kClearsFor;
  uint64_t erased = 0;
  for (uint32_t first = 0; first < index->entries_used(); first += kSlice) {
    if (erased >= kSlice && Instant::clock::now() > end)
      return {{"erased", erased}, {"arrivals", Json()}, {"has_more", true}};
    erased += only_untold ? index->clear_untold(id, first, kSlice)
                          : index->clear(cache::SpaceIdentity{id}, first, kSlice);
  }
  Json answer{{"erased", erased}, {"arrivals", arrivals ? Json(*arrivals) : Json()}};
  if (only_untold) answer["owners"] = owners_of(*index, id);
  if (!await_recalls(*index, kClearsFor, [keepers] { return keepers == 0; })) answer["arrivals"] = Json();
  return answer;
}

}  // namespace tenure::agent
