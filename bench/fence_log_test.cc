#include "bench/fence_log.h"

#include <gtest/gtest.h>

namespace tenure::bench {
namespace {

class Fences : public testing::Test {
 protected:
  static Instant at(Duration time) { return Instant(1h + time); }

  // Head 0's record, after the fence of `incarnation`.
  void show(unsigned device, uint64_t incarnation, Duration fenced, std::optional<Duration> cleared,
            FenceCause cause = FenceCause::kSilence) {
    const HeadRecord record{.tenancy = {Incarnation{incarnation}, Standing::kFenced},
                            .stale = cleared ? 0U : 100U,
                            .cause = raw(cause),
                            .lost = 100,
                            .fenced_at = start_ + fenced,
                            .cleared_at = cleared ? start_ + *cleared : DeviceTime()};
    log.observe(static_cast<DeviceIndex>(device), {.now = start_ + fenced, .records = {record}}, at(fenced),
                at(fenced + lag));
  }

  void show_live(uint64_t incarnation, Duration time) {
    const HeadRecord record{.tenancy = {Incarnation{incarnation}, Standing::kLive}};
    log.observe({}, {.now = start_ + time, .records = {record}}, at(time), at(time));
  }

  static PastInjection strike(Action action, Party party, Duration from, Duration until) {
    return {{action, party}, at(from), at(until)};
  }
  HostFence only_fence(const std::vector<PastInjection>& strikes) const {
    const std::vector<HostFence> fences = log.judge(strikes);
    EXPECT_EQ(fences.size(), 1);
    return fences.at(0);
  }

  FenceLog log;
  Duration lag{};  // of each answer

 private:
  const DeviceTime start_{24h};  // far from the wall clock
};

TEST_F(Fences, OneEntryHasAllDevicesBlocksAndTheSlowestTimes) {
  show(0, 1, 4s, std::nullopt);
  EXPECT_FALSE(log.all_swept());
  show(0, 1, 4s, 4050ms);
  show(1, 1, 4100ms, 4120ms);
  EXPECT_TRUE(log.all_swept());
  const HostFence fence = only_fence({strike(Action::kPause, Party::kHost, 1s, 30s)});
  EXPECT_EQ(fence.blocks, 200);
  EXPECT_EQ(fence.fault_to_fence, 3100ms);
  EXPECT_EQ(fence.fence_to_free, 50ms);
  EXPECT_FALSE(fence.healthy || fence.overdue);
}

TEST_F(Fences, OnlyAFaultOnTheHostOrItsAgentAtThatTimeExplainsOne) {
  show(0, 1, 20s, 21s);
  EXPECT_FALSE(only_fence({strike(Action::kCut, Party::kAgent, 16s, 19s)}).healthy);
  EXPECT_TRUE(only_fence({}).healthy);
  EXPECT_TRUE(only_fence({strike(Action::kKill, Party::kHost, 1s, 2s)}).healthy);
  EXPECT_TRUE(only_fence({strike(Action::kKill, Party::kHost, 21s, 22s)}).healthy);
  for (const Party party : {Party::kWorker, Party::kManager, Party::kDevice}) {
    EXPECT_TRUE(only_fence({strike(Action::kPause, party, 1s, 30s)}).healthy);
  }
}

TEST_F(Fences, ARebootExplainsOneLateAttachAndNoMore) {
  show(0, 1, 20s, 21s, FenceCause::kReattached);
  show(0, 2, 30s, 31s, FenceCause::kReattached);
  const std::vector<HostFence> fences = log.judge(std::vector{strike(Action::kKill, Party::kHost, 1s, 2s)});
  EXPECT_FALSE(fences.at(0).healthy);
  EXPECT_TRUE(fences.at(1).healthy);
}

TEST_F(Fences, ARebootExplainsALateSilenceOnlyOfTheIncarnationThatItKilled) {
  show_live(1, 3s);
  show(0, 1, 20s, 21s);
  EXPECT_FALSE(only_fence({strike(Action::kKill, Party::kHost, 4s, 5s)}).healthy);
  EXPECT_TRUE(only_fence({strike(Action::kKill, Party::kHost, 1s, 2s)}).healthy);
}

TEST_F(Fences, OneKeepsItsCauseThoughAReadingMeetsTheNextHalfWritten) {
  show(0, 1, 1s, 2s, FenceCause::kBan);
  show(0, 2, 1s, 2s, FenceCause::kReattached);
  EXPECT_EQ(only_fence({}).cause, FenceCause::kBan);
}

TEST_F(Fences, TenSecondsAreCountedWhileTheDeviceIsUp) {
  show(0, 1, 1s, std::nullopt);
  EXPECT_TRUE(only_fence({}).overdue);
  show(0, 1, 1s, 12s);
  EXPECT_TRUE(only_fence({}).overdue);
  EXPECT_FALSE(only_fence({strike(Action::kKill, Party::kDevice, 2s, 4s)}).overdue);
}

TEST_F(Fences, EndOnlyTheLivesOfThatIncarnationAndMemory) {
  HolderLedger ledger(1);
  const LifeId fenced = ledger.begin({.incarnation = Incarnation{1}});
  const LifeId wiped = ledger.begin({.incarnation = Incarnation{2}});
  const LifeId reborn = ledger.begin({.wipes = 1, .incarnation = Incarnation{1}});
  const LifeId elsewhere = ledger.begin({.incarnation = Incarnation{1}, .device = DeviceIndex{1}});
  show(0, 1, 1s, 2s);
  log.wipe(DeviceIndex{0}, at(5s));
  log.mark(ledger);
  EXPECT_EQ(ledger[fenced].fenced_at.load(), at(1s));
  EXPECT_EQ(ledger[fenced].vacated_at.load(), at(2s));
  EXPECT_EQ(ledger[wiped].fenced_at.load(), at(5s));
  EXPECT_TRUE(ledger[reborn].stands());
  EXPECT_TRUE(ledger[elsewhere].stands());
}

TEST_F(Fences, AWriteIsJudgedFromWhenAReadingShowedItsFence) {
  HolderLedger ledger(1);
  const LifeId life = ledger.begin({.incarnation = Incarnation{2}});
  show(0, 1, 1s, 1s);
  lag = 1s;
  show(0, 2, 5s, 5s);
  log.mark(ledger);
  EXPECT_EQ(ledger[life].lapsed_at.load(), at(5s));
  ledger[life].wrote_at = at(5999ms);
  EXPECT_EQ(ledger.breaches().fenced_writes, 0);
  ledger[life].wrote_at = at(6001ms);
  EXPECT_EQ(ledger.breaches().fenced_writes, 1);
}

TEST(Verdict, AnyOneFindingFailsTheRun) {
  EXPECT_TRUE(Results{.fences = {{}}}.promises_held());
  std::vector<Results> failures{{.breaches = {1, 0, 0}},
                                {.breaches = {0, 1, 0}},
                                {.breaches = {0, 0, 1}},
                                {.leaked_blocks = 1},
                                {.fences = {{.healthy = true}}},
                                {.fences = {{.overdue = true}}},
                                {.audit = AuditResult{.violations = 1}},
                                {.problems = {"any"}}};
  for (const Check check : {Check::kStampsChanged, Check::kFreshNotZero}) {
    failures.emplace_back().checks[check] = 1;
  }
  for (const Results& results : failures) EXPECT_FALSE(results.promises_held());
}

}  // namespace
}  // namespace tenure::bench
