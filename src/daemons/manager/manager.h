// A manager: it fences hosts that fall silent, sweeps what is fenced, keeps the policy, and shares
// out a full pool.
// All managers are active, and none leads. Destroying one is a crash, which is always safe.
#pragma once

#include "control/pool/replicas.h"
#include "daemons/manager/answerer.h"
#include "daemons/manager/fair_shares.h"
#include "daemons/manager/former_servers.h"
#include "daemons/manager/silence.h"

namespace tenure::manager {

struct ManagerOptions {
  unsigned index = 0;
  unsigned managers = 1;  // in the cluster's configuration
  ManagersKey key;
  std::vector<control::Site> devices;
  bool has_disk = true;  // if not, the policy that it starts with may lack what it had saved
  // The policy of the manager that this one follows in the same process, if that had caught up.
  std::optional<control::Policy> caught_up;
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
  void seed(const MemberSettings& seeds) {
    policy_.merge({.founded = policy_.founded, .members = seeds});
    if (!seeds.empty()) policy_due_.notify();
  }

  // The latest poll of each device.
  std::vector<control::Heads> polls() const;
  const control::Policy& policy() const { return policy_; }
  std::optional<control::Policy> caught_up() const {
    return answerer_.has_caught_up() ? std::optional(policy_) : std::nullopt;
  }
  // What an operator must see to, or nothing.
  std::string problem() const;

 private:
  Task<> keep_policy();
  Task<> answer_without_stragglers(bool& was_asked);
  void answer(const std::vector<control::Replica>& copies, bool was_ready);
  Task<> save_policy();

  Runtime& runtime_;
  ManagerEnvironment& environment_;
  const unsigned index_;
  control::Policy policy_;
  control::Policy on_disk_;
  control::Replicas replicas_;
  Answerer answerer_;
  Signal policy_due_;
  Signal save_due_;
  const std::shared_ptr<Hearings> hearings_ = std::make_shared<Hearings>();
  std::vector<std::unique_ptr<DeviceManager>> devices_;  // null for one that has been removed
  std::map<size_t, Task<>> dismissals_;                  // of those
  FairShares fair_shares_;
  Task<> save_task_;
  Task<> policy_task_;
};

}  // namespace tenure::manager
