#include "bench/workload.h"

#include <absl/strings/match.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "bench/trace.h"
#include "core/config/config_file.h"
#include "core/config/size.h"
#include "core/config/toml.h"

namespace tenure::bench {
namespace {

using cluster::Toml;

constexpr int kWorkloadVersion = 1;
constexpr double kLongest = 7 * 24 * 3600;  // seconds, of a whole run
constexpr size_t kMostKinds = 64;
constexpr size_t kMostPhases = 256;
constexpr double kMostStrikes = 100000;
constexpr uint32_t kMostTouchedBlocks = 1024;  // each needs a buffer while it is read
constexpr uint32_t kMostReads = 10000;
constexpr uint64_t kMostUnderWay = uint64_t{64} << 30;

// In the order of their enumerations.
constexpr std::array<std::string_view, 3> kVictims{"oldest", "newest", "random"};
constexpr std::array<std::string_view, 5> kWhenRefused{"give-up", "retry", "evict", "wait", "replace"};
constexpr std::array<std::string_view, 5> kActions{"kill", "pause", "cut", "fence", "wipe"};
constexpr std::array<std::string_view, 5> kParties{"host", "agent", "worker", "manager", "device"};

template <typename Enum>
Enum pick(const Toml& value, std::span<const std::string_view> names,
          std::optional<std::string> fallback = {}) {
  const std::string name = value.choice({names.begin(), names.end()}, std::move(fallback));
  return static_cast<Enum>(std::ranges::find(names, name) - names.begin());
}

template <typename Named>
std::string new_name(const Toml& value, const std::vector<Named>& earlier) {
  std::string name = value.text();
  if (std::ranges::count(earlier, name, &Named::name) > 0) {
    value.fail("is used twice; the report needs names that differ");
  }
  return name;
}

std::vector<Toml> some_tables(const Toml& array, size_t most) {
  std::vector<Toml> tables = array.items();
  if (tables.empty()) array.fail("a workload needs at least one [[claim]] and one [[phase]], or a [trace]");
  if (tables.size() > most) array.fail(fmt::format("there may be {} at most", most));
  return tables;
}

double read_fill(const Toml& value) {
  const double fill = value.number(0, 1e12);
  if (fill >= 10)
    value.fail(fmt::format("is a share of the pool, below 10; for {}% write {}", fill, fill / 100));
  return fill;
}

void read_pool(const Toml& pool, Workload& workload) {
  pool.only({"size", "devices", "managers", "latency"});
  const uint64_t bytes = pool["size"].size();
  workload.blocks = pool["size"].blame([&] { return cluster::whole_blocks(bytes); });
  workload.devices = pool["devices"].integer(1, kMaxDevices, 1);
  pool["devices"].blame([&] { return cluster::split_pool(workload.blocks, workload.devices); });
  workload.managers = pool["managers"].integer(1, kMaxManagers, 2);
  workload.latency = pool["latency"].choice({"multi-headed", "switched", "harsh"}, "switched");
}

void read_hosts(const Toml& hosts, Workload& workload) {
  hosts.only({"count", "workers", "skew", "refill", "light", "light_rate", "under_way"});
  workload.hosts = hosts["count"].integer(1, kMaxHeads);
  workload.workers_per_host = hosts["workers"].integer(1, kMaxSlots, 1);
  workload.skew = hosts["skew"].number(0, 16, 0);
  workload.refill = hosts["refill"].boolean(false);
  workload.light_hosts = hosts["light"].integer(0, workload.hosts - 1, 0);
  if (workload.light_hosts > 0) {
    workload.light_rate = hosts["light_rate"].number(0, 1e9);
  } else if (hosts["light_rate"]) {
    hosts["light_rate"].fail("needs some hosts to be light, such as light = 2");
  }
  workload.under_way = hosts["under_way"].size(workload.under_way);
  if (workload.under_way > kMostUnderWay) hosts["under_way"].fail("may be 64GiB at most");
}

void read_sizes(const Toml& table, Kind& kind) {
  const Toml blocks = table["blocks"];
  const std::vector<Toml> ends = blocks.is_array() ? blocks.items() : std::vector{blocks, blocks};
  if (ends.size() != 2) blocks.fail("expected the least and the most, such as [1, 8]");
  kind.min_blocks = ends[0].integer(1, kMaxClaimBlocks);
  kind.max_blocks = ends[1].integer(kind.min_blocks, kMaxClaimBlocks);
  if (!table["median_blocks"] && !table["p99_blocks"]) return;
  kind.median_blocks = table["median_blocks"].number(kind.min_blocks, kind.max_blocks);
  kind.p99_blocks = table["p99_blocks"].number(kind.median_blocks, kind.max_blocks);
}

Kind read_kind(const Toml& table, const Workload& workload) {
  table.only({"name", "calls", "space", "blocks", "contiguous", "release", "pinned", "touch", "touch_share",
              "read_back", "when_refused", "answers_requests", "median_blocks", "p99_blocks", "reads",
              "light"});
  const auto reads = static_cast<uint32_t>(table["reads"].integer(0, kMostReads, 0));
  const bool touches_all =
      table["touch"] ? table["touch"].is_text() && absl::EqualsIgnoreCase(table["touch"].text(), "all")
                     : reads > 0;
  if (reads > 0 && !touches_all) table["reads"].fail("reads whole claims, so it needs touch = \"all\"");
  const uint64_t touch = touches_all ? kBlockBytes : table["touch"].size(64);
  if (touch > kBlockBytes) table["touch"].fail("must fit in one block, which is 2 MiB; or write \"all\"");
  Kind kind{.name = new_name(table["name"], workload.kinds),
            .calls = table["calls"].number(0, 1e12, 1),
            .space = table["space"].number(0, 1e12, 1),
            .contiguous = table["contiguous"].boolean(false),
            .release = pick<Victim>(table["release"], kVictims, "random"),
            .pinned = table["pinned"].number(0, 1, 0),
            .touch_share = table["touch_share"].number(0, 1, touches_all ? 1 : 0),
            .touches_all = touches_all,
            .read_back = table["read_back"].boolean(reads == 0),
            .when_refused = pick<WhenRefused>(table["when_refused"], kWhenRefused, "give-up"),
            .answers_requests = table["answers_requests"].boolean(false),
            .reads = reads,
            .light = table["light"].boolean(false)};
  if (kind.light && workload.light_hosts == 0)
    table["light"].fail("needs light hosts, such as light = 2 in [hosts]");
  read_sizes(table, kind);
  if (touches_all && kind.max_blocks > kMostTouchedBlocks) {
    table["touch"].fail(fmt::format("\"all\" is for claims of up to {} blocks", kMostTouchedBlocks));
  }
  if (touch == 0) kind.touch_share = 0;
  if (touch > 0) kind.touch = touch;
  return kind;
}

Phase read_phase(const Toml& table, const Workload& workload) {
  table.only({"name", "seconds", "rate", "depth", "fill", "swing", "burst", "reshuffle", "streaming_hosts",
              "absent_hosts"});
  Phase phase{
      .name = new_name(table["name"], workload.phases),
      .seconds = table["seconds"].number(0.001, kLongest),
      .depth = static_cast<uint32_t>(table["depth"].integer(1, 65536, 1)),
      .fill = read_fill(table["fill"]),
      .swing = table["swing"].number(0, 1, 0),
      .burst = static_cast<uint32_t>(table["burst"].integer(1, 1 << 30, 1)),
      .reshuffle = table["reshuffle"].boolean(false),
      .streaming_hosts = static_cast<uint32_t>(table["streaming_hosts"].integer(0, workload.hosts - 1, 0)),
      .absent_hosts = static_cast<uint32_t>(
          table["absent_hosts"].integer(0, workload.hosts - workload.light_hosts - 1, 0))};
  if (table["rate"].is_text()) {
    table["rate"].choice({"max"});
  } else {
    phase.rate = table["rate"].number(0, 1e9);
  }
  return phase;
}

void read_mix(const Toml& file, Workload& workload) {
  for (const Toml& table : some_tables(file["claim"], kMostKinds)) {
    workload.kinds.push_back(read_kind(table, workload));
  }
  for (const auto& [key, weight] : {std::pair{"calls", &Kind::calls}, {"space", &Kind::space}}) {
    if (std::ranges::max(workload.kinds, {}, weight).*weight == 0) {
      file["claim"].items()[0][key].fail("must be above 0 for some kind");
    }
  }
  for (const bool light : {false, workload.light_hosts > 0}) {
    if (std::ranges::none_of(workload.kinds,
                             [&](const Kind& kind) { return kind.light == light && kind.calls > 0; })) {
      file["hosts"]["light"].fail("needs calls of a kind with light = true, and of one without");
    }
  }
  for (const Toml& table : some_tables(file["phase"], kMostPhases)) {
    workload.phases.push_back(read_phase(table, workload));
    if (workload.seconds() > kLongest) table["seconds"].fail("a run may last a week at most");
  }
}

void read_trace(const Toml& file, const std::filesystem::path& folder, Workload& workload) {
  const Toml table = file["trace"].only({"file", "blocks_per_id", "speedup", "fill"});
  if (file["claim"] || file["phase"]) {
    table.fail("takes the place of [[claim]] and [[phase]]; remove either it or them");
  }
  const auto blocks = static_cast<uint32_t>(table["blocks_per_id"].integer(1, kMaxClaimBlocks));
  const double speedup = table["speedup"].number(1e-3, 1e9, 1);
  workload.replays = true;
  workload.kinds = {{.name = "trace", .min_blocks = blocks, .max_blocks = blocks, .touch_share = 1}};
  workload.phases = {{.name = "trace", .rate = 0, .fill = read_fill(table["fill"])}};
  if (ids_per_worker(workload) == 0) {
    table["fill"].fail("leaves a worker no room for even one id; raise it, or the pool's size");
  }

  const std::filesystem::path path = folder / table["file"].text();
  workload.requests =
      table["file"].blame([&] { return load_trace(path, speedup, workload.workers(), workload.seed); });
  double last = 0;
  for (const auto& requests : workload.requests) {
    last = std::max(last, requests.empty() ? 0 : requests.back().at);
  }
  if (last > kLongest) table["speedup"].fail("a run may last a week at most");
  workload.phases[0].seconds = last + 0.001;
}

Fault read_fault(const Toml& table, const Workload& workload) {
  table.only({"at", "action", "target", "count", "pick", "seconds", "every"});
  const std::string choice = table["pick"].choice({"random", "busiest", "next"}, "random");
  Fault fault{.at = table["at"].number(0, kLongest),
              .action = pick<Action>(table["action"], kActions),
              .target = pick<Party>(table["target"], kParties),
              .busiest = choice == "busiest",
              .seconds = table["seconds"].number(0, kLongest),
              .every = table["every"].number(0, kLongest, 0),
              .in_turn = choice == "next"};
  fault.count = table["count"].integer(1, workload.count_of(fault.target), 1);
  if (fault.at > workload.seconds()) {
    table["at"].fail(fmt::format("the phases end after {} s, so it would never strike", workload.seconds()));
  }
  if (fault.action == Action::kFence && fault.target != Party::kHost) {
    table["target"].fail(R"("fence" applies to a "host")");
  }
  if (fault.action == Action::kWipe && fault.target != Party::kDevice) {
    table["target"].fail(R"("wipe" applies to a "device")");
  }
  if (fault.every > 0 && workload.seconds() / fault.every > kMostStrikes) {
    table["every"].fail(fmt::format("a fault may repeat {} times at most", kMostStrikes));
  }
  return fault;
}

}  // namespace

uint32_t Workload::count_of(Party party) const {
  return std::array{hosts, hosts, workers(), managers, devices}.at(raw(party));
}

double Workload::seconds() const {
  double sum = 0;
  for (const Phase& phase : phases) sum += phase.seconds;
  return sum;
}

BlockCount Workload::most_whole_blocks() const {
  BlockCount most = 0;
  for (const Kind& kind : kinds) most = std::max<BlockCount>(most, kind.touches_all ? kind.max_blocks : 0);
  return most;
}

Workload load_workload(const std::filesystem::path& file) {
  const Toml top =
      Toml::load(file)
          .of_version(kWorkloadVersion)
          .only({"version", "name", "seed", "pool", "hosts", "claim", "phase", "fault", "trace"});
  Workload workload{.name = top["name"].text(file.stem().string()),
                    .seed = static_cast<uint64_t>(top["seed"].integer(INT64_MIN, INT64_MAX, 1))};
  read_pool(top["pool"], workload);
  read_hosts(top["hosts"], workload);
  top["trace"] ? read_trace(top, file.parent_path(), workload) : read_mix(top, workload);
  for (const Toml& table : top["fault"].items()) workload.faults.push_back(read_fault(table, workload));
  return workload;
}

size_t ids_per_worker(const Workload& workload) {
  const double blocks = workload.phases[0].fill * static_cast<double>(workload.blocks) / workload.workers();
  return static_cast<size_t>(blocks) / workload.kinds[0].min_blocks;
}

std::string_view name_of(Action action) { return kActions.at(raw(action)); }
std::string_view name_of(Party party) { return kParties.at(raw(party)); }

}  // namespace tenure::bench
