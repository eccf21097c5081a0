#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

using Revoking = Quorum;

// The new memory has a later order to fence by then, so the revocation's own is no news there.
TEST_F(Revoking, FencesAKeyThatAttachedToNewMemoryWhileTheCommandWasCutOff) {
  add_server();
  pool.down[1] = true;
  pool.sites.pop_back();
  begin(3);
  managers = {};
  control::Operator op(pool, pool.sites, {});
  Task<control::ChangeOutcome> revoking = op.revoke_keys(kHead, 1, 20s);
  pool.pass(200ms);
  pool.detour = 1;
  wipe(0);
  pool.pass(100ms);
  pool.detour.reset();
  for (const unsigned index : {0, 1, 2}) start(index);
  pool.pass(200ms);
  ASSERT_TRUE(run(&control::Operator::fence, kHead, FenceCause::kOperator).complete());
  ASSERT_EQ(rig.try_attach(raw(kHead)), Status::kOk);

  ASSERT_TRUE(pool.run(std::move(revoking)).complete());
  EXPECT_FALSE(rig.record(raw(kHead)).tenancy.is_live());
}

}  // namespace
}  // namespace tenure::manager
