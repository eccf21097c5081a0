#include "client/library/report.h"

#include <fmt/compile.h>

namespace tenure::library {
namespace {

using Json = nlohmann::json;

// Unsorted and as one string, since claims wait while it is made, and the agent's beats while it is passed
// on.
std::string runs_on(const worker::DeviceTenancy& tenancy, worker::WorkerCore& core) {
  fmt::memory_buffer text;
  PoolBlock first = 0;
  PoolBlock end = 0;
  const auto end_run = [&] {
    if (end != first) fmt::format_to(fmt::appender(text), FMT_COMPILE("{} {} "), first, end - first);
  };
  const auto add = [&](const worker::TableEntry& entry) {
    const PoolBlock block = tenancy.session.pool_block(entry.block);
    if (block != end) {
      end_run();
      first = block;
    }
    end = block + 1;
  };
  // The stock comes first, so that a block which is taken meanwhile is listed twice rather than never.
  std::ranges::for_each(core.stock().list(tenancy), add);
  for (const worker::Handle& handle : core.ledger().handles()) {
    if (handle->tenancy.get() == &tenancy) handle->for_each_held(add);
  }
  end_run();
  return fmt::to_string(text);
}

Json holdings(worker::WorkerCore& core) {
  Json devices = Json::array();
  for (const size_t device : worker::members(core.router().live())) {
    const worker::DeviceTenancy& tenancy = *core.router().tenancy(device);
    devices.push_back({{"device", device},
                       {"incarnation", raw(tenancy.session.identity().incarnation)},
                       {"epoch", raw(tenancy.session.identity().epoch)},
                       {"runs", runs_on(tenancy, core)}});
  }
  return {{"devices", devices}, {"busy", core.calls_in_progress()}};
}

Json metrics(const worker::WorkerTally& tally, const std::map<std::string, uint64_t>& counts) {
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
          {"claim_seconds", {{"sum", in_seconds(tally.claim_time)}, {"buckets", buckets}}}};
}

}  // namespace

Json report(const std::string& topic, worker::WorkerCore& core,
            const std::map<std::string, uint64_t>& counts) {
  if (topic == "holdings") return holdings(core);
  return topic == "metrics" ? metrics(core.tally(), counts) : Json();
}

}  // namespace tenure::library
