// A full pool in which little happens, on the simulated clock.
#include <gtest/gtest.h>

#include "core/protocol/stored_figures.h"
#include "daemons/manager/testing_hosts.h"

namespace tenure::manager {
namespace {

class CalmPool : public testing::Test {
 protected:
  CalmPool() {
    holder.listen();
    for (int count = 0; count < 2; ++count) EXPECT_TRUE(holder.claim({2000}));
    pool.pass(10s);
  }
  WorkerRecord record() { return pool.rigs[0].manager.read<WorkerRecord>(pool.rigs[0].layout.records.at(0)); }
  Figures figures() {
    const Range range = figures_range(pool.rigs[0].layout, Head{0}, pool.rigs.size());
    return decode_figures(pool.rigs[0].manager.load(range.address, range.length).payload());
  }
  // Of the holder's record, and of its figures.
  std::pair<size_t, size_t> stores_in(Duration time) {
    const DeviceTime stored = record().stored;
    const DeviceTime polled = figures().polled;
    std::set<DeviceTime> records{stored};
    std::set<DeviceTime> dates{polled};
    for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(10ms)) {
      records.insert(record().stored);
      dates.insert(figures().polled);
    }
    return {records.size() - 1, dates.size() - 1};
  }

  ManagedPool pool{2, 2048};
  TestHost holder{pool, 0};
  TestHost newcomer{pool, 1};
};

TEST_F(CalmPool, StoresEachRecordAndEachHeadsFiguresOnceASecond) {
  const auto [records, dates] = stores_in(10s);
  EXPECT_LE(records, 10);
  EXPECT_LE(dates, 10);
  EXPECT_TRUE(figures().is_calm());
}

TEST_F(CalmPool, MakesRoomAsSoonAsABusyOneWould) {
  for (Duration phase = 0s; phase < 1s; phase += 130ms) {
    pool.pass(10s + phase);
    ASSERT_TRUE(figures().is_calm());
    ASSERT_TRUE(newcomer.claim({.blocks = 200, .wait = true}, 600ms)) << phase / 1ms;
  }
}

TEST_F(CalmPool, IsNotCalmOnDevicesThatTellNoNews) {
  pool.features = kRequiredFeatures;
  pool.reset_links();
  pool.pass(6s);
  EXPECT_FALSE(figures().is_calm());
  EXPECT_TRUE(newcomer.claim({.blocks = 200, .wait = true}, 800ms));
}

// As one of 0.5.1 is.
TEST_F(CalmPool, IsNotCalmBesideAWorkerThatDoesNotSayThatItIsQuiet) {
  device::Rig& rig = pool.rigs[0];
  rig.worker(2);
  const Task<> beating = worker::keep_beating(pool, 2);
  pool.pass(2s);
  EXPECT_GE(stores_in(2s).second, 19);
}

TEST_F(CalmPool, WithdrawsItsFiguresOnceRoomIsAmple) {
  holder.core.room().set_gives_back();
  ASSERT_TRUE(holder.core.room().share().is_managed());
  holder.release_if([](PoolBlock /*block*/) { return true; });
  pool.pass(2s);
  EXPECT_FALSE(holder.core.room().share().latest());
}

TEST_F(CalmPool, WorkersHearAtOnceWhenRoomGetsShortAgain) {
  for (Duration phase = 0s; phase < 1s; phase += 130ms) {
    holder.release_if([](PoolBlock /*block*/) { return true; });
    pool.pass(3s + phase);
    ASSERT_FALSE(newcomer.core.room().share().latest());
    ASSERT_TRUE(holder.claim({2000}) && holder.claim({2000}));
    pool.pass(350ms);
    ASSERT_TRUE(newcomer.core.room().share().latest()) << phase / 1ms;
  }
}

}  // namespace
}  // namespace tenure::manager
