#include "daemons/agent/namespaces.h"

#include <absl/strings/escaping.h>

#include "client/cache/ledger.h"
#include "core/config/keeper_file.h"

namespace tenure::agent {

using cache::Ledger;
constexpr auto kNarrow = cache::Index::Use::kErasing;  // an agent may have little address space

std::string as_text(const std::string& name) {
  return Json::parse(dump(name)) == name ? name : absl::CHexEscape(name);
}

Json list_namespaces(const std::filesystem::path& socket, bool has_keeper) {
  const std::filesystem::path real = weakly_canonical(socket);
  const auto index = cache::Index::map(keeper_file(real, "index"), kNarrow);
  Json rows = Json::array();
  for (const auto& [id, own] : index ? Ledger::census(Ledger::open(real).get(), *index) : Ledger::Census()) {
    const NamespaceStats stored = has_keeper ? own : Ledger::Figures();  // no get finds them without one
    rows.push_back({id, own.name ? Json(as_text(*own.name)) : Json(), stored.values, stored.bytes,
                    stored.coldest.count(), own.hits, own.misses, own.evictions});
  }
  return {{"namespaces", std::move(rows)}};
}

Json clear_namespace(const std::filesystem::path& socket, uint64_t hash) {
  const auto index = cache::Index::map(keeper_file(weakly_canonical(socket), "index"), kNarrow);
  if (!index) return {{"erased", 0}, {"arrivals", 0}};
  const cache::NamespaceId space = cache::shared_id(hash);
  const std::optional<uint64_t> arrivals = index->arrivals();
  const uint64_t values = Ledger::census(nullptr, *index, space)[space].values;
  index->clear(space);
  return {{"erased", values}, {"arrivals", arrivals ? Json(*arrivals) : Json()}};
}

}  // namespace tenure::agent
