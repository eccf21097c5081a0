#include "bench/report.h"

#include <cmath>

#include "bench/demand.h"
#include "bench/job.h"
#include "core/protocol/wire.h"

namespace tenure::bench {
namespace {

constexpr int kReportVersion = 1;
constexpr Duration kInTime = 100ms;

double rounded(double value) { return std::round(value * 1e3) / 1e3; }

double ratio(uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

Json percentiles(const Histogram& latencies) {
  return {{"p50", rounded(latencies.quantile_us(0.5))},
          {"p99", rounded(latencies.quantile_us(0.99))},
          {"p999", rounded(latencies.quantile_us(0.999))},
          {"max", ratio(latencies.max_ns, 1000)}};
}

Json by_user(const Usage& usage, uint64_t unit) {
  Json json;
  size_t user = 0;
  for (const char* name : {"devices", "managers", "agents", "workers", "bench"}) {
    json[name] = rounded(ratio(usage.values.at(user++), unit));
  }
  return json;
}

Json kinds_of(const Workload& workload, const PhaseResult& phase, bool room_judged) {
  Json kinds;
  for (size_t index = 0; index < phase.kinds.size(); ++index) {
    const Counts<Claims>& counts = phase.kinds[index].counts;
    kinds[workload.kinds[index].name] = {
        {"asked", counts[Claims::kAsked]},
        {"granted", counts[Claims::kGranted]},
        {"refused", counts[Claims::kRefused]},
        {"refused_with_room", room_judged ? Json(counts[Claims::kRefusedWithRoom]) : Json()},
        {"claim_us", percentiles(phase.kinds[index].claim)}};
  }
  return kinds;
}

Json written_by_kind(const Workload& workload, const PhaseResult& phase) {
  Json kinds;
  for (size_t index = 0; index < phase.kinds.size(); ++index) {
    kinds[workload.kinds[index].name] = percentiles(phase.kinds[index].written);
  }
  return kinds;
}

// The deepest fall of what workers held, from the start of the first of these seconds to the end of any.
double lost_share(const Results& results, uint32_t first, uint32_t end) {
  if (results.held.size() <= end) return 0;
  const auto held = std::span(results.held).subspan(first, end - first + 1);
  return ratio(held[0] - std::ranges::min(held), held[0]);
}

// Of the seconds from `first` until `end`.
Json figures(const Workload& workload, const Results& results, const PhaseResult& phase, double length,
             uint32_t first, uint32_t end) {
  const auto seconds = std::span(results.seconds).subspan(first, end - first);
  Histogram claims;
  Counts<Claims> answers;
  for (const KindTally& kind : phase.kinds) {
    claims += kind.claim;
    answers += kind.counts;
  }
  double worst_second = 0;
  for (const Histogram& second : seconds) worst_second = std::max(worst_second, second.quantile_us(0.99));
  uint64_t cpu = 0;
  for (const uint64_t nanoseconds : phase.cpu_nanoseconds.values) cpu += nanoseconds;
  const Counts<Total>& counts = phase.tally.counts;
  const auto per_second = [&](Total total) { return rounded(static_cast<double>(counts[total]) / length); };
  const auto per_op = [&](Total total) {
    return ratio(counts[total], counts[Total::kOps] + counts[Total::kApart]);
  };
  const double in_time = std::min(claims.share_within(kInTime), phase.tally.written.share_within(kInTime));
  return {{"ops_per_s", per_second(Total::kOps)},
          {"in_time_per_s", rounded(in_time * static_cast<double>(claims.count()) / length)},
          {"blocks_per_s", per_second(Total::kBlocks)},
          {"claim_us", percentiles(claims)},
          {"claim_from_send_us", percentiles(phase.tally.claim_from_send)},
          {"release_us", percentiles(phase.tally.release)},
          {"refusal_us", percentiles(phase.tally.refusal)},
          {"worst_second_claim_p99_us", rounded(worst_second)},
          {"worst_host_claim_p99_us", rounded(phase.worst_host_p99_us)},
          {"unanswered", counts[Total::kUnanswered]},
          {"round_trips_per_op", per_op(Total::kRequests)},
          {"cas_failed_share", ratio(counts[Total::kCasesFailed], counts[Total::kCases])},
          {"held_share_at_end", ratio(phase.held_at_end, workload.blocks)},
          {"cpu_seconds", rounded(ratio(cpu, 1'000'000'000))},
          {"at_once_share", ratio(counts[Total::kGrantsAtOnce], counts[Total::kScatteredGrants])},
          {"stock_share", phase.reserved_block_seconds / length / static_cast<double>(workload.blocks)},
          {"packets_per_op", per_op(Total::kPackets)},
          {"written_us", percentiles(phase.tally.written)},
          {"kinds", kinds_of(workload, phase, results.room_judged)},
          {"good_bytes_per_s", per_second(Total::kGoodBytes)},
          {"read_us", percentiles(phase.tally.read)},
          {"busy", counts[Total::kBusy]},
          {"failed_accesses", counts[Total::kFailedAccesses]},
          {"skipped_accesses", counts[Total::kSkippedAccesses]},
          {"busy_us", percentiles(phase.tally.busy)},
          {"written_us_by_kind", written_by_kind(workload, phase)},
          {"good_bytes_by_host", phase.good_bytes_by_host},
          {"worst_host_missed_share", phase.worst_host_missed_share},
          {"cpu_seconds_per_gb",
           rounded(ratio(cpu - phase.cpu_nanoseconds[User::kBench], counts[Total::kGoodBytes]))},
          {"refused_at_share", answers[Claims::kRefusedAtShare]},
          {"evictions_per_s", per_second(Total::kEvictions)},
          {"lost_share", lost_share(results, first, end)},
          {"device_cores", rounded(ratio(phase.cpu_nanoseconds.values[0], 1'000'000'000) / length)},
          {"refused_share", ratio(answers[Claims::kRefused], answers[Claims::kAsked])},
          {"held_blocks_by_host", phase.held_by_host},
          {"seconds", length},
          {"calls_apart", counts[Total::kApart]},
          {"streamed_bytes_per_s", per_second(Total::kStreamedBytes)},
          {"cpu_seconds_of", by_user(phase.cpu_nanoseconds, 1'000'000'000)}};
}

Json fences_of(const Results& results) {
  const auto in_ms = [](std::optional<Duration> time) {
    return time ? Json(rounded(in_seconds(*time) * 1e3)) : Json();
  };
  Json fences = Json::array();
  for (const HostFence& fence : results.fences) {
    fences.push_back({{"head", raw(fence.head)},
                      {"blocks", fence.blocks},
                      {"fault_to_fence_ms", in_ms(fence.fault_to_fence)},
                      {"fence_to_free_ms", in_ms(fence.fence_to_free)},
                      {"cause", name_of(fence.cause)},
                      {"healthy", fence.healthy},
                      {"overdue", fence.overdue}});
  }
  return fences;
}

Json checks_of(const Results& results) {
  return {{"double_holds", results.breaches.double_holds},
          {"fenced_writes", results.breaches.fenced_writes},
          {"claims_lost_unfenced", results.breaches.claims_taken},
          {"stamps_read", results.checks[Check::kStampsRead]},
          {"stamps_changed", results.checks[Check::kStampsChanged]},
          {"fresh_claims_read", results.checks[Check::kFreshRead]},
          {"fresh_claims_not_zero", results.checks[Check::kFreshNotZero]},
          {"late_writes", results.checks[Check::kLateWritesSent]},
          {"late_writes_rejected", results.checks[Check::kLateWritesRejected]}};
}

Json audit_of(const std::optional<AuditResult>& audit) {
  if (!audit) return {};
  return {{"records", audit->records},
          {"rejections", audit->rejections},
          {"violations", audit->violations},
          {"whole", audit->whole}};
}

Json samples_of(const Results& results) {
  Json samples = Json::array();
  for (const Sample& sample : results.samples) {
    samples.push_back({{"seconds", std::round(sample.seconds)},
                       {"private_mib", by_user(sample.private_bytes, 1 << 20)},
                       {"read_buffers_mib", rounded(ratio(sample.buffer_bytes, 1 << 20))},
                       {"pool_mib", rounded(ratio(sample.pool_bytes, 1 << 20))},
                       {"disk_mib", rounded(ratio(sample.disk_bytes, 1 << 20))}});
  }
  return samples;
}

}  // namespace

Json make_report(const Workload& workload, const Results& results) {
  const Demand demand(workload);
  Json phases;
  PhaseResult total;
  for (size_t index = 0; index < results.phases.size(); ++index) {
    const Phase& phase = workload.phases[index];
    phases[phase.name] = figures(workload, results, results.phases[index], phase.seconds,
                                 demand.first_second_of(index), demand.first_second_of(index + 1));
    phases[phase.name]["hosts"] = nlohmann::json(results.phases[index].hosts);
    total += results.phases[index];
  }
  total.held_at_end = results.phases.back().held_at_end;
  total.held_by_host = results.phases.back().held_by_host;
  total.worst_host_p99_us = results.worst_host_p99_us;
  Json by_second = Json::array();
  for (const Histogram& second : results.seconds) by_second.push_back(rounded(second.quantile_us(0.99)));
  Json held = Json::array();
  for (const BlockCount blocks : results.held) held.push_back(ratio(blocks, workload.blocks));

  Json report = {{"version", kReportVersion},
                 {"total", figures(workload, results, total, workload.seconds(), 0, demand.seconds())},
                 {"phases", phases},
                 {"violations", results.violations()},
                 {"leaked_blocks", results.leaked_blocks},
                 {"healthy_hosts_fenced", results.healthy_hosts_fenced()},
                 {"fences", fences_of(results)},
                 {"workload", workload.name},
                 {"promises_held", results.promises_held()},
                 {"problems", results.problems},
                 {"checks", checks_of(results)},
                 {"audit", audit_of(results.audit)},
                 {"claim_p99_us_by_second", by_second},
                 {"held_share_by_second", held},
                 {"resources", samples_of(results)}};
  if (results.reserve > 0) {
    report["reserves"] = {{"most", results.reserve == kAutoReserve ? Json("auto") : Json(results.reserve)},
                          {"mean_share", report["total"]["stock_share"]},
                          {"peak_share", ratio(results.most_reserved, workload.blocks)}};
  }
  return report;
}

}  // namespace tenure::bench
