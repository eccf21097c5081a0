#include "bench/plan.h"

#include <algorithm>
#include <map>

namespace tenure::bench {
namespace {

// A host is held down along with any part of it, and holds down all its parts.
bool holds_down(const Workload& workload, const Injection& injection, Party party, uint32_t index) {
  if (injection.target == party) return injection.index == index;
  if (injection.target != Party::kHost && party != Party::kHost) return false;
  const auto head = [&](Party of, uint32_t at) -> std::optional<uint32_t> {
    if (of == Party::kManager || of == Party::kDevice) return std::nullopt;
    return of == Party::kWorker ? raw(workload.head_of(at)) : at;
  };
  return head(injection.target, injection.index) == head(party, index);
}

// Managers are all equally busy, and so are devices.
double busyness(const Workload& workload, const Demand& demand, Duration time, Party party, uint32_t index) {
  if (party == Party::kManager || party == Party::kDevice) return 0;
  const uint32_t workers = party == Party::kWorker ? 1 : workload.workers_per_host;
  if (workload.is_light(workload.head_of(index * workers))) return 0;
  double sum = 0;
  for (uint32_t worker = index * workers; worker < (index + 1) * workers; ++worker) {
    sum += workload.replays ? static_cast<double>(workload.requests[worker].size())
                            : demand.share(demand.second_at(time).phase, worker);
  }
  return sum;
}

// Each time that a fault strikes, in order, and in the file's order at equal times.
std::vector<std::pair<Duration, const Fault*>> occasions(const Workload& workload, Duration end) {
  std::vector<std::pair<Duration, const Fault*>> all;
  for (const Fault& fault : workload.faults) {
    for (Duration time = from_seconds(fault.at); time < end; time += from_seconds(fault.every)) {
      all.emplace_back(time, &fault);
      if (fault.every == 0) break;
    }
  }
  std::ranges::sort(all);
  return all;
}

}  // namespace

std::vector<Injection> plan_faults(const Workload& workload, const Demand& demand) {
  Random random(workload.seed, Stream::kFaults);
  std::vector<Injection> plan;
  std::vector<Injection> standing;
  std::map<const Fault*, uint32_t> next_in_turn;
  for (const auto& occasion : occasions(workload, demand.end())) {
    const Duration time = occasion.first;
    const Fault& fault = *occasion.second;
    std::erase_if(standing, [&](const Injection& injection) { return injection.until <= time; });

    std::vector<uint32_t> open;
    for (uint32_t index = 0; index < workload.count_of(fault.target); ++index) {
      const auto holds = [&](const Injection& injection) {
        return holds_down(workload, injection, fault.target, index);
      };
      if (std::ranges::none_of(standing, holds)) open.push_back(index);
    }
    if (fault.in_turn) {
      std::ranges::rotate(open, std::ranges::lower_bound(open, next_in_turn[&fault]));
    } else {
      random.shuffle(open);
    }
    if (fault.busiest) {
      std::ranges::stable_sort(open, std::greater(), [&](uint32_t index) {
        return busyness(workload, demand, time, fault.target, index);
      });
    }
    open.resize(std::min<size_t>(open.size(), fault.count));
    if (!open.empty()) next_in_turn[&fault] = open.back() + 1;

    const Duration until =
        std::min(time + std::max<Duration>(from_seconds(fault.seconds), 1ns), demand.end());
    for (const uint32_t index : open) {
      plan.push_back({fault.action, fault.target, index, time, until});
      standing.push_back(plan.back());
    }
  }
  return plan;
}

}  // namespace tenure::bench
