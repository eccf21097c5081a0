// A manager: it fences hosts that fall silent, sweeps what is fenced, keeps the policy, and shares
// out a full pool.
// All managers are active, and none knows of the others. Destroying one is a crash, which is always safe.
#pragma once

#include "control/pool/replicas.h"
#include "daemons/manager/fair_shares.h"
#include "daemons/manager/rivals.h"

namespace tenure::manager {

struct ManagerOptions {
  unsigned index = 0;
  unsigned managers = 1;  // in the cluster's configuration
  ManagersKey key;
  std::vector<control::Site> devices;
  bool has_disk = true;  // if not, the policy that it starts with may lack what it had saved
};

// The world outside a manager, besides the devices.
class ManagerEnvironment {
 public:
  virtual ~ManagerEnvironment() = default;
  // Returns whether the policy will now outlive a power loss.
  virtual Task<bool> save(const control::Policy& policy) = 0;
  virtual void report(const std::string& /*event*/) {}

  KnownServers servers;  // the manager keeps these up to date, and they should outlive it
};

class DeviceManager;

class Manager {
 public:
  // `saved`: what the disk holds, which may be old or empty.
  Manager(Runtime& runtime, const ManagerOptions& options, ManagerEnvironment& environment,
          control::Policy saved);
  ~Manager();

  // Takes on the devices that it does not have yet.
  void extend(std::span<const control::Site> devices);

  void set_weights(control::Weights weights) { fair_shares_.set_weights(std::move(weights)); }

  // The latest poll of each device.
  std::vector<control::Heads> polls() const;
  const control::Policy& policy() const { return policy_; }
  // What an operator must see to, or nothing.
  std::string problem() const;

 private:
  // The policy as the devices had it, and the polls that came before that reading.
  struct Settled {
    control::Policy policy;
    std::vector<control::Heads> questions;
    std::vector<control::Replica> copies;
  };

  Task<> keep_policy();
  Task<> save_policy();

  Runtime& runtime_;
  ManagerEnvironment& environment_;
  const Duration turn_;
  control::Policy policy_;
  control::Policy on_disk_;
  control::Replicas replicas_;
  Signal policy_due_;
  std::optional<Settled> to_save_;
  Signal save_due_;
  std::vector<std::unique_ptr<DeviceManager>> devices_;  // null for one that has been removed
  FairShares fair_shares_;
  Task<> save_task_;
  Task<> policy_task_;
};

}  // namespace tenure::manager
