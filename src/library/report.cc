#include "library/report.h"

#include <algorithm>

namespace tenure::library {
namespace {

using Json = nlohmann::json;

Json runs_on(const worker::Tenant& tenant, const worker::Ledger& ledger) {
  std::vector<PoolBlock> blocks;
  for (const worker::Handle& handle : ledger.handles()) {
    if (handle->tenant.get() != &tenant) continue;
    handle->for_each_held(
        [&](const worker::Entry& entry) { blocks.push_back(tenant.port.pool_block(entry.block)); });
  }
  std::ranges::sort(blocks);
  std::vector<std::pair<PoolBlock, BlockCount>> runs;
  for (const PoolBlock block : blocks) {
    if (runs.empty() || runs.back().first + runs.back().second != block) runs.emplace_back(block, 0);
    ++runs.back().second;
  }
  return runs;
}

Json holdings(const worker::Client& client) {
  Json devices = Json::array();
  for (size_t device = 0; device < client.router().devices(); ++device) {
    if (!client.router().is_live(device)) continue;
    const worker::Tenant& tenant = *client.router().tenant(device);
    devices.push_back({{"device", device},
                       {"incarnation", raw(tenant.port.identity().incarnation)},
                       {"epoch", raw(tenant.port.identity().epoch)},
                       {"runs", runs_on(tenant, client.ledger())}});
  }
  return {{"devices", devices}, {"busy", client.calls_in_progress()}};
}

Json metrics(const worker::Tally& tally, const std::map<std::string, uint64_t>& counts) {
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  Json buckets = Json::array();
  for (size_t index = 0; index < tally.claim_times.size(); ++index) {
    const bool last = index + 1 == tally.claim_times.size();
    buckets.push_back({last ? Json() : Json(seconds(worker::Tally::bound(index))), tally.claim_times[index]});
  }
  return {{"counts", counts},
          {"claims", tally.claims},
          {"releases", tally.releases},
          {"refusals", tally.refusals},
          {"claim_seconds", {{"sum", seconds(tally.claim_time)}, {"buckets", buckets}}}};
}

}  // namespace

Json report(const std::string& topic, const worker::Client& client,
            const std::map<std::string, uint64_t>& counts) {
  if (topic == "holdings") return holdings(client);
  return topic == "metrics" ? metrics(client.tally(), counts) : Json();
}

}  // namespace tenure::library
