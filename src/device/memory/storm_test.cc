// Hosts on several lanes fight over a few blocks and fence each other, in one process or in one that is
// killed.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "device/memory/sync.h"
#include "device/memory/testing.h"
#include "tools/audit/checker.h"

namespace tenure::device {
namespace {

using enum Status;

constexpr uint16_t kHosts = 4;
constexpr uint32_t kFirst = 480;  // the contested blocks lie across two segments
constexpr uint32_t kContested = 64;
constexpr size_t kPatternWords = 2048;

// What outlives a killed server besides its memory: its disk, and what its clients were told.
struct Witness {
  std::atomic<uint64_t> steps;
  std::atomic<uint64_t> checked_loads;
  std::atomic<uint64_t> wrong_loads;
  std::array<std::array<Word, kContested>, kHosts> stored;  // a store under this word was acknowledged
  std::array<std::pair<size_t, DeviceTime>, 2> saved;       // how many records, and through when
  std::atomic<size_t> appends;                              // which of those two counts
  std::array<log::Record, 1 << 22> records;
};

class WitnessSink : public log::Sink {
 public:
  explicit WitnessSink(Witness& witness) : witness_(witness) {}
  DeviceTime saved_through() const override { return witness_.saved[witness_.appends % 2].second; }
  std::span<const log::Record> saved() const {
    return std::span(witness_.records).first(witness_.saved[witness_.appends % 2].first);
  }
  void append(std::span<const log::Record> records, DeviceTime through) override {
    const size_t size = saved().size();
    if (size + records.size() > witness_.records.size()) throw std::length_error("too many records");
    std::ranges::copy(records, witness_.records.begin() + size);
    witness_.saved[(witness_.appends + 1) % 2] = {size + records.size(), through};
    ++witness_.appends;
  }
  void start_at(DeviceTime through) { witness_.saved[witness_.appends % 2] = {0, through}; }

 private:
  Witness& witness_;
};

std::vector<uint64_t> pattern_of(Word word) { return std::vector(kPatternWords, word.bits()); }

// One head, with its agent, one worker and a manager, all on one lane.
class Host {
 public:
  Host(Rig& rig, Witness& witness, uint16_t head, unsigned seed)
      : device_(*rig.device),
        layout_(rig.layout),
        witness_(witness),
        head_{head},
        manager_(rig.manager.on(head)),
        random_(seed * kHosts + head) {}

  void step() {
    const unsigned dice = random_() % 64;
    if (dice == 0) return fence(Head{static_cast<uint16_t>(random_() % kHosts)});
    if (dice == 1 && worker_) {
      Rig::fence_slot(*agent_, *std::exchange(worker_, std::nullopt));
      return;
    }
    if (dice < 8) return pass(manager_, [&](Word seen) { return seen.is_free() ? someone() : Owner(); });
    if (!worker_) return join();
    if (dice < 12) return pass(*worker_, [&, receiver = someone()](Word) { return receiver; });
    if (dice < 40) return pass(*worker_, [](Word) { return Owner(); });
    pass(*worker_, [&](Word) { return worker_->holder(); });
  }

 private:
  Tenancy<Incarnation> tenancy_of(Head head) const {
    return manager_.read<Tenancy<Incarnation>>(layout_.heads.at(raw(head)));
  }
  Owner someone() {
    const auto head = static_cast<Head>(random_() % kHosts);
    return Owner::offeree(head, tenancy_of(head).number());
  }
  void fence(Head head) const {
    manager_.command(Op::kFence, Fence{tenancy_of(head).number(), 0, head, FenceCause::kOperator});
  }
  Client connect(Identity identity) const {
    identity.device = device_.info().id;
    identity.head = head_;
    return {&device_, device_.admit(manager_.lane, identity, kStart).session, manager_.lane};
  }

  void join() {
    const Tenancy tenancy = tenancy_of(head_);
    if (!agent_ || !tenancy.is_live()) {
      if (connect({.role = Role::kAgent}).command(Op::kAttach, Attach{tenancy, random_()}) != kOk) return;
      agent_ = connect({.incarnation = tenancy.number() + 1, .role = Role::kAgent});
    }
    const SlotCommand open{Epoch{++epochs_}, static_cast<Slot>(random_() % 4)};
    if (agent_->command(Op::kOpenSlot, open) != kOk) return;
    worker_ = connect({.incarnation = agent_->identity().incarnation,
                       .epoch = open.epoch,
                       .role = Role::kWorker,
                       .slot = open.slot});
  }

  // Tries to pass a stretch of blocks on, whoever has them, and uses the first if that made it ours.
  template <typename Next>
  void pass(const Client& by, Next next) {
    const uint32_t first = random_() % kContested;
    const uint32_t count = 1 + random_() % (kContested - first);
    const Reply seen = manager_.load(layout_.table.at(kFirst + first), count * sizeof(Word));
    std::vector<Cas> entries;
    for (const Word word : read_all<Word>(seen.payload())) {
      const uint32_t index = first + entries.size();
      entries.push_back({layout_.table.at(kFirst + index), word.bits(), word.passed_to(next(word)).bits()});
      // A narrow word soon comes round again.
      if (Word(entries.back().desired) == stored()[index]) stored()[index] = Word();
    }
    const Reply reply = by.batch(entries);
    if (reply.status() == kFenced) return worker_.reset();
    const bool won = reply.misses().empty() || reply.misses()[0].index != 0;
    if (won && Word(entries[0].desired).owner().state() == BlockState::kOwned) use(first, entries[0]);
  }

  void use(uint32_t index, const Cas& claim) {
    const Word word(claim.desired);
    if (Word(claim.expect).is_free()) expect(index, Word());
    if (worker_->send_store(block(kFirst + index), bytes_of_all(pattern_of(word)), word).status() != kOk) {
      return;
    }
    put(stored()[index], word);
    expect(index, word);
  }
  void expect(uint32_t index, Word pattern) const {
    const Reply reply = worker_->load(block(kFirst + index), kPatternWords * sizeof(uint64_t));
    if (reply.status() != kOk) return;
    ++witness_.checked_loads;
    if (read_all<uint64_t>(reply.payload()) != pattern_of(pattern)) ++witness_.wrong_loads;
  }
  std::array<Word, kContested>& stored() const { return witness_.stored.at(raw(head_)); }

  Device& device_;
  const Layout& layout_;
  Witness& witness_;
  Head head_;
  Client manager_;
  std::optional<Client> agent_;
  std::optional<Client> worker_;
  uint64_t epochs_ = 0;
  std::mt19937_64 random_;
};

class StormTest : public testing::Test, public Rig {
 protected:
  StormTest() : Rig({.lanes = kHosts}) {
    checked(ftruncate(shared_.get(), sizeof(Witness)), "cannot size");
    mapping_ = Mapping(shared_, sizeof(Witness));
  }
  Witness& witness() const { return *mapping_.as<Witness>(); }

  // Until the hosts have taken so many steps in all.
  void run(unsigned seed, uint64_t steps) {
    const std::jthread drainer([this](const std::stop_token& stop) {
      for (WitnessSink disk(witness()); !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
        device->drain_log(disk, kStart);
        device->tend_memory(kStart);
      }
    });
    std::vector<std::jthread> hosts;
    hosts.reserve(kHosts);
    for (uint16_t head = 0; head < kHosts; ++head) {
      hosts.emplace_back([=, this] {
        for (Host host(*this, witness(), head, seed); ++witness().steps < steps;) host.step();
      });
    }
  }

  void check() {
    WitnessSink disk(witness());
    sink.append(disk.saved(), disk.saved_through());
    drain();
    ASSERT_EQ(disagreement(), "");
    check_stores();
    drain();
    disk.start_at(sink.through);
    EXPECT_EQ(witness().wrong_loads, 0);
  }
  void check_stores() {
    for (uint32_t index = 0; index < kContested; ++index) {
      const Word now = word(kFirst + index);
      const uint16_t head = raw(now.owner().head());
      if (now.is_free() || witness().stored.at(head)[index] != now) continue;
      const Client agent =
          connect({.incarnation = record(head).tenancy.number(), .head = Head{head}, .role = Role::kAgent});
      const Reply reply = agent.load(block(kFirst + index), kPatternWords * sizeof(uint64_t));
      if (reply.status() != kOk) continue;  // fenced since
      ++checked_stores;
      EXPECT_TRUE(read_all<uint64_t>(reply.payload()) == pattern_of(now));
    }
  }
  void audit() {
    audit::Checker checker(device->info());
    checker.feed(sink.records);
    for (const audit::Violation& violation : checker.findings().violations) ADD_FAILURE() << violation.what;
    uint64_t fences = 0;
    for (uint16_t head = 0; head < kHosts; ++head) fences += record(head).fences;
    EXPECT_EQ(checker.findings().fences, fences);
    EXPECT_GT(fences, 0);
    EXPECT_GT(witness().checked_loads, 0);
  }

  uint64_t checked_stores = 0;

 private:
  Fd shared_{memfd_create("witness", 0)};
  Mapping mapping_;
};

TEST_F(StormTest, EveryPromiseHoldsBetweenLanes) {
  run(0, 60'000);
  check();
  audit();
}

TEST_F(StormTest, TableLogAndStoresAgreeAfterEveryKill) {
  for (unsigned kills = 0; kills < 30 && !HasFailure(); ++kills) {
    const uint64_t enough = witness().steps + 300 + kills;
    const pid_t server = checked(fork(), "cannot fork");
    if (server == 0) {
      run(kills, enough + 2000);
      raise(SIGKILL);
    }
    wait_until([&] { return witness().steps > enough; });
    kill(server, SIGKILL);
    waitpid(server, nullptr, 0);
    open();
    check();
  }
  audit();
  EXPECT_GT(checked_stores, 0);
}

TEST(Quota, RacingLanesNeverPassIt) {
  constexpr uint32_t kShare = 5;
  Rig rig({.blocks = 4 * kSegmentBlocks, .lanes = 4});
  rig.set_policy(0, offsetof(PolicyRecord, allotment), kShare + 1);
  const Client agent = rig.attach(0);
  std::atomic<uint32_t> held = 0;
  std::vector<Client> workers;
  for (uint8_t lane = 0; lane < 4; ++lane) workers.push_back(rig.join(agent, lane).on(lane));

  const auto churn = [&](const Client& worker) {
    std::array<Word, 3> words;
    const auto pass = [&](size_t index, Owner next) {
      const Address address = rig.layout.table.at(raw(worker.lane) * kSegmentBlocks + index);
      if (worker.swap(address, words[index].bits(), words[index].passed_to(next).bits()) != kOk) return false;
      words[index] = words[index].passed_to(next);
      return true;
    };
    for (size_t i = 0; i < 8000; ++i) {
      if (!words[i % 3].is_free()) {
        --held;
        EXPECT_TRUE(pass(i % 3, Owner()));
      } else if (pass(i % 3, worker.holder())) {
        EXPECT_LE(++held, kShare);
      }
    }
  };
  std::vector<std::jthread> threads(workers.size());
  for (size_t i = 0; i < workers.size(); ++i) threads[i] = std::jthread(churn, workers[i]);
  threads.clear();
  rig.drain();
  EXPECT_EQ(rig.record(0).owned, held);
  EXPECT_EQ(rig.disagreement(), "");
}

TEST(Ban, EitherStopsAnAttachOrFindsItsIncarnation) {
  Rig rig({.lanes = 2});
  for (uint16_t head = 0; head < 200; ++head) {
    const Client agent = rig.newcomer(head).on(1);
    std::atomic<bool> started = false;
    std::jthread attaching([&] {
      started = true;
      agent.command(Op::kAttach, Attach{{}, 1});
    });
    wait_until([&] { return started.load(); });
    rig.set_policy(head, offsetof(PolicyRecord, banned), 1);
    const Tenancy found = rig.record(head).tenancy;
    attaching.join();
    EXPECT_EQ(rig.record(head).tenancy, found);
  }
}

}  // namespace
}  // namespace tenure::device
