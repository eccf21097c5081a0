#include "manager_host.h"

namespace tenure::sim {

ManagerHost::ManagerHost(World& world, unsigned index, unsigned managers)
    : world_(world), machine_(world.new_machine()), options_{index, managers, managers_key(world.root)} {
  start();
}

void ManagerHost::start() {
  Process& process = process_.emplace(world_.network, machine_, fmt::format("manager{}", options_.index));
  process.crash = [this] { kill(world_.end_of(world_.outage())); };
  options_.devices = world_.sites;
  manager_.emplace(process, options_, static_cast<ManagerEnvironment&>(*this), disk());
}

void ManagerHost::kill(std::optional<Time> restart_at) {
  manager_.reset();
  process_.reset();
  ++deaths_;
  if (!restart_at) return;
  world_.scheduler.at(*restart_at, [this, death = deaths_] {
    if (death == deaths_) start();
  });
}

void ManagerHost::lose_disk(Time restart_at) {
  kill(restart_at);
  disk_is_whole_ = false;
  disks_.resize(world_.chance.between(1, disks_.size()));
}

void ManagerHost::reconfigure(Duration delay) {
  if (process_) process_->post(delay, [this] { manager_->extend(world_.sites); });
}

Task<bool> ManagerHost::save(const control::Policy& policy) {
  if (world_.now() < saves_fail_until_) co_return false;
  disks_.push_back(policy);
  co_return true;
}

void ManagerHost::report(const std::string& event) {
  world_.scheduler.trace("manager{} says: {}", options_.index, event);
}

}  // namespace tenure::sim
