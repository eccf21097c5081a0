// Which thread runs a callback, and when.
#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "tenure/fabric.h"
#include "testing.h"

namespace tenure {
namespace {

using Clock = std::chrono::steady_clock;

TEST(Library, APollForThatGivesUpLeavesTheLoopToOtherThreads) {
  Worker worker = join(0, false);
  std::atomic<bool> done = false;
  const auto begin = [&] {
    worker.accept_async(
        {"never"}, [&](Result<Claim> /*none*/) { done = true; }, 200ms);
  };
  worker.poll_for(begin, done, Clock::now() + 5ms);
  auto other = std::async(std::launch::async, [&] {
    worker.claim({}, kPatient);
    while (!done) worker.poll(Clock::now() + 1ms);
  });
  EXPECT_EQ(other.wait_for(kPatient / 4), std::future_status::ready);
  worker.poll({});
}

TEST(Library, CallbacksRunOneAtATime) {
  for (const bool background_thread : {true, false}) {
    Worker worker = join(0, background_thread);
    std::atomic<int> inside = 0;
    std::atomic<int> ended = 0;
    const auto done = [&](Result<Claim> /*dropped*/) {
      EXPECT_EQ(++inside, 1);
      std::this_thread::sleep_for(1ms);
      --inside;
      ++ended;
    };
    const auto on_four_threads = [](const auto& body) {
      const std::array<std::jthread, 4> threads{std::jthread(body), std::jthread(body), std::jthread(body),
                                                std::jthread(body)};
    };
    on_four_threads([&] {
      for (int round = 0; round < 25; ++round) {
        worker.claim_async({}, done, kPatient);
        round % 2 == 0 ? worker.poll({}) : void(worker.claim({}, kPatient));
      }
    });
    worker.close();
    EXPECT_EQ(ended, 100);
    on_four_threads([&] { worker.claim_async({}, done); });
    EXPECT_EQ(ended, 104);
  }
}

TEST(Library, ABlockingCallLeavesCallbacksToTheLibrarysThread) {
  Worker worker = join();
  for (int round = 0; round < 50; ++round) {
    const auto runner = std::make_shared<std::promise<std::thread::id>>();
    worker.claim({}, kPatient);
    worker.claim_async(
        {}, [runner](Result<Claim> /*dropped*/) { runner->set_value(std::this_thread::get_id()); });
    worker.claim({}, kPatient);
    ASSERT_NE(runner->get_future().get(), std::this_thread::get_id());
  }
}

TEST(Library, CallbacksOfTwoWorkersMayCloseEachOther) {
  struct Shared {
    std::array<Worker, 2> workers{join(), join()};
    std::latch arrived{2};
    std::atomic<int> closed = 0;
  };
  const auto shared = std::make_shared<Shared>();
  for (const size_t index : {0, 1}) {
    shared->workers[index].claim_async({}, [shared, index](Result<Claim> /*dropped*/) {
      shared->arrived.arrive_and_wait();
      shared->workers[1 - index].close();
      ++shared->closed;
    });
  }
  EXPECT_TRUE(eventually([&] { return shared->closed == 2 && shared.use_count() == 1; }));
}

TEST(Library, AListenerThatWasStoppedIsNeitherRunningNorCalledAgain) {
  Worker worker = join();
  Fabric fabric(std::getenv("TENURE_DIR"));
  std::vector<Claim> claims;
  for (const char* tag : {"a", "b"}) {
    fabric.add("0", {.tag = tag, .blocks = 4}, kPatient);
    claims.push_back(worker.accept({tag}, kPatient));
    fabric.release("0", {.tag = tag});
  }
  std::atomic<int> begun = 0;
  std::atomic<int> ended = 0;
  worker.on_release_request([&](const ReleaseRequest& /*request*/) {
    ++begun;
    std::this_thread::sleep_for(200ms);
    ++ended;
  });
  ASSERT_TRUE(eventually([&] { return begun > 0; }));
  worker.on_release_request(nullptr);
  const int calls = begun;
  EXPECT_EQ(ended, calls);
  worker.close();
  EXPECT_EQ(begun, calls);
}

// The worker does not yet know that the pool is full, so its first use of `evict` comes after the refusal.
TEST(Library, AnExceptionFromEvictInACallbackEndsOnlyItsCall) {
  Worker worker = join();
  const Claim own = worker.claim({8}, kPatient);
  Worker sibling = join();
  Claim foreign = sibling.claim({sibling.pool_blocks() - 8}, kPatient);
  for (const Evict& evict : {Evict([]() -> Victim { throw std::runtime_error("none"); }),
                             Evict([&]() -> Victim { return &foreign; })}) {
    const auto granted = std::make_shared<std::promise<bool>>();
    try {
      worker.claim_async(
          {4}, evict, [granted](Result<Claim> claim) { granted->set_value(claim.ok()); }, kPatient);
    } catch (const std::exception&) {
      granted->set_value(false);  // it knew by now
    }
    EXPECT_FALSE(granted->get_future().get());
  }
}

}  // namespace
}  // namespace tenure
