// The C++ worker library on a running cluster.
#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <future>
#include <latch>
#include <random>
#include <thread>

#include "client/library/shared_loop.h"
#include "testing.h"

namespace tenure {
namespace {

constexpr unsigned kThreads = 8;

template <typename Body>
std::vector<std::jthread> on_threads(Body body) {
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (unsigned index = 0; index < kThreads; ++index) threads.emplace_back(body, index);
  return threads;
}

void check_contents(Claim& claim) {
  const uint64_t last = claim.size() - sizeof(uint64_t);
  const uint64_t stamp = claim.id();
  uint64_t found = 1;
  const auto into = std::as_writable_bytes(std::span(&found, 1));
  claim.read(last, into, kPatient);
  EXPECT_EQ(found, 0U);
  claim.write(last, std::as_bytes(std::span(&stamp, 1)), kPatient);
  claim.read(last, into, kPatient);
  EXPECT_EQ(found, stamp);
}

TEST(Library, ManyThreadsNeverShareABlock) {
  Worker worker = join();
  std::vector<std::atomic<bool>> held(worker.pool_blocks());
  const auto use = [&](Claim claim) {
    for (const uint64_t block : claim.blocks()) EXPECT_FALSE(held[block].exchange(true));
    check_contents(claim);
    for (const uint64_t block : claim.blocks()) held[block] = false;
    if (claim.id() % 2 == 0) claim.release(kPatient);
  };
  on_threads([&](unsigned index) {
    for (unsigned round = 0; round < 100; ++round) {
      const ClaimRequest request{.blocks = 1 + (index + round) % 8, .contiguous = round % 5 == 0};
      if ((index + round) % 3 != 0) {
        use(worker.claim(request, kPatient));
        continue;
      }
      const auto used = std::make_shared<std::latch>(1);
      const auto granted = [&use, used](Result<Claim> result) {
        use(std::move(result.value()));
        used->count_down();
      };
      worker.claim_async(request, granted, kPatient);
      used->wait();
    }
  });
  EXPECT_TRUE(pool_empties());
}

TEST(Library, ThreadsClaimAndReleaseManyAtOnceBesideAPendingAccept) {
  Worker worker = join();
  std::promise<Result<Claim>> accepted;
  worker.accept_async(
      {.tag = "late"}, [&](Result<Claim> result) { accepted.set_value(std::move(result)); }, kPatient);
  std::vector<std::atomic<bool>> held(worker.pool_blocks());
  on_threads([&](unsigned index) {
    const std::vector<ClaimRequest> requests{{1 + index}, {2}, {3, true}};
    for (unsigned round = 0; round < 100; ++round) {
      std::vector<Result<Claim>> claims = worker.claim_many(requests, kPatient);
      for (const bool holding : {true, false}) {
        for (Result<Claim>& claim : claims) {
          for (const uint64_t block : claim.value().blocks())
            EXPECT_NE(held[block].exchange(holding), holding);
        }
      }
      EXPECT_THROW(worker.claim({.blocks = 0}), std::invalid_argument);
      if (round % 3 != 0) {
        EXPECT_EQ(worker.release_many(claims, kPatient), 3U);
      }
    }
  });
  join(1).claim({.blocks = 2}, kPatient).give(0, "late", kPatient);
  EXPECT_EQ(accepted.get_future().get().value().block_count(), 2U);
}

TEST(Library, AnInterruptedReleaseGoesOnInTheBackground) {
  std::atomic<bool> interrupt = false;
  Worker worker =
      connect({.directory = std::getenv("TENURE_DIR"), .head = 0, .timeout = kPatient, .interrupted = [&] {
                 return interrupt.load();
               }});
  std::vector<Result<Claim>> claims = worker.claim_many(std::vector<ClaimRequest>(kThreads), kPatient);
  {
    const Cut cut(worker);
    interrupt = true;
    on_threads([&](unsigned index) {
      EXPECT_THROW(claims[index].value().release(kPatient), Unavailable);
      EXPECT_FALSE(worker.claim_many(std::vector<ClaimRequest>(2), kPatient).back().ok());
    });
  }
  EXPECT_TRUE(pool_empties());
}

struct BareLoop {
  library::SharedLoop driver{client};
  worker::WorkerCore client{driver.loop};
};

// It is held open only for a moment, which a starter that has no core misses.
TEST(Library, ALongTurnMakesWayForACallThatWaitsToStart) {
  BareLoop parts;
  library::SharedLoop& driver = parts.driver;
  EXPECT_TRUE(eventually([&] {
    bool started = false;
    std::jthread starter;
    const MutexLock lock(driver.mutex);
    const Runtime::Timer long_work = driver.loop.after(0s, [&] {
      starter = std::jthread([&] {
        driver.lock_to_start();
        started = true;
        driver.mutex.unlock();
      });
      std::this_thread::sleep_for(10ms);
    });
    driver.poll({});
    return started;
  }));
}

TEST(Library, WhatAPollForBeganGoesOnIfBeginThrows) {
  BareLoop parts;
  library::SharedLoop& driver = parts.driver;
  driver.start_background(nullptr);
  std::this_thread::sleep_for(50ms);  // so that the thread sleeps, with no timer to wake it
  std::atomic<bool> done = false;
  Runtime::Timer call;
  const auto begin = [&] {
    const MutexLock lock(driver.mutex);
    call = driver.loop.after(0s, [&] { done = true; });
    driver.dispatch();
    throw std::invalid_argument("a second call's");
  };
  EXPECT_THROW(driver.poll_for(begin, done, driver.loop.now()), std::invalid_argument);
  EXPECT_TRUE(eventually([&] { return done.load(); }));
  driver.stop();
}

// A caller may look in between a timer's ending its call and the turning thread's marking it done.
TEST(Library, ACallThatATimerHasEndedStaysDone) {
  BareLoop parts;
  library::SharedLoop& driver = parts.driver;
  for (unsigned round = 0; round < 10; ++round) {
    std::array<library::CallerFlag, 2> flags;
    library::SharedLoop::Call leader(flags[0]);
    library::SharedLoop::Call follower(flags[1]);
    std::jthread following;
    const Runtime::Timer timer = driver.loop.after(0s, [&]() ABSL_NO_THREAD_SAFETY_ANALYSIS {
      driver.finish(leader);
      driver.finish(follower);
      driver.mutex.unlock();  // as a turn does, to look at its links
      following = std::jthread([&] { driver.wait(follower, driver.loop.now() + 1s); });
      std::this_thread::sleep_for(5ms);
      driver.mutex.lock();
    });
    ASSERT_TRUE(driver.wait(leader));
    following.join();
    ASSERT_TRUE(follower.done());
  }
}

TEST(Library, OneOfManyReleasesOfAClaimWins) {
  Worker worker = join();
  for (unsigned round = 0; round < 30; ++round) {
    Claim claim = worker.claim({.blocks = 4}, kPatient);
    std::atomic<unsigned> wins = 0;
    on_threads([&](unsigned index) {
      try {
        const std::array<std::byte, 64> data{};
        claim.write(index * data.size(), data, kPatient);
      } catch (const NotOwner&) {
        // Another thread has released it.
      }
      wins += claim.release(kPatient) ? 1 : 0;
    });
    EXPECT_EQ(wins, 1U);
  }
}

TEST(Library, CloseEndsEveryCallAndRunsEveryCallbackOnce) {
  for (unsigned round = 0; round < 12; ++round) {
    Worker worker = join();
    std::atomic<unsigned> begun = 0;
    std::atomic<unsigned> ended = 0;
    const auto count = [&](auto /*result*/) { ++ended; };
    static const std::vector<std::byte> kData(300 << 10);
    auto threads = on_threads([&](unsigned /*index*/) {
      try {
        for (;;) {
          Claim claim = worker.claim({.blocks = 2}, kPatient);
          begun += 4;
          claim.write_async(kBlockSize - 1000, kData, count);
          worker.claim_async({}, count);
          worker.accept_async({.tag = "nobody gives this"}, count, 1h);
          claim.release_async(count);
        }
      } catch (const Unavailable&) {
        worker.close();
      }
    });
    ASSERT_TRUE(eventually([&] { return begun > 16 * round; }));
    std::optional<Cut> cut;
    if (round % 3 == 0) cut.emplace(worker);
    worker.close(round % 3 == 2 ? kPatient : 1ms * round);
    threads.clear();
    EXPECT_EQ(ended, begun);
  }
  EXPECT_TRUE(pool_empties());
}

TEST(Library, ACallThatTimedOutLeavesItsBufferAloneAndHoldsNothing) {
  Worker worker = join();
  Claim claim = worker.claim({.blocks = 4}, kPatient);
  const std::vector ones(claim.size(), std::byte{1});
  const std::vector twos(claim.size(), std::byte{2});
  claim.write(0, ones, kPatient);
  std::vector source = ones;
  std::vector target = twos;
  {
    const Cut cut(worker);
    EXPECT_THROW(claim.write(0, source, 20ms), Unavailable);
    EXPECT_THROW(claim.read(0, target, 20ms), Unavailable);
    EXPECT_THROW(worker.load(claim.block(0) * kBlockSize, std::span(target).first(kBlockSize), 20ms),
                 Unavailable);
    on_threads([&](unsigned) { EXPECT_THROW(worker.claim({.blocks = 9}, 20ms), Unavailable); });
    std::ranges::fill(source, std::byte{3});
  }
  std::vector<std::byte> stored(claim.size());
  claim.read(0, stored, kPatient);
  EXPECT_TRUE(stored == ones);
  EXPECT_TRUE(claim.release(kPatient));
  EXPECT_TRUE(target == twos);
  EXPECT_TRUE(pool_empties());
}

TEST(Library, TimeoutsThatRaceTheirAnswersLeakNothing) {
  Worker worker = join();
  Claim kept = worker.claim({}, kPatient);
  on_threads([&](unsigned index) {
    std::minstd_rand chance(index + 1);
    for (unsigned round = 0; round < 200; ++round) {
      const Timeout brief = 1us * (chance() % (4 << round % 10));
      try {
        std::vector<std::byte> freed_at_once(4096);
        if (round % 2 == 0) worker.claim({.blocks = 3}, brief).release(brief);
        if (round % 4 == 1) kept.read(0, freed_at_once, brief);
        if (round % 4 == 3) kept.write(0, freed_at_once, brief);
      } catch (const Unavailable&) {
        // Either outcome will do.
      }
    }
  });
  kept = {};
  EXPECT_TRUE(pool_empties());
}

TEST(Library, CallbacksMayDropAndOwnClaims) {
  Worker worker = join();
  std::atomic<unsigned> ended = 0;
  static const std::array<std::byte, 8> kData{};
  for (unsigned round = 0; round < 100; ++round) {
    worker.claim_async({.blocks = 2}, [&](Result<Claim> /*dropped*/) { ++ended; });
    const auto owned = std::make_shared<Claim>(worker.claim({}, kPatient));
    owned->write_async(0, kData, [&, owned](Result<> result) { ended += result.ok() ? 1 : 0; });
    worker.claim({}, kPatient).write_async(0, kData, [&](Result<> result) { ended += result.ok() ? 1 : 0; });
  }
  EXPECT_TRUE(eventually([&] { return ended == 300; }));
  EXPECT_TRUE(pool_empties());
}

TEST(Library, WithNoThreadItWorksOnlyInsidePoll) {
  Worker worker = join(0, false);
  const std::thread::id caller = std::this_thread::get_id();
  std::vector<Claim> claims;
  for (unsigned round = 0; round < 100; ++round) {
    worker.claim_async({.blocks = 3}, [&](Result<Claim> result) {
      EXPECT_EQ(std::this_thread::get_id(), caller);
      claims.push_back(std::move(result.value()));
    });
  }
  std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(claims.empty());
  while (claims.size() < 100) worker.poll(std::chrono::steady_clock::time_point::max());
  check_contents(claims.back());
  claims.clear();
  const std::jthread poller([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) worker.poll(std::chrono::steady_clock::now() + 10ms);
  });
  on_threads([&](unsigned) { EXPECT_TRUE(worker.claim({}, kPatient).release(kPatient)); });
  EXPECT_TRUE(pool_empties());
}

TEST(Library, ACallbackMayDestroyItsWorker) {
  for (const bool background_thread : {true, false}) {
    std::optional<Worker> worker = join(0, background_thread);
    const auto returned = std::make_shared<std::latch>(1);
    std::atomic<bool> destroyed = false;
    worker->claim_async({.blocks = 5}, [&, returned](Result<Claim> /*result*/) {
      returned->wait();
      worker.reset();
      destroyed = true;
    });
    returned->count_down();
    while (!background_thread && !destroyed) worker->poll(std::chrono::steady_clock::now() + 1s);
    EXPECT_TRUE(eventually([&] { return destroyed.load(); }));
    EXPECT_TRUE(pool_empties());
  }
}

TEST(Library, ACallbackMayDropTheLastClaimOfAWorkerThatIsGone) {
  Claim claim = join().claim({}, kPatient);
  claim.release_async([&](Result<bool> released) {
    EXPECT_FALSE(released.value());
    claim = {};
  });
  EXPECT_EQ(claim.block_count(), 0U);
}

// Not inside the template below, where g++ 12 never destroys it for a thread that reaches it through a
// lambda.
thread_local std::vector<uintptr_t> frames;

// Runs `step(again)` many times, each from the callback of the one before. Returns how far apart on a stack
// two steps ever were.
template <typename Step>
uintptr_t stack_used_by_chain(
    Step step, const std::function<void()>& meanwhile = [] {}) {
  std::atomic<uintptr_t> widest = 0;
  std::atomic<int> left = 3000;
  std::atomic<int> running = 0;
  const std::function<void()> again = [&] {
    ++running;
    frames.push_back(reinterpret_cast<uintptr_t>(__builtin_frame_address(0)));
    widest = std::max(widest.load(), frames.front() - frames.back());
    if (--left > 0) step(again);
    frames.pop_back();
    --running;
  };
  again();
  while (left > 0 || running > 0) meanwhile();
  return widest;
}

TEST(Library, AChainOfCallbacksDoesNotGrowTheStack) {
  constexpr uintptr_t kLittle = 128 << 10;
  for (const bool background_thread : {true, false}) {
    Worker worker = join(0, background_thread);
    Worker other = join(1, background_thread);
    const auto poll = [&] {
      worker.poll(std::chrono::steady_clock::now() + 100us);
      other.poll({});
    };
    const auto claim_then_release = [&](const auto& again) {
      Claim claim = worker.claim({}, kPatient);
      worker.claim_async({}, [&](Result<Claim> /*dropped*/) { again(); });
      claim.release(kPatient);
    };
    const auto claim_then_poll = [&](const auto& again) {
      other.claim_async({}, [&](Result<Claim> /*dropped*/) { again(); });
      other.claim({}, kPatient);
      poll();
    };
    const auto claim = [&](const auto& again) { worker.claim_async({}, [&](auto /*result*/) { again(); }); };
    EXPECT_LT(stack_used_by_chain(claim_then_release, poll), kLittle);
    EXPECT_LT(stack_used_by_chain(claim_then_poll, poll), kLittle);
    worker.close();
    EXPECT_LT(stack_used_by_chain(claim), kLittle);
  }
  const auto release_nothing = [](const auto& again) { Claim().release_async([&](auto) { again(); }); };
  EXPECT_LT(stack_used_by_chain(release_nothing), kLittle);
}

TEST(Library, PollForReturnsWhenTheLibrarysThreadHasRunItsCallback) {
  Worker worker = join();
  Claim claim = worker.claim({}, kPatient);
  std::latch running(1);
  std::atomic<bool> done = false;
  claim.write_async(0, std::span<const std::byte>(), [&](const Result<>&) {
    running.count_down();
    std::this_thread::sleep_for(500ms);  // until the caller sleeps in a loop that has no timers left
    done = true;
  });
  running.wait();
  const auto until = std::chrono::steady_clock::now() + 20s;
  worker.poll_for([] {}, done, until);
  EXPECT_TRUE(done);
  EXPECT_LT(std::chrono::steady_clock::now(), until);
}

TEST(Library, ItLeavesTheCallersTimerSlackAlone) {
  ASSERT_EQ(prctl(PR_SET_TIMERSLACK, 70'000), 0);
  join().claim({}, kPatient);
  EXPECT_EQ(prctl(PR_GET_TIMERSLACK), 70'000);
}

TEST(Library, ACloseWithABadTimeoutChangesNothing) {
  Worker worker = join();
  const Claim claim = worker.claim({.blocks = 5}, kPatient);
  EXPECT_THROW(worker.close(-1s), std::invalid_argument);
  worker.close();
  ASSERT_THROW(worker.claim({}), Unavailable);
  EXPECT_TRUE(pool_empties());
}

TEST(Library, JoinedClaimsKeepTheirContentsAndPermitsAndCanBeGivenAsOne) {
  Worker worker = join();
  std::vector<Claim> claims;
  for (const uint64_t blocks : {1, 3}) claims.push_back(worker.claim({.blocks = blocks}, kPatient));
  claims[1].release_blocks(std::array{claims[1].block(1)}, kPatient);
  const std::vector<PermitRun> runs = {{claims[1].permit(2), 5, 300'000},
                                       {claims[0].permit(0), kBlockSize - 7, 7}};
  EXPECT_THROW(worker.join(std::array{&claims[0], &claims[0]}), std::invalid_argument);
  Claim joined = worker.join(claims);
  EXPECT_EQ(joined.blocks(), (std::vector{claims[0].block(0), claims[1].block(0), claims[1].block(2)}));
  EXPECT_FALSE(claims[0].release(kPatient));
  EXPECT_THROW(worker.join(claims), NotOwner);
  claims.clear();

  std::vector<std::byte> data(300'007);
  for (size_t at = 0; at < data.size(); ++at) data[at] = static_cast<std::byte>(at % 251);
  const std::span<const std::byte> whole = data;
  Worker other = join();
  EXPECT_THROW(other.store(runs, std::array{whole.first(9)}, kPatient), std::invalid_argument);
  other.store(runs, std::array{whole.first(9), whole.subspan(9)}, kPatient);
  std::vector<std::byte> found(data.size());
  other.load(runs, std::array{std::span(found)}, kPatient);
  EXPECT_EQ(found, data);

  joined.give(worker.head(), "joined", kPatient);
  EXPECT_THROW(other.load(runs, std::array{std::span(found)}, kPatient), NotOwner);
  found.assign(7, {});
  other.accept({.tag = "joined"}, kPatient).read(kBlockSize - 7, found, kPatient);
  EXPECT_TRUE(std::ranges::equal(found, whole.last(7)));
}

}  // namespace
}  // namespace tenure
