// A machine with the real manager, its disk, and a supervisor that starts it again.
#pragma once

#include "daemons/manager/manager.h"
#include "world.h"

namespace tenure::sim {

class ManagerHost final : private manager::ManagerEnvironment {
 public:
  ManagerHost(World& world, unsigned index, unsigned managers);

  // With no `restart_at` it stays dead.
  void kill(std::optional<Time> restart_at);
  // Kills it too. The disk goes back to what it held at some earlier time, or to nothing.
  void lose_disk(Time restart_at);
  void fail_saves_until(Time end) { saves_fail_until_ = end; }
  // It reads the list of devices again, after `delay`.
  void reconfigure(Duration delay);
  void set_weights(const control::Weights& weights) {
    if (manager_) manager_->set_weights(weights);
  }
  bool running() const { return manager_.has_value(); }
  bool disk_is_whole() const { return disk_is_whole_; }
  const control::Policy& disk() const { return disks_.back(); }

 private:
  Task<bool> save(const control::Policy& policy) override;
  void report(const std::string& event) override;
  void start();

  World& world_;
  const Machine machine_;
  manager::ManagerOptions options_;
  Time saves_fail_until_{};
  std::vector<control::Policy> disks_{1};  // every state that it has had
  bool disk_is_whole_ = true;
  uint64_t deaths_ = 0;
  std::optional<Process> process_;
  std::optional<manager::Manager> manager_;
};

}  // namespace tenure::sim
