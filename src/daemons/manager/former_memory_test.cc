// Servers at an address that a device has left, and those that follow them.
#include <gmock/gmock.h>

#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

using testing::HasSubstr;

class FormerMemory : public Quorum {
 protected:
  FormerMemory() {
    rig.options.server = control::server_name("0");
    wipe(0);
    begin(3);
  }
  // Only managers 0 and 1 get its address.
  device::Rig& start_spare(std::string_view address_in_its_file) {
    device::Rig& spare = add_server();
    spare.options.index = kFirst;
    spare.options.server = control::server_name(address_in_its_file);
    wipe(1);
    pool.sites.erase(pool.sites.begin());
    for (const unsigned index : {0, 1}) follow_file(index);
    pool.pass(5s);
    return spare;
  }
  control::ChangeOutcome move(const std::optional<std::string>& from) {
    return run(&control::Operator::move, kFirst, from);
  }
};

TEST_F(FormerMemory, ThatIsNewLetsNoReturningManagerUndoAMoveOrABan) {
  ASSERT_TRUE(ban().complete() && unban().complete());
  pool.pass(2s);
  managers[2].reset();
  std::vector<control::Site> sites = pool.sites;
  device::Rig& spare = start_spare("1");
  ASSERT_TRUE(move("0").complete());
  pool.pass(1s);
  ASSERT_TRUE(ban().complete());
  wipe(0);
  pool.pass(3s);
  pool.sites.swap(sites);
  start(2);
  pool.pass(3s);
  pool.sites.swap(sites);
  follow_file(2);
  pool.pass(3s);
  EXPECT_EQ(obstacle_in(spare.header()), Status::kOk);
  EXPECT_TRUE(disks[2].policy.bans(kHead));
}

TEST_F(FormerMemory, KeepsOutASpareWithItsNameWhetherItAnswersOrNot) {
  const device::Rig& spare = start_spare("0");
  EXPECT_THROW(move("0"), std::runtime_error);
  pool.down[0] = true;
  pool.pass(10s);
  EXPECT_THROW(move(std::nullopt), std::runtime_error);
  EXPECT_EQ(obstacle_in(spare.header()), Status::kNotReady);
  EXPECT_THAT(managers[0]->problem(), HasSubstr("former address"));
}

TEST_F(FormerMemory, ThatRestartsWithTheSparesAddressInItsFileKeepsItsName) {
  rig.options.file.address = rig.options.server = control::server_name("1");
  restart(rig);
  EXPECT_EQ(attach_after(2s), Status::kOk);
  const device::Rig& spare = start_spare("1");
  EXPECT_EQ(obstacle_in(spare.header()), Status::kUnnamed);
  ASSERT_TRUE(move("0").complete());
  restart(rig);
  EXPECT_EQ(obstacle_in(rig.header()), Status::kUnnamed);
}

// As one of 0.5.0 may have.
TEST_F(FormerMemory, ThatServesUnderTheSparesNameKeepsItOut) {
  rig.options.server = control::server_name("1");
  wipe(0);
  ASSERT_TRUE(move(std::nullopt).complete());
  ASSERT_EQ(attach_after(2s), Status::kOk);
  const device::Rig& spare = start_spare("1");
  EXPECT_EQ(obstacle_in(spare.header()), Status::kNotReady);
  EXPECT_THROW(move("0"), std::runtime_error);
  EXPECT_THAT(managers[0]->problem(), HasSubstr("still runs at 0"));
}

TEST_F(FormerMemory, ThatWasForcedOutIsStoppedByAMoveThatNamesIt) {
  start_spare("1");
  managers[2].reset();
  for (QuorumDisk& disk : disks) disk.servers.clear();
  ASSERT_TRUE(move(std::nullopt).complete() && move("0").complete());
  EXPECT_EQ(obstacle_in(rig.header()), Status::kUnnamed);
}

}  // namespace
}  // namespace tenure::manager
