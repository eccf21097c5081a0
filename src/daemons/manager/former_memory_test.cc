// Servers at an address that a device has left, and those that follow them.
#include <gmock/gmock.h>

#include <random>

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
  // The old one is removed while it is out of reach. Only managers 0 and 1 hear of either from their files.
  device::Rig& replace() {
    pool.down[0] = true;
    device::Rig& added = add_server();
    for (const unsigned index : {0, 1}) follow_file(index);
    pool.pass(5s);
    EXPECT_TRUE(run(&control::Operator::set_duty, kFirst, control::Duty::kRemoved).saved);
    pool.sites[0].removed = true;
    for (const unsigned index : {0, 1}) follow_file(index);
    pool.pass(1s);
    return added;
  }
};

TEST_F(FormerMemory, ThatIsNewLetsNoReturningManagerUndoAReplacementOrABan) {
  ASSERT_TRUE(ban().complete() && unban().complete());
  pool.pass(2s);
  managers[2].reset();
  std::vector<control::Site> sites = pool.sites;
  device::Rig& added = replace();
  ASSERT_TRUE(ban().complete());
  wipe(0);
  pool.down[0] = false;
  pool.pass(3s);
  pool.sites.swap(sites);
  start(2);
  EXPECT_NE(attach_after(3s), Status::kOk);
  pool.sites.swap(sites);
  follow_file(2);
  pool.pass(3s);
  EXPECT_EQ(obstacle_in(added.header()), Status::kOk);
  EXPECT_TRUE(disks[2].policy.bans(kHead) && disks[2].policy.removes(0));
}

TEST_F(FormerMemory, KeepsOutASpareWithItsNameWhetherItAnswersOrNot) {
  const device::Rig& spare = start_spare("0");
  EXPECT_EQ(obstacle_in(spare.header()), Status::kNotReady);
  pool.down[0] = true;
  pool.pass(10s);
  EXPECT_EQ(obstacle_in(spare.header()), Status::kNotReady);
  EXPECT_THAT(managers[0]->problem(), testing::AllOf(HasSubstr("former address"), HasSubstr("device add")));
}

TEST_F(FormerMemory, ThatRestartsWithTheSparesAddressInItsFileKeepsItsName) {
  rig.options.file.address = rig.options.server = control::server_name("1");
  restart(rig);
  EXPECT_EQ(attach_after(2s), Status::kOk);
  const device::Rig& spare = start_spare("1");
  EXPECT_EQ(obstacle_in(spare.header()), Status::kUnnamed);
  restart(rig);
  pool.pass(5s);
  EXPECT_EQ(obstacle_in(spare.header()), Status::kUnnamed);
}

// As one of 0.5.0 may have.
TEST_F(FormerMemory, ThatServesUnderTheSparesNameKeepsItOut) {
  rig.options.server = control::server_name("1");
  wipe(0);
  ASSERT_TRUE(run(&control::Operator::name_servers, 1).complete());
  ASSERT_EQ(attach_after(2s), Status::kOk);
  const device::Rig& spare = start_spare("1");
  EXPECT_EQ(obstacle_in(spare.header()), Status::kNotReady);
  EXPECT_THAT(managers[0]->problem(), HasSubstr("still runs at 0"));
}

// Both servers reboot, and managers return with either address and a wrong count.
TEST_F(FormerMemory, AndOldFilesPutNoSpareIntoUseAndUndoNoBanUnderRandomFaults) {
  std::array<control::Site, 2> sites{pool.sites[0]};
  start_spare("1");
  sites[1] = pool.sites[0];
  const size_t present = 0;
  std::optional<bool> is_banned = false;
  std::mt19937 chance(1);  // NOLINT(cert-msc51-cpp)
  const auto serves = [this](size_t server) {
    return obstacle_in(pool.rigs[server].header()) == Status::kOk;
  };
  const auto give_file = [&](unsigned index, size_t server, unsigned count) {
    pool.sites = {sites[server]};
    listed = count;
    managers[index] ? follow_file(index) : start(index);
    pool.sites = {sites[present]};
  };
  const auto disturb = [&] {
    const unsigned index = chance() % 3;
    const size_t server = chance() % 2;
    const unsigned kind = chance() % 10;
    if (kind == 0) return wipe(server);
    if (kind == 1) return restart(pool.rigs[server]);
    if (kind == 2) return managers[index].reset();
    if (kind == 3) return give_file(index, server, std::array{1, 3, 3, 4}[chance() % 4]);
    if (kind <= 6) return give_file(index, present, 3);
    const bool bans = server == 0;
    is_banned = (bans ? ban() : unban()).complete() ? std::optional(bans) : std::nullopt;
  };
  unsigned judged = 0;
  for (int turn = 0; turn < 100; ++turn) {
    SCOPED_TRACE(turn);
    managers[turn % 3].reset();
    for (const int other : {1, 2}) give_file((turn + other) % 3, present, 3);
    for (int fault = 0; fault < 12; ++fault) {
      disturb();
      pool.pass(static_cast<int>(chance() % 1500) * 1ms);
      ASSERT_FALSE(serves(1 - present));
      if (!serves(present) || !is_banned) continue;
      const Address record = rig.layout.policy.at(raw(kHead));
      ASSERT_EQ(pool.rigs[present].manager.read<PolicyRecord>(record).banned.value() != 0, is_banned);
      ++judged;
    }
    for (const unsigned index : {0, 1, 2}) give_file(index, present, 3);
    pool.pass(2s);
    ASSERT_TRUE(serves(present));
  }
  EXPECT_GT(judged, 300);
}

}  // namespace
}  // namespace tenure::manager
