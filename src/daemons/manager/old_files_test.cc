// A cluster.toml that is out of date, or was edited by mistake, is no order.
#include <gmock/gmock.h>

#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

using testing::HasSubstr;

class OldFile : public Quorum {
 protected:
  void list_on_device(uint16_t managers_listed, uint16_t devices = 1) {
    rig.device->set_file(rig.options.file = {rig.options.server, managers_listed, devices});
  }
};

TEST_F(OldFile, OfAManagerThatHasLeftConfirmsNoDevice) {
  begin(2);
  const std::optional<control::Policy> asleep = std::exchange(managers[1], nullptr)->caught_up();
  list_on_device(1);
  begin(1);
  ASSERT_TRUE(ban().complete());
  managers[0].reset();
  wipe(0);
  const Manager woken(pool, {.index = 1, .managers = 2, .devices = pool.sites, .caught_up = asleep}, disks[1],
                      disks[1].policy);
  EXPECT_EQ(attach_after(10s), Status::kNotReady);
  start(0);
  EXPECT_EQ(attach_after(2s), Status::kBanned);
}

TEST_F(OldFile, OfADeviceDoesNotKeepItWaitingBesideMostManagers) {
  list_on_device(1);
  begin(3);
  managers[0].reset();
  restart(rig);
  EXPECT_EQ(attach_after(1s), Status::kOk);
}

TEST_F(OldFile, OfOneManagerOfTwoLeavesTheOtherInTheQuorum) {
  list_on_device(2);
  begin(2);
  listed = 1;
  start(0);
  pool.pass(3s);
  EXPECT_THAT(managers[0]->problem(), HasSubstr("every device the current file"));
  pool.down[0] = true;
  pool.pass(5s);
  pool.down[0] = false;
  restart(rig);
  EXPECT_EQ(attach_after(1s), Status::kOk);
  managers[1].reset();
  EXPECT_FALSE(unban().complete());
  list_on_device(1);
  EXPECT_TRUE(unban().complete());
}

TEST_F(OldFile, OfALoneManagerLiftsNoBanThatAnUnlistedDeviceHas) {
  begin(1);
  const control::Policy backup = disks[0].policy;
  std::vector<control::Site> sites = pool.sites;
  add_server();
  list_on_device(1, 2);
  begin(1);
  ASSERT_TRUE(ban().complete());
  managers[0].reset();
  wipe(0);
  pool.sites.swap(sites);
  start_with(0, backup);
  EXPECT_EQ(attach_after(10s), Status::kNotReady);
  managers[0]->extend(sites);
  EXPECT_EQ(attach_after(2s), Status::kBanned);
}

TEST_F(OldFile, ThatUndoesAnAddedManagerLeavesTheQuorumWhole) {
  begin(3);
  managers[2].reset();
  for (const unsigned count : {4, 3}) {
    listed = count;
    for (const unsigned index : {0, 1}) follow_file(index);
    pool.pass(3s);
  }
  EXPECT_TRUE(unban().complete());
}

TEST_F(OldFile, ThatUndoesADeviceWhichNeverRanLeavesNoTrace) {
  begin(3);
  add_server();
  pool.down[1] = true;
  follow_file(0);
  pool.pass(3s);
  pool.sites.pop_back();
  follow_file(0);
  wipe(0);
  EXPECT_EQ(attach_after(2s), Status::kOk);
  EXPECT_TRUE(ban().complete());
}

TEST_F(OldFile, WithADeadDeviceIsMendedThroughNewMemory) {
  add_server();
  begin(1);
  ASSERT_TRUE(ban().complete());
  managers[0].reset();
  pool.down[1] = true;
  wipe(0);
  start(0);
  EXPECT_EQ(attach_after(5s), Status::kNotReady);
  EXPECT_TRUE(run(&control::Operator::set_duty, DeviceIndex{1}, control::Duty::kRemoved).saved);
  EXPECT_EQ(attach_after(1s), Status::kBanned);
}

}  // namespace
}  // namespace tenure::manager
