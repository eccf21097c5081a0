#include "client/library/grant_reader.h"

#include "client/library/engine.h"

namespace tenure::library {
namespace {

constexpr Duration kReadingLasts = 50ms;

}  // namespace

bool GrantReader::update(const Worker& worker, Grant& grant) {
  const Grant latest = worker.engine_->with_core([](const worker::WorkerCore& core) {
    const worker::Router& router = core.router();
    Grant copy = router.grant();
    for (size_t device = 0; device < router.devices(); ++device) {
      if (router.tenancy(device))
        copy.devices[device].credential = router.tenancy(device)->session.claims().credential();
    }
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
    const std::optional<worker::Survey::Quota> quota = survey.quota(since);
    devices.host_may_hold = devices.all_read && (!quota || quota->blocks > 0);
    if (quota && quota->left > 0) devices.quota_left = quota->left;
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

void GrantReader::accept_only_in(const Worker& worker, const std::set<uint64_t>& eras) {
  worker.engine_->with_core([&eras](worker::WorkerCore& core) { core.extents().accept_only_in(eras); });
}

void GrantReader::favour(const Worker& worker, std::optional<uint64_t> era) {
  worker.engine_->with_core([era](worker::WorkerCore& core) {
    std::optional<size_t> favourite;
    for (const size_t device : worker::members(core.router().live())) {
      if (core.router().tenancy(device)->session.era() == era) favourite = device;
    }
    core.room().favour(favourite);
  });
}

}  // namespace tenure::library
