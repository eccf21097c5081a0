// A worker's tenancies over all the devices.
#pragma once

#include <bitset>

#include "client/worker/front/holding.h"

namespace tenure::worker {

using DeviceSet = std::bitset<kMaxDevices>;

struct Traffic {
  uint64_t requests = 0;
  CasCounts cases;
};

class Router {
 public:
  explicit Router(Runtime& runtime) : runtime_(runtime) {}

  // Begins a tenancy for each new credential, and ends the one before it.
  void update(const Grant& grant);
  // Ends every tenancy, and so every request.
  void end_all(FenceCause cause);

  const Grant& grant() const { return grant_; }
  size_t devices() const { return tenancies_.size(); }
  // The latest on that device, which may be lost. Null before the first, and once the device is removed.
  const std::shared_ptr<DeviceTenancy>& tenancy(size_t device) const { return tenancies_[device]; }
  bool is_live(size_t device) const { return tenancies_[device] && !tenancies_[device]->session.lost(); }
  bool is_removed(size_t device) const {
    return device < grant_.devices.size() && grant_.devices[device].removed;
  }
  bool answers(size_t device) const;
  DeviceSet answering() const;
  // Stricter, and may be a false alarm: so it only decides which device is tried first.
  bool is_prompt(size_t device) const {
    return answers(device) && !tenancies_[device]->session.claims().overdue();
  }

  Traffic traffic() const;

 private:
  void retire(std::shared_ptr<DeviceTenancy> tenancy, FenceCause cause);

  Runtime& runtime_;
  Grant grant_;
  std::vector<std::shared_ptr<DeviceTenancy>> tenancies_;
  // Kept until nothing else refers to them, so that none is destroyed from inside its own handler.
  std::vector<std::shared_ptr<DeviceTenancy>> retired_;
  Traffic past_;
};

}  // namespace tenure::worker
