#include "bench/collector.h"

#include <fmt/core.h>
#include <unistd.h>

namespace tenure::bench {
namespace {

constexpr int kMostSamples = 180;

bool on_terminal() { return isatty(STDERR_FILENO) != 0; }

double missed_share(const Counts<Total>& counts) {
  const uint64_t missed =
      counts[Total::kBusy] + counts[Total::kFailedAccesses] + counts[Total::kSkippedAccesses];
  return missed == 0
             ? 0
             : static_cast<double>(missed) / static_cast<double>(missed + counts[Total::kGoodAccesses]);
}

}  // namespace

void show_status(std::string_view line) {
  if (on_terminal()) {
    fmt::print(stderr, "\r\033[K{}", line);
  } else if (!line.empty()) {
    fmt::print(stderr, "{}\n", line);
  }
}

Collector::Collector(const RunContext& context, const Demand& demand, const Testbed& testbed,
                     std::span<const uint32_t> workers)
    : context_(context), demand_(demand), testbed_(testbed), workers_(workers) {
  results_.phases.resize(context.workload.phases.size());
  results_.seconds.reserve(demand.seconds());
  results_.reserve = context.options.reserve;
}

void Collector::advance(Duration time, size_t faults_standing) {
  if (time > 0s) count_reserves(time);
  if (time < due_) return;
  if (!cpu_) cpu_ = context_.processes.cpu_nanoseconds();
  while (phases_ended_ < results_.phases.size() && time >= demand_.start_of(phases_ended_ + 1)) {
    end_phase(phases_ended_++);
  }
  const Second second = demand_.second_at(time);
  results_.held.resize(time >= demand_.end() ? demand_.seconds() + 1 : second.index + 1, held());
  while (results_.seconds.size() + Board::kSecondsOpen + 1 < second.index) take_second();
  if (time >= sample_due_) take_sample(time);
  if (time >= demand_.end()) {
    due_ = Duration::max();
    return;
  }
  if (time - shown_at_ > (on_terminal() ? 500ms : 4500ms)) show_progress(time, faults_standing);
  due_ = demand_.end_of(second);
}

Results Collector::finish() {
  while (results_.seconds.size() < demand_.seconds()) take_second();
  const Workload& workload = context_.workload;
  for (size_t first = 0; first < workers_.size(); first += workload.workers_per_host) {
    Histogram whole_run;
    for (size_t phase = 0; phase < workload.phases.size(); ++phase) {
      PhaseResult host{.kinds = std::vector<KindTally>(workload.kinds.size())};
      Histogram claims;
      for (const uint32_t worker : workers_.subspan(first, workload.workers_per_host)) {
        host.tally += context_.board.phase(worker, phase);
        for (size_t kind = 0; kind < host.kinds.size(); ++kind) {
          host.kinds[kind] += context_.board.kind(worker, phase, kind);
        }
      }
      for (const KindTally& kind : host.kinds) claims += kind.claim;
      host.worst_host_p99_us = claims.quantile_us(0.99);
      host.good_bytes_by_host.resize(workload.hosts);
      host.good_bytes_by_host[raw(workload.head_of(workers_[first]))] = host.tally.counts[Total::kGoodBytes];
      host.worst_host_missed_share = missed_share(host.tally.counts);
      host.hosts = {{workload.head_of(workers_[first]), host.tally.counts[Total::kOps],
                     claims.quantile_us(0.5), claims.quantile_us(0.99), host.tally.written.quantile_us(0.5),
                     host.tally.written.quantile_us(0.99)}};
      results_.phases[phase] += host;
      whole_run += claims;
    }
    results_.worst_host_p99_us = std::max(results_.worst_host_p99_us, whole_run.quantile_us(0.99));
  }
  for (const uint32_t worker : workers_) results_.checks += context_.board.seat(worker).checks;
  return std::move(results_);
}

void Collector::count_reserves(Duration time) {
  BlockCount blocks = 0;
  for (const uint32_t worker : workers_) blocks += context_.board.seat(worker).reserved;
  context_.board.run_state().reserved = blocks;
  results_.most_reserved = std::max(results_.most_reserved, blocks);
  const Duration since = std::exchange(reserves_counted_at_, time);
  results_.phases[demand_.second_at(since).phase].reserved_block_seconds +=
      static_cast<double>(blocks) * in_seconds(time - since);
}

void Collector::end_phase(size_t phase) {
  PhaseResult& result = results_.phases[phase];
  result.held_at_end = held();
  result.held_by_host.resize(context_.workload.hosts);
  for (const Life& life : context_.ledger.lives()) {
    if (life.stands()) result.held_by_host[raw(life.name.head)] += life.held;
  }
  const Usage cpu = context_.processes.cpu_nanoseconds();
  std::ranges::transform(cpu.values, cpu_.value_or(cpu).values, result.cpu_nanoseconds.values.begin(),
                         std::minus());
  cpu_ = cpu;
}

void Collector::take_second() {
  const auto index = static_cast<uint32_t>(results_.seconds.size());
  results_.seconds.push_back(sum_of_second(index));
  for (const uint32_t worker : workers_) context_.board.second(worker, index) = {};
}

void Collector::take_sample(Duration time) {
  results_.samples.push_back({in_seconds(time), context_.processes.private_bytes()});
  testbed_.measure(results_.samples.back());
  for (const uint32_t worker : workers_) {
    results_.samples.back().buffer_bytes += context_.board.seat(worker).buffer_bytes;
  }
  sample_due_ += std::max<Duration>(5s, demand_.end() / kMostSamples);
}

void Collector::show_progress(Duration time, size_t faults_standing) {
  uint64_t ops = 0;
  for (const uint32_t worker : workers_) {
    for (size_t phase = 0; phase < results_.phases.size(); ++phase) {
      ops += context_.board.phase(worker, phase).counts[Total::kOps];
    }
  }
  const Second second = demand_.second_at(time);
  show_status(fmt::format("{:.0f}/{:.0f} s  {}  {:.0f} ops/s  claim p99 {:.0f} us  {:.1f}% held{}",
                          in_seconds(time), in_seconds(demand_.end()),
                          context_.workload.phases[second.phase].name,
                          static_cast<double>(ops - ops_shown_) / in_seconds(time - shown_at_),
                          sum_of_second(std::max(second.index, 1U) - 1).quantile_us(0.99),
                          100.0 * static_cast<double>(held()) / static_cast<double>(context_.workload.blocks),
                          faults_standing > 0 ? fmt::format("  {} down", faults_standing) : ""));
  ops_shown_ = ops;
  shown_at_ = time;
}

Histogram Collector::sum_of_second(uint32_t index) const {
  Histogram sum;
  for (const uint32_t worker : workers_) sum += context_.board.second(worker, index);
  return sum;
}

BlockCount Collector::held() const {
  BlockCount blocks = 0;
  for (const Life& life : context_.ledger.lives()) blocks += life.stands() ? life.held.load() : 0;
  return blocks;
}

}  // namespace tenure::bench
