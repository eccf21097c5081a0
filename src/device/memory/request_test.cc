#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;

class RequestTest : public testing::Test, public Rig {
 protected:
  Client agent = attach(0);
  Client alice = join(agent);
};

TEST_F(RequestTest, MalformedRangesAreRefused) {
  const Word any(alice.holder(), 1);
  const auto last_byte_of = [](Address end) { return Address{raw(end) - 1}; };
  for (const Range& range : std::vector<Range>{{block(0), 0},
                                               {block(0), kMaxAccessBytes + 1},
                                               {block(0) + 2, UINT64_MAX},
                                               {Address{UINT64_MAX}, 2},
                                               {last_byte_of(layout.header.start), 2},
                                               {last_byte_of(layout.table.end()), 2},
                                               {last_byte_of(layout.offer_bodies.end()), 2},
                                               {last_byte_of(block(1)), 2, any},
                                               {layout.homes.start, 8, any}}) {
    EXPECT_EQ(alice.command(Op::kLoad, range), kBadRequest) << raw(range.address);
    if (range.length > 8) continue;
    EXPECT_EQ(alice.store(range.address, std::string(range.length, 'x'), range.expect), kBadRequest);
  }
}

TEST_F(RequestTest, LimitsAreExact) {
  ASSERT_EQ(claim(alice, 0, 5), kOk);
  EXPECT_EQ(alice.store(block(0) + 1, std::string(kMaxAccessBytes, 'x')), kOk);
  std::vector<Range> ranges(kMaxBatch, {block(0), kMaxAccessBytes / kMaxBatch});
  EXPECT_EQ(alice.send(Op::kLoad, bytes_of_all(ranges)).payload().size(), kMaxAccessBytes);
  drain();
  ++ranges.back().length;
  EXPECT_EQ(alice.send(Op::kLoad, bytes_of_all(ranges)).status(), kBadRequest);
  ranges.assign(kMaxBatch + 1, {block(0), 1});
  EXPECT_EQ(alice.send(Op::kLoad, bytes_of_all(ranges)).status(), kBadRequest);

  std::vector<Cas> entries(kMaxBatch, {layout.table.at(layout.blocks - 1), 1, 2});
  EXPECT_EQ(alice.batch(entries).misses().size(), kMaxBatch);
  entries.push_back(entries.back());
  EXPECT_EQ(alice.swap(entries), kBadRequest);
  EXPECT_EQ(alice.swap({}), kOk);
}

TEST_F(RequestTest, OneMalformedCasRefusesAll) {
  for (const Address address :
       {layout.table.at(1) + 4, block(0), layout.table.end(), layout.offer_bodies.start}) {
    std::vector<Cas> entries = passing(alice.holder(), 0);
    entries.push_back({address, 0, 0});
    EXPECT_EQ(alice.swap(entries), kBadRequest);
  }
  EXPECT_EQ(word(0), Word());
}

TEST_F(RequestTest, PayloadOfTheWrongSizeOrAnUnknownOperationIsRefused) {
  for (unsigned op = 0; op < 256; ++op) {
    for (const size_t size : {1, 23, 25}) {
      EXPECT_EQ(agent.send(static_cast<Op>(op), Bytes(size)).status(), kBadRequest);
    }
  }
  EXPECT_EQ(agent.command(Op::kStore, Range{layout.homes.start, 8}), kBadRequest);
  EXPECT_EQ(drain().back().result, kBadRequest);
}

TEST_F(RequestTest, CommandsOutOfRangeAreRefused) {
  constexpr Incarnation kFirst{1};
  for (const Fence& fence :
       {Fence{kFirst, 0, Head{kMaxHeads}, FenceCause::kBan}, Fence{kFirst, 0, Head{0}},
        Fence{kFirst, 0, Head{0}, FenceCause{99}}, Fence{kFirst, 0, Head{0}, FenceCause::kBan, 1},
        Fence{kFirst, 0, Head{0}, FenceCause::kBan, 0, {1}}}) {
    EXPECT_EQ(manager.command(Op::kFence, fence), kBadRequest);
  }
  for (const SlotCommand& command :
       {SlotCommand{Epoch{0}, Slot{1}}, SlotCommand{Epoch{1ULL << 62}, Slot{1}},
        SlotCommand{Epoch{1}, Slot{kMaxSlots}}, SlotCommand{Epoch{1}, Slot{1}, {1}}}) {
    EXPECT_EQ(agent.command(Op::kOpenSlot, command), kBadRequest);
  }
  EXPECT_EQ(manager.command(Op::kRing, Head{kMaxHeads}), kBadRequest);
}

TEST_F(RequestTest, MalformedIdentitiesAreRefused) {
  const auto refused = [&](const Client& client, auto field, auto value) {
    Identity identity = client.identity();
    identity.*field = value;
    return admit(identity).status == kBadRequest;
  };
  EXPECT_TRUE(refused(alice, &Identity::role, Role{0}));
  EXPECT_TRUE(refused(alice, &Identity::role, Role{4}));
  EXPECT_TRUE(refused(alice, &Identity::head, Head{kMaxHeads}));
  EXPECT_TRUE(refused(alice, &Identity::slot, Slot{kMaxSlots}));
  EXPECT_TRUE(refused(alice, &Identity::epoch, Epoch{0}));
  EXPECT_TRUE(refused(alice, &Identity::epoch, Epoch{1 | 1ULL << 62}));
  EXPECT_TRUE(refused(alice, &Identity::incarnation, Incarnation{0}));
  EXPECT_TRUE(refused(alice, &Identity::incarnation, Incarnation{1 | 1ULL << 62}));
  EXPECT_TRUE(refused(alice, &Identity::purpose, Purpose::kLetters + 1));
  EXPECT_TRUE(refused(alice, &Identity::device_index, DeviceIndex{kMaxDevices}));
  EXPECT_TRUE(refused(alice, &Identity::zero, std::array<uint8_t, 6>{0, 1}));
  EXPECT_TRUE(refused(agent, &Identity::slot, Slot{1}));
  EXPECT_TRUE(refused(manager, &Identity::incarnation, Incarnation{1}));
  EXPECT_TRUE(refused(manager, &Identity::head, kOperator + 1));
  EXPECT_FALSE(refused(manager, &Identity::head, kOperator));
}

}  // namespace
}  // namespace tenure::device
