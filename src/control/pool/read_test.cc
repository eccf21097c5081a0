#include "control/pool/read.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"

namespace tenure::control {
namespace {

class HeadsMirrorTest : public testing::Test {
 protected:
  HeadsMirrorTest() {
    for (uint16_t head = 0; head < 40; head += 2) workers.push_back(rig.worker(head));
  }
  // Returns the bytes that it took.
  uint64_t expect_truth(HeadsMirror& which) {
    const Heads whole = pool.run(read_heads(other, rig.layout));
    pool.bytes_loaded = 0;
    const Heads seen = pool.run(which.read(channel));
    EXPECT_EQ(copy_of(bytes_of_all(seen.records)), copy_of(bytes_of_all(whole.records)));
    EXPECT_EQ(seen.header.free, whole.header.free);
    return pool.bytes_loaded;
  }

  TestPool pool;
  device::Rig& rig = pool.add(512);
  std::vector<device::Client> workers;
  Channel channel{pool, pool.sites[0].endpoint, {{.role = Role::kManager}}};
  Channel other{pool, pool.sites[0].endpoint, {{.role = Role::kManager}}};
  HeadsMirror mirror;
};

TEST_F(HeadsMirrorTest, ReadsOnlyTheRecordsThatHaveChangedSinceItsOwnLastReading) {
  HeadsMirror rival;
  expect_truth(rival);
  expect_truth(mirror);
  EXPECT_EQ(expect_truth(mirror), sizeof(HeadChanges));
  ASSERT_EQ(rig.claim(workers[3], 0), Status::kOk);
  expect_truth(rival);
  rig.worker(50);
  EXPECT_EQ(expect_truth(mirror), sizeof(HeadChanges) + 2 * sizeof(HeadRecord));
}

TEST_F(HeadsMirrorTest, TrustsNoVersionOfAnEarlierServer) {
  for (int reads = 0; reads < 5; ++reads) expect_truth(mirror);
  ASSERT_EQ(rig.claim(workers[3], 0), Status::kOk);
  rig.device.reset();
  rig.open();
  pool.reset_links();
  expect_truth(mirror);
}

TEST_F(HeadsMirrorTest, OnlyManagersMayAsk) {
  EXPECT_EQ(workers[0].send(Op::kChanges, bytes_of(HeadsVersion{})).status(), Status::kBadRequest);
  EXPECT_EQ(rig.manager.send(Op::kChanges, {}).status(), Status::kBadRequest);
}

}  // namespace
}  // namespace tenure::control
