// Links that use their callers' memory, with and without threads, against a server.
#include <poll.h>
#include <sys/wait.h>

#include <random>

#include "core/runtime/loan.h"
#include "device/server/testing.h"

namespace tenure::server {
namespace {

constexpr size_t kPiece = 256 << 10;
constexpr std::byte kLater{0xdd};

// Answers each request with its payload.
class Mirror : public Echo {
 public:
  DeviceTime execute(device::Lane /*lane*/, const device::Session& /*session*/, Op op, ByteView payload,
                     device::ReplyBuffer& reply, DeviceTime now) override {
    ++begun;
    if (payload.size() >= kPiece) paused.wait(true);
    if (op == Op::kStore && text_of(payload).find(static_cast<char>(kLater)) != std::string_view::npos) {
      ++stores_of_later_bytes;
    }
    const bool refuses = op == Op::kFence;
    if (refuses) payload = {};
    const ReplyHeader header{.size = static_cast<uint32_t>(payload.size()),
                             .status = refuses ? Status::kDenied : Status::kOk};
    const std::span frame = reply.prepare(sizeof header + payload.size());
    std::copy_n(payload.begin(), payload.size(), std::ranges::copy(bytes_of(header), frame.begin()).out);
    reply.commit(frame.size());
    return now;
  }
  void resume() {
    paused = false;
    paused.notify_all();
  }

  std::atomic<bool> paused = false;  // for large requests
  std::atomic<size_t> begun = 0;
  std::atomic<size_t> stores_of_later_bytes = 0;
};

struct Caller : Link::Observer {
  bool wants_thread() const override { return true; }
  void on_open(const DeviceInfo& /*device*/) override { open = true; }
  void on_close(Status /*status*/, FenceCause /*cause*/) override { open = false; }
  void on_reply(const ReplyView& reply) override {
    EXPECT_EQ(std::this_thread::get_id(), thread);
    placed.push_back(reply.placed);
    payloads.push_back(copy_of(reply.payload));
    if (hangs_up) link.reset();
  }

  const std::thread::id thread = std::this_thread::get_id();
  std::unique_ptr<Link> link;
  bool open = false;
  bool hangs_up = false;
  std::vector<bool> placed;
  std::vector<Bytes> payloads;
};

class LoansTest : public testing::TestWithParam<std::tuple<Via, bool>> {
 protected:
  LoansTest() {
    if (threaded()) loop.allow_threads();
    options.lanes = {.transfers = 3, .cores = 2};
    server.emplace(options).start(mirror);
    connect(caller, Head{1});
  }
  ~LoansTest() override { mirror.resume(); }

  static bool threaded() { return std::get<bool>(GetParam()); }

  void connect(Caller& who, Head head) {
    const Identity identity{.head = head, .role = Role::kWorker, .purpose = Purpose::kBulk};
    who.link = loop.dial(server->endpoint(), {identity, key_of(options.root_key, identity)}, who);
    EXPECT_TRUE(eventually(loop, [&] { return who.open; }));
  }

  template <typename Span>
  void cut_up(Span rest, size_t cuts, absl::InlinedVector<Span, 1>& parts) {
    for (; cuts > 0; --cuts, rest = rest.subspan(parts.back().size()))
      parts.push_back(rest.first(random() % 4 == 0 ? 0 : random() % (rest.size() + 1)));
    parts.push_back(rest);
  }

  // Sends new bytes, none of which is kLater, and asks for them back.
  void lend(Caller& who, size_t size, const void* lender, size_t cuts = 0, Op op = Op::kStore) {
    Bytes& body = bodies.emplace_back(size);
    for (size_t at = 0; at < size; at += 61) body[at] = static_cast<std::byte>(random() % 200);
    Loan loan{.lender = lender, .on_moved = [this] {
                ++(std::this_thread::get_id() == caller.thread ? moved_here : moved_elsewhere);
              }};
    cut_up(ByteView(body), cuts, loan.body);
    cut_up(std::span(places.emplace_back(size, std::byte{0xff})), cuts, loan.place);
    who.link->lend(op, {}, std::move(loan));
  }
  bool await_replies(const Caller& who, size_t count) {
    return eventually(loop, [&] { return who.payloads.size() >= count; });
  }
  bool came_back(size_t index) const {
    return text_of(caller.placed[index] ? places[index] : caller.payloads[index]) == text_of(bodies[index]);
  }
  void reuse(size_t index) {
    for (Bytes* bytes : {&bodies[index], &places[index]}) std::fill(bytes->begin(), bytes->end(), kLater);
  }

  std::mt19937 random{1};
  std::deque<Bytes> bodies;
  std::deque<Bytes> places;
  std::atomic<size_t> moved_here = 0;
  std::atomic<size_t> moved_elsewhere = 0;
  TempFolder scratch{"/dev/shm"};
  ServerOptions options = options_for(std::get<Via>(GetParam()), scratch);
  Mirror mirror;
  std::optional<Server> server;
  net::Loop loop;
  Caller caller;
};
INSTANTIATE_TEST_SUITE_P(, LoansTest, testing::Combine(testing::ValuesIn(kVias), testing::Bool()));

TEST_P(LoansTest, ALoopCanBeLeftUntilAReplyMakesItsDescriptorReadable) {
  EXPECT_TRUE(eventually(loop, [&] { return loop.doze() > loop.now(); }));
  lend(caller, 64, this);
  for (loop.flush(); caller.payloads.empty(); loop.turn(Instant())) {
    pollfd watched{.fd = loop.descriptor(), .events = POLLIN};
    if (loop.doze() > loop.now()) {
      ASSERT_EQ(poll(&watched, 1, 60'000), 1);
    }
  }
  EXPECT_TRUE(came_back(0));
}

TEST_P(LoansTest, LargeRepliesArePlacedByTheThreadThatMovesThem) {
  lend(caller, kPiece, this);
  ASSERT_TRUE(await_replies(caller, 1));
  EXPECT_TRUE(caller.placed[0] && came_back(0));
  EXPECT_EQ(threaded() ? moved_elsewhere : moved_here, 2);
}

TEST_P(LoansTest, AnyMixOfSizesPartsAndRefusalsKeepsItsOrder) {
  for (size_t index = 0; index < 200; ++index) {
    lend(caller, random() % (size_t{1} << (10 + random() % 11)), this, random() % 5,
         index % 9 == 0 ? Op::kFence : Op::kStore);
    if (random() % 3 == 0) loop.turn(Instant());
  }
  ASSERT_TRUE(await_replies(caller, 200));
  for (size_t index = 0; index < 200; ++index)
    ASSERT_TRUE(index % 9 == 0 ? !caller.placed[index] : came_back(index)) << index;
}

TEST_P(LoansTest, MemoryThatIsRevokedWhileTheDeviceIsPausedIsLeftAlone) {
  mirror.paused = true;
  for (size_t index = 0; index < 64; ++index) lend(caller, kPiece, index % 4 == 3 ? nullptr : this);
  ASSERT_TRUE(eventually(loop, [&] { return mirror.begun > 0; }));
  caller.link->revoke(this);
  for (size_t index = 0; index < 64; ++index) {
    if (index % 4 != 3) reuse(index);
  }
  mirror.resume();
  ASSERT_TRUE(await_replies(caller, 64));
  EXPECT_EQ(mirror.stores_of_later_bytes, 0);
  EXPECT_TRUE(places == bodies);
  EXPECT_EQ(caller.link->backlog(), 0);
}

TEST_P(LoansTest, MemoryThatIsRevokedAtAnyMomentIsLeftAlone) {
  for (size_t index = 0; index < 60; ++index) {
    const uint64_t moment = caller.link->progress() + random() % (6 * kPiece);
    lend(caller, 3 * kPiece, this, 2);
    ASSERT_TRUE(eventually(loop, [&] { return caller.link->progress() >= moment; }));
    caller.link->revoke(this);
    const size_t moves = moved_here + moved_elsewhere;
    reuse(index);
    ASSERT_TRUE(await_replies(caller, index + 1));
    ASSERT_EQ(moved_here + moved_elsewhere, moves);
  }
  EXPECT_EQ(mirror.stores_of_later_bytes, 0);
  EXPECT_TRUE(places == bodies);
}

TEST_P(LoansTest, ADeviceThatEndsInMidTransferClosesTheLink) {
  for (size_t index = 0; index < 64; ++index) lend(caller, kPiece, this);
  ASSERT_TRUE(await_replies(caller, 1));
  server.reset();
  ASSERT_TRUE(eventually(loop, [&] { return !caller.open; }));
  for (size_t index = 0; index < caller.placed.size(); ++index) EXPECT_TRUE(came_back(index));
  bodies.clear();
  places.clear();
}

TEST_P(LoansTest, ALinkThatIsDestroyedInMidTransferLetsGoOfEverything) {
  caller.hangs_up = true;
  for (size_t index = 0; index < 64; ++index) lend(caller, kPiece, this);
  ASSERT_TRUE(await_replies(caller, 1));
  for (size_t index = 0; index < 64; ++index) reuse(index);
  ASSERT_TRUE(eventually(loop, [&] { return server->counters().connections[raw(Purpose::kBulk)] == 0; }));
  EXPECT_EQ(caller.payloads.size(), 1);
  EXPECT_EQ(mirror.stores_of_later_bytes, 0);
  EXPECT_TRUE(places == bodies);
  EXPECT_FALSE(loop.awaits_replies());
}

TEST_P(LoansTest, AChildThatIsForkedInMidTransferMayDestroyTheLink) {
  for (size_t index = 0; index < 32; ++index) lend(caller, kPiece, this);
  const pid_t child = fork();
  if (child == 0) {
    caller.link.reset();
    _exit(0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  ASSERT_TRUE(await_replies(caller, 32));
  EXPECT_TRUE(places == bodies);
}

// The thread may have been in the middle of changing it.
TEST_P(LoansTest, AForkedChildFreesNothingThatALinksThreadWorksOn) {
  mirror.paused = true;
  const auto token = std::make_shared<int>();
  caller.link->lend(Op::kStore, Bytes(kPiece),
                    {.place = {places.emplace_back(kPiece)}, .on_moved = [token] {}});
  ASSERT_TRUE(eventually(loop, [&] { return mirror.begun > 0; }));
  const pid_t child = fork();
  if (child == 0) {
    caller.link.reset();
    _exit((token.use_count() > 1) == threaded() ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_P(LoansTest, ASmallAccessDoesNotWaitBehindOtherHostsLargeOnes) {
  mirror.paused = true;
  std::array<Caller, 5> others;
  for (size_t index = 0; index < others.size(); ++index) {
    connect(others[index], Head{2} + index);
    lend(others[index], index < 4 ? kPiece : 64, this);
    ASSERT_TRUE(eventually(loop, [&] { return mirror.begun > 0; }));
  }
  EXPECT_TRUE(await_replies(others.back(), 1));
}

TEST_P(LoansTest, MoreTransfersThanCoresAllFinishAsTheyMoveBetweenLanes) {
  std::array<Caller, 6> others;
  for (size_t index = 0; index < others.size(); ++index) connect(others[index], Head{2} + index);
  for (size_t index = 0; index < 20 * others.size(); ++index)
    lend(others[index % others.size()], kPiece, this);
  for (const Caller& other : others) ASSERT_TRUE(await_replies(other, 20));
  EXPECT_TRUE(places == bodies);
  EXPECT_TRUE(eventually(loop, [&] { return server->counters().buffer_bytes == 0; }));
}

}  // namespace
}  // namespace tenure::server
