#include "daemons/manager/debts.h"

#include <numeric>

namespace tenure::manager {
namespace {

using enum WorkerRecord::Flag;
using control::Appetite;

// One that evicts has no claim that stands, and finds room only by figures, on one device at a time. With
// room for just its next step it would get its share too late. journal/debts-follow-refusals.md has numbers.
constexpr BlockCount kStepsAhead = 4;

BlockCount aim_of(const WorkerRecord& record) {
  const bool grows = record.has(kEvicts) && record.want > 1;
  return appetite_of(record).most + (grows ? (kStepsAhead - 1) * record.want : 0);
}

// What refused workers are about to claim.
struct Wants {
  BlockCount all = 0;
  std::vector<BlockCount> by_host{};
  std::bitset<kMaxDevices> out_of_reach{};  // of one of them
};

// `most_of` gives what a worker may hold.
Wants wants_within(const Division& division, auto most_of) {
  Wants wants;
  for (size_t index = 0; const HostUse& host : division.pool.hosts) {
    BlockCount sum = 0;
    for (const WorkerUse& worker : host.workers) {
      const WorkerRecord& record = worker.record;
      if (record.has(kPressed | kMoves) || record.claim > 0)
        sum += beyond(std::min(aim_of(record), most_of(index, worker)), record.held);
    }
    wants.all += wants.by_host.emplace_back(sum);
    if (sum > 0) wants.out_of_reach |= host.lacks;
    ++index;
  }
  return wants;
}

// How many more blocks those wants need, or if negative, how many they leave. A record that has yet to show
// a payment also still shows the debt, so those blocks are not free as well.
int64_t shortfall(const Division& division, const Wants& wants) {
  auto unrecorded = static_cast<int64_t>(division.capacity);
  for (size_t host = 0; host < division.hosts.size(); ++host)
    unrecorded -= static_cast<int64_t>(division.hosts[host].held + division.pool.hosts[host].offered);
  int64_t free = 0;
  for (size_t device = 0; device < kMaxDevices; ++device)
    free += wants.out_of_reach[device] ? 0 : division.free_on[device];
  if (wants.all == 0) return -std::max<int64_t>(std::min(free, unrecorded), 0);
  return static_cast<int64_t>(wants.all + division.waste) - std::min(free, unrecorded);
}

BlockCount sum_of(std::span<const Appetite> parties) {
  return std::transform_reduce(parties.begin(), parties.end(), BlockCount{}, std::plus(),
                               [](const Appetite& party) { return party.most; });
}

// The smallest debts go first, as if the level rose.
std::vector<BlockCount> spread(BlockCount relief, std::span<const Appetite> debts) {
  const std::optional<double> level = control::fair_level(relief, debts);
  std::vector<BlockCount> parts;
  for (const Appetite& debt : debts) {
    parts.push_back(level ? std::min(debt.most, control::share_at(*level, debt.weight, parts.size()))
                          : debt.most);
  }
  return parts;
}

// For the workers that are `firm`, or for the others.
void forgive(const Division& division, std::span<Figures> figures, const Wants& wants, bool firm) {
  std::vector<std::vector<Appetite>> excesses;  // by host and worker, with what is yet to be moved
  std::vector<Appetite> forgivable;             // by host
  BlockCount all_debts = 0;
  for (size_t index = 0; index < figures.size(); ++index) {
    const HostUse& host = division.pool.hosts[index];
    std::vector<Appetite>& own = excesses.emplace_back();
    BlockCount debts = 0;
    for (const auto& [slot, recorded, record, draining] : host.workers) {
      const bool pays = recorded && record.has(WorkerRecord::kGivesBack) && record.has(kFirm) == firm;
      const BlockCount share = pays ? figures[index].shares[raw(slot)] : Figures::kNoShare;
      const BlockCount moving = record.has(kMoves) ? record.want : 0;
      own.push_back({beyond(record.held + moving, share), appetite_of(record).weight});
      debts += beyond(record.held, share);
    }
    const BlockCount taken = division.hosts[index].held + host.offered + wants.by_host[index];
    const BlockCount within_quota = host.quota ? beyond(debts + *host.quota, taken) : Figures::kNoShare;
    forgivable.push_back({std::min(sum_of(own), within_quota), host.weight});
    all_debts += debts;
  }
  const int64_t relief = static_cast<int64_t>(all_debts) - shortfall(division, wants);
  const std::vector<BlockCount> by_host = spread(std::max<int64_t>(relief, 0), forgivable);
  for (size_t index = 0; index < figures.size(); ++index) {
    if (by_host[index] == 0) continue;
    const std::vector<BlockCount> by_worker = spread(by_host[index], excesses[index]);
    for (size_t each = 0; each < by_worker.size(); ++each) {
      if (by_worker[each] > 0)
        figures[index].shares[raw(division.pool.hosts[index].workers[each].slot)] += by_worker[each];
    }
  }
}

}  // namespace

void forgive_needless_debts(const Division& division, std::span<Figures> figures) {
  const auto share = [&](size_t host, const WorkerUse& worker) -> BlockCount {
    return worker.recorded ? figures[host].shares[raw(worker.slot)] : Figures::kNoShare;
  };
  // Firm blocks hold the shares down, perhaps to nothing.
  const auto eventual_share = [&](size_t host, const WorkerUse& worker) {
    return std::max(share(host, worker), division.even_share(host));
  };
  const Wants now = wants_within(division, share);
  const Wants eventually = wants_within(division, eventual_share);
  forgive(division, figures, now, false);
  forgive(division, figures, eventually, true);
}

}  // namespace tenure::manager
