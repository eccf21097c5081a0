#include "daemons/manager/floors.h"

namespace tenure::manager {
namespace {

using control::Appetite;

// One part in so many of an even share, whatever the floors. Or a cache could store nothing.
constexpr BlockCount kAlwaysDue = 4;

struct Member {
  size_t host = 0;
  uint32_t& share;
  BlockCount most = 0;  // that it holds and wants
};

BlockCount part_at(std::optional<double> level, const Appetite& party, size_t index) {
  return std::max<BlockCount>(party.firm,
                              level ? control::share_at(*level, party.weight, index) : Figures::kNoShare);
}

}  // namespace

void spare_floors(Division& division, std::span<const BlockCount> confined, std::span<Figures> figures) {
  uint64_t weights = 0;
  for (const HostUse& host : division.pool.hosts) weights += host.weight;
  std::vector<Member> members;
  std::vector<Appetite> floors;
  BlockCount room = 0;
  bool is_exceeded = false;
  for (size_t index = 0; index < figures.size(); ++index) {
    const HostUse& host = division.pool.hosts[index];
    const BlockCount ceiling = std::min(confined[index], host.quota.value_or(Figures::kNoShare));
    const BlockCount headroom = beyond(ceiling, division.shares[index] + host.offered);
    const BlockCount due = division.capacity * host.weight / std::max<uint64_t>(weights, 1) / kAlwaysDue;
    for (const auto& [slot, recorded, record, draining] : host.workers) {
      const FloorTerms terms = record.floor_terms();
      if (!recorded || !terms.yields) continue;
      uint32_t& share = figures[index].shares[raw(slot)];
      const auto [most, weight, firm] = appetite_of(record);
      const BlockCount used = std::min<BlockCount>(share, most);
      const BlockCount spared = std::min({terms.spared, most, share + headroom});
      const BlockCount least =
          std::min(used, std::max<BlockCount>({1, due, spared, terms.is_mostly_private ? record.held : 0}));
      members.push_back({index, share, most});
      floors.push_back({std::max(least, spared), host.weight, least});
      room += std::max(used, firm);
      is_exceeded |= spared > share;
    }
  }
  if (!is_exceeded) return;

  const std::optional<double> floors_level = control::fair_level(room, floors);
  std::vector<Appetite> all;
  for (size_t at = 0; at < members.size(); ++at) {
    const BlockCount kept = std::min(floors[at].most, part_at(floors_level, floors[at], at));
    all.push_back({std::min<BlockCount>(members[at].share, members[at].most), floors[at].weight, kept});
  }
  const std::optional<double> level = control::fair_level(room, all);
  for (size_t at = 0; at < members.size(); ++at) {
    const auto& [host, share, most] = members[at];
    share = std::max(all[at].firm, std::min<BlockCount>(share, part_at(level, all[at], at)));
    const BlockCount used = std::min<BlockCount>(share, most);
    if (used == all[at].most) continue;
    BlockCount& hosts_share = division.shares[host];
    hosts_share = std::max(beyond(std::min(hosts_share, division.hosts[host].demand) + used, all[at].most),
                           division.hosts[host].firm);
  }
}

}  // namespace tenure::manager
