// An agent among devices that have missed or lost something.
#include <gtest/gtest.h>

#include "control/pool/replicas.h"
#include "control/pool/testing.h"
#include "daemons/agent/agent.h"
#include "device/memory/testing_image.h"

namespace tenure::agent {
namespace {

struct LivingWorkers : AgentEnvironment {
  bool save(const State& /*state*/) override { return true; }
  bool lives(Use /*use*/) override { return true; }
  void grant(Use /*use*/, const Grant& grant) override {
    credential = grant.devices.at(0).credential;
    address = grant.devices.at(0).endpoint.address;
  }
  std::string address;
  std::optional<Credential> credential;
};

// The worker is told that it is fenced, and would never use that credential again.
TEST(LostPast, AnEpochThatTheDeviceHasLostIsNotGrantedAgain) {
  control::TestPool pool;
  device::Rig& rig = pool.add(1100);
  LivingWorkers host;
  Agent agent(pool, {.devices = pool.sites}, host, {});
  pool.pass(1s);
  const device::Image copy(rig.options.memory);
  agent.join({Use{1}, "worker"});
  pool.pass(20ms);
  const std::optional<Credential> lost = host.credential;
  ASSERT_TRUE(lost);
  rig.device.reset();
  copy.write_pieces(rig.options.memory);
  rig.open();
  pool.reset_links();
  pool.pass(1s);
  EXPECT_TRUE(host.credential);
  EXPECT_NE(host.credential, lost);
}

TEST(LostPast, ATenancyThatItsWorkerHasGivenUpIsEndedOnceAndFollowedByAnother) {
  control::TestPool pool;
  pool.add(1100);
  LivingWorkers host;
  Agent agent(pool, {.devices = pool.sites}, host, {});
  agent.join({Use{1}, "worker"});
  pool.pass(1s);
  const Identity lost = host.credential.value_or(Credential()).identity;
  Identity next = lost;
  next.epoch = lost.epoch + 1;
  for (int report = 0; report < 2; ++report) {
    agent.end_tenancy(Use{1}, lost);
    pool.pass(1s);
    EXPECT_TRUE(host.credential.value_or(Credential()).identity.same_tenancy(next));
  }
}

TEST(LostPast, WorkersAreNotSentToAnAddressWhereNoMemoryAdmitsHosts) {
  control::TestPool pool;
  pool.add(1100);
  LivingWorkers host;
  Agent agent(pool, {.devices = pool.sites}, host, {});
  agent.join({Use{1}, "worker"});
  pool.pass(1s);
  pool.add(1100);
  pool.wipe(1);
  agent.extend(std::span(pool.sites).subspan(1), 1);
  pool.pass(1s);
  EXPECT_FALSE(host.credential);
  EXPECT_EQ(host.address, pool.sites[0].endpoint.address);
}

TEST(LostPast, ABannedHostStillLearnsOfARemoval) {
  control::TestPool pool;
  pool.add(1100);
  pool.add(1100);
  control::Policy policy{.heads = {{Head{0}, {.banned = {1, raw(kOperator), 1}}}}};
  policy.devices[1].duty = {1, raw(kOperator), raw(control::Duty::kRemoved)};
  control::Replicas first_alone(pool, Key(), kOperator);
  first_alone.extend(std::span(pool.sites).first(1));
  pool.run(first_alone.settle(policy));
  LivingWorkers host;
  const Agent agent(pool, {.devices = pool.sites}, host, {});
  pool.pass(1s);
  EXPECT_EQ(agent.standings(), (std::vector{Status::kBanned, Status::kRemoved}));
}

}  // namespace
}  // namespace tenure::agent
