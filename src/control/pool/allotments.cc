#include "control/pool/allotments.h"

#include <algorithm>
#include <numeric>

#include "core/protocol/fair_records.h"

namespace tenure::control {
namespace {

using Copies = std::vector<Replica>;
using Limits = std::vector<BlockCount>;  // by device

Allotment allotment_on(const Replica& copy, Head head) {
  return copy.ok() ? copy.records[raw(head)].allotment : Allotment();
}

// Where a want should have its room. It prefers a device whose allotment already has that, so that the quota
// does not keep moving.
std::optional<size_t> place_for(const QuotaWant& want, const Copies& copies, Head head,
                                std::span<const Stake> stakes) {
  const auto merit = [&](size_t device) {
    const Stake& stake = stakes[device];
    return std::pair(allotment_on(copies[device], head).limit() >= stake.held + want.blocks, stake.free);
  };
  std::optional<size_t> best;
  for (size_t device = 0; device < stakes.size(); ++device) {
    const bool would_do = want.device ? want.device == device : stakes[device].free >= want.blocks;
    if (!would_do || !copies[device].heads.of(head).tenancy.is_live()) continue;
    if (!best || merit(device) > merit(*best)) best = device;
  }
  return best;
}

// Where the rest of the quota should lie, if claims of several sizes have lately needed a move. Each further
// one would otherwise wait for its own.
std::optional<size_t> place_for_series(const QuotaWants& wants, const Copies& copies, Head head,
                                       std::span<const Stake> stakes) {
  std::vector<BlockCount> sizes;
  for (auto [each, end] = wants.equal_range(head); each != end; ++each) {
    if (!each->second.device) sizes.push_back(each->second.blocks);
  }
  if (sizes.size() < 2) return std::nullopt;
  std::optional<size_t> best;
  const auto limit = [&](size_t device) { return allotment_on(copies[device], head).limit(); };
  for (size_t device = 0; device < stakes.size(); ++device) {
    if (stakes[device].free >= sizes.front() && (!best || limit(device) > limit(*best))) best = device;
  }
  return best;
}

// Gives each want that fits what is `left` of the quota its room. The other devices lose only what they must,
// and what no claim could use there.
void serve_wants(BlockCount left, const QuotaWants& wants, const Copies& copies, Head head,
                 std::vector<Stake>& stakes) {
  Limits room(stakes.size());
  const std::optional<size_t> hub = place_for_series(wants, copies, head, stakes);
  std::optional<size_t> first;
  for (auto [each, end] = wants.equal_range(head); each != end; ++each) {
    const QuotaWant& want = each->second;
    const bool at_hub = hub && !want.device && stakes[*hub].free >= want.blocks;
    const std::optional<size_t> device = at_hub ? hub : place_for(want, copies, head, stakes);
    const BlockCount more = device ? beyond(want.blocks, room[*device]) : 0;
    if (!device || more > left) continue;
    room[*device] += more;
    left -= more;
    first = first.value_or(*device);
  }
  if (hub) {
    const BlockCount more = std::min(left, beyond(stakes[*hub].free, room[*hub]));
    room[*hub] += more;
    left -= more;
    first = first.value_or(*hub);
  }
  if (!first) return;
  Limits usable;
  for (size_t device = 0; const Stake& stake : stakes) {
    usable.push_back(beyond(std::min(stake.part - stake.held, stake.free), room[device++]));
  }
  const BlockCount to_keep = left;
  const BlockCount all_usable = std::max({std::reduce(usable.begin(), usable.end()), left, BlockCount{1}});
  for (size_t device = 0; device < stakes.size(); ++device) {
    const BlockCount kept = usable[device] * to_keep / all_usable;
    stakes[device].part = stakes[device].held + room[device] + kept;
    left -= kept;
  }
  stakes[*first].part += left;
}

// They come last, since one may be that of an add that has given up.
QuotaWants with_adds(const QuotaWants& wants, const Copies& copies, Head head,
                     std::span<const Stake> stakes) {
  const auto [first, end] = wants.equal_range(head);
  QuotaWants all(first, end);
  for (size_t device = 0; device < copies.size(); ++device) {
    const Heads& heads = copies[device].heads;
    const auto add = read_as<AddWant>(bytes_of(heads.header).subspan(AddWant::offset_of(head)));
    const BlockCount blocks = beyond(add.total, stakes[device].held);
    const bool stands =
        add.head == head && add.lack == AddWant::Lack::kPartOfQuota && add.stands_at(heads.now);
    if (stands && blocks > 0 && blocks <= stakes[device].free) all.emplace(head, QuotaWant{blocks, device});
  }
  return all;
}

// A draining device gets no part of a quota, unless no other is left.
std::vector<Site> granting(std::span<const Site> sites, const Policy& policy, const Copies& copies) {
  const std::vector<Site> all(sites.begin(), sites.begin() + std::ssize(copies));
  std::vector<Site> some = all;
  for (size_t device = 0; device < copies.size(); ++device) {
    some[device].removed |= copies[device].heads.header.is_draining() || policy.removes(device);
    some[device].blocks = std::max<BlockCount>(copies[device].heads.capacity.of(all[device].blocks), 1);
  }
  return std::ranges::all_of(some, &Site::removed) ? all : some;
}

// The allotments that the head should have, given those that it keeps meanwhile, if any. Nothing if a device
// that they depend on is missing.
std::optional<Limits> plan(std::span<const Site> sites, const Policy& policy, const Copies& copies, Head head,
                           const QuotaWants& wants, std::span<const BlockCount> kept = {}) {
  const std::optional<BlockCount> quota = policy.limit(head);
  if (!quota) return Limits(copies.size(), Allotment::kNoLimit);
  if (!policy.pool.fits(copies.size())) return std::nullopt;
  for (size_t device = 0; device < copies.size(); ++device) {
    if (!copies[device].serves() && !copies[device].heads.is_removed() && !policy.removes(device))
      return std::nullopt;
  }
  const Limits parts = split_quota(*quota, granting(sites, policy, copies));
  std::vector<Stake> stakes;
  BlockCount held = 0;
  for (size_t device = 0; device < copies.size(); ++device) {
    const Heads& heads = copies[device].heads;
    const HeadRecord record = heads.of(head);
    const BlockCount free = record.tenancy.is_live() ? heads.room() : 0;
    stakes.push_back({parts[device], record.charged(), free, kept.empty() ? 0 : kept[device]});
    held += stakes.back().held;
  }
  if (held <= *quota) {
    // A device renews nothing for a head that is above its allotment, so that must mean above its quota.
    for (Stake& stake : stakes) stake.part = std::max(stake.part, stake.held);
    serve_wants(*quota - held, with_adds(wants, copies, head, stakes), copies, head, stakes);
  }
  return allotments_within(*quota, stakes);
}

class Round {
 public:
  Round(const Replicas& replicas, const Policy& policy, Copies copies, QuotaWants wants)
      : replicas_(replicas), policy_(policy), copies_(std::move(copies)), wants_(std::move(wants)) {}

  Task<bool> run(std::vector<Head> heads) {
    for (const Head head : heads) {
      std::optional<Limits> limits = plan(replicas_.sites(), policy_, copies_, head, wants_);
      if (!limits) continue;
      for (size_t device = 0; device < copies_.size(); ++device) {
        if (!copies_[device].serves()) continue;
        (*limits)[device] = std::min((*limits)[device], allotment_on(copies_[device], head).limit());
      }
      wanted_.emplace(head, std::move(*limits));
    }
    if (!wanted_.empty()) co_await on_each(&Round::lower_and_count);
    // The count may show that a device no longer serves.
    for (auto each = wanted_.begin(); each != wanted_.end();) {
      const std::optional<Limits> limits =
          plan(replicas_.sites(), policy_, copies_, each->first, wants_, each->second);
      if (limits) each->second = *limits;
      each = limits ? std::next(each) : wanted_.erase(each);
    }
    if (!wanted_.empty()) co_await on_each(&Round::write);
    co_return wanted_.size() == heads.size();
  }

 private:
  using Step = Task<> (Round::*)(size_t, Channel&);

  Task<> on_each(Step step) {
    std::vector<Task<>> steps;
    for (size_t device = 0; device < copies_.size(); ++device) {
      if (copies_[device].serves()) steps.push_back(on_one(step, device));
    }
    for (Task<>& task : steps) co_await task;
  }

  Task<> on_one(Step step, size_t device) {
    Channel channel = replicas_.ports()[device].pinned(copies_[device].heads.id, Purpose::kBulk);
    co_await (this->*step)(device, channel);
  }

  // If a CAS of a head's allotment misses, someone else has begun a round for that head, so this round drops
  // it.
  Task<> write(size_t device, Channel& channel) {
    const Layout& layout = replicas_.ports()[device].layout;
    std::vector<Head> heads;
    std::vector<Cas> writes;
    for (const auto& [head, limits] : wanted_) {
      Allotment& allotment = copies_[device].records[raw(head)].allotment;
      heads.push_back(head);
      writes.push_back(change_allotment(layout, head, allotment, limits[device]));
      allotment = allotment.changed_to(limits[device]);
    }
    const Reply reply = co_await channel.cas(writes);
    if (!reply.ok()) co_return wanted_.clear();
    for (const Miss& miss : read_all<Miss>(reply.payload)) wanted_.erase(heads.at(miss.index));
  }

  Task<> lower_and_count(size_t device, Channel& channel) {
    const ManagerPort& port = replicas_.ports()[device];
    Replica& copy = copies_[device];
    co_await write(device, channel);
    if (wanted_.empty()) co_return;
    const Heads before = co_await read_heads(channel, port.layout, copy.heads.records.size());
    const Heads after = co_await read_heads(channel, port.layout, before.records.size());
    if (!before.ok() || !after.ok()) co_return wanted_.clear();

    // An offer that is accepted during a load can be missing from both counts, but not from the load before.
    copy.heads = after;
    for (size_t head = 0; head < before.records.size(); ++head) {
      BlockCount& offered = copy.heads.records[head].offered;
      offered = std::max(offered, before.records[head].offered);
    }
  }

  const Replicas& replicas_;
  const Policy& policy_;
  Copies copies_;
  const QuotaWants wants_;
  std::map<Head, Limits> wanted_;  // by the next write, for the heads that are still in this round
};

}  // namespace

std::vector<BlockCount> allotments_within(BlockCount quota, std::span<const Stake> stakes) {
  const auto taken = [](const Stake& stake) { return std::max(stake.held, stake.kept); };
  const BlockCount total =
      std::transform_reduce(stakes.begin(), stakes.end(), BlockCount{}, std::plus(), taken);
  Limits allotments(stakes.size());
  if (total > quota) {
    // Even a block just released must not be granted again, unless one device sees all that the head holds.
    for (size_t device = 0; device < stakes.size(); ++device) {
      if (taken(stakes[device]) == total) allotments[device] = stakes[device].part;
    }
    return allotments;
  }

  std::vector<size_t> order(stakes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t device) {
    const Stake& stake = stakes[device];
    return std::min(stake.free, stake.part - std::min(stake.part, stake.held));
  });
  BlockCount room = quota - total;
  for (const size_t device : order) {
    const Stake& stake = stakes[device];
    allotments[device] = std::min(stake.part, taken(stake) + room);
    room -= allotments[device] - std::min(allotments[device], taken(stake));
  }
  return allotments;
}

std::vector<Head> allotments_due(const Replicas& replicas, const Policy& policy, const Copies& copies,
                                 const QuotaWants& wants) {
  std::vector<Head> due;
  for (const Head head : policy.heads_concerned()) {
    const std::optional<Limits> limits = plan(replicas.sites(), policy, copies, head, wants);
    for (size_t device = 0; limits && device < copies.size(); ++device) {
      if (!copies[device].serves() || allotment_on(copies[device], head).limit() == (*limits)[device])
        continue;
      due.push_back(head);
      break;
    }
  }
  return due;
}

Task<bool> allot(const Replicas& replicas, const Policy& policy, const Copies& copies,
                 std::vector<Head> heads, QuotaWants wants) {
  Round round(replicas, policy, copies, std::move(wants));
  const bool ended = co_await round.run(std::move(heads));
  co_return ended;
}

}  // namespace tenure::control
