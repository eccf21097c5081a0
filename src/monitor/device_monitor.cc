// A device's metrics and probes. It reads itself as any client would, so the probes test its lanes.
#include "control/operator.h"
#include "log/reader.h"
#include "monitor/metrics.h"
#include "monitor/monitor.h"
#include "monitor/web_server.h"
#include "server/server.h"

namespace tenure::monitor {
namespace {

constexpr Duration kReadLimit = 3s;
constexpr Duration kRest = 100ms;
constexpr std::array kPurposes = {"claims", "bulk", "watch"};

class DeviceSite {
 public:
  DeviceSite(net::Loop& loop, const cluster::Config& config, const Key& key, unsigned index,
             const server::Server& server)
      : config_(config.devices[index]),
        index_(static_cast<DeviceIndex>(index)),
        server_(server),
        pool_(loop, std::vector(index + 1, control::Site{server.endpoint(), 0, config_.blocks}), key) {}

  Task<Page> probe(bool must_admit) {
    const control::Heads heads = co_await pool_.heads(index_, kReadLimit);
    if (!heads.ok()) co_return error_page(kUnavailable, "the device does not answer itself; see its output");
    if (must_admit && heads.header.admitting == 0) {
      co_return error_page(kUnavailable, std::string(explain(Status::kNotReady)));
    }
    co_return Page{"ok\n"};
  }

  Task<Page> scrape() {
    const control::Heads heads = co_await pool_.heads(index_, kReadLimit);
    Metrics metrics("device");
    if (heads.ok()) add_memory(metrics, heads);
    add_traffic(metrics, server_.counters());
    add_log(metrics);
    co_return metrics.page();
  }

 private:
  Labels labels(Labels more = {}) const {
    more.push_back({"device", std::to_string(raw(index_))});
    return more;
  }

  void add_memory(Metrics& metrics, const control::Heads& heads) const {
    metrics.gauge({"device_size_blocks", "The device's blocks."}, labels(), config_.blocks);
    metrics.gauge({"device_free_blocks", "The device's free blocks."}, labels(), heads.header.free);
    metrics.counter({"device_rejections_total", "Requests and CASes that the guard refused."}, labels(),
                    heads.header.rejections);
  }

  void add_traffic(Metrics& metrics, const server::Counters& counters) const {
    for (Op op = Op::kLoad; op <= Op::kRing; op = op + 1) {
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
  }

  void add_log(Metrics& metrics) const {
    Duration retained{};
    try {
      retained = log::retained(config_.log);
    } catch (const std::exception&) {  // a log that cannot be read retains nothing
    }
    metrics.gauge({"device_log_retained_seconds", "How far back the log has every access."}, labels(),
                  retained / 1.0s);
  }

  const cluster::DeviceConfig config_;
  const DeviceIndex index_;
  const server::Server& server_;
  control::Operator pool_;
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
