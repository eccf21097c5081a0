// The line, refusals as busy, the window and stripes, on a real device behind links that the tests can hold
// up.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/worker/testing.h"
#include "core/protocol/sweep.h"
#include "device/memory/testing_image.h"

namespace tenure::worker {
namespace {

constexpr uint64_t kMiB = 1 << 20;

// One device, behind a path that all links share. A link reads a loan as late as it may.
class Path : public control::TestPool {
 public:
  struct Request {
    Op op{};
    Bytes payload;
    Loan loan;

    void end_loan() {
      for (const ByteView part : std::exchange(loan, {}).body) append(payload, part);
    }
  };
  // It outlives its link, as requests in the network do.
  struct Wire {
    Link::Observer* observer = nullptr;
    size_t stripe = 0;
    bool is_bulk = false;
    device::Session session;
    std::deque<Request> requests;
    size_t arrived = 0;
    uint64_t bytes = 0;
  };

  unsigned spare_cores() override { return cores; }
  std::unique_ptr<Link> dial(const Endpoint&, const Credential& credential,
                             Link::Observer& observer) override {
    const device::Hail hail{observer.greeting(), clock()};
    Wire& wire = wires.emplace_back(
        Wire{&observer, hail.greeting.stripe, credential.identity.purpose == Purpose::kBulk});
    timers_.push_back(after(round_trip, [this, &wire, hail, who = credential.identity] {
      if (wire.observer == nullptr) return;
      const device::Admission admission = rigs[0].device->admit({}, who, clock(), hail);
      if (admission.status != Status::kOk) return wire.observer->on_close(admission.status, admission.cause);
      wire.session = admission.session;
      wire.observer->on_welcome(admission.welcome);
      wire.observer->on_open(rigs[0].device->info());
    }));
    return std::make_unique<End>(*this, wire);
  }

  // Of the link that is open.
  Wire* stripe(size_t number) {
    const auto found = std::ranges::find_if(
        wires, [number](const Wire& wire) { return wire.observer && wire.is_bulk && wire.stripe == number; });
    return found == wires.end() ? nullptr : &*found;
  }
  Wire* claims() {
    const auto found =
        std::ranges::find_if(wires, [](const Wire& wire) { return wire.observer && !wire.is_bulk; });
    return found == wires.end() ? nullptr : &*found;
  }
  static void cut(Wire& wire) {
    if (wire.observer != nullptr) wire.observer->on_close(Status::kBroken, {});
  }
  void let_go(bool of_closed_links_too = true) {
    held.reset();
    holds_claims = false;
    for (size_t index = 0; index < wires.size(); ++index) {  // NOLINT(modernize-loop-convert)
      if (of_closed_links_too || wires[index].observer != nullptr) deliver(wires[index]);
    }
  }
  DeviceTime clock() const { return device::kStart + now().time_since_epoch(); }

  unsigned cores = 0;
  Duration per_kib{};
  bool claims_overtake = false;  // as they do when the device is the limit, and not the network
  std::optional<size_t> held;    // that stripe's requests stay in the network
  bool holds_claims = false;     // likewise
  Features offered = kOwnFeatures;
  std::deque<Wire> wires;
  size_t replaced = 0;

 private:
  class End : public Link {
   public:
    End(Path& path, Wire& wire) : path_(path), wire_(wire) {}
    ~End() override {
      wire_.observer = nullptr;
      std::ranges::for_each(wire_.requests, &Request::end_loan);
    }
    void send(Op op, ByteView first, ByteView second) override {
      lend(op, first, {.body = {second}});
      wire_.requests.back().end_loan();
    }
    void lend(Op op, ByteView first, Loan loan) override {
      const uint64_t size = wire_.is_bulk && op != Op::kBook ? read_as<Range>(first).length : 0;
      wire_.requests.push_back({op, copy_of(first), std::move(loan)});
      wire_.bytes += size;
      path_.free_at_ =
          std::max(path_.free_at_, path_.now()) + path_.per_kib * static_cast<int64_t>(size >> 10);
      const Instant served = path_.claims_overtake && !wire_.is_bulk ? path_.now() : path_.free_at_;
      path_.timers_.push_back(path_.at(served + path_.round_trip, [&path = path_, &wire = wire_] {
        ++wire.arrived;
        path.deliver(wire);
      }));
    }
    void revoke(const void* lender) override {
      for (Request& request : wire_.requests) {
        if (request.loan.lender == lender) request.end_loan();
      }
    }
    Features features() const override { return path_.offered; }
    uint64_t progress() const override { return 0; }
    bool is_in_line() const override { return path_.now() < path_.free_at_; }

   private:
    Path& path_;
    Wire& wire_;
  };

  void deliver(Wire& wire) {
    while (wire.arrived > 0 && !(wire.is_bulk ? held == wire.stripe : holds_claims)) {
      --wire.arrived;
      Request request = std::move(wire.requests.front());
      wire.requests.pop_front();
      const auto place = request.loan.place;
      request.end_loan();
      const device::Reply reply =
          device::Client{&*rigs[0].device, wire.session, {}, clock()}.send(request.op, request.payload);
      rigs[0].drain();
      rigs[0].sink.records.clear();
      replaced += static_cast<size_t>(reply.status() == Status::kReplaced);
      const bool placed = place.size() == 1 && reply.status() == Status::kOk;
      if (placed) std::ranges::copy(reply.payload(), place[0].begin());
      if (wire.observer == nullptr) continue;
      wire.observer->on_reply({reply.status(), reply.header().cause, reply.header().now,
                               placed ? ByteView() : reply.payload(), reply.header().counted != 0, placed});
    }
  }

  std::deque<Timer> timers_;
  Instant free_at_;
};

class Bulk : public testing::Test {
 protected:
  struct Call {
    std::string outcome;  // empty until it ends
    Duration took{};
  };

  void SetUp() override {
    grant = grant_on_new_devices(path, 1, kSegmentBlocks);
    grant.testimonies = std::make_shared<Testimonies>();
    core.update(grant);
    core.claim({16}, 1s, [this](Result<Handle> result) { claim = std::move(result.value()); });
    path.pass(10ms);
  }

  const Call& access(uint64_t offset, Buffer buffer, Duration timeout = 10s) {
    return access(core, claim, offset, std::move(buffer), timeout);
  }
  const Call& access(WorkerCore& worker, const Handle& handle, uint64_t offset, Buffer buffer,
                     Duration timeout) {
    Call& call = calls.emplace_back();
    worker.access(handle, offset, std::move(buffer), timeout,
                  [this, &call, began = path.now()](Result<> result) {
                    const std::string detail = result.ok() ? "ok" : Unavailable(result.error()).reason();
                    call = {detail.empty() ? "failed" : detail, path.now() - began};
                  });
    return call;
  }
  const Call& finish(const Call& call) {
    while (call.outcome.empty()) path.pass(100us);
    return call;
  }
  Bytes read(uint64_t offset, uint64_t size) {
    Bytes bytes(size);
    EXPECT_EQ(finish(access(offset, Target(bytes))).outcome, "ok");
    return bytes;
  }
  Bytes new_value(uint64_t size) {
    std::vector<uint64_t> words(size / sizeof(uint64_t));
    for (size_t index = 0; index < words.size(); index += 64) words[index] = path.random();
    return copy_of(bytes_of_all(words));
  }
  size_t count(std::string_view outcome) const { return std::ranges::count(calls, outcome, &Call::outcome); }
  BulkChannel& channel() const { return claim->tenancy->session.bulk(); }

  Path path;
  Grant grant;
  Bytes value = new_value(4 * kMiB);
  std::deque<Call> calls;
  WorkerCore core{path};
  Handle claim;
};

// A MiB takes 10 ms.
class Overload : public Bulk {
 protected:
  Overload() { path.per_kib = 10us; }
  Source mib() const { return Source(value).first(kMiB); }
};

TEST_F(Overload, TwiceTheCapacityLeavesTheGoodputAndIsRefusedAtOnceWithNothingSent) {
  for (int call = 0; call < 600; ++call, path.pass(5ms)) access(0, mib(), 200ms);
  path.pass(1s);
  EXPECT_GE(count("ok"), 280);
  EXPECT_LE(count("failed"), 3);
  const auto at_once = [](const Call& call) { return call.outcome == "busy" && call.took == 0s; };
  EXPECT_GE(std::ranges::count_if(calls, at_once), count("busy") - 5);
  EXPECT_LE(channel().changes_sent(), (600 - count("busy")) * (kMiB / kPieceBytes));
  EXPECT_EQ(core.router().refused_as_busy(0), count("busy"));
}

TEST_F(Overload, ManyWorkersWithOneValueEachAreRefusedTogetherWithinARoundTrip) {
  struct Other {
    explicit Other(Runtime& runtime) : core(runtime) {}
    WorkerCore core;
    Handle claim;
  };
  path.claims_overtake = true;
  std::deque<Other> others;
  for (uint16_t head = 1; head <= 64; ++head) {
    Grant own{.devices = grant.devices};
    own.devices[0].credential = Credential{path.rigs[0].worker(head).identity()};
    Other& other = others.emplace_back(path);
    other.core.update(own);
    other.core.claim({1}, 1s, [&other](Result<Handle> result) { other.claim = std::move(result.value()); });
    path.pass(10ms);
    finish(access(other.core, other.claim, 0, mib().first(8), 1s));
  }
  const auto offer = [&](size_t count) {
    for (size_t call = 0; call < count; ++call, path.pass(5ms)) {
      Other& other = others[call % others.size()];
      access(other.core, other.claim, 0, mib(), 200ms);
    }
  };
  offer(256);
  const size_t before = calls.size();
  offer(256);
  path.pass(1s);
  calls.erase(calls.begin(), calls.begin() + static_cast<ptrdiff_t>(before));
  EXPECT_GE(count("ok"), 120);
  const auto at_once = [](const Call& call) { return call.outcome == "busy" && call.took < 1ms; };
  EXPECT_EQ(std::ranges::count_if(calls, at_once), 256 - count("ok"));
}

TEST_F(Bulk, OnlyAnAccessAfterALullWaitsToBeBookedAndOnlyIfTheDeviceTakesBookings) {
  path.round_trip = 10ms;
  const auto round_trips = [this] {
    return finish(access(0, Source(value).first(kMiB), 1s)).took / path.round_trip;
  };
  read(0, 8 << 10);  // which opens the trunk
  EXPECT_EQ(round_trips(), 2);
  for (int call = 0; call < 20; ++call) EXPECT_EQ(round_trips(), 1);
  path.pass(1s);
  EXPECT_EQ(round_trips(), 2);
}

TEST_F(Bulk, AnAccessGoesThoughItsBookingIsLostWithItsLink) {
  read(0, 8);
  const Call& call = access(0, Source(value));
  ASSERT_EQ(path.wires.front().requests.back().op, Op::kBook);
  Path::cut(path.wires.front());
  EXPECT_EQ(finish(call).outcome, "ok");
}

TEST_F(Overload, ADeepLineThatEndsInTimeIsNotRefusedThoughTheDeviceStallsAndHurriedCallsAre) {
  for (int round = 0; round < 4; ++round) {
    for (int call = 0; call < 50; ++call) access(0, mib(), 2s);
    path.pass(150ms);
    EXPECT_EQ(access(0, mib(), 50ms).outcome, "busy");
    if (round != 1) continue;
    path.held = 0;
    path.pass(300ms);
    path.let_go();
  }
  path.pass(3s);
  EXPECT_EQ(count("ok"), 200);
}

TEST_F(Bulk, AFewStallsDoNotMakeAQuickPathSeemSlow) {
  read(0, kMiB);
  for (int call = 0; call < 4; ++call) access(0, Source(value));
  for (int stall = 0; stall < 3; ++stall) {
    path.held = 0;
    path.pass(250ms);
    path.let_go();
  }
  finish(calls.back());
  for (int call = 0; call < 16; ++call) access(0, Source(value), 3s);
  path.pass(100ms);
  EXPECT_EQ(count("ok"), calls.size());
}

TEST_F(Bulk, AWaitToBeBookedDoesNotMakeAnIdlePathSeemSlow) {
  path.round_trip = 50ms;
  for (int call = 0; call < 300; ++call, path.pass(10ms))
    access(0, Source(value).first(call % 20 == 19 ? kMiB : 8), 1s);
  path.pass(1s);
  EXPECT_EQ(count("ok"), 300);
}

TEST_F(Overload, ABurstOnANewLinkHearsOfItsExcessLongBeforeItsTimeout) {
  for (int call = 0; call < 300; ++call) access(0, mib(), 1s);
  path.pass(100ms);
  EXPECT_GE(count("busy"), 180);
  path.pass(1s);
  EXPECT_GE(count("ok"), 95);
}

// It takes the link for dead after 3 s, and waits longer on the next.
TEST_F(Overload, AWriteWhoseTurnComesAfterFourSecondsSucceeds) {
  read(0, 8);
  path.claims_overtake = true;
  path.per_kib = 16ms;
  const Call& write = finish(access(0, mib().first(kPieceBytes)));
  EXPECT_GT(channel().links().trunk().links_opened(), 1);
  EXPECT_EQ(write.outcome, "ok");
}

TEST_F(Overload, IsForgottenOnceThePathIsQuickAgain) {
  for (int call = 0; call < 100; ++call, path.pass(5ms)) access(0, mib(), 200ms);
  path.per_kib = 1us;
  path.pass(200ms);
  calls.clear();
  for (int call = 0; call < 150; ++call) access(0, mib(), 200ms);
  path.pass(200ms);
  EXPECT_EQ(count("ok"), 150);
}

TEST_F(Overload, ShortAccessesAndLongOnesDoNotStarveEachOther) {
  for (int call = 0; call < 100; ++call) access(0, mib());
  EXPECT_LT(finish(access(0, mib().first(64))).took, 50ms);
  path.pass(2s);
  for (int call = 0; call < 1000; ++call) access(0, mib().first(kPieceBytes));
  EXPECT_LT(finish(access(0, mib())).took, 200ms);
}

TEST_F(Bulk, TheWindowFillsAPathWithALongDelay) {
  path.round_trip = 8ms;
  path.per_kib = 1us;
  for (int call = 0; call < 64; ++call) access(0, Source(value));
  EXPECT_LT(finish(calls.back()).took, 256 * 1024 * path.per_kib * 5 / 4);
}

class Light : public Bulk {
 protected:
  static constexpr uint64_t kSmall = 4 << 10;

  std::string write(uint64_t size, Duration timeout = 10s) {
    return finish(access(0, Source(value).first(size), timeout)).outcome;
  }
  bool is_on_trunk() const { return channel().links().is_on_trunk(); }
  // How many small accesses it takes to leave the trunk.
  int streak() {
    int count = 0;
    for (; is_on_trunk() && count < 5000; ++count, path.pass(4 * path.round_trip)) read(0, 8);
    return count;
  }
};

TEST_F(Light, AccessesTakeOneRoundTripOnTheClaimsLinkAndOpenNoOther) {
  for (int call = 0; call < 100; ++call) {
    const Call& write = finish(access(kSmall, Source(value).first(kSmall)));
    EXPECT_EQ(write.outcome, "ok");
    EXPECT_EQ(write.took, path.round_trip);
  }
  EXPECT_TRUE(std::ranges::equal(read(kSmall, kSmall), std::span(value).first(kSmall)));
  EXPECT_EQ(path.wires.size(), 1);
}

TEST_F(Light, OnASlowPathOneDoesNotWaitForThePacketInFlight) {
  path.round_trip = 4ms;
  const std::array parts{Source(value).first(8), Source(value).last(8)};
  for (int call = 0; call < 50; ++call, path.pass(1ms))
    access(0, call % 2 == 0 ? Buffer(parts[0]) : Buffer(std::span<const Source>(parts)));
  finish(calls.back());
  for (const Call& call : calls) EXPECT_EQ(call.took, path.round_trip);
}

TEST_F(Light, ALargerOneOrALongBurstTakesTheTrunkUntilAStreakThatDoublesEachTime) {
  EXPECT_EQ(write(kSmall + 1), "ok");
  EXPECT_EQ(streak(), 8);
  path.holds_claims = true;
  for (int call = 0; call < 100; ++call) access(0, Source(value).first(kSmall));
  EXPECT_LE(path.claims()->requests.size(), 8);
  path.let_go();
  finish(calls.back());
  EXPECT_EQ(count("ok"), calls.size());
  write(kMiB);
  EXPECT_EQ(streak(), 16);
}

TEST_F(Light, NoneTakesTheClaimsLinkOfADeviceThatWouldPackItsData) {
  path.offered = kOwnFeatures.without(Feature::kSmallAccesses);
  Path::cut(*path.claims());
  read(0, 64);
  EXPECT_GE(path.stripe(0)->bytes, 64);
  EXPECT_EQ(streak(), 5000);
}

TEST_F(Light, AWriteThatTimedOutLandsBeforeALargeOneOrNever) {
  for (const bool breaks : {false, true}) {
    streak();
    path.holds_claims = true;
    EXPECT_EQ(write(64, 10ms), "failed");
    if (breaks) Path::cut(*path.claims());
    value = new_value(value.size());
    const Call& large = access(0, Source(value));
    path.pass(100ms);
    EXPECT_EQ(large.outcome, "");
    path.let_go(false);
    EXPECT_EQ(finish(large).outcome, "ok");
    path.let_go();
    EXPECT_TRUE(read(0, value.size()) == value);
  }
}

TEST_F(Light, AReleaseWaitsForAWriteThatMayStillLand) {
  path.holds_claims = true;
  write(64, 10ms);
  bool released = false;
  core.release(claim, 10s, [&released](Result<bool> result) { released = result.value(); });
  EXPECT_EQ(std::ranges::count(path.claims()->requests, Op::kCas, &Path::Request::op), 0);
  Path::cut(*path.claims());
  path.let_go(false);
  path.pass(100ms);
  EXPECT_TRUE(released);
  path.let_go();
  EXPECT_GE(path.replaced, 1);
}

// A device that is put back while it runs keeps each link that has been idle since.
TEST_F(Light, AMoveTouchesTheNewLinkAfterTheLastStoreAndThenTheOldOneAgain) {
  path.holds_claims = true;
  access(0, Source(value).first(8));
  const Call& large = access(kMiB, Source(value).first(2 * kSmall));
  path.pass(1ms);
  EXPECT_TRUE(path.stripe(0)->requests.empty());
  EXPECT_EQ(path.stripe(0)->bytes, 0);
  path.let_go();
  path.held = 0;
  path.pass(1ms);
  path.let_go();
  path.holds_claims = true;
  path.pass(1ms);
  EXPECT_EQ(channel().changes_sent(), 1);
  path.let_go();
  EXPECT_EQ(finish(large).outcome, "ok");
}

// Each has a link of its own, so neither would ever meet the other's counts.
TEST_F(Light, OfTwoCopiesOneCannotWriteOnTheTrunkWhileTheOtherStaysOnTheClaimsLink) {
  path.held = 0;
  const Call& large = access(0, Source(value));
  path.pass(10ms);
  Channel& claims = claim->tenancy->session.claims();
  Greeting twins = path.claims()->observer->greeting();
  twins.last.requests = claims.requests_sent();
  device::Device& device = *path.rigs[0].device;
  const device::Admission admission =
      device.admit({}, claims.identity(), path.clock(), {twins, path.clock()});
  const device::Client twin{&device, admission.session, {}, path.clock()};
  ASSERT_EQ(twin.send(Op::kLoad, bytes_of(Range{path.rigs[0].layout.header.start, 8})).status(), Status::kOk);
  path.let_go();
  EXPECT_EQ(finish(large).outcome, "copied");
  EXPECT_EQ(channel().changes_sent(), 0);
}

TEST_F(Light, AWriteFreesNoBlockThatCouldBeRenewed) {
  Outbox& outbox = claim->tenancy->outbox;
  claim_blocks(core, {4}, 1s, [&outbox](Result<WonBlocks> won) { outbox.hold(won.value().entries); });
  while (outbox.held().empty()) path.pass(100us);
  write(64);
  EXPECT_EQ(outbox.held().size(), 4);
}

TEST_F(Light, AStreamOfWritesDoesNotMakeTheDeviceSeemLate) {
  for (int call = 0; call < 5000; ++call, path.pass(20us)) {
    access(0, Source(value).first(512));
    ASSERT_FALSE(claim->tenancy->session.late());
  }
  EXPECT_FALSE(is_on_trunk());
}

// The parameter is the seed.
class LightUnderFaults : public Light, public testing::WithParamInterface<unsigned> {};
INSTANTIATE_TEST_SUITE_P(, LightUnderFaults, testing::Range(0U, 16U));

// Each write begins with its number. One that has failed may or may not land, but only before the next
// access.
TEST_P(LightUnderFaults, AReadShowsTheLatestWriteOrOneThatFailedSince) {
  std::mt19937 random(GetParam());
  std::set<uint64_t> possible{0};
  // The move to the trunk comes when it is hardest.
  const auto size = [&] { return !is_on_trunk() && possible.size() > 1 && random() % 2 == 0 ? 8 << 10 : 8; };
  unsigned moves = 0;
  for (uint64_t number = 1; number < 1500; ++number) {
    const bool was_on_trunk = is_on_trunk();
    const bool writes = random() % 2 == 0;
    std::ranges::copy(bytes_of(number), value.begin());
    const Target bytes = Target(value).first(size());
    const Call& call = access(0, writes ? Buffer(Source(bytes)) : Buffer(bytes), 5ms);
    path.pass(random() % 4 * path.round_trip);
    const auto fault = random() % 40;
    if (fault < 2) path.holds_claims = true;
    if (fault == 2 || fault == 3) path.held = 0;
    Path::Wire* const victim = fault < 2 || fault == 4 ? path.claims() : path.stripe(0);
    if (fault < 6 && fault != 0 && fault != 2 && victim != nullptr) Path::cut(*victim);
    if (fault > 15) path.let_go(/*of_closed_links_too=*/fault > 35);
    const bool ok = finish(call).outcome == "ok";
    const auto seen = read_as<uint64_t>(value);
    if (ok && !writes) {
      ASSERT_TRUE(possible.contains(seen)) << number << " read " << seen;
    }
    if (ok) possible.clear();
    if (ok || writes) possible.insert(seen);
    moves += static_cast<unsigned>(is_on_trunk() != was_on_trunk);
  }
  EXPECT_GE(moves, 4);
  EXPECT_GT(path.replaced, 0);
}

class Striped : public Bulk {
 protected:
  void SetUp() override {
    Bulk::SetUp();
    path.cores = 3;
    read(0, 8);  // so that the next access is booked, and later ones ask nothing on the claims link
    finish(access(0, Source(value)));
    path.pass(10ms);
    ASSERT_TRUE(channel().links().is_ready(3));
    value = new_value(value.size());
  }

  // Of its four pieces, the three on stripes land.
  void write_past_the_trunk() {
    path.held = 0;
    access(0, Source(value).first(kMiB));
    path.pass(1ms);
  }
  void put_back(const device::Image& copy) {
    path.rigs[0].device.reset();
    copy.write_pieces(path.rigs[0].options.memory);
    path.rigs[0].open(path.clock());
  }
  device::Admission hail(Purpose purpose, const Greeting& greeting) {
    const Identity who = claim->tenancy->session.credential().for_purpose(purpose).identity;
    return path.rigs[0].device->admit({}, who, path.clock(), {greeting, path.clock()});
  }
};

TEST_F(Striped, AValueIsSharedOutAndComesBackWhole) {
  for (Path::Wire& wire : path.wires) wire.bytes = 0;
  EXPECT_EQ(finish(access(12345, Source(value))).outcome, "ok");
  for (size_t stripe = 0; stripe <= 3; ++stripe) EXPECT_GE(path.stripe(stripe)->bytes, kMiB / 2);
  EXPECT_TRUE(read(12345, value.size()) == value);
}

TEST_F(Striped, OverSocketsThreePiecesTakeTheTrunkAndTwoMore) {
  for (Path::Wire& wire : path.wires) wire.bytes = 0;
  EXPECT_EQ(finish(access(0, Source(value).first(643 << 10))).outcome, "ok");
  for (size_t stripe = 0; stripe <= 3; ++stripe) EXPECT_EQ(path.stripe(stripe)->bytes > 0, stripe < 3);
}

TEST_F(Striped, TheyGoUnusedWithNoCoreToSpareAndCloseWhenIdleAndOpenAgain) {
  path.cores = 0;
  const uint64_t before = path.stripe(1)->bytes;
  finish(access(0, Source(value)));
  EXPECT_EQ(path.stripe(1)->bytes, before);
  path.pass(10s);
  EXPECT_EQ(path.stripe(1), nullptr);
  path.cores = 1;
  EXPECT_TRUE(read(0, value.size()) == value);
  path.pass(1ms);
  EXPECT_TRUE(channel().links().is_ready(1));
  EXPECT_EQ(channel().links().trunk().links_opened(), 1);
  Path::cut(*path.stripe(0));
  EXPECT_TRUE(read(0, value.size()) == value);
}

TEST_F(Striped, AccessesToTheSameBytesKeepTheirOrder) {
  for (size_t slow = 0; slow <= 3; ++slow) {
    const Bytes later = new_value(kMiB + kPieceBytes);
    path.held = slow;
    access(kPieceBytes, Source(value).first(kMiB));
    const Call& last = access(0, Source(later));
    path.pass(10ms);
    path.let_go();
    finish(last);
    EXPECT_TRUE(read(0, later.size()) == later);
  }
}

TEST_F(Striped, AWriteThatTimedOutLandsBeforeAnyLaterAccessAndFromItsOwnBytes) {
  const Bytes meant = value;
  path.held = 2;
  EXPECT_EQ(finish(access(0, Source(value), 10ms)).outcome, "failed");
  std::ranges::fill(value, std::byte{0xdd});
  const Call& elsewhere = access(8 * kMiB, Source(value).first(8));
  path.pass(100ms);
  EXPECT_EQ(elsewhere.outcome, "");
  path.let_go();
  EXPECT_EQ(finish(elsewhere).outcome, "ok");
  EXPECT_TRUE(read(0, meant.size()) == meant);
}

TEST_F(Striped, AReadThatTimedOutLeavesItsBufferAlone) {
  path.held = 1;
  EXPECT_EQ(finish(access(0, Target(value), 10ms)).outcome, "failed");
  const Bytes reused = value;
  path.let_go();
  EXPECT_TRUE(value == reused);
}

TEST_F(Striped, AReleaseWaitsForEveryStripe) {
  path.held = 3;
  finish(access(0, Source(value), 10ms));
  bool released = false;
  core.release(claim, 10s, [&released](Result<bool> result) { released = result.value(); });
  path.pass(1s);
  EXPECT_FALSE(released);
  path.let_go();
  path.pass(10ms);
  EXPECT_TRUE(released);
}

TEST_F(Striped, WhatASilentOrBrokenStripeHadIsSentAgainAndNeverLandsLater) {
  for (const bool breaks : {true, false}) {
    path.held = 2;
    const Call& first = access(0, Source(value));
    path.pass(1ms);
    if (breaks) Path::cut(*path.stripe(2));
    EXPECT_EQ(finish(first).outcome, "ok");
    EXPECT_TRUE(read(0, value.size()) == value);
    const Bytes later = new_value(value.size());
    finish(access(0, Source(later)));
    path.let_go();
    EXPECT_GT(std::exchange(path.replaced, 0), 0);
    EXPECT_TRUE(read(0, later.size()) == later);
    path.pass(10ms);
  }
}

// The parameter is the seed.
class StripedUnderFaults : public Striped, public testing::WithParamInterface<unsigned> {
 protected:
  // Leaves it at some moment at which a stripe has pieces under way.
  const Call& begin(uint64_t offset, Buffer buffer) {
    path.let_go(false);
    path.pass(2s);
    read(0, 2 * kMiB);  // which opens them again
    path.pass(10ms);
    path.per_kib = 1us;
    const Call& call = access(offset, std::move(buffer), 1min);
    const auto has_pieces = [](const Path::Wire& wire) {
      return wire.observer && wire.stripe > 0 && !wire.requests.empty() && wire.requests.back().loan.lender;
    };
    path.pass(random() % 2000 * 1us);
    while (call.outcome.empty() && std::ranges::none_of(path.wires, has_pieces)) path.pass(10us);
    EXPECT_EQ(call.outcome, "");
    return call;
  }
  // One link's requests stay in the network, or it is cut, or both.
  void strike() {
    const size_t stripe = random() % 4;
    const auto kind = random() % 3;
    if (kind != 0) path.held = stripe;
    if (kind != 1 && path.stripe(stripe) != nullptr) Path::cut(*path.stripe(stripe));
  }

  std::mt19937 random{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(, StripedUnderFaults, testing::Range(0U, 12U));

TEST_P(StripedUnderFaults, CutsAndPausesInMidTransferCostNoByte) {
  const uint64_t offset = random() % kMiB;
  for (int round = 0; round < 3; ++round) {
    const Bytes written = new_value(value.size());
    for (const Buffer& buffer : {Buffer(Source(written)), Buffer(Target(value))}) {
      const Call& call = begin(offset, buffer);
      strike();
      path.pass(random() % 6 * 1s);
      path.let_go(false);
      EXPECT_EQ(finish(call).outcome, "ok");
    }
    EXPECT_TRUE(value == written);
  }
  path.let_go();  // pieces of the earlier values
  EXPECT_TRUE(read(offset, value.size()) == value);
}

TEST_P(StripedUnderFaults, AFenceInMidTransferLeavesTheNextOwnerZeros) {
  const Call& write = begin(0, Source(value));
  strike();
  device::Rig& rig = path.rigs[0];
  const Identity& writer = claim->tenancy->session.identity();
  const uint64_t start = raw(claim->entries[0].block) * kBlockBytes;
  ASSERT_EQ(rig.manager.command(Op::kFence, Fence{writer.incarnation, 0, writer.head, FenceCause::kOperator}),
            Status::kOk);
  rig.manager.command(Op::kSweep, SweepStep{});

  Grant own{.devices = grant.devices};
  own.devices[0].credential = Credential{rig.worker(1).identity()};
  WorkerCore next(path);
  Handle all;
  next.update(own);
  next.claim({kSegmentBlocks, true}, 1s, [&all](Result<Handle> result) { all = std::move(result.value()); });
  path.pass(100ms);
  path.let_go();
  EXPECT_EQ(finish(write).outcome, "operator");  // the cause of the fence
  EXPECT_LT(write.took, 1s);
  EXPECT_EQ(finish(access(next, all, start, Target(value), 1s)).outcome, "ok");
  EXPECT_TRUE(value == Bytes(value.size()));
}

TEST_F(Striped, ARestoreThatLostOnlyTheirStoresIsShownByEitherLinkAndByTheAgent) {
  const device::Image copy(path.rigs[0].options.memory);
  write_past_the_trunk();
  for (const Path::Wire* wire : {&path.wires.front(), path.stripe(0)}) {
    Greeting greeting = wire->observer->greeting();
    greeting.last.requests = 1000;
    for (StripeCounts& stripe : greeting.stripes) stripe.requests = 1000;
    put_back(copy);
    EXPECT_EQ(hail(wire->session.identity.purpose, greeting).cause, FenceCause::kDeviceLost);
  }
  put_back(copy);
  const Identity& worker = claim->tenancy->session.identity();
  const device::Client agent =
      path.rigs[0].connect({worker.device, worker.incarnation, {}, 0, worker.head, Role::kAgent});
  EXPECT_EQ(agent.command(Op::kTestify, grant.testimonies->front().read()), Status::kFenced);
}

TEST_F(Striped, ATwinThatLacksOnlyTheirRequestsIsFoundOut) {
  Greeting twins = path.stripe(0)->observer->greeting();
  twins.last.requests = channel().links().trunk().requests_sent();
  for (size_t stripe = 1; stripe <= 3; ++stripe)
    twins.stripes[stripe - 1].requests = channel().links()[stripe].requests_sent();
  const device::Image copy(path.rigs[0].options.memory);
  write_past_the_trunk();
  EXPECT_EQ(hail(Purpose::kBulk, twins).cause, FenceCause::kCopied);
  put_back(copy);
  EXPECT_EQ(hail(Purpose::kBulk, twins).status, Status::kOk);
}

TEST_F(Striped, OnlyAnOpenTrunkCanBeJoined) {
  Greeting greeting = path.stripe(1)->observer->greeting();
  EXPECT_EQ(hail(Purpose::kClaims, greeting).status, Status::kBadRequest);
  greeting.stripe = kMaxStripes + 1;
  EXPECT_EQ(hail(Purpose::kBulk, greeting).status, Status::kBadRequest);
  greeting.stripe = kMaxStripes;
  EXPECT_EQ(hail(Purpose::kBulk, greeting).status, Status::kOk);
  Path::cut(*path.stripe(0));
  read(0, 8);
  EXPECT_EQ(hail(Purpose::kBulk, greeting).status, Status::kReplaced);
  greeting.last = path.stripe(0)->observer->greeting().last;
  path.rigs[0].open(path.clock());
  EXPECT_EQ(hail(Purpose::kBulk, greeting).status, Status::kReplaced);
}

}  // namespace
}  // namespace tenure::worker
