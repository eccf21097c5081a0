#include "device/server/pool.h"

#include <random>

#include "device/log/reader.h"
#include "device/server/testing_pool.h"

namespace tenure::server {
namespace {

INSTANTIATE_TEST_SUITE_P(, PoolTest, testing::ValuesIn(kVias), testing::PrintToStringParamName());

TEST_P(PoolTest, FinishesAnOverdueSweepForAManagerThatOnlyPolls) {
  ASSERT_EQ(fence(), Status::kOk);
  const Range count{kLayout.heads.at(raw(kHead)) + offsetof(HeadRecord, stale), sizeof(BlockCount)};
  EXPECT_TRUE(poll_until(
      30s, 100ms, [&] { return read_as<BlockCount>(call(*manager_, Op::kLoad, count).payload) == 0; }));
}

TEST_P(PoolTest, AHalfSentStoreDoesNotHoldUpItsFenceAndIsThenRejected) {
  RawClient paused(pool_->server().endpoint(), credential(worker_id_));
  const Bytes half(4096, std::byte{1});
  paused.send(bytes_of(RequestHeader{sizeof(Range) + 8192, Op::kStore}));
  paused.send(bytes_of(Range{Address{0}, 8192}));
  paused.send(half);
  ASSERT_EQ(fence(), Status::kOk);
  paused.send(half);
  const Reply reply = paused.next_reply().value();
  EXPECT_EQ(reply.status, Status::kFenced);
  EXPECT_EQ(reply.cause, FenceCause::kOperator);
}

// The worker's bulk connection, on which large accesses use the ring or the cipher's buffer in place.
class LargeAccessTest : public PoolTest {
 protected:
  static constexpr uint32_t kPiece = 256 << 10;

  void SetUp() override {
    PoolTest::SetUp();
    worker_id_.purpose = Purpose::kBulk;
    reconnect();
  }
  void reconnect() { client_.emplace(pool_->server().endpoint(), credential(worker_id_)); }
  void begin(Op op, uint64_t address, uint32_t length, uint32_t sent = 0) {
    client_->send(bytes_of(RequestHeader{uint32_t{sizeof(Range)} + sent, op}));
    client_->send(bytes_of(Range{Address{address}, length}));
  }
  Status store(uint64_t address, ByteView bytes) {
    begin(Op::kStore, address, bytes.size(), bytes.size());
    client_->send(bytes);
    return client_->next_reply().value().status;
  }
  Reply load(uint64_t address, uint32_t length) {
    begin(Op::kLoad, address, length);
    return client_->next_reply().value();
  }

  std::optional<RawClient> client_;
};
INSTANTIATE_TEST_SUITE_P(, LargeAccessTest, testing::ValuesIn(kVias), testing::PrintToStringParamName());

TEST_P(LargeAccessTest, AnyRangeReadsAsItWasWrittenAndElsewhereAsZeros) {
  std::mt19937 random(1);
  const Owner owner = Owner::holder(kHead, Incarnation{1}, Slot{});
  Word word = Word().passed_to(owner);
  for (int tenure = 0; tenure < 8; ++tenure, word = word.passed_to(owner)) {
    Bytes model(kBlockBytes);
    const auto any_range = [&] {
      const size_t length = 1 + random() % (size_t{3} * kPiece);
      return std::span(model).subspan(random() % (kBlockBytes - length), length);
    };
    for (int step = 0; step < 6; ++step) {
      const std::span written = any_range();
      for (size_t at = 0; at < written.size(); at += 13) written[at] = static_cast<std::byte>(random());
      ASSERT_EQ(store(written.data() - model.data(), written), Status::kOk);
      for (const std::span read : {any_range(), written})
        ASSERT_TRUE(load(read.data() - model.data(), read.size()).payload == copy_of(read));
    }
    ASSERT_TRUE(
        won(call(*worker_, Op::kCas, Cas{kLayout.table.at(0), word.bits(), word.passed_to(owner).bits()})));
  }
}

TEST_P(LargeAccessTest, IsJudgedLikeAnyOther) {
  const Bytes piece(kPiece, std::byte{1});
  EXPECT_EQ(store(kBlockBytes, piece), Status::kNotOwner);
  EXPECT_EQ(store(kBlockBytes - 1, piece), Status::kNotOwner);
  EXPECT_EQ(store(raw(kLayout.header.start) - 1, piece), Status::kBadRequest);
  EXPECT_EQ(store(raw(kLayout.header.start), piece), Status::kDenied);
  begin(Op::kStore, 0, kPiece / 2, kPiece);
  client_->send(piece);
  EXPECT_EQ(client_->next_reply().value().status, Status::kBadRequest);
  const Reply refused = load(kBlockBytes - 1, kPiece);
  EXPECT_TRUE(refused.status == Status::kNotOwner && refused.payload.empty());
  EXPECT_TRUE(load(0, kPiece).payload == Bytes(kPiece));
}

TEST_P(LargeAccessTest, AWriterThatPausesInMidPieceDelaysNoFence) {
  const Bytes half(kPiece / 2, std::byte{1});
  ASSERT_EQ(store(0, half), Status::kOk);
  begin(Op::kStore, 0, kPiece, kPiece);
  client_->send(half);
  ASSERT_EQ(fence(), Status::kOk);
  client_->send(half);
  EXPECT_EQ(client_->next_reply().value().status, Status::kFenced);
}

TEST_P(LargeAccessTest, AWriterThatDiesInMidPieceStoresNothing) {
  begin(Op::kStore, 0, kPiece, kPiece);
  client_->send(Bytes(kPiece - 1, std::byte{1}));
  client_.reset();
  ASSERT_TRUE(
      eventually(loop_, [&] { return pool_->server().counters().connections[raw(Purpose::kBulk)] == 0; }));
  reconnect();
  EXPECT_TRUE(load(0, kPiece).payload == Bytes(kPiece));
}

TEST_P(LargeAccessTest, AReaderThatPausesDelaysNoFenceAndGetsNothingFromAfterIt) {
  const Bytes piece(kPiece, std::byte{1});
  ASSERT_EQ(store(0, piece), Status::kOk);
  for (int count = 0; count < 400; ++count) begin(Op::kLoad, 0, kPiece);  // more than a socket holds
  Reply reply = client_->next_reply().value();
  ASSERT_TRUE(reply.ok());
  ASSERT_EQ(fence(), Status::kOk);
  const DeviceTime fenced_by = device_now();
  for (; reply.ok(); reply = client_->next_reply().value())
    ASSERT_TRUE(reply.payload == piece && reply.now < fenced_by);
  EXPECT_EQ(reply.status, Status::kFenced);
}

TEST_P(PoolTest, AFenceRingsTheManagers) {
  bool rung = false;
  manager_->on_ring([&rung] { rung = true; });
  ASSERT_EQ(fence(), Status::kOk);
  EXPECT_TRUE(eventually(loop_, [&rung] { return rung; }));
}

TEST_P(PoolTest, TheDefaultLatencyIsAdded) {
  const Instant began = loop_.now();
  ASSERT_TRUE(call(*manager_, Op::kRing, kHead).ok());
  EXPECT_GE(loop_.now() - began, 10ms);  // a manager's command
}

TEST_P(PoolTest, StoppingSavesTheLogAndKeepsTheMemory) {
  const uint64_t stamp = 0x5eed;
  ASSERT_TRUE(call(*worker_, Op::kStore, Range{Address{64}, sizeof stamp}, bytes_of(stamp)).ok());
  pool_.reset();
  log::Record last;
  for (log::Reader reader(options_.log); const auto batch = reader.next();) {
    if (!batch->records.empty()) last = batch->records.back();
  }
  EXPECT_EQ(std::tuple(last.op, last.head, last.address), std::tuple(Op::kStore, kHead, 64));

  pool_.emplace(options_);
  worker_id_.purpose = Purpose::kBulk;  // a second channel for claims would be a twin's
  const Reply reply = call(connect(worker_, worker_id_), Op::kLoad, Range{Address{64}, sizeof stamp});
  ASSERT_TRUE(reply.ok());
  EXPECT_EQ(read_as<uint64_t>(reply.payload), stamp);
}

TEST_P(PoolTest, ASecondServerIsRefusedAndDisturbsNothing) {
  EXPECT_ANY_THROW(Pool{options_});
  worker_id_.purpose = Purpose::kBulk;
  EXPECT_TRUE(call(connect(worker_, worker_id_), Op::kLoad, Range{Address{0}, 8}).ok());
}

TEST_P(PoolTest, AWorkersChannelCarriesOnAfterARestartButItsTwinDoesNot) {
  pool_.reset();
  pool_.emplace(options_);
  const Range block{Address{0}, 8};
  call(*worker_, Op::kLoad, block);  // it may find the old link broken
  ASSERT_TRUE(call(*worker_, Op::kLoad, block).ok());
  std::optional<Channel> twin;
  EXPECT_EQ(call(connect(twin, worker_id_), Op::kLoad, block).cause, FenceCause::kCopied);
  EXPECT_EQ(call(*worker_, Op::kLoad, block).cause, FenceCause::kCopied);
}

}  // namespace
}  // namespace tenure::server
