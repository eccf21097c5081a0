#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;
using enum OfferStage;

class ControlAreaTest : public testing::Test, public Rig {
 protected:
  // The initials of those who may store a word there, and of those who may CAS it.
  std::string writers(Address address) {
    std::string stores;
    std::string swaps;
    for (const auto& [initial, client] :
         {std::pair{'m', manager}, {'a', agent}, {'w', alice}, {'o', other_agent}, {'n', newcomer(0)}}) {
      const auto seen = manager.read<uint64_t>(address);
      if (client.store(address, seen) == kOk) stores += initial;
      if (client.swap(address, seen, seen) == kOk) swaps += initial;
    }
    return stores + "/" + swaps;
  }

  OfferState offer() const { return manager.read<OfferState>(layout.offers.at(kEntry)); }
  Status move(const Client& by, OfferStage stage, OfferState::Party party) const {
    return by.swap(layout.offers.at(kEntry), offer().bits(), offer().moved_to(stage, party).bits());
  }
  Status move(const Client& by, OfferStage stage) const { return move(by, stage, by.holder().bits()); }
  Status write_body(const Client& by, std::string_view text, uint64_t offset = 0) const {
    return by.store(layout.offer_bodies.at(kEntry) + offset, text, Word(offer().bits()));
  }

  static constexpr uint64_t kEntry = 17;  // in head 0's inbox
  Client agent = attach(0);
  Client alice = join(agent, 0);
  Client sibling = join(agent, 1);
  Client other_agent = attach(1);
  Client giver = join(other_agent);
};

TEST_F(ControlAreaTest, HeaderFieldsHaveTheirOwnWriters) {
  const std::vector<std::string> expected{"/", "/", "/", "/m", "mawo/m", "m/m"};
  for (size_t i = 0; i < expected.size(); ++i) {
    EXPECT_EQ(writers(layout.header.start + 8 * i), expected[i]) << i;
  }
  EXPECT_EQ(writers(layout.header.end()), "/");
}

TEST_F(ControlAreaTest, HeadRecordFieldsHaveTheirOwnWriters) {
  for (size_t offset = 0; offset < sizeof(HeadRecord); offset += 8) {
    std::string expected = offset == offsetof(HeadRecord, swept) ? "/mawo" : "/";
    if (offset == offsetof(HeadRecord, beat) || offset == offsetof(HeadRecord, grace_until)) {
      expected = "aw/aw";
    }
    EXPECT_EQ(writers(layout.heads.at(0) + offset), expected) << offset;
  }
}

TEST_F(ControlAreaTest, RegionsHaveTheirOwnWriters) {
  EXPECT_EQ(writers(layout.policy.at(0)), "/m");
  EXPECT_EQ(writers(layout.slots.at(0)), "/");
  EXPECT_EQ(writers(layout.labels.at(kMaxSlots - 1)), "a/a");
  EXPECT_EQ(writers(layout.labels.at(kMaxSlots)), "o/o");
  EXPECT_EQ(writers(layout.requests.at(0)), "m/m");
  EXPECT_EQ(writers(layout.offers.at(0)), "/");
  EXPECT_EQ(writers(layout.homes.at(2)), "mawo/mawo");
  EXPECT_EQ(writers(layout.homes.end()), "/");
  EXPECT_EQ(writers(layout.occupancy.at(0)), "/");
}

TEST_F(ControlAreaTest, AWorkerStoresOnlyItsOwnRecordAndTheDeviceDatesIt) {
  const auto own = [](const WorkerRecord& record) {
    return std::string(reinterpret_cast<const char*>(&record.held), sizeof record - sizeof record.stored);
  };
  const Address mine = layout.records.at(0) + offsetof(WorkerRecord, held);
  for (const Client& other : {manager, agent, sibling, giver}) EXPECT_EQ(other.store(mine, own({})), kDenied);
  EXPECT_EQ(alice.send_store(layout.records.at(0), bytes_of(DeviceTime::max())).status(), kDenied);
  EXPECT_EQ(alice.store(mine, own({}) + "x"), kDenied);

  ASSERT_EQ(alice.at(kStart + 1s).store(mine, own({.held = 7, .flags = WorkerRecord::kDenied})), kOk);
  ASSERT_EQ(alice.at(kStart + 2s).store(mine, own({.held = 8})), kOk);
  const auto stored = manager.read<WorkerRecord>(layout.records.at(0));
  EXPECT_EQ(std::tuple(stored.held, stored.stored, record(0).wanted_at),
            std::tuple(8, kStart + 2s, kStart + 1s));
}

TEST_F(ControlAreaTest, OnlyManagersStoreFigures) {
  const Address last = layout.figures.at(kMaxHeads - 1);
  EXPECT_EQ(alice.read<NarrowFigures>(last).leave, 0);
  EXPECT_EQ(alice.send_store(layout.figures.at(0), bytes_of(NarrowFigures{})).status(), kDenied);
  EXPECT_EQ(manager.send_store(last + 8, bytes_of(NarrowFigures{})).status(), kDenied);
  EXPECT_EQ(manager.store(Address{raw(layout.annex_end()) - 4}, uint64_t{0}), kBadRequest);
  ASSERT_EQ(manager.send_store(last, bytes_of(NarrowFigures{.leave = 5})).status(), kOk);
  EXPECT_EQ(alice.read<NarrowFigures>(last).leave, 5);
}

TEST_F(ControlAreaTest, OnlyManagersRaiseRulesAndAHostStoresOnlyItsOwnStakes) {
  const Address limit = layout.rules.at(kMaxRuled - 1) + offsetof(RulesRecord, rules);
  EXPECT_EQ(alice.swap(limit, 0, 2), kDenied);
  EXPECT_EQ(alice.store(limit, uint64_t{2}), kDenied);
  EXPECT_EQ(alice.store(layout.header.start + RulesFront::kOffset, uint64_t{0}), kDenied);
  EXPECT_EQ(manager.swap(limit, 0, 2), kOk);
  EXPECT_EQ(manager.swap(limit, 2, 1), kDenied);
  EXPECT_EQ(alice.store(layout.stakes.at(0), uint64_t{7}), kOk);
  EXPECT_EQ(giver.store(layout.stakes.at(0), uint64_t{1}), kDenied);
  EXPECT_EQ(alice.store(layout.stakes.at(0) + 8, std::string(sizeof(Stakes), 'x')), kDenied);
  EXPECT_EQ(giver.read<StakesFront>(layout.stakes.at(0)).version, 7);
  EXPECT_EQ(giver.read<StakesFront>(layout.stakes.at(kMaxHeads - 1)).version, 0);
}

TEST_F(ControlAreaTest, StoreThatStraysPastItsOwnFieldsLandsNoByte) {
  const Address beat = layout.heads.at(0) + offsetof(HeadRecord, beat);
  EXPECT_EQ(agent.store(beat, std::string(17, 'x')), kDenied);
  EXPECT_EQ(record(0).beat, 0);
}

TEST_F(ControlAreaTest, BytesAreStoredAndLoadedAtAnyAlignment) {
  const Address area = layout.requests.at(1);
  std::string expected(40, '\0');
  for (size_t start = 0; start < 18; ++start) {
    for (size_t length = 1; length < 20; ++length) {
      std::string text;
      while (text.size() < length) text += static_cast<char>('A' + (start + text.size() * length) % 50);
      ASSERT_EQ(manager.store(area + start, text), kOk);
      ASSERT_EQ(alice.load(area + start, length).text(), text);
      ASSERT_EQ(alice.load(area, 40).text(), expected.replace(start, length, text));
    }
  }
}

TEST_F(ControlAreaTest, AreasOfHeadsThatNeverAttachedReadAsZerosUntilWritten) {
  const Address border = layout.requests.at(699) + (kRequestAreaBytes - 2);
  EXPECT_EQ(manager.load(border, 4).text(), std::string(4, '\0'));
  ASSERT_EQ(manager.store(border, "ab"), kOk);
  EXPECT_EQ(manager.load(border, 4).text(), std::string("ab\0\0", 4));
}

TEST_F(ControlAreaTest, PolicyOnlyRises) {
  const Address banned = layout.policy.at(900);
  ASSERT_EQ(manager.swap(banned, 0, Setting(2, 0, 1).bits()), kOk);
  EXPECT_EQ(manager.swap(banned, Setting(2, 0, 1).bits(), Setting(1, 5, 0).bits()), kDenied);
  EXPECT_EQ(manager.swap(banned, 0, Setting(3, 0, 0).bits()), kMismatch);
}

TEST_F(ControlAreaTest, WatershedOnlyRisesAndNeverPassesWhatIsFenced) {
  const Address swept = layout.heads.at(0) + offsetof(HeadRecord, swept);
  EXPECT_EQ(giver.swap(swept, 0, 1), kDenied);
  attach(0);
  EXPECT_EQ(giver.swap(swept, 0, 2), kDenied);
  EXPECT_EQ(giver.swap(swept, 0, 1), kOk);
  EXPECT_EQ(giver.swap(swept, 1, 0), kDenied);
}

TEST_F(ControlAreaTest, OfferMovesOneStageAtATimeByTheRightParty) {
  EXPECT_EQ(move(giver, kReady), kDenied);
  EXPECT_EQ(move(giver, kWriting, alice.holder().bits()), kDenied);
  EXPECT_EQ(move(giver, kWriting, 4), kDenied);
  EXPECT_EQ(move(other_agent, kWriting), kDenied);
  ASSERT_EQ(move(giver, kWriting), kOk);

  EXPECT_EQ(move(alice, kReady), kDenied);
  EXPECT_EQ(move(alice, kTaken), kDenied);
  ASSERT_EQ(move(giver, kReady), kOk);

  EXPECT_EQ(move(giver, kTaken), kDenied);
  EXPECT_EQ(move(manager, kTaken, 0), kDenied);
  ASSERT_EQ(move(alice, kTaken), kOk);

  EXPECT_EQ(move(sibling, kAccepted), kDenied);
  EXPECT_EQ(move(giver, kUnused), kDenied);
  ASSERT_EQ(move(alice, kAccepted), kOk);
  EXPECT_EQ(move(alice, OfferStage{5}), kDenied);
}

TEST_F(ControlAreaTest, OfferSerialMustRiseByOne) {
  const OfferState skipping = offer().moved_to(kUnused, 0).moved_to(kWriting, 4);
  EXPECT_EQ(manager.swap(layout.offers.at(kEntry), 0, skipping.bits()), kDenied);
}

TEST_F(ControlAreaTest, OfferIsClearedByItsPartyAManagerOrItsInbox) {
  for (const Client& client : {giver, manager, agent, sibling}) {
    ASSERT_EQ(move(giver, kWriting), kOk);
    ASSERT_EQ(write_body(giver, "words"), kOk);
    EXPECT_EQ(move(other_agent, kUnused, 0), kDenied);
    EXPECT_EQ(move(client, kUnused, 0), kOk);
    EXPECT_EQ(alice.read<uint64_t>(layout.offer_bodies.at(kEntry)), 0);
  }
}

TEST_F(ControlAreaTest, BodiesTakeOnlySpareMemoryBeyondTheirFirstMebibyte) {
  device->set_spare_memory(kOfferBodyBytes * 5 / 2);
  std::vector<Status> stored;
  for (uint64_t entry = 0; entry < 4; ++entry) {
    const OfferState writing = OfferState().moved_to(kWriting, giver.holder().bits());
    ASSERT_EQ(giver.swap(layout.offers.at(entry), 0, writing.bits()), kOk);
    stored.push_back(
        giver.store(layout.offer_bodies.at(entry), std::string(kOfferBodyBytes, 'b'), Word(writing.bits())));
  }
  EXPECT_EQ(stored, (std::vector{kOk, kOk, kOk, kNoMemory}));
}

TEST_F(ControlAreaTest, BodyIsWrittenOnlyByThePartyNamedWhileWriting) {
  EXPECT_EQ(write_body(manager, "early"), kDenied);
  ASSERT_EQ(move(giver, kWriting), kOk);
  EXPECT_EQ(write_body(alice, "other"), kDenied);
  EXPECT_EQ(write_body(manager, "other"), kDenied);
  EXPECT_EQ(write_body(giver, "spill", kOfferBodyBytes - 4), kDenied);
  EXPECT_EQ(write_body(giver, "words"), kOk);
  ASSERT_EQ(move(giver, kReady), kOk);
  EXPECT_EQ(write_body(giver, "later"), kDenied);
  EXPECT_EQ(alice.load(layout.offer_bodies.at(kEntry), 5).text(), "words");
}

TEST_F(ControlAreaTest, StalledManagerCannotWriteIntoTheNextOffer) {
  ASSERT_EQ(move(manager, kWriting, 4), kOk);
  const Word first(offer().bits());
  ASSERT_EQ(move(manager, kUnused, 0), kOk);
  ASSERT_EQ(move(manager, kWriting, 8), kOk);
  EXPECT_EQ(manager.store(layout.offer_bodies.at(kEntry), "stale", first), kMismatch);
  EXPECT_EQ(write_body(manager, "fresh"), kOk);
}

}  // namespace
}  // namespace tenure::device
