#include "bench/records.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "bench/fence_log.h"
#include "bench/table.h"

namespace tenure::bench {

using nlohmann::json;

// NOLINTBEGIN(misc-use-internal-linkage): nlohmann finds these by their arguments' namespace.
template <typename Name>
void to_json(json& out, const Counts<Name>& counts) {
  out = counts.values;
}
template <typename Name>
void from_json(const json& in, Counts<Name>& counts) {
  for (size_t index = 0; index < in.size(); ++index) counts.values.at(index) = in.at(index);
}

void to_json(json& out, const Histogram& histogram) {
  out = {{"max_ns", histogram.max_ns}, {"buckets", json::array()}};
  for (size_t bucket = 0; bucket < Histogram::kBuckets; ++bucket) {
    if (histogram.counts[bucket] != 0) out["buckets"].push_back({bucket, histogram.counts[bucket]});
  }
}
void from_json(const json& in, Histogram& histogram) {
  histogram = {.max_ns = in.at("max_ns")};
  for (const json& pair : in.at("buckets")) histogram.counts.at(pair.at(0)) = pair.at(1);
}

// Earlier releases wrote fewer figures.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PhaseTally, counts, claim_from_send, release, refusal,
                                                written, read, busy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KindTally, counts, claim, written)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PhaseResult, tally, kinds, worst_host_p99_us, held_at_end,
                                                cpu_nanoseconds, held_by_host, reserved_block_seconds,
                                                good_bytes_by_host, worst_host_missed_share, hosts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Results, phases, seconds, held, worst_host_p99_us, checks,
                                                reserve, most_reserved, problems)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Life::Name, worker, incarnation, head, slot, device)
// NOLINTEND(misc-use-internal-linkage)

namespace {

constexpr int kVersion = 1;

// The other life's index in the file; the blocks; and whether this life, and the other, wrote afterwards.
using ClashRecord = std::tuple<size_t, BlockCount, bool, bool>;

struct LifeRecord {
  Life::Name name;
  bool given_up = false;
  std::vector<ClashRecord> clashes;
  std::vector<std::pair<PoolBlock, BlockCount>> runs;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LifeRecord, name, given_up, clashes, runs)

struct Records {
  int version = kVersion;
  std::string workload;
  uint64_t seed = 0;
  Target target{};
  int64_t start_ns = 0;
  std::vector<Head> heads;
  Results results;
  std::vector<LifeRecord> lives;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Records, version, workload, seed, target, start_ns, heads, results, lives)

template <typename T>
bool contains(const std::vector<T>& items, T item) {
  return std::ranges::find(items, item) != items.end();
}

Records load_records(const std::filesystem::path& file, const Workload& workload) {
  const auto refuse = [&](std::string_view why) {
    return std::invalid_argument(fmt::format("{}: {}", file.string(), why));
  };
  Records records;
  try {
    const json document = json::parse(read_file(file));
    if (document.at("version") != kVersion) {
      throw refuse("written by another version of tenure-bench; merge it with that one");
    }
    document.get_to(records);
  } catch (const json::exception& error) {
    throw refuse(fmt::format("not a whole file of records, as --records writes them ({})", error.what()));
  }
  const Results& results = records.results;
  const auto fits = [&](const PhaseResult& phase) { return phase.kinds.size() == workload.kinds.size(); };
  if (records.workload != workload.name || records.seed != workload.seed ||
      results.phases.size() != workload.phases.size() ||
      results.seconds.size() != Demand(workload).seconds() || !std::ranges::all_of(results.phases, fits)) {
    throw refuse("these are the records of another workload");
  }
  return records;
}

// A file with a host that was hit gives its checks and its costs, but no latencies.
void add_figures(Results& sum, Results part, bool apart) {
  sum.checks += part.checks;
  add_each(sum.held, part.held);
  sum.reserve = std::max(sum.reserve, part.reserve);
  sum.most_reserved += part.most_reserved;
  sum.problems.insert(sum.problems.end(), part.problems.begin(), part.problems.end());
  for (size_t index = 0; index < sum.phases.size(); ++index) {
    PhaseResult& phase = part.phases[index];
    if (apart) {
      Counts<Total>& counts = phase.tally.counts;
      counts[Total::kApart] +=
          std::exchange(counts[Total::kOps], 0) + std::exchange(counts[Total::kUnanswered], 0);
      counts[Total::kBlocks] = counts[Total::kScatteredGrants] = counts[Total::kGrantsAtOnce] = 0;
      counts[Total::kBusy] = counts[Total::kFailedAccesses] = counts[Total::kSkippedAccesses] = 0;
      phase.tally = {counts};
      std::ranges::fill(phase.kinds, KindTally());
      phase.worst_host_p99_us = phase.worst_host_missed_share = 0;
      phase.hosts.clear();
    }
    sum.phases[index] += phase;
  }
  if (apart) return;
  for (size_t index = 0; index < sum.seconds.size(); ++index) sum.seconds[index] += part.seconds[index];
  sum.worst_host_p99_us = std::max(sum.worst_host_p99_us, part.worst_host_p99_us);
}

bool was_fenced(const LifeRecord& record, const PoolView& pool, const Harm& harm) {
  const std::vector<HeadRecord>& heads = pool.heads.at(raw(record.name.device));
  const size_t head = raw(record.name.head);
  return (head < heads.size() && heads[head].tenancy.fenced_through() >= record.name.incarnation) ||
         (record.given_up && contains(harm.wiped, record.name.device));
}

void add_life(HolderLedger& ledger, const LifeRecord& record, const PoolView& pool) {
  const LifeId id = ledger.begin(record.name);
  ledger[id].given_up = record.given_up;
  std::vector<PoolBlock> blocks;
  for (const auto& [first, count] : record.runs) {
    blocks.resize(std::min<BlockCount>(count, pool.table.size() + 1));
    std::iota(blocks.begin(), blocks.end(), first);
    ledger.enter(id, blocks);
  }
}

void judge_holdings(Results& sum, const Workload& workload, std::span<const std::vector<LifeRecord>> machines,
                    const PoolView& pool, const Harm& harm) {
  HolderLedger ledger(workload.blocks);
  BlockCount clashed = 0;  // within one machine
  for (const std::vector<LifeRecord>& lives : machines) {
    for (const LifeRecord& life : lives) {
      const bool fenced = was_fenced(life, pool, harm);
      if (!fenced) add_life(ledger, life, pool);
      // Machines share no clock, so only a write that succeeded shows that a fence came after a clash.
      for (const auto& [other, blocks, wrote, other_wrote] : life.clashes) {
        const bool other_stood = other_wrote || !was_fenced(lives.at(other), pool, harm);
        if (other_stood && (wrote || !fenced)) clashed += blocks;
      }
    }
  }
  sum.breaches = ledger.breaches();
  sum.breaches.double_holds += clashed;
  const std::vector<Owner> believed = ledger.owners();
  sum.leaked_blocks = count_leaks(pool.table, believed);
  if (sum.leaked_blocks == 0) return;
  BlockCount unknown = 0;
  for (size_t block = 0; block < believed.size(); ++block)
    unknown += pool.table[block] != Owner() && believed[block] == Owner() ? 1 : 0;
  BlockCount stale = 0;
  for (const std::vector<HeadRecord>& heads : pool.heads) stale += control::Heads{.records = heads}.stale();
  fmt::print(stderr,
             "note: the table and the workers differ on {} blocks; no worker holds {} of them, and {} await "
             "a sweep\n",
             sum.leaked_blocks, unknown, stale);
}

// A head record keeps only its last fence.
std::vector<HostFence> last_fences(const PoolView& pool, DeviceTime start, const Harm& harm) {
  FenceLog log;
  for (size_t device = 0; device < pool.heads.size(); ++device) {
    control::Heads heads{.records = pool.heads[device]};
    for (HeadRecord& record : heads.records) {
      if (record.fenced_at < start) record = {};
    }
    log.observe(static_cast<DeviceIndex>(device), heads, now(), now());
  }
  std::vector<HostFence> fences = log.judge({});
  for (HostFence& fence : fences) fence.healthy = !contains(harm.hosts, fence.head);
  return fences;
}

}  // namespace

void save_records(const std::filesystem::path& file, const Workload& workload, Target target,
                  const Part& part, const Results& results, const HolderLedger& ledger) {
  Records records{kVersion,   workload.name, workload.seed, target, part.start.time_since_epoch().count(),
                  part.heads, results};
  for (const Life& life : ledger.lives()) records.lives.push_back({life.name, life.given_up});
  for (const Clash& clash : ledger.clashes()) {
    const auto wrote_after = [&](LifeId life) { return ledger[life].wrote_at.load() > clash.first_at; };
    records.lives.at(raw(clash.finder) - 1)
        .clashes.emplace_back(raw(clash.earlier) - 1, clash.blocks, wrote_after(clash.finder),
                              wrote_after(clash.earlier));
  }
  for (PoolBlock block = 0; block < workload.blocks; ++block) {
    const LifeId life = ledger.holder(block);
    if (life == LifeId::kNone || !ledger[life].stands()) continue;
    auto& runs = records.lives.at(raw(life) - 1).runs;
    if (runs.empty() || runs.back().first + runs.back().second != block) runs.emplace_back(block, 0);
    ++runs.back().second;
  }
  replace_file(file, json(records).dump() + "\n");
}

PoolView view_pool(const cluster::Config& config) {
  net::Loop loop;
  control::Operator pool(loop, config);
  PoolView view{.table = read_owners(loop, pool, config.devices.size())};
  for (size_t device = 0; device < config.devices.size(); ++device) {
    control::Heads heads = loop.run(pool.heads(static_cast<DeviceIndex>(device)));
    if (!heads.ok()) {
      throw std::runtime_error(fmt::format("cannot read device {}: {}", device, explain(heads.status)));
    }
    view.heads.push_back(std::move(heads.records));
  }
  return view;
}

Results merge_records(const Workload& workload, std::span<const std::filesystem::path> files,
                      const Harm& harm, const std::function<const PoolView&()>& view, Duration patience) {
  Results sum{.phases = std::vector<PhaseResult>(workload.phases.size()),
              .seconds = std::vector<Histogram>(Demand(workload).seconds()),
              .room_judged = false};
  std::vector<std::vector<LifeRecord>> machines;
  std::vector<Head> heard;
  std::optional<std::pair<Target, int64_t>> run;
  for (const std::filesystem::path& file : files) {
    Records records = load_records(file, workload);
    if (!run) run = {records.target, records.start_ns};
    if (*run != std::pair(records.target, records.start_ns)) {
      throw std::invalid_argument(
          fmt::format("{} and {} differ in --target or --start", files[0].string(), file.string()));
    }
    for (const Head head : records.heads) {
      if (contains(heard, head)) {
        throw std::invalid_argument(
            fmt::format("{}: host {} is in an earlier file too", file.string(), raw(head)));
      }
      heard.push_back(head);
    }
    add_figures(sum, records.results,
                std::ranges::any_of(records.heads, [&](Head head) { return contains(harm.hosts, head); }));
    machines.push_back(std::move(records.lives));
  }
  for (Head head{}; raw(head) < workload.hosts; head = head + 1) {
    if (!contains(heard, head) && !contains(harm.hosts, head)) {
      throw std::invalid_argument(
          fmt::format("no file has host {}; add its records, or name it in --hit if it was lost", raw(head)));
    }
  }
  if (!run || run->first != Target::kTenure) return sum;
  // Sweeps and the releases of closed reserves may still be going on, so a difference must last to count.
  for (const Instant limit = now() + patience;; std::this_thread::sleep_for(250ms)) {
    const bool is_last = now() >= limit;
    const PoolView& pool = view();
    judge_holdings(sum, workload, machines, pool, harm);
    sum.fences = last_fences(pool, DeviceTime(Duration(run->second)), harm);
    if (sum.leaked_blocks == 0 || is_last) return sum;
  }
}

}  // namespace tenure::bench
