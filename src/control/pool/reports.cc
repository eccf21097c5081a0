#include "control/pool/reports.h"

#include <nlohmann/json.hpp>

#include "control/pool/within.h"

namespace tenure::control {
namespace {

using Json = nlohmann::json;

DeviceReport parse_report(const Reply& reply) {
  if (!reply.ok()) return {};
  const auto duration = [](const Json& nanoseconds) { return Duration(nanoseconds.get<int64_t>()); };
  try {
    const Json json = Json::parse(text_of(reply.payload));
    DeviceReport report{json.at("version"), duration(json.at("uptime_ns")), json.at("problem")};
    if (const Json& at = json.at("memory_lost_at_ns"); !at.is_null()) {
      report.memory_lost_at = DeviceTime(duration(at));
    }
    for (const Json& notice : json.at("notices")) {
      report.notices.push_back({notice.at("role"), notice.at("index"), duration(notice.at("age_ns")),
                                notice.at("problem"), notice.value("config", uint64_t{0})});
    }
    report.roots = json.value("roots", report.roots);
    report.on_root_key = json.value("on_root_key", report.on_root_key);
    json.at("on_next_key").get_to(report.on_next_key);
    report.ended = json.value("ended", report.ended);
    report.traffic = json.value("traffic", report.traffic);
    return report;
  } catch (const Json::exception&) {
    return {};
  }
}

}  // namespace

Duration DeviceReport::managers_silence() const {
  Duration silence = uptime;
  for (const Notice& notice : notices) {
    if (notice.role == Role::kManager) silence = std::min(silence, notice.age);
  }
  return silence;
}

Task<DeviceReport> read_report(ServiceLinks& links, DeviceIndex device) {
  const ServiceRequest request{.call = ServiceCall::kReport};
  const Reply reply = co_await links.call(device, request);
  co_return parse_report(reply);
}

Task<std::vector<DeviceReport>> read_reports(ServiceLinks& links, Duration limit) {
  std::vector<Task<std::optional<DeviceReport>>> readings;
  while (readings.size() < links.size()) {
    readings.push_back(within(links.runtime(), limit, read_report(links, DeviceIndex{} + readings.size())));
  }
  std::vector<DeviceReport> reports;
  for (Task<std::optional<DeviceReport>>& reading : readings) {
    std::optional<DeviceReport> report = co_await reading;
    reports.push_back(std::move(report).value_or(DeviceReport()));
  }
  co_return reports;
}

LastHeard last_heard(std::span<const DeviceReport> reports, Role role, Head index) {
  const DeviceReport::Notice* newest = nullptr;
  Duration listened{};
  for (const DeviceReport& report : reports) {
    listened = std::max(listened, report.uptime);
    for (const DeviceReport::Notice& notice : report.notices) {
      if (notice.role != role || notice.index != index) continue;
      if (newest == nullptr || notice.age < newest->age) newest = &notice;
    }
  }
  if (newest != nullptr && newest->age < kStalledAfter) return {newest->age, newest->problem, newest->config};
  if (newest != nullptr) return {newest->age};
  return {listened < kStalledAfter ? std::nullopt : std::optional(listened)};
}

}  // namespace tenure::control
