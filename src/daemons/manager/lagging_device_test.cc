// Changes of policy beside a device that is slow or away.
#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

class LaggingDevice : public Quorum {
 protected:
  LaggingDevice() {
    add_server();
    begin(3);
  }
  control::Operator op() { return {pool, pool.sites, {}}; }
};

TEST_F(LaggingDevice, IsHeardWhateverItsLag) {
  for (pool.lag[1] = 100ms; pool.lag[1] < 600ms; pool.lag[1] += 10ms)
    EXPECT_TRUE(pool.run(op().fence(kHead)).complete()) << pool.lag[1] / 1ms;
}

TEST_F(LaggingDevice, GetsAQuotaWithNoManagerBlamed) {
  for (pool.lag[1] = 200ms; pool.lag[1] <= 500ms; pool.lag[1] += 100ms)
    EXPECT_EQ(pool.run(op().set_quota(kHead, pool.lag[1] / 1ms)).shortfall(), "") << pool.lag[1] / 1ms;
}

TEST_F(LaggingDevice, ThatHasStalledDelaysAnUnbanOnlyBriefly) {
  pool.down[1] = true;
  ban();
  control::Operator other = op();
  const Task<control::ChangeOutcome> lifting = other.unban(kHead);
  EXPECT_EQ(attach_after(450ms), Status::kOk);
}

TEST_F(LaggingDevice, LetsNoHigherQuotaTakeRoomAway) {
  ASSERT_TRUE(pool.run(op().set_duty(DeviceIndex{1}, control::Duty::kDraining)).complete());
  ASSERT_TRUE(pool.run(op().set_quota(kHead, 40)).complete());
  pool.down[1] = true;
  ASSERT_TRUE(pool.run(op().set_quota(kHead, 50)).recorded);
  EXPECT_EQ(rig.manager.read<PolicyRecord>(rig.layout.policy.at(raw(kHead))).allotment.limit(), 40);
}

}  // namespace
}  // namespace tenure::manager
