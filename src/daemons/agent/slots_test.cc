#include <gtest/gtest.h>

#include "control/pool/testing.h"
#include "daemons/agent/agent.h"
#include "device/memory/testing_image.h"

namespace tenure::agent {
namespace {

struct LivingWorkers : AgentEnvironment {
  bool save(const State& /*state*/) override { return true; }
  bool lives(Use /*use*/) override { return true; }
  void grant(Use /*use*/, const Grant& grant) override { credential = grant.devices.at(0).credential; }
  std::optional<Credential> credential;
};

// The worker is told that it is fenced, and would never use that credential again.
TEST(Slots, AnEpochThatTheDeviceHasLostIsNotGrantedAgain) {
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

}  // namespace
}  // namespace tenure::agent
