// For unit tests: named servers, and managers whose disks can go back.
#pragma once

#include <gtest/gtest.h>

#include "control/pool/operator.h"
#include "control/pool/testing.h"
#include "daemons/manager/manager.h"

namespace tenure::manager {

struct QuorumDisk : ManagerEnvironment {
  Task<bool> save(const control::Policy& saved) override {
    if (takes(saved)) past.push_back(policy = saved);
    co_return takes(saved);
  }
  control::Policy policy;
  std::vector<control::Policy> past{1};
  std::function<bool(const control::Policy&)> takes = [](const control::Policy&) { return true; };
};

struct ReroutablePool : control::TestPool {
  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override {
    return TestPool::dial(detour ? Endpoint{std::to_string(*detour)} : endpoint, credential, observer);
  }
  std::optional<size_t> detour;  // the server that answers, whatever is dialled
};

class Quorum : public testing::Test {
 protected:
  static constexpr Head kHead{5};
  static constexpr DeviceIndex kFirst{0};

  device::Rig& add_server() {
    const size_t index = pool.rigs.size();
    device::Rig& added = pool.add(1024);
    added.options.index = static_cast<DeviceIndex>(index);
    added.options.server = ServerName{static_cast<uint32_t>(2 * index + 1)};
    added.options.id_if_new = DeviceId{(index + 1) << 32};
    pool.wipe(index);
    return added;
  }
  void begin(unsigned count) {
    listed = count;
    for (unsigned index = 0; index < count; ++index) start(index);
    pool.pass(1s);
    ASSERT_TRUE(run(&control::Operator::set_silence, 1h).complete());
  }
  void start(unsigned index, std::optional<control::Policy> caught_up = {}) {
    const ManagerOptions options{
        .index = index, .managers = listed, .devices = pool.sites, .caught_up = std::move(caught_up)};
    managers[index] = std::make_unique<Manager>(pool, options, disks[index], disks[index].policy);
  }
  void follow_file(unsigned index) { start(index, managers[index]->caught_up()); }
  void start_with(unsigned index, const control::Policy& disk) {
    disks[index].policy = disk;
    start(index);
  }
  void restart(device::Rig& device) {
    pool.reset_links();
    device.open(device::kStart + pool.now().time_since_epoch());
  }
  void wipe(size_t device) {
    pool.reset_links();
    pool.wipe(device);
  }
  control::ChangeOutcome run(auto command, auto... arguments) {
    control::Operator op(pool, pool.sites, {});
    return pool.run((op.*command)(arguments..., 3s));
  }
  control::ChangeOutcome ban() { return run(&control::Operator::ban, kHead); }
  control::ChangeOutcome unban() { return run(&control::Operator::unban, kHead); }
  Status attach_after(Duration time) {
    pool.pass(time);
    return rig.try_attach(raw(kHead));
  }

  ReroutablePool pool;
  device::Rig& rig = add_server();
  unsigned listed = 0;
  std::array<QuorumDisk, 5> disks;
  std::array<std::unique_ptr<Manager>, 5> managers;
};

}  // namespace tenure::manager
