// An operator: each command is a process that runs the real control::Operator. What a command reports as
// complete must hold from then on.
#pragma once

#include <list>

#include "control/extents/extent_operator.h"
#include "manager_host.h"

namespace tenure::sim {

class Admin {
 public:
  Admin(World& world, const std::deque<ManagerHost>& managers);

  void fence(Head head);
  void ban(Head head, bool banned);
  void set_quota(Head head, std::optional<BlockCount> blocks);
  void revoke_keys(Head head, uint32_t below);
  // A drain also asks for the device's blocks.
  void drain(Server& server, bool draining);
  // As `tenure device remove --force` does. `announce` tells the daemons.
  void remove(Server& server, Runtime::Callback announce);
  // Until the calm: adds, release requests, listings and, if `by_force`, reclaims.
  void deal_in_extents(bool by_force);
  // What an OfferCleaner does after seconds, at once: withdraws the head's offers that are being written or
  // taken.
  void cut_offers_short(DeviceIndex device, Head head);
  // One block, with the tag as its id.
  void add_one(Head head, const std::string& tag);

  // After a wipe, a new device or a lost disk: once most disks have gone back, forgets the decisions that no
  // disk has and some device lacks.
  void count_copies();
  // Whether the device is known to grant claims.
  bool grants(const Server& server) const;
  // Whether the head is known to have neither a ban nor a quota.
  bool unrestricted(Head head) const;
  // Its quota, if it is known to have one and no ban.
  std::optional<BlockCount> sure_quota(Head head) const;

 private:
  enum class Topic : uint8_t { kBan, kQuota, kKey };
  // What the operator can be sure of, for one head and topic.
  struct Decision {
    std::optional<BlockCount> limit;  // 0 for a ban; of keys, the lowest generation
    uint64_t setting = 0;             // as the devices had it when it was acknowledged
    unsigned open = 0;                // commands that may yet take effect
    uint64_t commands = 0;
    std::shared_ptr<int> running = std::make_shared<int>();  // each command has a copy, until it ends or dies
    bool outranks_others = false;  // which failed, and only the quorum keeps from taking effect
    bool lost = false;             // for good: a running process may bring it back over a later decision

    bool sure() const { return open == 0 && !lost; }
  };
  // The same for one device.
  struct Drain {
    bool draining = false;
    Time since{};
    unsigned open = 0;
    uint64_t commands = 0;
  };
  struct Command {
    Command(World& world, Machine machine);
    Process process;
    control::Operator op;
    extents::ExtentOperator extent_operator;
    Task<> task;
  };

  void run(const std::function<Task<>(Command&)>& body);
  void allow_fence(Head head, FenceCause cause);
  void add(Head head);
  void request_release(Head head);
  Task<> order_fence(control::Operator& op, Head head);
  Task<> decide(control::Operator& op, Head head, Topic topic, std::optional<BlockCount> limit);
  Task<bool> set_duty(control::Operator& op, Server& server, control::Duty duty);
  Task<> empty(control::Operator& op, Server& server, bool draining);
  Task<> take_out(control::Operator& op, Server& server, Runtime::Callback announce);
  std::optional<bool> is_draining(const Server& server) const;
  void judge_take(const Server& server);
  void judge_gain(DeviceIndex device, Head head, Gain gain);
  uint64_t setting_on(const Server& server, Head head, Topic topic) const;
  uint64_t setting_on_disks(Head head, Topic topic) const;
  bool quorum_is_whole() const;

  World& world_;
  const std::deque<ManagerHost>& managers_;
  const Machine machine_;
  std::map<std::pair<Head, Topic>, Decision> decisions_;
  std::map<DeviceIndex, Drain> drains_;
  bool drains_lost_ = false;  // as Decision::lost
  std::list<Command> commands_;
};

}  // namespace tenure::sim
