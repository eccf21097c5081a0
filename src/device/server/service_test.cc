#include "device/server/service.h"

#include <gtest/gtest.h>

#include "core/base/temp_folder.h"

namespace tenure::server {
namespace {

const Identity kManager{.head = kOperator, .role = Role::kManager};
const Identity kAgent{.head = Head{3}, .role = Role::kAgent};
const Identity kOtherAgent{.head = Head{4}, .role = Role::kAgent};
const Identity kWorker{.head = Head{3}, .role = Role::kWorker};

class ServiceTest : public testing::Test, private device::ReplyBuffer {
 protected:
  Status call(const Identity& caller, const ServiceRequest& request, ByteView more = {}) {
    Bytes payload = copy_of(bytes_of(request));
    append(payload, more);
    service_.execute(caller, Status::kOk, kServiceOp, payload, *this, now);
    return read_as<ReplyHeader>(frame_).status;
  }
  Status ask(uint64_t id, uint64_t offset = 0, const Identity& caller = kManager) {
    return call(caller, {id, offset, 0, kAgent.head, ServiceCall::kAsk});
  }
  Status answer(uint64_t id, uint64_t offset, uint64_t length, ByteView piece,
                const Identity& caller = kAgent) {
    return call(caller, {id, offset, length, kAgent.head, ServiceCall::kAnswer}, piece);
  }
  // Sends so much of the longest answer.
  Status fill(uint64_t id, uint64_t bytes, const Identity& caller = kAgent) {
    call(kManager, {id, 0, 0, caller.head, ServiceCall::kAsk});
    const Bytes piece(kServicePieceBytes);
    Status status = Status::kOk;
    for (uint64_t sent = 0; sent < bytes && status == Status::kOk; sent += piece.size())
      status = answer(id, sent, kMostAnswerBytes, piece, caller);
    return status;
  }
  ByteView reply() const { return ByteView(frame_).subspan(sizeof(ReplyHeader)); }

  DeviceTime now{1000s};
  unsigned rings = 0;
  bool banned = false;

 private:
  std::span<std::byte> prepare(size_t size) override {
    frame_.resize(size);
    return frame_;
  }
  void commit(size_t size) override { frame_.resize(size); }

  const TempFolder folder_;
  Bytes frame_;
  Service service_{{.log = folder_.path(),
                    .memory = DeviceId{1},
                    .ring = [this](Head) { ++rings; },
                    .problem = [] { return ""; },
                    .is_banned = [this](Head) { return banned; }},
                   now};
};

TEST_F(ServiceTest, EachPartyMayMakeOnlyItsOwnCalls) {
  for (ServiceCall each = ServiceCall::kReport; each <= ServiceCall::kAnswer; each = each + 1) {
    EXPECT_EQ(call(kWorker, {.head = kWorker.head, .call = each}), Status::kDenied);
  }
  EXPECT_EQ(call(kAgent, {.length = 8, .call = ServiceCall::kReadLog}), Status::kDenied);
  EXPECT_EQ(call(kAgent, {.call = ServiceCall::kReport}), Status::kDenied);
  EXPECT_EQ(ask(1, 0, kOtherAgent), Status::kDenied);

  EXPECT_EQ(ask(1), Status::kNotReady);
  EXPECT_EQ(answer(1, 0, 1, Bytes(1), kManager), Status::kDenied);
  EXPECT_EQ(answer(1, 0, 1, Bytes(1), kOtherAgent), Status::kMismatch);
  EXPECT_EQ(ask(1), Status::kNotReady);
}

TEST_F(ServiceTest, MalformedCallsAreRefused) {
  EXPECT_EQ(call(kManager, {}), Status::kBadRequest);
  EXPECT_EQ(call(kManager, {.head = Head{kMaxHeads}, .call = ServiceCall::kAsk}), Status::kBadRequest);
  EXPECT_EQ(call(kManager, {.length = kServicePieceBytes + 1, .call = ServiceCall::kReadLog}),
            Status::kBadRequest);
  EXPECT_EQ(call(kAgent, {.call = ServiceCall::kNotice}, Bytes(kMaxNoticeBytes + 1)), Status::kBadRequest);
}

TEST_F(ServiceTest, ALongAnswerIsGivenOnlyOnceItIsWhole) {
  const Bytes first(kServicePieceBytes, std::byte{1});
  const Bytes rest(5, std::byte{2});
  const uint64_t length = first.size() + rest.size();
  EXPECT_EQ(answer(7, 0, length, first), Status::kMismatch);  // nobody has asked
  EXPECT_EQ(ask(7), Status::kNotReady);
  ASSERT_EQ(call(kAgent, {.call = ServiceCall::kQuestions}), Status::kOk);
  EXPECT_EQ(read_all<uint64_t>(reply()), std::vector<uint64_t>{7});

  EXPECT_EQ(answer(7, 0, length, first), Status::kOk);
  EXPECT_EQ(ask(7), Status::kNotReady);
  EXPECT_EQ(answer(7, first.size(), length, first), Status::kMismatch);  // past its length
  EXPECT_EQ(answer(7, first.size(), length, rest), Status::kOk);
  ASSERT_EQ(ask(7), Status::kOk);
  EXPECT_EQ(read_as<uint64_t>(reply()), length);
  EXPECT_EQ(copy_of(reply().subspan(sizeof length)), first);
  ASSERT_EQ(ask(7, first.size()), Status::kOk);
  EXPECT_EQ(copy_of(reply().subspan(sizeof length)), rest);
}

TEST_F(ServiceTest, TheAgentIsRungAgainUntilItAnswers) {
  ask(1);
  ask(1);
  EXPECT_EQ(rings, 1);
  now += 1s;
  ask(1);
  EXPECT_EQ(rings, 2);
}

TEST_F(ServiceTest, AnswersTakeBoundedMemoryAndAbandonedOnesGiveItBack) {
  ask(2);
  EXPECT_EQ(fill(1, kMostAnswerBytes), Status::kOk);
  EXPECT_EQ(answer(2, 0, 1, Bytes(1)), Status::kNoMemory);
  now += Questions::kKept + 1s;
  ask(2);
  EXPECT_EQ(answer(2, 0, 1, Bytes(1)), Status::kOk);
}

TEST_F(ServiceTest, AHostThatHasTheWholeBudgetMakesWayForAnother) {
  EXPECT_EQ(fill(1, kMostAnswerBytes), Status::kOk);
  EXPECT_EQ(fill(2, kServicePieceBytes, kOtherAgent), Status::kOk);
  EXPECT_EQ(fill(3, kMostAnswerBytes), Status::kNoMemory);
  EXPECT_EQ(answer(2, kServicePieceBytes, kMostAnswerBytes, Bytes(1), kOtherAgent), Status::kOk);
}

TEST_F(ServiceTest, ABannedHostGetsNoneOfTheBudget) {
  banned = true;
  EXPECT_EQ(fill(1, kServicePieceBytes), Status::kBanned);
}

}  // namespace
}  // namespace tenure::server
