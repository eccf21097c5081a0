#include <gmock/gmock.h>

#include <future>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;
using log::Record;
using testing::ElementsAre;

bool stamps_rise(std::span<const Record> records) {
  return std::ranges::adjacent_find(records, std::greater_equal(), &Record::stamp) == records.end();
}

class StagingTest : public testing::Test, public Rig {
 protected:
  StagingTest() : Rig({.lanes = 3}) { drain(); }

  std::vector<std::string> drain_as_text() {
    std::vector<std::string> lines;
    for (const Record& record : drain()) {
      if (record.op == Op::kLoad && record.role == Role::kManager) continue;  // the rig's own looks
      const bool in_table = layout.table.contains(Address{record.address});
      lines.push_back(fmt::format("{} {}+{} {}", name_of(record.op),
                                  in_table ? layout.table.index_of(Address{record.address}) : record.address,
                                  record.length, name_of(record.result)));
    }
    return lines;
  }

  Client agent = attach(5);
  Client alice = join(agent, 2);
};

TEST_F(StagingTest, RecordSaysWhoDidWhat) {
  ASSERT_EQ(claim(alice, 7, 3), kOk);
  const Record record = drain().back();
  EXPECT_EQ(record, (Record{record.stamp, Incarnation{1}, raw(layout.table.at(7)), 3, Owner(), alice.holder(),
                            1, Head{5}, Role::kWorker, Slot{2}, Op::kCas, kOk}));
}

TEST_F(StagingTest, AdjacentSwapsWithOneFateAreOneRecord) {
  const std::vector<Cas> entries = passing(alice.holder(), 500, 20);
  ASSERT_EQ(claim(alice, 504, 2), kOk);
  alice.batch(entries);
  EXPECT_THAT(drain_as_text(), ElementsAre("cas 504+2 ok", "cas 500+4 ok", "cas 504+2 mismatch",
                                           "cas 506+6 ok", "cas 512+8 ok"));
}

TEST_F(StagingTest, RejectionsAreLoggedAndCounted) {
  ASSERT_EQ(claim(alice, 0, 2), kOk);
  alice.load(block(2), 9);
  fence(alice);
  alice.store(block(0), "late");
  release(alice, 0, 3);
  EXPECT_THAT(drain_as_text(),
              ElementsAre("cas 0+2 ok", "load 4194304+9 not-owner", "worker-loss 0+2 ok", "fence 1+2 ok",
                          "store 0+4 fenced", "cas 0+2 fenced", "cas 2+1 fenced"));
  EXPECT_EQ(header().rejections, 5);
}

TEST_F(StagingTest, EachChangeOfTenancyHasOneSuccessfulRecord) {
  ASSERT_EQ(claim(alice, 0, 2), kOk);
  fence_slot(agent, alice);
  fence_slot(agent, alice);
  attach(5);
  fence(alice);
  EXPECT_THAT(drain_as_text(), ElementsAre("cas 0+2 ok", "fence-slot 1+2 ok", "fence-slot 1+0 mismatch",
                                           "fence 1+2 ok", "attach 2+0 ok", "fence 1+0 mismatch"));
}

TEST_F(StagingTest, OrderHoldsWhenLanesDisagreeOnTheTime) {
  ASSERT_EQ(claim(alice.on(1).at(kStart + 3s), 0), kOk);
  ASSERT_EQ(alice.on(2).store(block(0), "x"), kOk);
  ASSERT_EQ(claim(alice.on(1).at(kStart + 9s), 600), kOk);
  ASSERT_EQ(fence(alice), kOk);
  ASSERT_EQ(release(manager.on(2), 0), kOk);
  EXPECT_THAT(drain_as_text(), ElementsAre("worker-loss 0+2 ok", "cas 0+1 ok", "store 0+1 ok", "cas 600+1 ok",
                                           "fence 1+2 ok", "cas 0+1 ok"));
  EXPECT_TRUE(stamps_rise(sink.records));
}

TEST_F(StagingTest, RestartWithFewerLanesAndAnEarlierClockLosesNothing) {
  ASSERT_EQ(claim(alice.on(2).at(kStart + 9s), 0), kOk);
  options.lanes = 1;
  open(kStart - 1h);
  ASSERT_EQ(release(connect(alice.identity()).at(kStart - 1h), 0), kOk);
  const std::span records = drain();
  EXPECT_EQ(records.back().before, alice.holder());
  EXPECT_EQ(std::ranges::count(records, Op::kCas, &Record::op), 2);
  EXPECT_TRUE(stamps_rise(sink.records));
}

TEST_F(StagingTest, IdleDrainMovesTheSinkUpToNow) {
  EXPECT_EQ(device->drain_log(sink, kStart + 1s), 0);
  EXPECT_EQ(sink.through, kStart + 1s);
  alice.load(layout.header.start, 8);
  EXPECT_GT(drain().back().stamp, kStart + 1s);
}

// Throws, having taken the records or not: the first is what a kill just after an append looks like.
struct FailingSink : log::Sink {
  FailingSink(VectorSink& inner, bool takes) : inner(inner), takes(takes) {}
  DeviceTime saved_through() const override { return inner.through; }
  void append(std::span<const Record> records, DeviceTime through) override {
    if (takes) inner.append(records, through);
    throw std::runtime_error("disk");
  }
  VectorSink& inner;
  bool takes;
};

TEST_F(StagingTest, FailedAppendIsNeitherLostNorRepeated) {
  for (const bool takes : {false, true}) {
    sink.records.clear();
    alice.load(layout.header.start, 8);
    FailingSink failing(sink, takes);
    EXPECT_THROW(device->drain_log(failing, kStart), std::runtime_error);
    alice.load(layout.header.start, 16);
    drain();
    ASSERT_EQ(sink.records.size(), 2);
    EXPECT_EQ(sink.records[0].length, 8);
  }
}

TEST_F(StagingTest, SinkThatLostItsDiskIsToldOfTheGap) {
  struct EmptySink : VectorSink {
    void lost_through(DeviceTime stamp) override { gaps.push_back(through = stamp); }
    std::vector<DeviceTime> gaps;
  } empty;
  open();
  device->drain_log(empty, kStart + 1s);
  device->drain_log(empty, kStart + 2s);
  EXPECT_THAT(empty.gaps, ElementsAre(sink.through));
}

TEST_F(StagingTest, FullRingMakesItsLaneWaitAndNobodyElse) {
  const std::vector<Range> ranges(kMaxBatch, {layout.header.start, 8});
  const Client stalled = alice.on(1);
  for (int i = 0; i < 2; ++i) ASSERT_EQ(stalled.send(Op::kLoad, bytes_of_all(ranges)).status(), kOk);
  const std::vector<Cas> entries = passing(alice.holder(), 0);
  auto waiting = std::async(std::launch::async, [&] { return stalled.swap(entries); });
  EXPECT_EQ(waiting.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(word(0), Word());
  EXPECT_EQ(fence(alice), kOk);

  EXPECT_GT(drain().size(), 2 * kMaxBatch);
  EXPECT_EQ(waiting.get(), kFenced);
}

}  // namespace
}  // namespace tenure::device
