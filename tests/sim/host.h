// A machine with the real agent and some workers, and what its system would do for them: a run folder that a
// boot clears, a socket between them, and a supervisor that starts whatever has died.
#pragma once

#include "daemons/agent/agent.h"
#include "user.h"

namespace tenure::sim {

class Host final : private agent::AgentEnvironment {
 public:
  Host(World& world, Head of, uint32_t generation = 0);

  bool on() const { return on_; }
  void boot();
  // In place of a boot: it runs on from where that host is now, as a virtual machine's copy does. Its workers
  // have the original's slots, but none of their claims. REQUIRES: original.has_agent().
  void clone(const Host& original);
  bool has_agent() const { return daemon_.has_value(); }
  // With no `boot_at` it stays off.
  void power_off(std::optional<Time> boot_at);
  void kill_agent(Time restart_at);
  // SIGTERM. It starts again `downtime` after it has exited.
  void stop_agent(Duration downtime);
  // Kills the agent, and puts back a state file that it saved earlier.
  void restore_old_state(Time restart_at);
  // SIGTERM, and the power goes once the agent has exited.
  void shut_down();
  void kill_worker(agent::Use use);
  void close_worker(agent::Use use);
  void fail_saves_until(Time end);
  // Its agent reads the list of devices again, after `delay`.
  void reconfigure(Duration delay);

  const std::map<agent::Use, std::unique_ptr<User>>& users() const { return users_; }

  const Head head;
  const uint32_t key_generation;
  const Machine machine;

 private:
  struct Daemon {
    explicit Daemon(Host& host);
    Process process;
    std::set<agent::Use> connected;
    std::optional<agent::Agent> agent;
    Task<> stopping;
  };

  bool save(const agent::State& state) override;
  bool lives(agent::Use use) override { return users_.contains(use); }
  Testimonies* testimonies(Slot slot) override { return testimonies_[raw(slot)].get(); }
  void grant(agent::Use use, const Grant& grant) override;
  void ping(agent::Use use) override;
  void ring(DeviceIndex device) override;
  void report(const std::string& event) override;

  Grant with_testimonies(Grant grant);
  void start_agent();
  // `then` runs once the agent has exited.
  void terminate(const std::function<void()>& then);
  Task<> stop(std::function<void()> then);
  void start_worker();
  User& start_worker(agent::Use use);
  void join(agent::Use use);
  // Runs `event` at `when`, unless the host has lost power since.
  void while_on(Time when, std::function<void()> event);

  World& world_;
  bool on_ = false;
  uint64_t boots_ = 0;
  agent::State saved_;
  bool restored_ = false;
  std::map<DeviceIndex, bool> waits_;
  Time saves_fail_until_{};
  std::vector<agent::State> older_;           // what it saved before, since it booted
  std::map<agent::Use, agent::State> parts_;  // in the workers' own files
  std::array<std::shared_ptr<Testimonies>, kMaxSlots> testimonies_;
  std::map<agent::Use, std::unique_ptr<User>> users_;
  std::map<agent::Use, agent::StandIn> stand_ins_;
  std::optional<Daemon> daemon_;
};

}  // namespace tenure::sim
