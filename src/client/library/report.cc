#include "client/library/report.h"

#include "client/agent_link/block_list.h"

namespace tenure::library {
namespace {

using Json = nlohmann::json;

std::string blocks_on(const worker::DeviceTenancy& tenancy, worker::WorkerCore& core) {
  agent::BlockList list(tenancy.session.pool_block(Block{}), tenancy.session.layout().blocks);
  const auto add = [&list](const worker::TableEntry& entry) { list.add(entry.block); };
  // The stock comes first, so that a block which is taken meanwhile is listed twice rather than never.
  std::ranges::for_each(core.stock().list(tenancy), add);
  for (const worker::Handle& handle : core.ledger().handles_and_draining()) {
    if (handle->tenancy.get() == &tenancy) handle->for_each_held(add);
  }
  tenancy.outbox.for_each(add);  // a release that cannot reach the device is not forgotten
  return list.text();
}

Json holdings(worker::WorkerCore& core) {
  Json devices = Json::array();
  for (const size_t device : worker::members(core.router().live())) {
    const worker::DeviceTenancy& tenancy = *core.router().tenancy(device);
    devices.push_back({{"device", device},
                       {"incarnation", raw(tenancy.session.identity().incarnation)},
                       {"epoch", raw(tenancy.session.identity().epoch)},
                       {"blocks", blocks_on(tenancy, core)}});
  }
  return {{"devices", devices}, {"busy", core.calls_in_progress()}};
}

Json metrics(worker::WorkerCore& core, const std::map<std::string, uint64_t>& counts) {
  const worker::WorkerTally& tally = core.tally();
  Json busy = Json::array();
  for (size_t device = 0; device < core.router().devices(); ++device)
    busy.push_back(core.router().refused_as_busy(device));
  Json buckets = Json::array();
  for (size_t index = 0; index < tally.claim_times.size(); ++index) {
    const bool last = index + 1 == tally.claim_times.size();
    buckets.push_back(
        {last ? Json() : Json(in_seconds(worker::WorkerTally::bound(index))), tally.claim_times[index]});
  }
  return {{"counts", counts},
          {"claims", tally.claims},
          {"releases", tally.releases},
          {"refusals", tally.refusals},
          {"busy_by_device", busy},
          {"claim_seconds", {{"sum", in_seconds(tally.claim_time)}, {"buckets", buckets}}}};
}

}  // namespace

Json report(const std::string& topic, worker::WorkerCore& core,
            const std::map<std::string, uint64_t>& counts) {
  if (topic == "holdings") return holdings(core);
  return topic == "metrics" ? metrics(core, counts) : Json();
}

}  // namespace tenure::library
