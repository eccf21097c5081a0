// A manager's metrics, probes and live page. All but its history is read over connections of their own.
#include <fmt/core.h>

#include "control/pool/summary.h"
#include "core/config/config_file.h"
#include "daemons/manager/manager.h"
#include "daemons/monitor/from_disk.h"
#include "daemons/monitor/mirror.h"
#include "daemons/monitor/monitor.h"
#include "daemons/monitor/namespaces.h"
#include "daemons/monitor/periodic_check.h"
#include "daemons/monitor/picture.h"
#include "daemons/monitor/removed_devices.h"
#include "page.h"

namespace tenure::monitor {
namespace {

constexpr Duration kMirrorPeriod = 100ms;  // that of the manager's polls
constexpr Duration kStatusLimit = 2s;
constexpr Duration kListingLimit = 300ms;  // after which a scrape gets the namespaces' last figures
constexpr Duration kRest = 200ms;
// Following smaller changes of a clock's offset would only make events swap places.
constexpr Duration kClockNoise = 500ms;

struct Folder {
  std::string text;
  cluster::Config config;
  ManagersKey key;
};

// Null if it is unusable, as while a file is half copied.
std::shared_ptr<const Folder> read_folder(const cluster::Path& dir) try {
  const std::string text = read_file(dir / cluster::kConfigFile);
  const cluster::Config config = cluster::parse_config(dir, text);
  return std::make_shared<Folder>(Folder{text, config, config.managers_key()});
} catch (const std::exception&) {
  return nullptr;
}

class ManagerSite {
 public:
  ManagerSite(net::Loop& loop, const cluster::Config& config, const ManagersKey& key,
              const Mirror<History>& history)
      : history_(history),
        folder_(loop, std::bind_front(read_folder, config.dir)),
        view_(std::make_shared<control::PoolView>(loop, config, key)) {}

  Task<Page> scrape() {
    Picture picture = co_await look();
    picture.findings = leak_check_.latest(view_->config, view_->key);
    auto listing = namespaces_.latest(view_, picture.status, kListingLimit);
    picture.namespaces = co_await listing;
    co_return to_metrics(picture);
  }

  Task<Page> page_data() {
    Picture picture = co_await look();
    picture.totals = totals_.latest(view_, picture.status);
    auto listing = namespaces_.latest(view_, picture.status, 0s);
    picture.namespaces = co_await listing;
    co_return to_page_data(picture);
  }

 private:
  Task<Picture> look() {
    const std::shared_ptr<const Folder> folder = co_await folder_.latest();
    if (folder && (folder->text != text_ || folder->key != view_->key)) {
      view_ = std::make_shared<control::PoolView>(view_->pool.runtime(), folder->config, folder->key);
      text_ = folder->text;
    }
    const std::shared_ptr<control::PoolView> view = view_;
    const DeviceTime began = std::chrono::system_clock::now();
    const Instant deadline = view->pool.runtime().now() + kStatusLimit;
    Picture picture;
    view->pool.forgo_overtime();
    picture.status = co_await control::read_summary(*view, kStatusLimit);
    // A manager's own file need not have the latest members.
    for (control::HostSummary& host : picture.status.hosts) host.file_differs = false;
    std::vector<control::Heads> heads;
    for (const control::DeviceStatus& device : picture.status.pool.devices) {
      heads.push_back(device.heads);
    }
    picture.now = began;
    clock_offsets_.resize(heads.size());
    for (size_t device = 0; device < heads.size(); ++device) {
      const Duration offset = began - heads[device].now;
      if (heads[device].ok() && abs(offset - clock_offsets_[device]) > kClockNoise)
        clock_offsets_[device] = offset;
    }
    picture.clock_offsets = clock_offsets_;
    auto surveying = mapper_.latest(view, std::move(heads), deadline);
    picture.survey = co_await surveying;
    picture.history = history_.get();
    co_return picture;
  }

  const Mirror<History>& history_;
  FromDisk<std::shared_ptr<const Folder>> folder_;
  std::string text_;  // from which the view was made
  std::shared_ptr<control::PoolView> view_;
  PoolMapper mapper_;
  TotalsPoll totals_;
  NamespacePoll namespaces_;
  std::vector<Duration> clock_offsets_;  // kept for the devices that do not answer
  PeriodicLeakCheck leak_check_;
};

// Nothing here needs another manager, or managers that are started in turn would wait for each other.
std::string obstacle(const History& history) {
  for (size_t index = 0; index < history.devices.size(); ++index) {
    const Status status = history.devices[index].status;
    if (status != Status::kOk && status != Status::kRemoved)
      return fmt::format("device {}: {}", index, explain(status));
  }
  return history.problem;
}

Route file(const char* text, const std::string& type) {
  return instant([text, type] { return Page{text, type + "; charset=utf-8"}; });
}

class ManagerMonitor {
 public:
  ManagerMonitor(net::Loop& loop, const cluster::Config& config, unsigned index,
                 const manager::Manager& manager, std::function<std::string()> problem)
      : removed_(loop, config.managers[index].state),
        history_(loop, kMirrorPeriod,
                 [this, &manager, problem = std::move(problem)](History& history) {
                   history.observe(manager.polls(), manager.policy());
                   removed_.exchange(history);
                   history.problem = problem();
                 }),
        server_(config.managers[index].http, [this, &config, key = config.managers_key()](net::Loop& web) {
          const auto site = std::make_shared<ManagerSite>(web, config, key, history_);
          return history_.with_probes({{"/metrics", {[site] { return site->scrape(); }, kRest}},
                                       {"/page.json", {[site] { return site->page_data(); }, kRest}},
                                       {"/", file(kPageHtml, "text/html")},
                                       {"/page.css", file(kPageCss, "text/css")},
                                       {"/page.js", file(kPageJs, "text/javascript")}},
                                      obstacle);
        }) {}

 private:
  RemovedDevices removed_;
  Mirror<History> history_;
  WebServer server_;
};

}  // namespace

Monitor monitor_manager(net::Loop& loop, const cluster::Config& config, unsigned index,
                        const manager::Manager& manager, std::function<std::string()> problem) {
  if (config.managers[index].http.empty()) return nullptr;
  return std::make_shared<ManagerMonitor>(loop, config, index, manager, std::move(problem));
}

}  // namespace tenure::monitor
