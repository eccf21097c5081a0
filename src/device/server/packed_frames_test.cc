#include "device/server/testing.h"

namespace tenure::server {
namespace {

// Sends each payload back.
class Mirror : public Echo {
 public:
  DeviceInfo info() const override { return {.id = DeviceId{1}, .blocks = 1}; }
  DeviceTime execute(device::Lane /*lane*/, const device::Session& session, Op /*op*/, ByteView payload,
                     device::ReplyBuffer& reply, DeviceTime now) override {
    if (session.identity.role == Role::kWorker) served_before_worker = served.load();
    if (held) outweigh_earlier_turns();
    ++served;
    held.wait(true);
    if (session.identity.role == Role::kManager) std::this_thread::sleep_for(1ms);  // its work
    const ReplyHeader header{.size = static_cast<uint32_t>(payload.size()), .now = now};
    const std::span frame = reply.prepare(sizeof header + header.size);
    std::ranges::copy(payload, std::ranges::copy(bytes_of(header), frame.begin()).out);
    reply.commit(frame.size());
    return now;
  }

  void let_go() {
    held = false;
    held.notify_all();
  }

  std::atomic<unsigned> served = 0;
  std::atomic<unsigned> served_before_worker = 0;
  std::atomic<bool> held = false;
};

constexpr Identity kClaimer{.role = Role::kWorker};
constexpr Identity kManager{.role = Role::kManager};

Bytes run_of_cases(size_t count) {
  std::vector<Cas> cases;
  while (cases.size() < count) cases.push_back({Address{cases.size() * sizeof(Word)}, 1, 2});
  return copy_of(bytes_of_all(cases));
}

Bytes frame_of(Op op, ByteView payload, uint8_t packed = 0) {
  const RequestHeader header{.size = static_cast<uint32_t>(payload.size()), .op = op, .packed = packed};
  Bytes frame(sizeof header + payload.size());
  std::ranges::copy(payload, std::ranges::copy(bytes_of(header), frame.begin()).out);
  return frame;
}

Bytes packed_run(size_t count) { return net::pack_cases(run_of_cases(count)).value_or(Bytes()); }

class PackedFramesTest : public testing::TestWithParam<Via> {
 protected:
  PackedFramesTest() { server_.start(backend_); }
  ~PackedFramesTest() override { backend_.let_go(); }

  Credential credential(const Identity& who) const { return {who, key_of(options_.root_key, who)}; }
  RawClient raw_client(const Identity& who) { return {server_.endpoint(), credential(who)}; }
  bool gets_packed_replies(const Identity& who) {
    RawClient client = raw_client(who);
    client.send(frame_of(Op::kStore, Bytes(4096)));
    return client.next_reply().value().payload.size() != 4096;
  }

  TempFolder scratch_{"/dev/shm"};
  ServerOptions options_ = options_for(GetParam(), scratch_);
  Mirror backend_;
  Server server_{options_};
  net::Loop loop_;
};
INSTANTIATE_TEST_SUITE_P(, PackedFramesTest, testing::ValuesIn(kVias), testing::PrintToStringParamName());

TEST_P(PackedFramesTest, ABatchCrossesWholeAndBetweenMachinesInAFifthOfItsBytes) {
  struct : Link::Observer {
    void on_open(const DeviceInfo& /*device*/) override { open = true; }
    void on_reply(const ReplyView& reply) override { echo = copy_of(reply.payload); }
    void on_close(Status /*status*/, FenceCause /*cause*/) override {}
    bool open = false;
    Bytes echo;
  } observer;
  const std::unique_ptr<Link> link = loop_.dial(server_.endpoint(), credential(kClaimer), observer);
  ASSERT_TRUE(eventually(loop_, [&] { return observer.open; }));
  EXPECT_EQ(link->features(), kOwnFeatures);
  const Bytes longest_chain = run_of_cases(1 + kMaxBatch);
  link->send(Op::kCas, longest_chain, {});
  ASSERT_TRUE(eventually(loop_, [&] { return observer.echo == longest_chain; }));
  EXPECT_EQ(link->progress() < 2 * longest_chain.size() / 5, GetParam() == Via::kEncrypted)
      << link->progress();
}

TEST_P(PackedFramesTest, RepliesArePackedOnlyBetweenMachinesAndNeverIfTheyMayBeData) {
  EXPECT_EQ(gets_packed_replies(kClaimer), GetParam() == Via::kEncrypted);
  EXPECT_FALSE(gets_packed_replies({.role = Role::kWorker, .purpose = Purpose::kBulk}));
}

TEST_P(PackedFramesTest, ALoadOfAnyDataIsNotPackedOnTheLinkForClaims) {
  RawClient client = raw_client(kClaimer);
  const auto is_packed = [&](const std::vector<Range>& ranges) {
    client.send(frame_of(Op::kLoad, bytes_of_all(ranges)));
    return client.next_reply().value().payload.size() != ranges.size() * sizeof(Range);
  };
  std::vector<Range> ranges(200, {Address{kBlockBytes}, 8});
  ranges.back().address = Address{kBlockBytes - 8};
  EXPECT_FALSE(is_packed(ranges));
  ranges.pop_back();
  EXPECT_EQ(is_packed(ranges), GetParam() == Via::kEncrypted);
}

TEST_P(PackedFramesTest, OneThatIsMalformedOrStandsForTooMuchEndsTheConnection) {
  const Bytes good = packed_run(100);
  const Bytes too_much = net::pack_reply(Bytes(net::kMostPackedRequest + sizeof(Cas))).value();
  for (const Bytes& bad :
       {frame_of(Op::kCas, {}, 1), frame_of(Op::kCas, ByteView(good).first(good.size() - 1), 1),
        frame_of(Op::kCas, too_much, 1), frame_of(Op::kLoad, good, 1), frame_of(Op::kCas, good, 2)}) {
    RawClient client = raw_client(kClaimer);
    for (const Bytes& frame : {frame_of(Op::kCas, good, 1), bad, frame_of(Op::kCas, good, 1)})
      client.send(frame);
    EXPECT_EQ(client.next_reply().value().status, Status::kOk);
    EXPECT_EQ(client.next_reply().value().status, Status::kBadRequest);
    EXPECT_FALSE(client.next_reply());
  }
  EXPECT_EQ(backend_.served, 5);
  EXPECT_EQ(server_.counters().malformed_frames, 5);
}

TEST_P(PackedFramesTest, ASmallFrameThatStandsForMuchWorkTakesAWholeTurn) {
  for (const Bytes& frame : {frame_of(Op::kCas, packed_run(700), 1), frame_of(Op::kSweep, Bytes(8))}) {
    const Head newcomer = Head{} + frame.size();
    RawClient flood = raw_client(kManager);
    RawClient claimer = raw_client({.head = newcomer, .role = Role::kWorker});
    Bytes frames;
    for (int i = 0; i < 20; ++i) append(frames, frame);
    backend_.served = 0;
    backend_.held = true;
    flood.send(frames);
    ASSERT_TRUE(eventually(loop_, [&] { return backend_.served == 1; }));
    claimer.send(frame_of(Op::kCas, run_of_cases(1)));
    backend_.let_go();
    ASSERT_TRUE(eventually(loop_, [&] { return flood.next_reply() && backend_.served == 21; }));
    EXPECT_EQ(backend_.served_before_worker, 1);
  }
}

}  // namespace
}  // namespace tenure::server
