#include <sodium.h>
#include <sys/wait.h>

#include <future>
#include <list>
#include <random>

#include "device/server/testing.h"

namespace tenure::server {
namespace {

// A store gets its payload back. The rest do as their Order says.
struct Order {
  Duration delay{};
  uint64_t reply_bytes = 0;
  bool block = false;
  uint32_t work_us = 0;
  bool noise = false;  // the reply cannot be packed
};

class Scripted : public Echo {
 public:
  device::Admission admit(device::Lane /*lane*/, const Identity& identity, DeviceTime /*now*/,
                          const device::Hail& hail) override {
    ++admissions;
    if (identity.head == kBanned) return {.status = Status::kBanned, .cause = FenceCause::kBan};
    return {.session = {.identity = identity, .features = hail.features}};
  }

  DeviceTime execute(device::Lane /*lane*/, const device::Session& session, Op op, ByteView payload,
                     device::ReplyBuffer& reply, DeviceTime now) override {
    const Order order = op == Op::kStore ? Order{.reply_bytes = payload.size()} : read_as<Order>(payload);
    {
      const std::lock_guard lock(mutex);
      roles.push_back(session.identity.role);
    }
    if (order.block) {
      outweigh_earlier_turns();
      unblocked.wait(false);
    }
    std::this_thread::sleep_for(1us * order.work_us);
    const ReplyHeader header{.size = static_cast<uint32_t>(order.reply_bytes), .now = now};
    const std::span frame = reply.prepare(sizeof header + header.size);
    std::fill(frame.begin(), frame.end(), std::byte{});
    if (order.noise) randombytes_buf_deterministic(frame.data(), frame.size(), Key().data());
    std::ranges::copy(bytes_of(header), frame.begin());
    if (op == Op::kStore) std::copy_n(payload.begin(), payload.size(), frame.begin() + sizeof header);
    reply.commit(frame.size());
    return now + order.delay;
  }

  std::vector<Role> served() {
    const std::lock_guard lock(mutex);
    return roles;
  }
  void unblock() {
    unblocked = true;
    unblocked.notify_all();
  }

  static constexpr Head kBanned{99};
  std::atomic<unsigned> admissions = 0;
  std::atomic<bool> unblocked = false;
  std::mutex mutex;
  std::vector<Role> roles;
};

Identity worker(unsigned head, Purpose purpose = Purpose::kClaims) {
  return {.head = static_cast<Head>(head), .role = Role::kWorker, .purpose = purpose};
}
Identity watcher(Role role, unsigned head) {
  return {.head = static_cast<Head>(head), .role = role, .purpose = Purpose::kWatch};
}

Bytes request(const Order& order) {
  Bytes frame(sizeof(RequestHeader) + sizeof order);
  std::ranges::copy(bytes_of(order),
                    std::ranges::copy(bytes_of(RequestHeader{sizeof order, Op::kLoad}), frame.begin()).out);
  return frame;
}

class ServerTest : public testing::TestWithParam<Via> {
 protected:
  ServerTest() { start(); }
  ~ServerTest() override { backend_.unblock(); }

  void start() { server_.emplace(options_).start(backend_); }
  Credential credential(const Identity& who) const { return {who, key_of(options_.root_key, who)}; }
  Channel channel(const Credential& credential) {
    return {loop_, server_->endpoint(), credential, kPatience};
  }
  Channel channel(const Identity& who) { return channel(credential(who)); }
  RawClient raw_client(const Identity& who) { return {server_->endpoint(), credential(who)}; }
  Reply call(Channel& channel, const Order& order = {}) {
    return await(loop_, ask(channel, Op::kLoad, bytes_of(order)));
  }
  Status status_with(const Credential& credential) {
    Channel attempt = channel(credential);
    return call(attempt).status;
  }
  bool serves_others() { return status_with(credential(worker(50))) == Status::kOk; }
  uint64_t claims_connections() const { return server_->counters().connections[raw(Purpose::kClaims)]; }

  TempFolder scratch_{"/dev/shm"};
  ServerOptions options_ = options_for(GetParam(), scratch_);
  Scripted backend_;
  std::optional<Server> server_;
  net::Loop loop_;
};
INSTANTIATE_TEST_SUITE_P(, ServerTest, testing::ValuesIn(kVias), testing::PrintToStringParamName());

TEST_P(ServerTest, PipelinedFramesOfEverySizeComeBackIntactAndInOrder) {
  for (const Purpose purpose : {Purpose::kClaims, Purpose::kBulk}) {
    Channel client = channel(worker(1, purpose));
    std::mt19937 random(1);
    std::vector<std::pair<Bytes, Pending>> calls;
    for (unsigned i = 0; i < 300; ++i) {
      Bytes payload(i == 150 ? kMaxFrameBytes : random() % (1U << random() % 19));
      for (size_t at = 0; at < payload.size(); at += 7) payload[at] = static_cast<std::byte>(at / 7 + i);
      calls.emplace_back(payload, ask(client, Op::kStore, payload));
    }
    for (const auto& [payload, pending] : calls) ASSERT_TRUE(await(loop_, pending).payload == payload);
    EXPECT_EQ(client.links_opened(), 1);
    EXPECT_EQ(client.device(), backend_.info());
  }
  EXPECT_EQ(server_->counters().requests[raw(Op::kStore)], 600);
}

TEST_P(ServerTest, DialsThatWereGivenUpDoNotPileUpBehindAStuckLane) {
  Channel stuck = channel(watcher(Role::kAgent, 1));
  stuck.send(Op::kLoad, bytes_of(Order{.block = true}), {}, [](const ReplyView& /*reply*/) {});
  ASSERT_TRUE(eventually(loop_, [this] { return !backend_.served().empty(); }));
  int given_up = 0;
  std::deque<Channel> dials;
  while (dials.size() < 100) {
    dials.emplace_back(loop_, server_->endpoint(), credential(watcher(Role::kAgent, 2)))
        .send(Op::kLoad, bytes_of(Order{}), {}, [&given_up](const ReplyView& /*reply*/) { ++given_up; });
  }
  ASSERT_TRUE(eventually(loop_, [&] { return given_up == 100; }));
  EXPECT_LT(server_->counters().connections[raw(Purpose::kWatch)], 40);
  EXPECT_TRUE(serves_others());
  backend_.unblock();
  EXPECT_EQ(status_with(credential(watcher(Role::kAgent, 2))), Status::kOk);
  EXPECT_LT(backend_.admissions, 40);
}

TEST_P(ServerTest, NoWakeUpIsLostAsEitherSideFallsAsleep) {
  Channel client = channel(worker(1));
  std::mt19937 random(1);
  for (unsigned i = 0; i < 1500; ++i) {
    std::this_thread::sleep_for(1us * (random() % 400));
    const Pending pending = ask(client, Op::kLoad, bytes_of(Order{.delay = 1us * (random() % 100)}));
    while (!pending->has_value()) loop_.turn(Instant::max());
    ASSERT_TRUE((*pending)->ok());
  }
}

TEST_P(ServerTest, NoKeyServesAnotherIdentity) {
  const Key head_one = head_key(options_.root_key, Head{1}, 0);
  Identity other_slot = worker(1);
  other_slot.slot = Slot{1};
  Identity next_generation = watcher(Role::kAgent, 1);
  next_generation.key_generation = 1;
  const Key slot = credential(worker(1)).key;
  for (const Credential& forged : std::to_array<Credential>({{worker(1), random_key()},
                                                             {watcher(Role::kAgent, 2), head_one},
                                                             {worker(2), slot_key(head_one, worker(2))},
                                                             {watcher(Role::kManager, 1), head_one},
                                                             {next_generation, head_one},
                                                             {other_slot, slot},
                                                             {watcher(Role::kAgent, 1), slot}})) {
    EXPECT_EQ(status_with(forged), Status::kBadKey);
  }
  EXPECT_EQ(backend_.admissions, 0);
  EXPECT_EQ(status_with({watcher(Role::kAgent, 1), head_one}), Status::kOk);
}

TEST_P(ServerTest, AKeyDoesNotExcuseAnImpossibleIdentity) {
  EXPECT_EQ(status_with(credential(worker(kMaxHeads))), Status::kBadRequest);
  EXPECT_EQ(status_with(credential(worker(1, Purpose{9}))), Status::kBadRequest);
  EXPECT_EQ(status_with(credential(watcher(Role::kManager, kMaxManagers + 1))), Status::kBadRequest);
  EXPECT_EQ(status_with(credential({.role = Role::kAgent, .device_index = DeviceIndex{1}})),
            Status::kMisplaced);
  EXPECT_EQ(backend_.admissions, 0);
}

TEST_P(ServerTest, ARefusalCarriesItsCause) {
  Channel client = channel(worker(raw(Scripted::kBanned)));
  const Reply reply = call(client);
  EXPECT_EQ(reply.status, Status::kBanned);
  EXPECT_EQ(reply.cause, FenceCause::kBan);
}

TEST_P(ServerTest, AnotherVersionIsToldThisOneAndDropped) {
  const Fd socket = RawClient::connect(server_->endpoint());
  net::send_some(socket, bytes_of(net::Preamble{.version = kProtocolVersion + 1}), {});
  net::Preamble answer{.version = 0};
  RawClient::wait_for(socket, POLLIN);
  ASSERT_EQ(recv(socket.get(), &answer, sizeof answer, 0), sizeof answer);
  EXPECT_EQ(answer, net::Preamble{});
  RawClient::wait_for(socket, POLLIN);
  EXPECT_EQ(recv(socket.get(), &answer, sizeof answer, 0), 0);
}

TEST_P(ServerTest, ASilentStrangerIsDropped) {
  options_.handshake_limit = 50ms;
  start();
  const Fd socket = RawClient::connect(server_->endpoint());
  RawClient::wait_for(socket, POLLIN);
  char byte = 0;
  EXPECT_EQ(recv(socket.get(), &byte, 1, 0), 0);
  EXPECT_EQ(server_->counters().failed_handshakes, 1);
}

TEST_P(ServerTest, AMalformedFrameIsRefusedAfterEarlierRepliesAndEndsTheConnection) {
  for (const RequestHeader& bad : std::to_array<RequestHeader>({{kMaxFrameBytes + 1, Op::kStore},
                                                                {~0U, Op::kStore},
                                                                {0, Op{0}},
                                                                {0, Op{200}},
                                                                {0, Op::kLoad, {1}}})) {
    RawClient client = raw_client(worker(1));
    client.send(request({.delay = 5ms}));
    client.send(bytes_of(bad));
    client.send(request({}));
    EXPECT_EQ(client.next_reply().value().status, Status::kOk);
    EXPECT_EQ(client.next_reply().value().status, Status::kBadRequest);
    EXPECT_FALSE(client.next_reply());
  }
  EXPECT_EQ(backend_.served().size(), 5);
  EXPECT_EQ(server_->counters().malformed_frames, 5);
}

TEST_P(ServerTest, ARequestRunsOnlyOnceItsLastByteHasCome) {
  RawClient client = raw_client(worker(1));
  const Bytes frame = request({});
  client.send(ByteView(frame).first(frame.size() - 1));
  ASSERT_TRUE(serves_others());
  EXPECT_EQ(backend_.served().size(), 1);
  client.send(ByteView(frame).last(1));
  EXPECT_TRUE(client.next_reply().value().ok());
}

TEST_P(ServerTest, AClientThatDoesNotReadIsNotServedUntilItDoes) {
  constexpr unsigned kRequests = 200;
  RawClient client = raw_client(worker(1));
  for (unsigned i = 0; i < kRequests; ++i) client.send(request({.reply_bytes = 1 << 20, .noise = true}));
  for (unsigned i = 0; i < 100; ++i) ASSERT_TRUE(serves_others());
  EXPECT_LT(backend_.served().size() - 100, 50);  // what the kernel's buffers hold, and one more
  for (unsigned i = 0; i < kRequests; ++i) ASSERT_EQ(client.next_reply().value().payload.size(), 1 << 20);
}

TEST_P(ServerTest, AClientThatDoesNotReadSoonCannotSend) {
  RawClient client = raw_client(worker(1));
  Bytes store(1024);  // which comes back. Zeros would be packed, and the kernel's buffers could hold them all
  randombytes_buf_deterministic(store.data(), store.size(), Key().data());
  unsigned sent = 0;
  for (unsigned refusals = 0; refusals < 50 && sent < 200'000; ++refusals) {
    for (client.send({}); !client.pipe->stuck() && sent < 200'000; ++sent) {
      client.pipe->output().append(bytes_of(RequestHeader{1024, Op::kStore}));
      client.send(store);
      refusals = 0;
    }
    ASSERT_TRUE(serves_others());
  }
  EXPECT_LT(sent, 200'000);
  client.pipe.reset();
  EXPECT_TRUE(eventually(loop_, [&] { return claims_connections() == 0; }));
}

TEST_P(ServerTest, AReplyIsHeldUntilItIsDueAndKeepsItsPlace) {
  Channel client = channel(worker(1));
  call(client);
  for (const Duration delay : {Duration(20us), Duration(300us), Duration(30ms)}) {
    const Instant began = loop_.now();
    const Pending slow = ask(client, Op::kLoad, bytes_of(Order{delay, 1}));
    EXPECT_TRUE(call(client).payload.empty());
    EXPECT_GE(loop_.now() - began, delay);
    EXPECT_EQ(slow->value().payload.size(), 1);
  }
}

TEST_P(ServerTest, OneConnectionsWaitDoesNotHoldUpAnother) {
  Channel slow = channel(worker(1));
  const Pending held = ask(slow, Op::kLoad, bytes_of(Order{.delay = 1h}));
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 1; }));
  EXPECT_TRUE(serves_others());
  EXPECT_FALSE(held->has_value());
}

TEST_P(ServerTest, AStalledBulkLaneHoldsUpNoOtherPurpose) {
  Channel bulk = channel(worker(1, Purpose::kBulk));
  ask(bulk, Op::kLoad, bytes_of(Order{.block = true}));
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 1; }));
  EXPECT_TRUE(serves_others());
  EXPECT_EQ(status_with(credential(watcher(Role::kAgent, 1))), Status::kOk);
}

TEST_P(ServerTest, APollWaitsForEveryBeatThatCameBeforeIt) {
  RawClient manager = raw_client(watcher(Role::kManager, 0));
  std::list<RawClient> agents;
  for (unsigned head = 0; head < 40; ++head) {
    agents.emplace_back(server_->endpoint(), credential(watcher(Role::kAgent, head)));
  }
  // The manager's own request stalls the lane, which leaves its socket first in epoll's list.
  manager.send(request({.block = true}));
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 1; }));
  for (RawClient& agent : agents) agent.send(request({}));
  manager.send(request({}));
  backend_.unblock();
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 42; }));
  EXPECT_EQ(backend_.served().back(), Role::kManager);
}

TEST_P(ServerTest, AFloodOverManyConnectionsDoesNotGoAheadOfAnotherParty) {
  std::list<RawClient> flood;
  for (unsigned i = 0; i < 20; ++i) flood.emplace_back(server_->endpoint(), credential(worker(1)));
  RawClient other = raw_client({.head = Head{2}, .role = Role::kAgent});
  flood.front().send(request({.block = true, .work_us = 1000}));
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 1; }));
  for (RawClient& client : flood) client.send(request({.work_us = 1000}));
  other.send(request({}));
  backend_.unblock();
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 22; }));
  EXPECT_EQ(backend_.served()[1], Role::kAgent);
}

TEST_P(ServerTest, NoRequestIsLostAsThreadsWakeAndFallAsleep) {
  options_.lanes.claims = 5;
  start();
  std::list<Channel> clients;
  for (unsigned head = 0; head < 12; ++head) {
    clients.emplace_back(loop_, server_->endpoint(), credential(worker(head)), kPatience);
  }
  std::mt19937 random(1);
  for (unsigned round = 0; round < 200; ++round) {
    const unsigned most_work = round % 20 < 5 ? 500 : 1;
    std::vector<Pending> replies;
    for (Channel& client : clients) {
      const Order order{.delay = 1us * (random() % 200),
                        .work_us = static_cast<uint32_t>(random() % most_work)};
      if (random() % 2 == 0) replies.push_back(ask(client, Op::kLoad, bytes_of(order)));
    }
    for (const Pending& reply : replies) ASSERT_TRUE(await(loop_, reply).ok());
    std::this_thread::sleep_for(1us * (random() % 2000));
  }
}

TEST_P(ServerTest, OnlyThoseConcernedAreRung) {
  std::list<Channel> channels;
  std::vector<unsigned> rung;
  for (const Identity& who : {watcher(Role::kAgent, 1), watcher(Role::kManager, 1), watcher(Role::kAgent, 2),
                              worker(1, Purpose::kWatch), Identity{.head = Head{1}, .role = Role::kAgent}}) {
    channels.emplace_back(loop_, server_->endpoint(), credential(who), kPatience)
        .on_ring([&rung, index = channels.size()] { rung.push_back(index); });
    call(channels.back());
  }
  server_->ring(Head{1});
  ASSERT_TRUE(eventually(loop_, [&] { return rung.size() == 1; }));
  server_->ring(std::nullopt);
  ASSERT_TRUE(eventually(loop_, [&] { return rung.size() == 2; }));
  for (Channel& channel : channels) call(channel);
  EXPECT_EQ(rung, (std::vector{1U, 2U}));
}

TEST_P(ServerTest, ACutLeavesConnectionsAndHandshakesWaitingUntilHealed) {
  const net::Cuts cuts(options_.cuts);
  Channel open = channel(worker(1));
  call(open);
  cuts.host(Head{1}) = true;
  Channel fresh = channel(worker(1, Purpose::kBulk));
  const Pending on_open = ask(open, Op::kLoad, bytes_of(Order{}));
  const Pending on_fresh = ask(fresh, Op::kLoad, bytes_of(Order{}));
  EXPECT_FALSE(eventually(
      loop_, [&] { return on_open->has_value() || on_fresh->has_value(); }, 100ms));
  EXPECT_EQ(backend_.admissions, 1);
  EXPECT_EQ(backend_.served().size(), 1);
  EXPECT_TRUE(serves_others());

  cuts.host(Head{1}) = false;
  EXPECT_TRUE(await(loop_, on_open).ok());
  EXPECT_TRUE(await(loop_, on_fresh).ok());
  EXPECT_EQ(open.links_opened(), 1);
}

TEST_P(ServerTest, RestartsOnTheSamePort) {
  Channel client = channel(worker(1));
  options_.listen = server_->endpoint().address;
  const Pending held = ask(client, Op::kLoad, bytes_of(Order{.delay = 1h}));
  ASSERT_TRUE(eventually(loop_, [&] { return backend_.served().size() == 1; }));
  server_.reset();
  EXPECT_EQ(await(loop_, held).status, Status::kBroken);
  EXPECT_EQ(call(client).status, Status::kBroken);
  start();
  EXPECT_TRUE(call(client).ok());
}

TEST_P(ServerTest, GoesToSleepWhenTrafficStops) {
  Channel client = channel(worker(1));
  for (unsigned i = 0; i < 100; ++i) call(client);
  const std::clock_t before = std::clock();
  for (const Instant end = loop_.now() + 500ms; loop_.now() < end;) loop_.turn(end);
  EXPECT_LT(std::clock() - before, CLOCKS_PER_SEC / 10);
}

TEST_P(ServerTest, ALinkMayBeDestroyedWhileItsRepliesAreDelivered) {
  struct Once : Link::Observer {
    void on_open(const DeviceInfo& /*device*/) override {
      for (int i = 0; i < 3; ++i) link->send(Op::kStore, bytes_of(uint64_t{7}), {});
    }
    void on_reply(const ReplyView& reply) override {
      link.reset();
      seen.push_back(read_as<uint64_t>(reply.payload));
    }
    void on_close(Status /*status*/, FenceCause /*cause*/) override { ADD_FAILURE(); }
    std::unique_ptr<Link> link;
    std::vector<uint64_t> seen;
  } once;
  once.link = loop_.dial(server_->endpoint(), credential(worker(1)), once);
  ASSERT_TRUE(eventually(loop_, [&] { return !once.link && claims_connections() == 0; }));
  EXPECT_EQ(once.seen, std::vector<uint64_t>{7});
}

TEST_P(ServerTest, OtherThreadsSendAndHangUpWhileOneTurns) {
  Mutex mutex;
  bool done = false;
  std::thread turner([&] {
    const MutexLock lock(mutex);
    while (!done) loop_.turn(Instant::max(), &mutex);
  });
  const auto send_many = [&](unsigned head) {
    std::optional<Channel> client;
    for (unsigned i = 0; i < 200; ++i) {
      std::promise<size_t> answered;
      const Bytes payload(i % 10 == 0 ? 300'000 : i);
      std::unique_lock lock(mutex);
      if (i % 20 == 0) client.emplace(loop_, server_->endpoint(), credential(worker(head)), kPatience);
      client->send(Op::kStore, payload, {},
                   [&](const ReplyView& reply) { answered.set_value(reply.payload.size()); });
      loop_.flush();
      lock.unlock();
      EXPECT_EQ(answered.get_future().get(), payload.size());
      lock.lock();
    }
    const std::lock_guard lock(mutex);
    client.reset();
  };
  {
    const std::jthread first(send_many, 1);
    const std::jthread second(send_many, 2);
  }
  {
    const std::lock_guard lock(mutex);
    done = true;
  }
  loop_.wake();
  turner.join();
}

TEST_P(ServerTest, AForkedChildThatClosesALinkLeavesItsParentsAlone) {
  std::optional<Channel> client(std::in_place, loop_, server_->endpoint(), credential(worker(1)), kPatience);
  call(*client);
  const pid_t child = fork();
  if (child == 0) {
    client.reset();
    _exit(0);
  }
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(call(*client).ok());
  EXPECT_EQ(client->links_opened(), 1);
}

Bytes unfinished_store(uint32_t size) {
  Bytes frame(sizeof(RequestHeader) + size - 1);
  std::ranges::copy(bytes_of(RequestHeader{size, Op::kStore}), frame.begin());
  return frame;
}

// Room for two frames of kFrame from one host's workers, and for four in all.
class LimitsTest : public ServerTest {
 protected:
  LimitsTest() {
    options_.limits = {
        .connections_each = 8, .connections = 30, .buffer_bytes_each = 9 << 20, .buffer_bytes = 18 << 20};
    start();
  }

  // Half of them stop one byte short of a large request, and half never read large replies. They all begin
  // in press_until(), so that none is dropped while the others still connect.
  void stall(unsigned head, unsigned connections) {
    for (unsigned i = 0; i < connections; ++i) {
      RawClient& client =
          stalled_.emplace_back(server_->endpoint(), credential(worker(head, Purpose::kBulk)));
      net::ByteQueue& output = client.pipe->output();
      if (i % 2 == 0) output.append(unfinished_store(kFrame));
      for (unsigned load = 0; i % 2 == 1 && load < 20; ++load)
        output.append(request({.reply_bytes = kFrame}));
    }
  }

  // Waits while the stalled clients push what they can, and checks the bound meanwhile.
  bool press_until(size_t most_bytes, const std::function<bool()>& done) {
    return eventually(loop_, [&] {
      for (RawClient& client : stalled_) client.send({});
      EXPECT_LE(server_->counters().buffer_bytes, most_bytes);
      return done();
    });
  }

  bool serves_a_large_store(const Identity& who, size_t most_bytes, size_t size = kFrame) {
    Channel client = channel(who);
    const Pending reply = ask(client, Op::kStore, Bytes(size));
    return press_until(most_bytes, [&] { return reply->has_value(); }) && (*reply)->ok();
  }

  static constexpr uint32_t kFrame = 2 << 20;
  std::list<RawClient> stalled_;
};
INSTANTIATE_TEST_SUITE_P(, LimitsTest, testing::ValuesIn(kVias), testing::PrintToStringParamName());

TEST_P(LimitsTest, OneHostsStalledTransfersHoldOnlyItsShareAndHoldUpNobodyElse) {
  stall(1, 6);
  ASSERT_TRUE(press_until(9 << 20, [&] { return server_->counters().buffer_bytes == 9 << 20; }));
  EXPECT_EQ(status_with(credential(worker(1))), Status::kOk);
  EXPECT_TRUE(serves_a_large_store(worker(2, Purpose::kBulk), 14 << 20));
  EXPECT_TRUE(
      serves_a_large_store({.head = Head{1}, .role = Role::kAgent, .purpose = Purpose::kBulk}, 18 << 20));
}

TEST_P(LimitsTest, StalledTransfersThatHoldAllTheMemoryMakeWay) {
  for (unsigned head = 1; head <= 3; ++head) stall(head, 8);
  ASSERT_TRUE(press_until(18 << 20, [&] { return server_->counters().buffer_bytes == 18 << 20; }));
  EXPECT_EQ(status_with(credential(watcher(Role::kManager, 0))), Status::kOk);
  // It needs a loan, but fits in a ring or a socket. So a delay of this thread cannot make it a stalled one.
  EXPECT_TRUE(serves_a_large_store(worker(9, Purpose::kBulk), 18 << 20, 128 << 10));
  EXPECT_GT(server_->counters().evictions, 0);
  stalled_.clear();
  EXPECT_TRUE(press_until(18 << 20, [&] { return server_->counters().buffer_bytes == 0; }));
}

TEST_P(LimitsTest, TransfersThatDoNotFitTogetherTakeTurns) {
  options_.limits.stuck_for = kPatience;  // one thread runs all the clients, and a sanitizer makes it slow
  start();
  std::list<Channel> clients;
  std::vector<Pending> replies;
  for (unsigned i = 0; i < 12; ++i) {
    Channel& client = clients.emplace_back(loop_, server_->endpoint(),
                                           credential(worker(i % 3, Purpose::kBulk)), kPatience);
    replies.push_back(ask(client, Op::kStore, Bytes(kFrame)));
    replies.push_back(ask(client, Op::kLoad, bytes_of(Order{.reply_bytes = kFrame})));
  }
  for (const Pending& reply : replies) {
    ASSERT_TRUE(press_until(18 << 20, [&] { return reply->has_value(); }));
    EXPECT_EQ((*reply)->payload.size(), kFrame);
  }
}

TEST_P(LimitsTest, PollsSweepsAndServiceCallsNeedNoLoan) {
  for (const Role role : {Role::kManager, Role::kAgent}) {
    for (const auto& [purpose, bytes] : {std::pair(Purpose::kWatch, 129 << 10),
                                         {Purpose::kBulk, 256 << 10},
                                         {Purpose::kService, kMaxAccessBytes / 2}}) {
      options_.limits.buffer_bytes = 0;
      start();
      Channel client = channel(Identity{.role = role, .purpose = purpose});
      EXPECT_TRUE(call(client, {.reply_bytes = static_cast<uint64_t>(bytes)}).ok());
    }
  }
}

TEST_P(LimitsTest, AnIdleConnectionsLoanGoesToOneThatWaits) {
  options_.limits.review_interval = 1h;
  start();
  for (const unsigned heads : {1, 6}) {  // the host's limit, and then the device's
    std::list<Channel> clients;
    for (unsigned i = 0; i < 6; ++i) {
      Channel& client = clients.emplace_back(loop_, server_->endpoint(),
                                             credential(worker(i % heads, Purpose::kBulk)), kPatience);
      ASSERT_TRUE(call(client, {.reply_bytes = kFrame}).ok());
    }
  }
}

TEST_P(LimitsTest, AHostWithTooManyConnectionsLosesTheOldestOfItsCommonestKind) {
  RawClient only_of_its_kind = raw_client(worker(1));
  std::list<RawClient> many;
  for (unsigned i = 0; i < 10; ++i)
    many.emplace_back(server_->endpoint(), credential(worker(1, Purpose::kBulk)));
  for (unsigned i = 0; RawClient & client : many) {
    client.send(request({}));
    EXPECT_EQ(client.next_reply().has_value(), i++ >= 3);
  }
  only_of_its_kind.send(request({}));
  EXPECT_TRUE(only_of_its_kind.next_reply());
}

TEST_P(LimitsTest, AFullDeviceTakesAConnectionFromTheHostWithTheMost) {
  RawClient modest = raw_client(worker(0));
  std::list<RawClient> many;
  for (unsigned i = 0; i < 40; ++i) many.emplace_back(server_->endpoint(), credential(worker(1 + i % 5)));
  EXPECT_TRUE(eventually(loop_, [&] { return claims_connections() == 30; }));
  EXPECT_EQ(status_with(credential(watcher(Role::kManager, 0))), Status::kOk);
  modest.send(request({}));
  EXPECT_TRUE(modest.next_reply());
}

TEST_P(LimitsTest, AFullDeviceKeepsTheConnectionsThatBeatPollAndSweep) {
  std::list<RawClient> vital;
  for (const Role role : {Role::kManager, Role::kAgent}) {
    for (const Purpose purpose : {Purpose::kWatch, Purpose::kWatch, Purpose::kBulk})
      vital.emplace_back(server_->endpoint(), credential({.role = role, .purpose = purpose}));
  }
  EXPECT_FALSE(server_->is_crowded());
  std::list<RawClient> many;
  for (unsigned head = 1; head <= 40; ++head)
    many.emplace_back(server_->endpoint(), credential(worker(head)));
  EXPECT_TRUE(server_->is_crowded());
  for (RawClient& client : vital) {
    client.send(request({}));
    EXPECT_TRUE(client.next_reply());
  }
}

class TcpServerTest : public ServerTest {};
INSTANTIATE_TEST_SUITE_P(, TcpServerTest, testing::Values(Via::kTcp, Via::kEncrypted),
                         testing::PrintToStringParamName());

TEST_P(TcpServerTest, IsReachedByName) {
  options_.listen = "127.0.0.1:0";
  start();
  const std::string address = server_->endpoint().address;
  Channel client(loop_, {"localhost" + address.substr(address.find(':'))}, credential(worker(1)), kPatience);
  EXPECT_TRUE(call(client).ok());
}

TEST_P(TcpServerTest, TakesPlainFramesOnlyIfNotEncrypting) {
  RawClient client = raw_client(worker(1));
  Bytes frames = request({});
  frames.resize(2 * frames.size(), std::byte{0xff});
  net::send_some(client.pipe->socket(), frames, {});
  EXPECT_EQ(client.next_reply().has_value(), GetParam() == Via::kTcp);
  EXPECT_EQ(backend_.served().size(), GetParam() == Via::kTcp ? 1 : 0);
}

class RingServerTest : public ServerTest {};
INSTANTIATE_TEST_SUITE_P(, RingServerTest, testing::Values(Via::kRing), testing::PrintToStringParamName());

TEST_P(RingServerTest, TheRingCannotBeResized) {
  const RawClient client = raw_client(worker(1));
  EXPECT_NE(ftruncate(client.memory.get(), 0), 0);
  EXPECT_NE(ftruncate(client.memory.get(), 1 << 30), 0);
}

TEST_P(RingServerTest, ImpossiblePositionsEndOnlyThatConnection) {
  for (const auto position : {&net::Ring::Signals::written, &net::Ring::Signals::read}) {
    for (const uint64_t value : {uint64_t{1} << 40, ~uint64_t{0} - (1 << 20)}) {
      RawClient client = raw_client(worker(1));
      const Mapping header(client.memory, net::Ring::kHeaderBytes);
      header.as<net::Ring::Signals>()->*position = value;
      // The device looks at `read` only when it runs out of room, and at `written` only while it has some.
      if (position == &net::Ring::Signals::read) client.send(request({.reply_bytes = 1 << 20}));
      net::send_some(client.pipe->socket(), bytes_of('\0'), {});
      EXPECT_TRUE(RawClient::wait_for(client.pipe->socket(), 0) & POLLHUP);
      EXPECT_TRUE(serves_others());
    }
  }
}

TEST_P(RingServerTest, TheRingEndsWithItsSocket) {
  RawClient client = raw_client(worker(1));
  shutdown(client.pipe->socket().get(), SHUT_WR);
  ASSERT_TRUE(eventually(loop_, [&] { return claims_connections() == 0; }));
  client.send(request({}));
  ASSERT_TRUE(serves_others());
  EXPECT_EQ(backend_.served().size(), 1);
}

}  // namespace
}  // namespace tenure::server
