#include "daemons/agent/agent.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "client/agent_link/messages.h"
#include "control/pool/policy.h"
#include "control/pool/read.h"
#include "control/pool/testing.h"
#include "core/protocol/home_devices.h"
#include "core/runtime/every.h"
#include "daemons/agent/run_folder.h"

namespace tenure::agent {
namespace {

struct Host : AgentEnvironment {
  explicit Host(control::TestPool& on, Head at = {}) : pool(on), head(at) { start(); }

  bool save(const State& state) override {
    ++saves;
    if (!full) saved = state;
    return !full;
  }
  bool lives(Use use) override { return living.contains(use); }
  void grant(Use use, const Grant& grant) override {
    grants[use] = decode_grant(encode_grant(grant));
    if (stand_in) stand_in->update(grants[use]);
  }
  void ping(Use use) override {
    if (!paused.contains(use)) pings.push_back(pool.after(0s, [this, use] { agent->hear_from(use); }));
  }

  void start() {
    agent.emplace(pool, AgentOptions{.head = head, .key = key, .devices = pool.sites}, *this, saved);
  }
  Agent::Admission join(uint64_t use) {
    living.insert(Use{use});
    const Agent::Admission admission = agent->join({Use{use}, "worker"});
    pool.pass(20ms);
    return admission;
  }
  const Ticket& ticket(uint64_t use, size_t device = 0) { return grants.at(Use{use}).devices.at(device); }
  device::Client worker(uint64_t use) {
    return pool.rigs[0].connect(ticket(use).credential.value().identity);
  }

  control::TestPool& pool;
  const Head head;
  State saved;
  Key key{};
  bool full = false;
  int saves = 0;
  std::set<Use> living;
  std::set<Use> paused;
  std::vector<Runtime::Timer> pings;
  std::map<Use, Grant> grants;
  std::optional<StandIn> stand_in;
  std::optional<Agent> agent;
};

class AgentTest : public testing::Test {
 protected:
  uint64_t incarnation() const { return raw(rig.record(0).tenancy.number()); }
  bool beats_on(const device::Rig& device) {
    const uint64_t before = device.record(0).beat;
    pool.pass(2 * kBeatInterval);
    return device.record(0).beat != before;
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(1100);
  Host host{pool};
};

TEST_F(AgentTest, ARestartGivesTheSameCredential) {
  host.join(1);
  const Ticket before = host.ticket(1);
  host.grants.clear();
  host.start();
  host.join(1);
  EXPECT_TRUE(before.credential);
  EXPECT_EQ(host.ticket(1), before);
}

TEST_F(AgentTest, ACrashAtAnyStepCostsNoIncarnation) {
  host.join(1);
  for (int steps = 0; steps < 20; ++steps) {
    const uint64_t before = incarnation();
    host.saved.attachments.clear();  // a boot
    host.start();
    pool.pass(steps * control::TestPool::kRoundTrip + (steps > 5 ? 1ms : 0ms));
    host.start();
    host.join(1);
    EXPECT_EQ(incarnation(), before + 1);
    EXPECT_EQ(rig.claim(host.worker(1), steps), Status::kOk);
    // Narrowed bits come round within this loop, and Attach rightly waits until they have been swept.
    if (kIncarnationBits < 5) pool.pass(1s);
  }
}

TEST_F(AgentTest, AnIdleAgentLooksAroundWhenItBeats) {
  using control::ManagersBoard;
  rig.manager.store(ManagersBoard::at(rig.layout, offsetof(ManagersBoard, tended)),
                    std::bit_cast<uint64_t>(device::kStart + 1h));
  host.join(1);
  pool.pass(5s);
  std::set<Instant> trips;
  pool.loses_reply = [&] {
    trips.insert(pool.now());
    return false;
  };
  pool.pass(256 * kBeatInterval);
  EXPECT_LE(trips.size(), 256 + 16);
}

TEST(AgentOnASlowPath, KeepsItsLinksAndItsPaceOfBeats) {
  control::TestPool pool;
  const device::Rig& rig = pool.add(1100);
  const Host host(pool);
  pool.pass(1s);
  pool.round_trip = 700ms;
  pool.pass(5s);
  const uint64_t dials = pool.dials;
  for (int look = 0; look < 40; ++look) {
    const uint64_t beat = rig.record(0).beat;
    pool.pass(300ms);
    EXPECT_NE(rig.record(0).beat, beat);
  }
  EXPECT_EQ(pool.dials, dials);
}

TEST(AgentOnASlowPath, BeatsAgainThoughHandshakesTakeOverTwoSeconds) {
  control::TestPool pool;
  const device::Rig& rig = pool.add(1100);
  const Host host(pool);
  pool.pass(1s);
  pool.round_trip = 2500ms;
  pool.reset_links();
  const uint64_t beat = rig.record(0).beat;
  pool.pass(30s);
  EXPECT_NE(rig.record(0).beat, beat);
}

TEST(AgentOnASlowPath, BeatsAsSoonAfterACutAsEverOnceThePathIsQuickAgain) {
  control::TestPool pool;
  const device::Rig& rig = pool.add(1100);
  const Host host(pool);
  for (const Duration cut : {2200ms, 2400ms, 2600ms}) {
    pool.round_trip = 700ms;
    pool.pass(5s);
    pool.round_trip = control::TestPool::kRoundTrip;
    pool.pass(2s);
    pool.down[0] = true;
    pool.pass(cut);
    pool.down[0] = false;
    const uint64_t beat = rig.record(0).beat;
    pool.pass(400ms);
    EXPECT_NE(rig.record(0).beat, beat);
  }
}

// Its device takes 25 new connections a second.
class Crowd : public testing::Test {
 protected:
  void start(uint16_t count) {
    pool.per_dial = 40ms;
    for (uint16_t head = 0; head < count; ++head) hosts.emplace_back(pool, Head{head});
  }
  // Nobody may come near the silence timeout, and the dialling must end.
  void expect_to_settle(Duration within) {
    std::map<size_t, std::pair<uint64_t, Instant>> heard;
    Duration longest{};
    for (const Instant end = pool.now() + within; pool.now() < end; pool.pass(100ms)) {
      for (size_t head = 0; head < hosts.size(); ++head) {
        const HeadRecord record = rig.record(head);
        if (!record.tenancy.is_live()) continue;
        if (!heard.contains(head) || heard[head].first != record.beat)
          heard[head] = {record.beat, pool.now()};
        longest = std::max(longest, pool.now() - heard[head].second);
      }
    }
    EXPECT_EQ(heard.size(), hosts.size());
    EXPECT_LT(longest / 1ms, 2500);
    const uint64_t dials = pool.dials;
    pool.pass(9s);
    EXPECT_EQ(pool.dials, dials);
  }

  control::TestPool pool;
  device::Rig& rig = pool.add(1100);
  std::deque<Host> hosts;
};

TEST_F(Crowd, StartsTogether) {
  start(64);
  expect_to_settle(60s);
}

TEST_F(Crowd, RestartsTogether) {
  start(20);
  pool.pass(20s);
  for (Host& host : hosts) host.start();
  expect_to_settle(20s);
}

TEST_F(Crowd, LosesAllItsLinksTogether) {
  start(20);
  pool.pass(20s);
  pool.reset_links();
  expect_to_settle(20s);
}

TEST_F(AgentTest, GivesUpGraceThatItsLastRunAskedForTooLate) {
  host.join(1);
  host.start();
  pool.pass(5s);
  const device::Client stopped = rig.connect(
      {.device = host.worker(1).identity().device, .incarnation = Incarnation{1}, .role = Role::kAgent});
  const Address grace = rig.layout.heads.at(0) + offsetof(HeadRecord, grace_until);
  ASSERT_EQ(stopped.send_store(grace, bytes_of(device::kStart + kGrace)).status(), Status::kOk);
  pool.pass(1200ms);
  EXPECT_EQ(rig.record(0).grace_until, DeviceTime());
}

TEST_F(AgentTest, KeepsItsTimeToFollowANewAddressThroughRestartsUntilThatIsUndone) {
  const auto manager_dials = [&](const std::string& address) {
    rig.manager.at(device::kStart + pool.now().time_since_epoch())
        .store(rig.layout.header.start + DeviceFile::kDialledOffset, raw(control::server_name(address)));
    return rig.record(0).grace_until;
  };
  host.join(1);
  host.start();
  pool.pass(1s);
  const DeviceTime excuse = manager_dials("elsewhere");
  ASSERT_GT(excuse, device::kStart + kGrace);
  pool.pass(5s);
  pool.run(host.agent->stop());
  const DeviceTime asked = rig.record(0).grace_until;
  EXPECT_GE(asked, excuse);
  EXPECT_LE(asked, std::max(excuse, device::kStart + pool.now().time_since_epoch() + kGrace));
  host.start();
  pool.pass(5s);
  EXPECT_EQ(rig.record(0).grace_until, asked);
  manager_dials(pool.sites[0].endpoint.address);
  pool.pass(5s);
  EXPECT_EQ(rig.record(0).grace_until, DeviceTime());
}

TEST_F(AgentTest, KeepsTheGraceThatItAskedFor) {
  host.join(1);
  pool.run(host.agent->stop());
  pool.pass(3s);
  EXPECT_NE(rig.record(0).grace_until, DeviceTime());
}

TEST_F(AgentTest, WorkersThatStandInGetAShortGraceAndRenewIt) {
  host.join(1);
  pool.run(host.agent->stop());
  host.agent.reset();
  const auto grace_left = [&] {
    return rig.record(0).grace_until - device::kStart - pool.now().time_since_epoch();
  };
  EXPECT_LE(grace_left(), kGraceStep);
  StandIn stand_in(pool);
  stand_in.update(host.grants.at(Use{1}));
  pool.pass(kGrace - 1s);
  EXPECT_GT(grace_left(), 0s);
  pool.pass(1s);
  EXPECT_LE(grace_left(), 0s);
}

TEST_F(AgentTest, WaitsForADeviceThatIsAwayIfAWorkerCannotStandIn) {
  host.join(1);
  host.join(2);
  host.start();
  host.join(1);  // the other is paused, and does not join again
  pool.down[0] = true;
  const Runtime::Timer back = pool.after(10s, [this] { pool.down[0] = false; });
  pool.run(host.agent->stop());
  EXPECT_GE(rig.record(0).grace_until, device::kStart + 10s + kGrace);
  EXPECT_FALSE(host.grants.at(Use{1}).agent_stops);
}

TEST_F(AgentTest, AsksForAllItsGraceIfAWorkerHasPausedSinceItJoined) {
  host.join(1);
  host.join(2);
  host.paused.insert(Use{2});
  pool.run(host.agent->stop());
  EXPECT_GE(rig.record(0).grace_until, device::kStart + kGrace);
  EXPECT_FALSE(host.grants.at(Use{1}).agent_stops);
}

TEST_F(AgentTest, OffersWaitForAStoppedAgentThoughItHasNoWorker) {
  pool.pass(1s);
  pool.run(host.agent->stop());
  EXPECT_LT(control::end_of_grace(rig.record(0)), device::kStart + 2s);
  ASSERT_EQ(rig.pass(rig.manager, Owner::offeree(Head{0}, Incarnation{1}), 0, 2), Status::kOk);
  EXPECT_GE(control::end_of_grace(rig.record(0)), device::kStart + kGrace);
  host.start();
  pool.pass(20ms);
  EXPECT_EQ(control::end_of_grace(rig.record(0)), DeviceTime());
}

TEST_F(AgentTest, WaitsForADeviceThatIsAwayIfItHasNoWorker) {
  device::Rig& other = pool.add(1100);
  host.start();
  pool.pass(1s);
  pool.down[0] = true;
  const Runtime::Timer back = pool.after(30s, [this] { pool.down[0] = false; });
  pool.run(host.agent->stop());
  for (device::Rig* each : {&rig, &other}) {
    ASSERT_EQ(each->pass(each->manager, Owner::offeree(Head{0}, Incarnation{1}), 0, 2), Status::kOk);
    EXPECT_GE(control::end_of_grace(each->record(0)), device::kStart + 29s + kGrace);
  }
}

// Its workers may end, or have no ticket for that device, so they cannot be relied on to tell it.
TEST(StoppingAgent, WaitsForADeviceThatIsAwayWhateverItsWorkersDo) {
  for (const std::string_view how : {"one leaves", "one joins", "it started meanwhile"}) {
    SCOPED_TRACE(how);
    control::TestPool pool;
    device::Rig& rig = pool.add(1100);
    Host host(pool);
    pool.pass(1s);
    if (how == "one leaves") host.join(1);
    pool.down[0] = true;
    if (how == "it started meanwhile") host.start();
    const Task<> stopping = host.agent->stop();
    pool.pass(1500ms);
    host.living.clear();
    if (how == "one joins") host.join(1);
    pool.pass(1s);
    ASSERT_TRUE(stopping.running());
    pool.down[0] = false;
    pool.pass(5s);
    EXPECT_FALSE(stopping.running());
    ASSERT_EQ(rig.pass(rig.manager, Owner::offeree(Head{0}, Incarnation{1}), 0, 2), Status::kOk);
    EXPECT_GE(control::end_of_grace(rig.record(0)), device::kStart + 3s + kGrace);
  }
}

TEST_F(AgentTest, ItsWaitForADeadDeviceUsesUpNoneOfTheWorkersTimeToStandIn) {
  pool.add(1100);
  host.start();
  host.stand_in.emplace(pool);
  host.join(1);
  pool.down[1] = true;
  pool.run(host.agent->stop());
  host.agent.reset();
  pool.pass(kGrace - 2s);
  EXPECT_GT(rig.record(0).grace_until, device::kStart + pool.now().time_since_epoch());
}

TEST_F(AgentTest, StopsSoonBesideADeviceThatItNeverReached) {
  pool.add(1100);
  pool.down[1] = true;
  host.start();
  pool.pass(1s);
  const Instant began = pool.now();
  pool.run(host.agent->stop());
  EXPECT_LT(pool.now() - began, 2s);
}

TEST_F(AgentTest, OffersWaitForAStoppedAgentNoLongerThanItsGraceWhileWorkersStandIn) {
  host.join(1);
  ASSERT_EQ(rig.pass(rig.manager, Owner::offeree(Head{0}, Incarnation{1}), 0, 2), Status::kOk);
  pool.run(host.agent->stop());
  host.agent.reset();
  StandIn stand_in(pool);
  stand_in.update(host.grants.at(Use{1}));
  pool.pass(kGrace + 1s);
  EXPECT_EQ(control::end_of_grace(rig.record(0)), DeviceTime());
}

TEST_F(AgentTest, WorkersStandInOnADeviceUntilTheNextAgentHasReachedIt) {
  host.join(1);
  pool.run(host.agent->stop());
  host.agent.reset();
  StandIn stand_in(pool);
  Grant grant = host.grants.at(Use{1});
  stand_in.update(grant);
  grant.agent_stops = false;
  const auto credential = std::exchange(grant.devices[0].credential, std::nullopt);
  stand_in.update(grant);
  EXPECT_TRUE(beats_on(rig));
  grant.devices[0].credential = credential;
  stand_in.update(grant);
  EXPECT_FALSE(beats_on(rig));
}

TEST_F(AgentTest, ResumesSoonThoughItsFirstHandshakeIsLost) {
  host.join(1);
  pool.down[0] = true;
  host.start();
  pool.pass(10ms);
  pool.down[0] = false;
  EXPECT_TRUE(beats_on(rig));
}

TEST_F(AgentTest, BeatsWhereADeviceWasUntilItAnswersWhereItIsSaidToBe) {
  host.join(1);
  const std::vector<control::Site> right = pool.sites;
  pool.add(1100);
  pool.down[1] = true;
  pool.sites.erase(pool.sites.begin());
  host.agent->extend(pool.sites, 1);
  for (int run = 0; run < 2; ++run) {
    pool.pass(10s);
    EXPECT_TRUE(beats_on(rig));
    EXPECT_EQ(host.agent->mislisted(), DeviceIndex{0});
    host.start();
  }
  host.agent->extend(right, 1);
  pool.pass(1s);
  EXPECT_EQ(host.agent->mislisted(), std::nullopt);
  EXPECT_EQ(incarnation(), 1);
}

TEST_F(AgentTest, KeepsADeviceThatAnOlderListLacksForAsLongAsItsWorkersLive) {
  const device::Rig& second = pool.add(512);
  host.agent->extend(pool.sites, 1);
  host.join(1);
  const Ticket before = host.ticket(1, 1);
  pool.sites.pop_back();
  host.start();
  host.join(1);
  EXPECT_TRUE(beats_on(second));
  EXPECT_EQ(host.ticket(1, 1), before);
  EXPECT_EQ(host.agent->mislisted(), DeviceIndex{1});
  host.living.clear();
  host.start();
  EXPECT_EQ(host.agent->standings().size(), 1);
}

TEST_F(AgentTest, CleansUpAndAsksForGraceWhereADeviceWas) {
  host.join(1);
  ASSERT_EQ(rig.claim(host.worker(1), 0, 10), Status::kOk);
  pool.add(1100);
  pool.down[1] = true;
  host.agent->extend(std::span(pool.sites).last(1), 1);
  host.living.clear();
  pool.pass(1s);
  EXPECT_EQ(rig.header().free, 1100);
  EXPECT_TRUE(beats_on(rig));
  pool.run(host.agent->stop());
  EXPECT_TRUE(has_stopped_agent(rig.record(0)));
}

TEST_F(AgentTest, KeepsItsIncarnationOnADeviceThatNeitherTheListNorAWorkerHas) {
  const device::Rig& second = pool.add(512);
  const std::vector<control::Site> both = pool.sites;
  host.agent->extend(both, 1);
  pool.pass(1s);
  pool.sites.pop_back();
  host.start();
  EXPECT_TRUE(beats_on(second));
  host.join(1);
  EXPECT_TRUE(host.ticket(1, 1).credential);
  EXPECT_EQ(host.agent->mislisted(), DeviceIndex{1});
  host.agent->extend(both, 1);
  pool.pass(1s);
  EXPECT_EQ(host.ticket(1, 1).credential.value().identity.incarnation, Incarnation{1});
}

TEST_F(AgentTest, NeitherBlamesItsListNorWaitsOnceTheOldAddressIsDead) {
  host.join(1);
  pool.add(1100);
  pool.wipe(1);
  host.agent->extend(std::span(pool.sites).last(1), 1);
  pool.pass(1s);
  pool.down[0] = true;
  pool.pass(4s);
  EXPECT_EQ(host.agent->mislisted(), std::nullopt);
  const Instant began = pool.now();
  pool.run(host.agent->stop());
  EXPECT_LT(pool.now() - began, 1s);
}

TEST_F(AgentTest, MissesNoBeatOnASlowPathWhenItsListHasAWrongAddress) {
  host.join(1);
  pool.add(1100);
  pool.down[1] = true;
  pool.round_trip = 700ms;
  pool.pass(5s);
  host.agent->extend(std::span(pool.sites).last(1), 1);
  for (int look = 0; look < 10; ++look) EXPECT_TRUE(beats_on(rig));
}

TEST_F(AgentTest, ForgetsADeviceThatNeverRanOnceTheListLacksIt) {
  host.join(1);
  pool.add(512);
  pool.down[1] = true;
  for (const size_t listed : {2, 1}) {
    host.agent->extend(std::span(pool.sites).first(listed), 1);
    pool.pass(1s);
    EXPECT_EQ(host.grants.at(Use{1}).devices.size(), listed);
    EXPECT_EQ(host.agent->mislisted(), std::nullopt);
  }
}

TEST_F(AgentTest, FreesADeadWorkersBlocksBeforeItStops) {
  host.join(1);
  ASSERT_EQ(rig.claim(host.worker(1), 0, 10), Status::kOk);
  pool.round_trip = 20ms;
  host.living.clear();
  pool.run(host.agent->stop());
  EXPECT_EQ(rig.header().free, 1100);
}

TEST_F(AgentTest, ThatHasLostItsHeadUnseatsNobodyOnAnAddedDeviceEvenAfterARestart) {
  pool.pass(1s);
  Host rival(pool);
  pool.pass(2s);
  const device::Rig& second = pool.add(1100);
  rival.agent->extend(pool.sites, 1);
  pool.pass(1s);
  pool.down[0] = true;
  host.saved = parse_state(format_state(host.saved, host.head, "boot"), host.head, "boot");
  host.start();
  pool.pass(10s);
  EXPECT_EQ(second.record(0).tenancy, Tenancy(Incarnation{1}, Standing::kLive));
}

TEST_F(AgentTest, ANewKeyFencesNoWorker) {
  for (const uint64_t use : {1, 2}) {
    host.join(use);
    ASSERT_EQ(rig.claim(host.worker(use), use * 100, 100), Status::kOk);
  }
  host.key = Key{1};
  host.start();
  host.join(1);
  host.join(2);
  EXPECT_EQ(host.worker(1).identity().epoch, Epoch{1});
  EXPECT_EQ(host.worker(2).identity().epoch, Epoch{1});
  EXPECT_EQ(rig.record(0).owned, 200);
}

TEST_F(AgentTest, SweepsThoughItRebootsSoonerThanAnyWaitEnds) {
  host.join(1);
  ASSERT_EQ(rig.claim(host.worker(1), 0, 10), Status::kOk);
  for (int boot = 0; boot < 2; ++boot) {
    host.saved = {};
    host.start();
    pool.pass(50ms);
  }
  EXPECT_EQ(rig.header().free, 1100);
}

TEST_F(AgentTest, SweepsForAnotherHostThoughItRestartsSoonerThanAnyWaitEnds) {
  const device::Client other = rig.worker(1);
  ASSERT_EQ(rig.claim(other, 0, 10), Status::kOk);
  rig.fence(other);
  for (int run = 0; run < 16; ++run) {
    host.start();
    pool.pass(210ms);
  }
  EXPECT_EQ(rig.record(1).stale, 0);
}

TEST_F(AgentTest, UsesNothingThatItCouldNotSave) {
  host.full = true;
  EXPECT_EQ(host.join(1), Agent::Admission::kUnsaved);
  EXPECT_EQ(incarnation(), 0);
}

TEST_F(AgentTest, ReopensSlotsAfterAFence) {
  host.join(1);
  rig.fence(host.worker(1));
  pool.pass(kBeatInterval + 20ms);  // these devices do not ring
  EXPECT_EQ(host.ticket(1).cause, FenceCause::kOperator);
  EXPECT_EQ(host.worker(1).identity().incarnation, Incarnation{2});
}

TEST_F(AgentTest, ASlotPassesOnOnlyFencedAndEmpty) {
  for (uint64_t use = 1; use <= kMaxSlots; ++use) ASSERT_EQ(host.join(use), Agent::Admission::kJoined);
  const device::Client dead = host.worker(7);
  ASSERT_EQ(rig.claim(dead, 0, 1000), Status::kOk);
  ASSERT_EQ(rig.claim(host.worker(8), 1000), Status::kOk);
  EXPECT_EQ(host.join(33), Agent::Admission::kFull);
  host.living.erase(Use{7});
  EXPECT_EQ(host.join(33), Agent::Admission::kJoined);
  EXPECT_EQ(host.worker(33).identity().epoch, Epoch{2});
  EXPECT_EQ(rig.header().free, 1099);
  EXPECT_EQ(rig.claim(dead, 0), Status::kFenced);
}

TEST_F(AgentTest, ASlotHasItsWorkersNameThoughAnotherGaveUpWhileItOpened) {
  pool.pass(1s);
  pool.round_trip = 100ms;
  for (uint64_t step = 1; step < 10; ++step) {
    const Use hasty{100 + step};
    host.living.insert(hasty);
    host.agent->join({hasty, "hasty"});
    pool.pass(step * 40ms);
    host.living.erase(hasty);
    host.join(step);
    pool.pass(2s);
    const Address label = rig.layout.labels.at(raw(host.grants.at(Use{step}).slot));
    EXPECT_STREQ(rig.manager.read<SlotLabel>(label).name.data(), "worker") << step;
  }
}

TEST_F(AgentTest, RivalsSettleHoweverTheyOverlap) {
  for (int steps = 0; steps < 20; ++steps) {
    const uint64_t before = incarnation();
    host.saved = {};
    host.start();
    pool.pass(steps * control::TestPool::kRoundTrip);
    const Host rival(pool);
    pool.pass(1s);
    EXPECT_LE(incarnation(), before + 2);
    EXPECT_NE(host.agent->standings(), rival.agent->standings());
  }
}

TEST_F(AgentTest, SweepsForTheLastIncarnationOfAWrapIfThatDiedFirst) {
  host.agent.reset();
  ASSERT_EQ(rig.claim(rig.worker(0), 0), Status::kOk);
  while (rig.try_attach(0) == Status::kOk) {
    if (incarnation() % 1024 == 0) rig.drain();
  }
  ASSERT_EQ(rig.try_attach(0), Status::kUnswept);
  const Host rebooted(pool);
  pool.pass(50ms);
  EXPECT_EQ(rig.record(0).stale, 0);
  EXPECT_EQ(rebooted.agent->standings(), std::vector{Status::kOk});
}

// A known issue: see journal/bugs/last-incarnation-dies-before-it-sweeps.md.
TEST(AgentWithNoManager, ExpectedToFailAttachesAfterAWrapThoughItsSweepWasCutOff) {
  struct : control::TestPool {
    std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                               Link::Observer& observer) override {
      const bool is_lost = cuts_bulk && credential.identity.purpose == Purpose::kBulk;
      return TestPool::dial(is_lost ? Endpoint{"1"} : endpoint, credential, observer);
    }
    bool cuts_bulk = true;
  } pool;
  pool.has_lanes = true;
  device::Rig& rig = pool.add(1100);
  pool.add(1100);  // where the lost links lead
  pool.sites.pop_back();
  pool.down[1] = true;
  ASSERT_EQ(rig.claim(rig.worker(0), 0), Status::kOk);
  while (rig.try_attach(0) == Status::kOk) {
    if (raw(rig.record(0).tenancy.number()) % 1024 == 0) rig.drain();
  }
  ASSERT_EQ(rig.try_attach(0), Status::kUnswept);
  const Host rebooted(pool);
  pool.pass(30s);
  pool.cuts_bulk = false;
  pool.pass(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebooted.agent->standings(), std::vector{Status::kOk}), "");
}

// The host has the last incarnation that can begin before a sweep, and a second machine has just fenced it.
class WrappedHead : public AgentTest {
 protected:
  void SetUp() override {
    const device::Client worker = rig.worker(0);
    ASSERT_EQ(rig.claim(worker, 0), Status::kOk);
    worker.at(device::kStart + 1h).read<HeadRecord>(rig.layout.heads.at(0));  // a lease keeps sweeps off
    while (incarnation() + 2 < 1U << kIncarnationBits) {
      ASSERT_EQ(rig.try_attach(0), Status::kOk);
      if (incarnation() % 1024 == 0) rig.drain();
    }
    while (incarnation() + 1 < 1U << kIncarnationBits) pool.pass(control::TestPool::kRoundTrip);
    later.emplace(pool);
    pool.pass(1s);
    ASSERT_FALSE(rig.record(0).tenancy.is_live());
  }

  std::optional<Host> later;
};

TEST_F(WrappedHead, GoesToTheMachineThatBootedLater) {
  ASSERT_EQ(rig.release(rig.manager.at(device::kStart + 2h), 0), Status::kOk);
  host.start();  // so that it looks first
  pool.pass(20s);
  EXPECT_EQ(later->agent->standings(), std::vector{Status::kOk});
  EXPECT_EQ(host.agent->standings(), std::vector{Status::kHeadTaken});
}

TEST_F(WrappedHead, ComesBackIfTheLaterMachineLeaves) {
  later.reset();
  ASSERT_EQ(rig.release(rig.manager.at(device::kStart + 2h), 0), Status::kOk);
  pool.pass(10s);
  EXPECT_TRUE(beats_on(rig));
}

TEST_F(AgentTest, RemembersARivalOnADeviceThatFallsSilentButNotForEver) {
  host.join(1);
  const Host rival(pool);
  pool.pass(2s);
  const device::Rig& second = pool.add(1100);
  host.agent->extend(pool.sites, 1);
  pool.down[0] = true;
  pool.pass(20s);
  EXPECT_FALSE(second.record(0).tenancy.is_live());
  pool.pass(20s);
  EXPECT_TRUE(second.record(0).tenancy.is_live());
}

TEST_F(AgentTest, ClearsItsPredecessorAfterHalfASecondAndOthersAfterThree) {
  host.agent.reset();
  ASSERT_EQ(rig.claim(rig.worker(0), 0, 10), Status::kOk);
  host.start();
  pool.pass(490ms);
  EXPECT_EQ(rig.record(0).stale, 10);
  pool.pass(30ms);
  EXPECT_EQ(rig.record(0).stale, 0);

  const device::Client other = rig.worker(1);
  ASSERT_EQ(rig.claim(other, 0, 10), Status::kOk);
  rig.manager.now += pool.now().time_since_epoch();
  rig.fence(other);
  pool.pass(3s);
  EXPECT_EQ(rig.record(1).stale, 10);
  pool.pass(1300ms);
  EXPECT_EQ(rig.record(1).stale, 0);
}

TEST_F(AgentTest, SweepsAloneThoughManyHostsBeatWithNoAgent) {
  std::vector<device::Client> beating;
  for (unsigned head = 1; head <= 200; ++head) beating.push_back(rig.worker(head));
  const Task<> standing_in = every(pool, 100ms, [&] {
    for (const device::Client& worker : beating) {
      const Address record = rig.layout.heads.at(raw(worker.identity().head));
      worker.send_store(record + offsetof(HeadRecord, beat), bytes_of(pool.now()));
    }
    rig.drain();
  });
  for (unsigned head = 201; head <= 204; ++head) {
    const device::Client dead = rig.worker(head);
    ASSERT_EQ(rig.claim(dead, 0, 10), Status::kOk);
    rig.manager.now = device::kStart + pool.now().time_since_epoch();
    rig.fence(dead);
    pool.pass(4500ms);
    ASSERT_EQ(rig.record(head).stale, 0);
  }
}

TEST_F(AgentTest, InALargeClusterLeavesTheSweepToAManagerForAsLongAsItCopes) {
  host.agent.reset();
  ASSERT_EQ(rig.claim(rig.worker(0), 0, 10), Status::kOk);
  host.agent.emplace(pool, AgentOptions{.hosts = kMaxHeads, .devices = pool.sites}, host, host.saved);
  const Address tended = control::ManagersBoard::at(rig.layout, offsetof(control::ManagersBoard, tended));
  for (int word = 0; word < 8; ++word) {
    const DeviceTime now = rig.manager.now + pool.now().time_since_epoch();
    ASSERT_EQ(rig.manager.send_store(tended, bytes_of(now)).status(), Status::kOk);
    pool.pass(500ms);
  }
  EXPECT_EQ(rig.record(0).stale, 10);
  pool.pass(6s);
  EXPECT_EQ(rig.record(0).stale, 0);
}

TEST_F(AgentTest, InALargeClusterWithNoManagerLoadsNoMoreForMoreAgents) {
  host.agent.reset();
  const device::Client last = rig.worker(kMaxHeads - 1);
  ASSERT_EQ(rig.claim(last, 0, 10), Status::kOk);
  std::deque<Agent> crowd;
  for (Head head{1}; raw(head) <= 200; head = head + 1) {
    crowd.emplace_back(pool, AgentOptions{.head = head, .hosts = kMaxHeads, .devices = pool.sites}, host,
                       State());
  }
  pool.pass(1s);
  rig.manager.now += pool.now().time_since_epoch();
  rig.fence(last);
  pool.bytes_loaded = 0;
  pool.pass(4s);
  EXPECT_EQ(rig.record(kMaxHeads - 1).stale, 0);
  EXPECT_LT(pool.bytes_loaded, 40 * kMaxHeads * sizeof(HeadRecord));
}

TEST_F(AgentTest, OnASlowPathTakesAManagersOlderReport) {
  host.join(1);
  rig.worker(kMaxHeads - 1);
  pool.round_trip = 150ms;
  const Address tended = control::ManagersBoard::at(rig.layout, offsetof(control::ManagersBoard, tended));
  for (int word = 0; word < 3; ++word) {
    const DeviceTime now = rig.manager.now + pool.now().time_since_epoch();
    ASSERT_EQ(rig.manager.send_store(tended, bytes_of(now)).status(), Status::kOk);
    pool.pass(5s);
  }
  EXPECT_LT(pool.bytes_loaded, kMaxHeads * sizeof(HeadRecord));
  pool.pass(10s);
  EXPECT_GT(pool.bytes_loaded, kMaxHeads * sizeof(HeadRecord));
}

TEST_F(AgentTest, ADeviceThatIsAwayHoldsUpNoOther) {
  pool.add(512);
  pool.down[0] = true;
  host.agent->extend(pool.sites, 1);
  host.join(1);
  EXPECT_FALSE(host.ticket(1, 0).credential);
  EXPECT_EQ(host.ticket(1, 1).credential.value().identity.device_index, DeviceIndex{1});
}

TEST(RunFolder, ReadsTheSampleOnlyForItsOwnBootAndHead) {
  const std::string sample = read_file(TENURE_FORMATS "/agent-state.json");
  const std::string boot = "0b1f6c1e-5d0a-4a57-9d53-2f0f3c6f7a11";
  const State state = parse_state(sample, Head{3}, boot);
  EXPECT_EQ(state.members.at(Slot{0}).name, "prefill");
  EXPECT_EQ(state.attachments.at(DeviceIndex{0}).seats.at(Slot{0}),
            (SlotUse{Use{11400714819323198485U}, Epoch{2}}));
  EXPECT_EQ(Json::parse(format_state(state, Head{3}, boot)), Json::parse(sample));
  EXPECT_EQ(parse_state(sample, Head{4}, boot), State());
  EXPECT_EQ(parse_state(sample, Head{3}, "another"), State());
  EXPECT_EQ(parse_state(sample.substr(0, 100), Head{3}, boot), State());

  Json older = Json::parse(sample);
  older["devices"][0].erase("site");
  EXPECT_EQ(Json::parse(format_state(parse_state(older.dump(), Head{3}, boot), Head{3}, boot)), older);

  Json newer = Json::parse(sample);
  newer["version"] = 2;
  EXPECT_THROW(parse_state(newer.dump(), Head{3}, boot), std::runtime_error);
}

class RestingAgent : public testing::Test {
 protected:
  RestingAgent() {
    host.agent->extend(pool.sites, 8);
    host.join(1);
  }
  static size_t first_but(const std::vector<size_t>& devices) {
    size_t device = 0;
    while (std::ranges::count(devices, device) > 0) ++device;
    return device;
  }
  control::TestPool& with_devices() {
    while (pool.rigs.size() < 8) pool.add(64);
    return pool;
  }
  void let_managers_answer(size_t count) {
    Roll roll{.managers = {1, 0, 2}, .server = ServerName{1}};
    std::fill_n(roll.answers.begin(), count, ManagerAnswer{.managers = 2});
    for (device::Rig& rig : pool.rigs) rig.manager.send_store(Roll::at(rig.layout), bytes_of(roll));
    pool.pass(7s);
  }
  int beats_in_10_seconds(size_t device) {
    int beats = 0;
    for (int step = 0; step < 100; ++step) {
      const uint64_t before = pool.rigs[device].record(0).beat;
      pool.pass(100ms);
      beats += pool.rigs[device].record(0).beat != before ? 1 : 0;
    }
    return beats;
  }

  control::TestPool pool;
  Host host{with_devices()};
  const std::vector<size_t> homes = home_devices(Head{}, 8, 0xff);
  const size_t away = first_but(homes);
  device::Rig& far = pool.rigs[away];
};

TEST_F(RestingAgent, RestsAwayFromHomeOnceEveryManagerAllowsForThat) {
  let_managers_answer(1);
  EXPECT_EQ(beats_in_10_seconds(away), 40);
  let_managers_answer(2);
  EXPECT_EQ(beats_in_10_seconds(away), 5);
  EXPECT_EQ(beats_in_10_seconds(homes[1]), 40);
  EXPECT_EQ(host.agent->standings(), std::vector(8, Status::kOk));
}

TEST_F(RestingAgent, BeatsForAsLongAsItsHostHoldsABlock) {
  let_managers_answer(2);
  const device::Client worker = far.connect(host.ticket(1, away).credential.value().identity);
  ASSERT_EQ(far.claim(worker, 0), Status::kOk);
  pool.pass(2100ms);
  EXPECT_EQ(beats_in_10_seconds(away), 40);
  far.release(worker, 0);
  pool.pass(3s);
  EXPECT_EQ(beats_in_10_seconds(away), 5);
}

TEST_F(RestingAgent, SweepsWhenTheManagersStop) {
  using control::ManagersBoard;
  Task<> tending = every(pool, 500ms, [this] {
    far.manager.send_store(ManagersBoard::at(far.layout, offsetof(ManagersBoard, tended)),
                           bytes_of(device::kStart + pool.now().time_since_epoch()));
  });
  let_managers_answer(2);
  ASSERT_EQ(far.claim(far.worker(1), 0), Status::kOk);
  ASSERT_EQ(far.manager.command(Op::kFence, Fence{Incarnation{1}, 0, Head{1}, FenceCause::kOperator}),
            Status::kOk);
  pool.pass(5s);
  ASSERT_EQ(far.record(1).stale, 1);
  tending = {};
  pool.pass(6s);
  EXPECT_EQ(far.record(1).stale, 0);
}

TEST_F(RestingAgent, PassesOnANewCapacity) {
  let_managers_answer(2);
  far.device->set_memory_budget(24 * kBlockBytes, false);
  far.device->tend_capacity(device::kStart);
  pool.pass(3s);
  EXPECT_EQ(host.ticket(1, away).unbacked, 40);
}

TEST_F(RestingAgent, SavesAJoinOnceForAllDevices) {
  host.saves = 0;
  host.join(2);
  EXPECT_EQ(host.saves, 1);
  for (size_t device = 0; device < pool.rigs.size(); ++device) EXPECT_TRUE(host.ticket(2, device).credential);
}

}  // namespace
}  // namespace tenure::agent
