#include "client/library/grant_reader.h"

#include "client/library/engine.h"

namespace tenure::library {
namespace {

constexpr Duration kReadingLasts = 50ms;

std::optional<size_t> device_of(const worker::Router& router, std::optional<uint64_t> era) {
  for (const size_t device : worker::members(router.live())) {
    if (router.tenancy(device)->session.era() == era) return device;
  }
  return std::nullopt;
}

}  // namespace

bool GrantReader::update(const Worker& worker, Grant& grant) {
  const Grant latest = worker.engine_->with_core([](const worker::WorkerCore& core) {
    const worker::Router& router = core.router();
    Grant copy = router.grant();
    for (size_t device = 0; device < router.devices(); ++device) {
      if (router.tenancy(device))
        copy.devices[device].credential = router.tenancy(device)->session.claims().credential();
    }
    copy.devices.resize(router.listed_devices());
    return copy;
  });
  return std::exchange(grant, latest) != latest;
}

GrantReader::Devices GrantReader::survey(const Worker& worker, Instant since) {
  Devices devices;
  worker.engine_->prompt([&](worker::WorkerCore& core) {
    const worker::Router& router = core.router();
    worker::Survey& survey = core.room().survey();
    devices.all_up = router.answering() == router.serving();
    devices.all_read = survey.has_read(router.serving(), since);
    devices.lacks_one = survey.lacks_a_device();
    const std::optional<worker::Survey::Quota> quota = survey.quota(since);
    devices.host_may_hold = devices.all_read && (!quota || quota->blocks > 0);
    if (quota) devices.quota_left = std::max<int64_t>(quota->left, 0);
    devices.is_above_quota = quota && quota->left < 0;
    devices.quota_is_stuck = quota && !quota->movable && router.serving().count() > 1;
    if (router.answering().any() && survey.has_read(router.answering(), since)) {
      const std::optional<worker::Survey::Quota> shown = survey.quota(router.answering(), since);
      devices.host_is_drained = shown && shown->blocks == 0;
    }
    for (const size_t device : worker::members(router.live())) {
      if (survey.has_read(worker::DeviceSet().set(device), since))
        devices.drains[router.tenancy(device)->session.era()] = survey.draining()[device];
    }
    survey.refresh(router.serving(), std::max(since, router.runtime().now() - kReadingLasts));
  });
  return devices;
}

GrantReader::Devices GrantReader::await_survey(const Worker& worker, Duration patience) {
  Devices devices;
  poll_until(patience, 50us, [&, since = Instant::clock::now()] {
    devices = survey(worker, since);
    return devices.host_is_drained.has_value();
  });
  return devices;
}

bool GrantReader::await_device(const Worker& worker, uint64_t era, Duration patience) {
  std::map<uint64_t, bool> drains;
  poll_until(patience, 100us, [&, since = Instant::clock::now()] {
    drains = survey(worker, since).drains;
    bool is_late = false;
    worker.engine_->prompt([&](worker::WorkerCore& core) {
      const std::optional<size_t> device = device_of(core.router(), era);
      is_late = device && !core.router().prompt()[*device];
      if (device) core.router().tenancy(*device)->session.lateness().need();
    });
    return drains.contains(era) && !is_late;
  });
  return drains.contains(era) && !drains[era];
}

void GrantReader::set_modest(const Worker& worker, bool modest) {
  worker.engine_->with_core([modest](worker::WorkerCore& core) { core.room().demand().set_modest(modest); });
}

void GrantReader::set_need(const Worker& worker, std::optional<BlockCount> blocks) {
  worker.engine_->with_core([blocks](worker::WorkerCore& core) { core.room().demand().set_need(blocks); });
}

void GrantReader::report_drains(const Worker& worker, const DrainReport& report) {
  worker.engine_->prompt([&report](worker::WorkerCore& core) {
    for (const size_t device : worker::members(core.router().answering())) {
      worker::DeviceSession& session = core.router().tenancy(device)->session;
      const uint64_t slot = Layout::slot_index(session.identity().head, session.identity().slot);
      if (!session.claims().features().has(Feature::kDrainReports)) continue;
      std::ignore =
          session.claims().store(session.layout().labels.at(slot) + kDrainReportOffset, bytes_of(report));
    }
  });
}

void GrantReader::accept_only_in(const Worker& worker, const std::set<uint64_t>& eras) {
  worker.engine_->with_core([&eras](worker::WorkerCore& core) { core.extents().accept_only_in(eras); });
}

std::shared_ptr<agent::CountFile> GrantReader::count_file(const Worker& worker) {
  return worker.engine_->count_file();
}

void GrantReader::favour(const Worker& worker, std::optional<uint64_t> era) {
  worker.engine_->with_core(
      [era](worker::WorkerCore& core) { core.room().favour(device_of(core.router(), era)); });
}

}  // namespace tenure::library
