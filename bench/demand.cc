#include "bench/demand.h"

#include <numbers>
#include <numeric>

namespace tenure::bench {
namespace {

// Of the hosts that are not light. The first is the busiest until a phase reshuffles.
std::vector<double> first_weights(const Workload& workload) {
  std::vector<double> weights;
  for (uint32_t rank = 1; rank <= workload.hosts - workload.light_hosts; ++rank) {
    weights.push_back(std::pow(rank, -workload.skew));
  }
  return weights;
}

std::vector<double> shares_in(const Phase& phase, std::vector<double> shares) {
  std::fill(shares.end() - phase.absent_hosts, shares.end(), 0);
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= sum;
  return shares;
}

double part_of_kind(const Workload& workload, uint32_t worker, const Kind& kind, double blocks) {
  double all_space = 0;
  for (const Kind& each : workload.kinds) all_space += each.space;
  return workload.uses(workload.head_of(worker), kind) ? blocks * kind.space / all_space : 0;
}

}  // namespace

Demand::Demand(const Workload& workload) : workload_(workload), starts_{0s}, first_seconds_{0} {
  std::vector<double> weights = first_weights(workload);
  Random random(workload.seed, Stream::kRanks);
  for (const Phase& phase : workload.phases) {
    const Duration length = from_seconds(phase.seconds);
    starts_.push_back(starts_.back() + length);
    first_seconds_.push_back(first_seconds_.back() + std::chrono::ceil<std::chrono::seconds>(length).count());
    if (phase.reshuffle) random.shuffle(weights);
    shares_.push_back(shares_in(phase, weights));
    if (const uint32_t light = workload.light_hosts; light > 0) {
      shares_.back().insert(shares_.back().begin(), light, 1.0 / light);
    }
  }
}

double Demand::share(size_t phase, uint32_t worker) const {
  return shares_[phase][raw(workload_.head_of(worker))] / workload_.workers_per_host;
}

Arrivals::Arrivals(const Workload& workload, const Demand& demand, uint32_t worker)
    : workload_(workload), demand_(demand), worker_(worker) {
  enter_second_at(0s);
  advance();
}

void Arrivals::enter_second_at(Duration time) {
  const Second second = demand_.second_at(time);
  due_ = demand_.start_of(second);
  second_ends_ = demand_.end_of(second);
  gaps_ = Random(workload_.seed, Stream::kArrivals, worker_, second.index);
  const double rate = workload_.rate_of(workload_.phases[second.phase], workload_.head_of(worker_)) *
                      demand_.share(second.phase, worker_);
  mean_gap_ns_ = rate > 0 ? 1e9 / rate : 0;
}

void Arrivals::advance() {
  for (;;) {
    if (mean_gap_ns_ > 0) {
      due_ += Duration(static_cast<int64_t>(std::min(gaps_.exponential() * mean_gap_ns_, 1e9)));
      choices_ = Random(gaps_.next());
      if (due_ < second_ends_) return;
    }
    if (second_ends_ >= demand_.end()) break;
    enter_second_at(second_ends_);
  }
  due_ = Duration::max();
}

void Arrivals::skip_to(Duration time) {
  if (due_ < time && time >= second_ends_) {
    enter_second_at(time);
    advance();
  }
  while (due_ < time) advance();
}

Targets::Targets(const Workload& workload, const Demand& demand, uint32_t worker) : workload_(workload) {
  Random random(workload.seed, Stream::kSwing, worker);
  angle_ = 2 * std::numbers::pi * random.unit();
  radians_per_second_ = 2 * std::numbers::pi / std::lerp(5.0, 20.0, random.unit());

  for (size_t phase = 0; phase < workload.phases.size(); ++phase) {
    double fill = workload.phases[phase].fill;
    if (workload.is_light(workload.head_of(worker))) fill = std::min(fill, 1.0);
    const double blocks = fill * static_cast<double>(workload.blocks) * demand.share(phase, worker);
    means_.emplace_back();
    for (const Kind& kind : workload.kinds)
      means_.back().push_back(part_of_kind(workload, worker, kind, blocks));
  }
}

double Targets::at(Duration time, size_t phase, size_t kind) const {
  const double wave = std::sin(angle_ + radians_per_second_ * in_seconds(time));
  return means_[phase][kind] * (1 + workload_.phases[phase].swing * wave);
}

double Targets::highest(size_t kind) const {
  double most = 0;
  for (size_t phase = 0; phase < means_.size(); ++phase) {
    most = std::max(most, means_[phase][kind] * (1 + workload_.phases[phase].swing));
  }
  return std::min(most, static_cast<double>(workload_.blocks));
}

double part_of_pool(const Workload& workload, const Demand& demand, size_t phase, uint32_t worker) {
  const double blocks = static_cast<double>(workload.blocks) * demand.share(phase, worker);
  double part = 0;
  for (const Kind& kind : workload.kinds) part += part_of_kind(workload, worker, kind, blocks);
  return part;
}

std::vector<PoolBlock> fixed_parts(const Workload& workload) {
  const Demand demand(workload);
  std::vector<PoolBlock> starts{0};
  for (uint32_t worker = 0; worker < workload.workers(); ++worker) {
    double most = 1;
    for (size_t phase = 0; phase < workload.phases.size(); ++phase) {
      most = std::max(most, part_of_pool(workload, demand, phase, worker));
    }
    starts.push_back(starts.back() + std::llround(std::ceil(most)));
  }
  return starts;
}

uint32_t draw_size(const Kind& kind, Random& random) {
  constexpr double kNormalP99 = 2.3263;  // standard deviations
  if (kind.median_blocks == 0) return random.between(kind.min_blocks, kind.max_blocks);
  const double radius = std::sqrt(2 * random.exponential());
  const double normal = radius * std::cos(2 * std::numbers::pi * random.unit());
  const double size =
      kind.median_blocks * std::pow(kind.p99_blocks / kind.median_blocks, normal / kNormalP99);
  return std::lround(std::clamp<double>(size, kind.min_blocks, kind.max_blocks));
}

}  // namespace tenure::bench
