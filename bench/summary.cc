// The report, for people.
#include <fmt/core.h>

#include "bench/report.h"

namespace tenure::bench {
namespace {

constexpr auto kRow = "{:<14} {:>11} {:>10} {:>12} {:>12} {:>9} {:>11} {:>12}\n";

double number(const Json& value) { return value.is_number() ? value.get<double>() : 0; }

std::string duration(double us) {
  if (us < 1e4) return fmt::format("{:.{}f} us", us, us < 100 ? 1 : 0);
  return us < 1e6 ? fmt::format("{:.1f} ms", us / 1e3) : fmt::format("{:.2f} s", us / 1e6);
}

std::string percent(const Json& share) { return fmt::format("{:.2f}%", 100 * number(share)); }

std::string cores(const Json& cpu_seconds, const Json& phase) {
  return fmt::format("{:.2f}", number(cpu_seconds) / number(phase["seconds"]));
}

// A quick claim can hide slow releases, refusals or busy cores, so they stand side by side.
std::string main_row(const std::string& name, const Json& phase) {
  return fmt::format(kRow, name, fmt::format("{:.0f}", number(phase["ops_per_s"])),
                     duration(phase["claim_us"]["p50"]), duration(phase["claim_us"]["p99"]),
                     duration(phase["release_us"]["p99"]), percent(phase["refused_share"]),
                     percent(phase["held_share_at_end"]), cores(phase["cpu_seconds"], phase));
}

std::string detail_row(const std::string& name, const Json& phase) {
  return fmt::format(kRow, name, duration(phase["claim_us"]["p999"]), duration(phase["claim_us"]["max"]),
                     duration(phase["worst_second_claim_p99_us"]), duration(phase["refusal_us"]["p99"]),
                     fmt::format("{:.3f}", number(phase["round_trips_per_op"])),
                     percent(phase["cas_failed_share"]), cores(phase["cpu_seconds_of"]["devices"], phase));
}

std::string insert_row(const std::string& name, const Json& phase) {
  return fmt::format(kRow, name, percent(phase["at_once_share"]), percent(phase["stock_share"]),
                     duration(phase["written_us"]["p50"]), duration(phase["written_us"]["p99"]),
                     percent(phase["lost_share"]), fmt::format("{:.3f}", number(phase["packets_per_op"])),
                     fmt::format("{:.0f}", number(phase["evictions_per_s"])));
}

std::string bytes_row(const std::string& name, const Json& phase) {
  return fmt::format(kRow, name, fmt::format("{:.2f}", number(phase["good_bytes_per_s"]) / 1e9),
                     fmt::format("{:.2f}", number(phase["cpu_seconds_per_gb"])),
                     duration(phase["read_us"]["p99"]), duration(phase["busy_us"]["p99"]),
                     phase["busy"].dump(), phase["failed_accesses"].dump(), phase["skipped_accesses"].dump());
}

bool tells_of_accesses(const Json& total) {
  return std::ranges::any_of(std::array{"good_bytes_per_s", "busy", "failed_accesses", "skipped_accesses"},
                             [&](const char* key) { return number(total[key]) > 0; });
}

std::string rows(const Json& report, std::string (*row)(const std::string&, const Json&)) {
  std::string text;
  for (const auto& [name, phase] : report["phases"].items()) text += row(name, phase);
  if (report["phases"].size() > 1) text += row("total", report["total"]);
  return text + '\n';
}

std::string calls(const Json& total) {
  std::string text;
  for (const auto& [name, kind] : total["kinds"].items()) {
    text += fmt::format("claims of {}: {} asked, {} granted, {} refused", name, kind["asked"].dump(),
                        kind["granted"].dump(), kind["refused"].dump());
    if (number(kind["refused_with_room"]) > 0) {
      text += fmt::format(" ({} with room)", kind["refused_with_room"].dump());
    }
    text += fmt::format("; p99 {}\n", duration(kind["claim_us"]["p99"]));
  }
  if (number(total["refused_at_share"]) > 0) {
    text += fmt::format("refused at a share, with every claim being read or written: {}\n",
                        total["refused_at_share"].dump());
  }
  text += fmt::format("calls: {} unanswered, {} counted apart; claim p50 from send {}\n",
                      total["unanswered"].dump(), total["calls_apart"].dump(),
                      duration(total["claim_from_send_us"]["p50"]));
  return text;
}

std::string streams(const Json& phases) {
  std::string text;
  for (const auto& [name, phase] : phases.items()) {
    const double rate = number(phase["streamed_bytes_per_s"]);
    if (rate > 0) text += fmt::format("whole blocks written in {}: {:.2f} GiB/s\n", name, rate / (1 << 30));
  }
  return text;
}

std::string fences(const Json& all) {
  if (all.empty()) return "";
  std::string text;
  double blocks = 0;
  double to_fence = 0;
  double to_free = 0;
  for (const Json& fence : all) {
    blocks += number(fence["blocks"]);
    to_fence = std::max(to_fence, number(fence["fault_to_fence_ms"]));
    to_free = std::max(to_free, number(fence["fence_to_free_ms"]));
    if (fence["healthy"] == true) {
      text += fmt::format("BROKEN: host {} was fenced for {} with no fault on it\n", fence["head"].dump(),
                          fence["cause"].dump());
    }
    if (fence["overdue"] == true) {
      text += fmt::format("BROKEN: host {}'s blocks were not free within 10 s of its fence\n",
                          fence["head"].dump());
    }
  }
  // A merged report does not know when the faults were.
  const std::string detection = to_fence > 0 ? duration(to_fence * 1e3) + " from fault to fence, and " : "";
  return fmt::format("fences: {}, of {:.0f} blocks; at worst {}{} from fence to free\n{}", all.size(), blocks,
                     detection, duration(to_free * 1e3), text);
}

std::string checks(const Json& report) {
  const Json& counts = report["checks"];
  std::string text = fmt::format("checked: {} stamps, {} fresh claims, {} late writes ({} rejected)\n",
                                 counts["stamps_read"].dump(), counts["fresh_claims_read"].dump(),
                                 counts["late_writes"].dump(), counts["late_writes_rejected"].dump());
  if (const Json& audit = report["audit"]; !audit.is_null()) {
    text += fmt::format("audited: {} records, {} of them rejections{}\n", audit["records"].dump(),
                        audit["rejections"].dump(), audit["whole"] == true ? "" : "; NOT the whole log");
  }
  for (const auto& [key, meaning] : {std::pair{"double_holds", "blocks had two holders at once"},
                                     {"fenced_writes", "fenced workers could still write"},
                                     {"claims_lost_unfenced", "workers lost their claims with no fence"},
                                     {"stamps_changed", "stamps changed"},
                                     {"fresh_claims_not_zero", "fresh claims did not read as zeros"}}) {
    if (counts[key] != 0) text += fmt::format("BROKEN: {} {}\n", counts[key].dump(), meaning);
  }
  for (const Json& problem : report["problems"]) {
    text += fmt::format("BROKEN: {}\n", problem.get<std::string>());
  }
  return text;
}

// The peaks of the run's two halves show whether anything grows.
std::string resources(const Json& samples) {
  if (samples.size() < 2) return "";
  std::string text = "peak MiB, first half and second:";
  for (const auto& [name, path] : {std::pair{"devices", "/private_mib/devices"},
                                   {"managers", "/private_mib/managers"},
                                   {"agents", "/private_mib/agents"},
                                   {"workers", "/private_mib/workers"},
                                   {"their read buffers", "/read_buffers_mib"},
                                   {"pool", "/pool_mib"},
                                   {"disk", "/disk_mib"}}) {
    std::array<double, 2> peaks{};
    for (size_t index = 0; index < samples.size(); ++index) {
      double& peak = peaks.at(2 * index / samples.size());
      peak = std::max(peak, number(samples[index][Json::json_pointer(path)]));
    }
    if (peaks[0] + peaks[1] > 0) text += fmt::format(" {} {:.0f}, {:.0f};", name, peaks[0], peaks[1]);
  }
  text.back() = '\n';
  return text;
}

}  // namespace

std::string summarize(const Json& report) {
  std::string text = fmt::format(kRow, "phase", "ops/s", "claim p50", "claim p99", "release p99", "refused",
                                 "held", "cores") +
                     rows(report, main_row);
  text += fmt::format(kRow, "phase", "claim p99.9", "max", "worst second", "refusal p99", "trips/op",
                      "CAS failed", "device cores") +
          rows(report, detail_row);
  text += fmt::format(kRow, "phase", "at once", "reserved", "written p50", "written p99", "lost",
                      "packets/op", "evictions/s") +
          rows(report, insert_row);
  if (tells_of_accesses(report["total"])) {
    text += fmt::format(kRow, "phase", "good GB/s", "CPU s/GB", "read p99", "busy p99", "busy", "failed",
                        "skipped") +
            rows(report, bytes_row);
  }
  if (report.contains("reserves")) {
    text += fmt::format(
        "These are takes from reserves, with releases in the background. The reserves held {} of the pool on "
        "average, and {} at most\n",
        percent(report["reserves"]["mean_share"]), percent(report["reserves"]["peak_share"]));
  }
  text += calls(report["total"]) + streams(report["phases"]) + resources(report["resources"]) +
          fences(report["fences"]) + checks(report);
  return text + fmt::format("{}: {} violations, {} leaked blocks, {} healthy hosts fenced\n",
                            report["promises_held"] == true ? "Every promise held" : "FAILED",
                            report["violations"].dump(), report["leaked_blocks"].dump(),
                            report["healthy_hosts_fenced"].dump());
}

}  // namespace tenure::bench
