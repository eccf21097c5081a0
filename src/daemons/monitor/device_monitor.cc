// A device's metrics and probes. It reads itself as any client would, so the probes test its lanes.
#include "control/pool/operator.h"
#include "control/pool/reports.h"
#include "daemons/monitor/from_disk.h"
#include "daemons/monitor/metrics.h"
#include "daemons/monitor/monitor.h"
#include "daemons/monitor/web_server.h"
#include "device/log/reader.h"
#include "device/server/server.h"

namespace tenure::monitor {
namespace {

constexpr Duration kReadLimit = 3s;
constexpr Duration kRest = 100ms;
constexpr std::array kPurposes = {"claims", "bulk", "watch", "service"};

Duration retained_in(const cluster::Path& folder) try {
  return log::retained(folder);
} catch (const std::exception&) {
  return {};  // a log that cannot be read retains nothing
}

class DeviceSite {
 public:
  DeviceSite(net::Loop& loop, const cluster::Config& config, const Key& key, unsigned index,
             const server::Server& server)
      : config_(config.devices[index]),
        index_(static_cast<DeviceIndex>(index)),
        server_(server),
        sites_(index + 1, control::Site{server.endpoint(), 0, config_.blocks}),
        pool_(loop, sites_, key),
        services_(loop, control::operator_credential(key), sites_),
        retained_(loop, std::bind_front(retained_in, config_.log)) {}

  Task<Page> probe(bool must_admit) {
    const control::Heads heads = co_await pool_.heads(index_, kReadLimit);
    if (!heads.ok()) co_return error_page(kUnavailable, "the device does not answer itself; see its output");
    if (const Status why = obstacle_in(heads.header); must_admit && why != Status::kOk) {
      co_return error_page(kUnavailable, std::string(explain(why)));
    }
    if (must_admit) {
      const control::DeviceReport report = co_await control::read_report(services_, index_);
      if (!report.problem.empty()) co_return error_page(kUnavailable, report.problem);
    }
    co_return Page{"ok\n"};
  }

  Task<Page> scrape() {
    const control::Heads heads = co_await pool_.heads(index_, kReadLimit);
    control::ManagerPort& port = pool_.port(index_);
    const control::Loaded<Backing> backing =
        co_await control::read_region(port.reader, port.layout.backing, 1);
    const control::DeviceReport report = co_await control::read_report(services_, index_);
    const Duration retained = co_await retained_.latest();
    Metrics metrics("device");
    if (heads.ok()) add_memory(metrics, heads);
    if (backing.ok()) add_backing(metrics, backing.records[0]);
    if (!report.version.empty()) add_managers(metrics, report);
    add_traffic(metrics, server_.counters());
    add_log(metrics, retained);
    co_return metrics.page();
  }

 private:
  Labels labels(Labels more = {}) const {
    more.push_back({"device", std::to_string(raw(index_))});
    return more;
  }

  void add_memory(Metrics& metrics, const control::Heads& heads) const {
    metrics.gauge({"device_size_blocks", "The device's free and held blocks."}, labels(),
                  heads.total(config_.blocks));
    metrics.gauge({"device_free_blocks", "The device's free blocks."}, labels(), heads.header.free);
    metrics.counter({"device_rejections_total", "Requests and CASes that the guard refused."}, labels(),
                    heads.header.rejections);
  }

  void add_backing(Metrics& metrics, const Backing& backing) const {
    metrics.gauge({"device_backing_used_bytes", "Memory behind what the present owners have written."},
                  labels(), backing.used);
    metrics.gauge({"device_backing_resident_bytes", "That, and what is kept ready for the next stores."},
                  labels(), backing.resident);
    metrics.gauge({"device_backing_budget_bytes", "The most backing memory that the device can use."},
                  labels(), backing.budget);
  }

  void add_managers(Metrics& metrics, const control::DeviceReport& report) const {
    metrics.gauge({"device_managers_silent_seconds", "How long ago the device last heard from any manager."},
                  labels(), in_seconds(report.managers_silence()));
  }

  void add_traffic(Metrics& metrics, const server::ServerCounters& counters) const {
    for (Op op = Op::kLoad; op <= kLastOp; op = op + 1) {
      if (!is_request(op)) continue;
      metrics.counter({"device_requests_total", "Requests served. A batch of CASes is one."},
                      labels({{"op", std::string(name_of(op))}}), counters.requests[raw(op)]);
    }
    for (size_t purpose = 0; purpose < kPurposes.size(); ++purpose) {
      metrics.gauge({"device_connections", "Open connections."}, labels({{"purpose", kPurposes[purpose]}}),
                    counters.connections[purpose]);
    }
    metrics.counter({"device_failed_handshakes_total", "Connections that proved no key."}, labels(),
                    counters.failed_handshakes);
    metrics.counter({"device_malformed_frames_total", "Connections closed for a malformed frame."}, labels(),
                    counters.malformed_frames);
    metrics.counter({"device_evictions_total", "Connections closed to keep within the limits."}, labels(),
                    counters.evictions);
    metrics.gauge({"device_buffer_bytes", "Memory lent for large requests and replies."}, labels(),
                  counters.buffer_bytes);
  }

  void add_log(Metrics& metrics, Duration retained) const {
    metrics.gauge({"device_log_retained_seconds", "How far back the log has every access."}, labels(),
                  retained / 1.0s);
  }

  const cluster::DeviceConfig config_;
  const DeviceIndex index_;
  const server::Server& server_;
  const std::vector<control::Site> sites_;  // only the last, this device, is ever called
  control::Operator pool_;
  control::ServiceLinks services_;
  FromDisk<Duration> retained_;
};

}  // namespace

Monitor monitor_device(const cluster::Config& config, unsigned index, const server::Server& server) {
  const std::string& address = config.devices[index].http;
  if (address.empty()) return nullptr;
  const Key key = managers_key(config.root_key());
  return std::make_shared<WebServer>(address, [&config, &server, key, index](net::Loop& loop) {
    const auto site = std::make_shared<DeviceSite>(loop, config, key, index, server);
    return Routes{{"/metrics", {[site] { return site->scrape(); }, kRest}},
                  {"/healthz", {[site] { return site->probe(false); }, kRest}},
                  {"/readyz", {[site] { return site->probe(true); }, kRest}}};
  });
}

}  // namespace tenure::monitor
