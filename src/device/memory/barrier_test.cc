// A request is stopped halfway, by a page fault in its reply, to see who waits for it.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "device/memory/sync.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;

std::atomic<bool> trapped;
std::atomic<bool> let_go;

// Sends a request that stops, until finish(), where it first writes its answer: for a batch, at its first
// miss. Or it stops after the first `lead` bytes of its reply.
class Stalled : public ReplyBuffer {
 public:
  Stalled(const Client& client, const std::vector<Cas>& batch)
      : Stalled(client, Op::kCas, bytes_of_all(batch)) {}
  Stalled(const Client& client, Op op, ByteView payload, size_t lead = 0)
      : payload_(payload.begin(), payload.end()), reply_(pages_.bytes().subspan(kPageBytes - lead)) {
    trapped = let_go = false;
    struct sigaction action {};
    action.sa_handler = [](int) {
      trapped = true;
      wait_until([] { return let_go.load(); });
    };
    sigaction(SIGSEGV, &action, &earlier_);
    mprotect(&pages_.bytes()[kPageBytes], kPageBytes, PROT_READ);
    thread_ = std::thread([this, client, op] {
      client.device->execute(client.lane, client.session, op, payload_, *this, kStart);
    });
    wait_until([] { return trapped.load(); });
  }

  void finish() {
    mprotect(&pages_.bytes()[kPageBytes], kPageBytes, PROT_READ | PROT_WRITE);
    let_go = true;
    thread_.join();
    sigaction(SIGSEGV, &earlier_, nullptr);
  }
  ByteView answer() const { return reply_.subspan(sizeof(ReplyHeader)); }

 private:
  std::span<std::byte> prepare(size_t) override { return reply_; }
  void commit(size_t) override {}

  Bytes payload_;
  Mapping pages_{2 * kPageBytes};
  std::span<std::byte> reply_;
  struct sigaction earlier_ {};
  std::thread thread_;
};

class BarrierTest : public testing::Test, public Rig {
 protected:
  BarrierTest() : Rig({.lanes = 3, .clock = [] { return let_go ? kStart + 1s : kStart; }}) {}

  // A miss in the last segment, and then the real work.
  std::vector<Cas> after_a_miss(Owner next, uint32_t first, uint32_t count) const {
    std::vector<Cas> entries = passing(next, first, count);
    entries.insert(entries.begin(), {layout.table.at(1099), 1, 2});
    return entries;
  }
  template <typename Work>
  static auto start_and_expect_to_wait(Work work) {
    auto result = std::async(std::launch::async, work);
    EXPECT_EQ(result.wait_for(20ms), std::future_status::timeout);
    return result;
  }
  Status fence_head() const {
    return manager.on(2).command(Op::kFence, Fence{Incarnation{1}, 0, Head{0}, FenceCause::kBan});
  }
  void await_head_fencing() const {
    wait_until([&] { return record(0).tenancy.standing() == Standing::kFencing; });
  }
  void await_slot_fencing() const {
    wait_until([&] { return slot_record(0, 0).tenancy.standing() == Standing::kFencing; });
  }

  // Runs `work` in a server that it kills, and opens the memory again.
  template <typename Work>
  void kill_after(Work work) {
    const pid_t server = checked(fork(), "cannot fork");
    if (server == 0) work();
    int status = 0;
    waitpid(server, &status, 0);
    ASSERT_EQ(WTERMSIG(status), SIGKILL);
    open(kStart + 1s);
  }
  std::vector<log::Record> completed(Op op) {
    drain();
    std::vector<log::Record> found;
    std::ranges::copy_if(sink.records, std::back_inserter(found),
                         [&](const log::Record& entry) { return entry.op == op && entry.result == kOk; });
    return found;
  }

  Client agent = attach(0);
  Client alice = join(agent);
  Client bob = worker(1);
};

TEST_F(BarrierTest, AHeadsCountsHaveTheBlocksThatItAcceptsBetweenTheirReadings) {
  ASSERT_EQ(pass(manager, alice.offeree(), 0, 3), kOk);
  Stalled load(manager.on(1), Op::kLoad, bytes_of(Range{layout.heads.at(0), sizeof(HeadRecord)}),
               sizeof(ReplyHeader) + offsetof(HeadRecord, owned));
  EXPECT_EQ(claim(alice, 0, 3), kOk);
  load.finish();
  const auto seen = read_as<HeadRecord>(load.answer());
  EXPECT_EQ(seen.owned + seen.offered, 3);
}

TEST_F(BarrierTest, FenceRejectsNewRequestsAndWaitsForTheOneInFlight) {
  ASSERT_EQ(claim(alice, 9), kOk);
  Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 3));
  auto fenced = start_and_expect_to_wait([&] { return fence_head(); });
  await_head_fencing();
  EXPECT_EQ(claim(alice, 5), kFenced);
  EXPECT_EQ(release(manager, 9), kDenied);
  EXPECT_EQ(pass(manager, alice.offeree(), 5), kDenied);
  EXPECT_EQ(claim(bob, 5), kOk);

  batch.finish();
  EXPECT_EQ(fenced.get(), kOk);
  EXPECT_EQ(record(0).lost, 4);
  EXPECT_EQ(disagreement(), "");
}

TEST_F(BarrierTest, ARenewalLaterInABatchWaitsForALoadOfItsBlock) {
  ASSERT_EQ(claim(alice, 0, 10), kOk);
  const Word before = word(9);
  const std::vector<Cas> renewals{passing(alice.holder(), 5).at(0), passing(alice.holder(), 9).at(0)};
  Stalled load(alice.on(1), Op::kLoad, bytes_of(Range{block(9), 8}));
  auto renewed = start_and_expect_to_wait([&] { return alice.on(2).swap(renewals); });
  EXPECT_EQ(word(9), before);
  load.finish();
  EXPECT_EQ(renewed.get(), kOk);
}

TEST_F(BarrierTest, FenceIsDatedAfterTheRequestsThatItWaitedFor) {
  Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 3));
  auto fenced = start_and_expect_to_wait([&] { return fence_head(); });
  await_head_fencing();
  batch.finish();
  EXPECT_EQ(fenced.get(), kOk);
  EXPECT_EQ(record(0).fenced_at, kStart + 1s);
}

TEST_F(BarrierTest, FenceWaitsForAnotherPartysBatchWhichMayNameTheHead) {
  Stalled batch(manager.on(1), after_a_miss(alice.offeree(), 0, 3));
  auto fenced = start_and_expect_to_wait([&] { return fence_head(); });
  await_head_fencing();
  batch.finish();
  EXPECT_EQ(fenced.get(), kOk);
  EXPECT_EQ(header().free, layout.blocks);
}

TEST_F(BarrierTest, AChangedShareIsAnsweredOnlyOnceTheClaimsInFlightAreCounted) {
  Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 3));
  auto counted = start_and_expect_to_wait([&] {
    const Address share = layout.policy.at(0) + offsetof(PolicyRecord, allotment);
    manager.on(2).swap(share, 0, Allotment().changed_to(5).bits());
    return manager.on(2).read<HeadRecord>(layout.heads.at(0)).owned;
  });
  batch.finish();
  EXPECT_EQ(counted.get(), 3);
}

TEST_F(BarrierTest, SlotFenceWaitsAndCountsWhatWasInFlight) {
  Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 3));
  auto fenced = start_and_expect_to_wait([&] {
    return agent.on(2).send(Op::kFenceSlot, bytes_of(SlotCommand{Epoch{1}, Slot{0}}));
  });
  batch.finish();
  EXPECT_EQ(read_as<SlotRecord>(fenced.get().payload()).owned, 3);
}

TEST_F(BarrierTest, NewConnectionIsAdmittedOnlyOnceTheOldOneIsDrained) {
  Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 1));
  auto seen = start_and_expect_to_wait([&] {
    const Admission admission = device->admit(Lane{2}, alice.identity(), kStart);
    return Client{&*device, admission.session, Lane{2}}.read<Word>(layout.table.at(0));
  });
  batch.finish();
  EXPECT_EQ(seen.get().owner(), alice.holder());
}

TEST_F(BarrierTest, BlockKeepsItsOwnerUntilAnAccessEndsAndItsNeighboursDoNotWait) {
  ASSERT_EQ(claim(alice, 0), kOk);
  const std::vector<Cas> entries = passing(Owner(), 0);
  Stalled load(alice.on(1), Op::kLoad, bytes_of(Range{block(0), 64}));
  auto released = start_and_expect_to_wait([&] { return alice.on(2).swap(entries); });
  EXPECT_EQ(claim(bob, 1), kOk);
  EXPECT_EQ(claim(bob, 0), kDenied);
  load.finish();
  EXPECT_EQ(released.get(), kOk);
}

TEST_F(BarrierTest, FenceWaitsForItsOwnHeadsAccessAndForNoOthers) {
  ASSERT_EQ(claim(alice, 0), kOk);
  Stalled load(alice.on(1), Op::kLoad, bytes_of(Range{block(0), 64}));
  EXPECT_EQ(fence(bob), kOk);
  auto fenced = start_and_expect_to_wait([&] { return fence_head(); });
  load.finish();
  EXPECT_EQ(fenced.get(), kOk);
}

TEST_F(BarrierTest, RestartCompletesABegunFence) {
  ASSERT_EQ(claim(alice, 9), kOk);
  kill_after([&] {
    const Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 3));
    const std::jthread fencer([&] { fence_head(); });
    await_head_fencing();
    raise(SIGKILL);
  });
  EXPECT_EQ(record(0).tenancy.standing(), Standing::kFenced);
  const std::vector<log::Record> fences = completed(Op::kFence);
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].role, Role::kManager);
  EXPECT_EQ(fences[0].cause, FenceCause::kBan);
  EXPECT_EQ(fences[0].length, 1);
  EXPECT_EQ(disagreement(), "");
}

TEST_F(BarrierTest, RestartCompletesABegunSlotFence) {
  kill_after([&] {
    const Stalled batch(alice.on(1), after_a_miss(alice.holder(), 0, 3));
    const std::jthread fencer([&] { fence_slot(agent.on(2), alice); });
    await_slot_fencing();
    raise(SIGKILL);
  });
  EXPECT_EQ(slot_record(0, 0).tenancy.standing(), Standing::kFenced);
  EXPECT_TRUE(record(0).tenancy.is_live());
  EXPECT_EQ(completed(Op::kFenceSlot).size(), 1);
}

}  // namespace
}  // namespace tenure::device
