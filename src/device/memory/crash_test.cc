// A server is stepped through a request one instruction at a time. Every state that its memory passes through
// is one that a kill could leave, so each is opened as a device of its own, and checked.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <set>

#include "core/protocol/sweep.h"
#include "device/memory/testing.h"
#include "device/memory/testing_image.h"
#include "tools/audit/checker.h"

namespace tenure::device {
namespace {

using enum Status;

class CrashTest : public testing::Test, public Rig {
 protected:
  CrashTest() : Rig({.blocks = 8, .latency = "none", .chunk_from = 128}) {
    claim(alice, 0, 3);
    for (uint32_t i = 0; i < 3; ++i) alice.store(block(i), "alice");
  }

#ifdef __SANITIZE_THREAD__
  void SetUp() override {
    GTEST_SKIP() << "one thread has no races, and stepping through the detector takes minutes";
  }
#endif

  // Returns the outcomes that `describe` found, over all the instants.
  template <typename Describe>
  std::set<std::string> kill_everywhere(const Client& client, Op op, ByteView payload, Describe describe) {
    drain();
    after.device.reset();  // or the child would keep its lock
    Reply reply;
    reply.prepare(kPageBytes);
    const pid_t server = checked(fork(), "cannot fork");
    if (server == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      ptrace(PTRACE_TRACEME);
      raise(SIGSTOP);
      device->execute(client.lane, client.session, op, payload, reply, kStart);
      raise(SIGKILL);
    }
    std::set<std::string> outcomes;
    Image image;
    Image last;
    for (int status = 0; waitpid(server, &status, WUNTRACED) == server && WIFSTOPPED(status);) {
      image.read(options.memory);
      if (image != last) {
        std::swap(image, last);
        recover(last);
        outcomes.insert(describe());
      }
      if (ptrace(PTRACE_SINGLESTEP, server, nullptr, nullptr) != 0) {
        ADD_FAILURE() << "cannot trace a child process";
        kill(server, SIGKILL);
      }
    }
    return outcomes;
  }

  void recover(const Image& image) {
    after.device.reset();
    image.pass_off_as(after.options.memory);
    after.sink = sink;
    after.open();
    EXPECT_EQ(after.disagreement(), "");
    audit::Checker checker(device->info());
    checker.feed(after.sink.records);
    for (const audit::Violation& violation : checker.findings().violations) ADD_FAILURE() << violation.what;
  }

  // The incarnation's and the slot's standing, and how many changes of either the log has.
  std::string tenancies() const {
    const auto text = [](auto tenancy) {
      constexpr std::array kStandings{"vacant", "live", "fencing", "fenced"};
      return fmt::format("{} {}", raw(tenancy.number()), kStandings.at(raw(tenancy.standing())));
    };
    const auto events = std::ranges::count_if(after.sink.records, log::is_event) -
                        std::ranges::count_if(sink.records, log::is_event);
    const Tenancy head = after.record(0).tenancy;
    return fmt::format("{}{}, {} logged", text(head),
                       head.is_live() ? ", slot " + text(after.slot_record(0, 0).tenancy) : "", events);
  }
  template <typename Command>
  std::set<std::string> tenancies_after(const Client& client, Op op, const Command& command) {
    return kill_everywhere(client, op, bytes_of(command), [&] { return tenancies(); });
  }

  using Outcomes = std::set<std::string>;
  Client agent = attach(0);
  Client alice = join(agent);
  Client bob = worker(1);
  Rig after{{.blocks = 8}};
};

TEST_F(CrashTest, RunOfReleasesEitherKeepsTheDataOrBlanksIt) {
  const Outcomes outcomes = kill_everywhere(alice, Op::kCas, bytes_of_all(passing(Owner(), 0, 3)), [&] {
    const bool freed = after.word(0).is_free();
    const Client holder = after.connect((freed ? bob : alice).identity());
    if (freed) after.claim(holder, 0, 3);
    return (freed ? "freed " : "kept ") + holder.load(block(0), 1).text() + holder.load(block(2), 1).text();
  });
  EXPECT_EQ(outcomes, (Outcomes{"kept aa", std::string("freed \0\0", 8)}));
}

TEST_F(CrashTest, ASweepFreesWholeRunsAndTheNextOneFreesTheRest) {
  ASSERT_EQ(claim(bob, 3), kOk);
  ASSERT_EQ(claim(alice, 4, 2), kOk);
  fence(alice);
  const SweepStep step{Stale::kOfIncarnations};
  const Outcomes outcomes = kill_everywhere(manager, Op::kSweep, bytes_of(step), [&] {
    const auto rest = read_as<BlockCount>(after.manager.send(Op::kSweep, bytes_of(step)).payload());
    return fmt::format("{} more, {} free", rest, after.header().free);
  });
  EXPECT_EQ(outcomes, (Outcomes{"5 more, 7 free", "2 more, 7 free", "0 more, 7 free"}));
}

TEST_F(CrashTest, RunOfRenewalsBlanksAndRaisesEachGenerationOnce) {
  ASSERT_EQ(claim(alice, 1), kOk);  // so that the generations differ, and one block is blank
  const Outcomes outcomes =
      kill_everywhere(alice, Op::kCas, bytes_of_all(passing(alice.holder(), 0, 3)), [&] {
        const Client holder = after.connect(alice.identity());
        std::string text;
        for (uint32_t i = 0; i < 3; ++i) {
          text += std::to_string(after.word(i).generation()) + holder.load(block(i), 1).text();
        }
        std::ranges::replace(text, '\0', '.');
        return text;
      });
  EXPECT_EQ(outcomes, (Outcomes{"1a2.1a", "2.3.2."}));
}

TEST_F(CrashTest, ScatteredRenewalsHappenOnceEachAndInOrder) {
  std::vector<Cas> renewals = passing(alice.holder(), 0, 3);
  std::ranges::reverse(renewals);
  const Outcomes outcomes = kill_everywhere(alice, Op::kCas, bytes_of_all(renewals), [&] {
    return fmt::format("{}{}{}", after.word(2).generation(), after.word(1).generation(),
                       after.word(0).generation());
  });
  EXPECT_EQ(outcomes, (Outcomes{"111", "211", "221", "222"}));
}

TEST_F(CrashTest, StoreIntoAKeptPageShowsNothingFromBeforeTheRenewal) {
  ASSERT_EQ(claim(alice, 0), kOk);
  const std::pair<Range, std::array<char, 8>> store{{block(0) + 2, 8}, {'b'}};
  const Outcomes outcomes = kill_everywhere(alice, Op::kStore, std::as_bytes(std::span(&store, 1)), [&] {
    std::string text = after.connect(alice.identity()).load(block(0), 5).text();
    std::ranges::replace(text, '\0', '.');
    return text;
  });
  EXPECT_EQ(outcomes, (Outcomes{".....", "..b.."}));
}

TEST_F(CrashTest, FirstStoreNeverShowsTheLastOwnersBytesAndIsLoggedIfItLands) {
  ASSERT_EQ(release(alice, 0), kOk);
  ASSERT_EQ(claim(bob, 0), kOk);
  const std::pair<Range, std::array<char, 8>> store{{block(0) + 2, 8}, {'b'}};
  const Outcomes outcomes = kill_everywhere(bob, Op::kStore, std::as_bytes(std::span(&store, 1)), [&] {
    const auto is_bobs = [](const log::Record& entry) {
      return entry.op == Op::kStore && entry.head == Head{1};
    };
    std::string text = after.connect(bob.identity()).load(block(0), 5).text();
    std::ranges::replace(text, '\0', '.');
    return text + (std::ranges::any_of(after.sink.records, is_bobs) ? " logged" : "");
  });
  EXPECT_EQ(outcomes, (Outcomes{".....", "..... logged", "..b.. logged"}));
}

// Bob's stores get memory that is full of Alice's bytes.
class ReusedMemoryTest : public CrashTest {
 protected:
  ReusedMemoryTest() {
    alice.store(block(0), std::string(2 * kChunkBytes, 'a'));
    release(alice, 0, 3);
    device->tend_memory(kStart);
    claim(bob, 4, 2);
  }

  // Each outcome has every byte of Bob's blocks that is neither zero nor this store's, and how much of it
  // landed.
  Outcomes kill_store(uint64_t offset, uint64_t length) {
    const Range range{block(4) + offset, length};
    const std::string payload =
        std::string(reinterpret_cast<const char*>(&range), sizeof range) + std::string(length, 'b');
    return kill_everywhere(bob, Op::kStore, bytes_of_all(payload), [&] {
      const Client reader = after.connect(bob.identity());
      std::string text = reader.load(block(4), 2 * kBlockBytes).text();
      const auto landed = static_cast<uint64_t>(std::count(&text[offset], &text[offset + length], 'b'));
      std::replace(&text[offset], &text[offset + length], 'b', '\0');
      std::erase(text, '\0');
      return text + (landed == 0 ? ", none" : landed == length ? ", all" : ", part");
    });
  }
};

TEST_F(ReusedMemoryTest, StoreInTheMiddleOfAPage) {
  EXPECT_EQ(kill_store(1001, 7), (Outcomes{", none", ", all"}));
}

TEST_F(ReusedMemoryTest, StorePastAGapInAPage) {
  ASSERT_EQ(bob.store(block(4) + 3, "kept"), kOk);
  EXPECT_EQ(kill_store(300, 5), (Outcomes{"kept, none", "kept, all"}));
}

TEST_F(ReusedMemoryTest, StoreThatNeedsAnIndexAndCrossesIntoTheNextBlock) {
  ASSERT_EQ(bob.store(block(4) + 3, "kept"), kOk);
  EXPECT_EQ(kill_store(kBlockBytes - 3, 6), (Outcomes{"kept, none", "kept, part", "kept, all"}));
}

TEST_F(ReusedMemoryTest, UnalignedStoreThatTakesAChunk) {
  ASSERT_EQ(bob.store(block(4) + 3, "kept"), kOk);
  EXPECT_EQ(kill_store(kChunkBytes + 77, 130), (Outcomes{"kept, none", "kept, all"}));
}

TEST_F(CrashTest, FenceIsLoggedOnceIfItHappens) {
  EXPECT_EQ(tenancies_after(manager, Op::kFence, Fence{Incarnation{1}, 0, Head{0}, FenceCause::kBan}),
            (Outcomes{"1 live, slot 1 live, 0 logged", "1 fenced, 1 logged"}));
}

TEST_F(CrashTest, AttachIsLoggedOnceIfItHappens) {
  EXPECT_EQ(
      tenancies_after(newcomer(0), Op::kAttach, Attach{record(0).tenancy, 77}),
      (Outcomes{"1 live, slot 1 live, 0 logged", "1 fenced, 1 logged", "2 live, slot 0 vacant, 2 logged"}));
}

TEST_F(CrashTest, SlotFenceIsLoggedOnceIfItHappens) {
  EXPECT_EQ(tenancies_after(agent, Op::kFenceSlot, SlotCommand{Epoch{1}, Slot{0}}),
            (Outcomes{"1 live, slot 1 live, 0 logged", "1 live, slot 1 fenced, 1 logged"}));
}

TEST_F(CrashTest, SlotOpeningIsLoggedOnceIfItHappens) {
  ASSERT_EQ(release(alice, 0, 3), kOk);
  ASSERT_EQ(fence_slot(agent, alice), kOk);
  EXPECT_EQ(tenancies_after(agent, Op::kOpenSlot, SlotCommand{Epoch{2}, Slot{0}}),
            (Outcomes{"1 live, slot 1 fenced, 0 logged", "1 live, slot 2 live, 1 logged"}));
}

}  // namespace
}  // namespace tenure::device
