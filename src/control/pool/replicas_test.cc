#include "control/pool/replicas.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"

namespace tenure::control {
namespace {

// The parameter is how many round trips the first command makes before its next request is held up.
class OvertakenCommand : public testing::TestWithParam<int> {
 protected:
  struct Command {
    Command(TestPool& pool, Setting duty) : replicas(pool, Key(), kOperator) {
      replicas.extend(pool.sites);
      policy.devices[0].duty = duty;
      settling = replicas.settle(policy);
    }
    Replicas replicas;
    Policy policy;
    Task<std::vector<Replica>> settling;
  };

  void overtake(Duty late, Duty last) {
    Command first(pool, {1, 8, raw(last)});
    pool.pass(1s);
    Command second(pool, {2, 8, raw(late)});
    pool.pass(GetParam() * TestPool::kRoundTrip - 1us);
    pool.lag[0] = 20ms;
    pool.pass(TestPool::kRoundTrip);
    pool.lag[0] = 0s;
    Command third(pool, {3, 8, raw(last)});
    pool.pass(5ms);
    ASSERT_FALSE(third.settling.running());
    for (int step = 0; step < 500; ++step) {
      ASSERT_EQ(rig.header().is_draining(), last == Duty::kDraining);
      pool.pass(TestPool::kRoundTrip);
    }
  }

  TestPool pool;
  device::Rig& rig = pool.add(512);
};

TEST_P(OvertakenCommand, CannotEndALaterDrain) { overtake(Duty::kServing, Duty::kDraining); }
TEST_P(OvertakenCommand, CannotUndoALaterUndrain) { overtake(Duty::kDraining, Duty::kServing); }

INSTANTIATE_TEST_SUITE_P(AtEachStep, OvertakenCommand, testing::Range(1, 8));

}  // namespace
}  // namespace tenure::control
