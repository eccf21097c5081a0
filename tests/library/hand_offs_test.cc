// What a call costs the library's own thread.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "testing.h"

namespace tenure {
namespace {

long sleeps_of_other_threads() {
  rusage own{};
  rusage all{};
  getrusage(RUSAGE_THREAD, &own);
  getrusage(RUSAGE_SELF, &all);
  return all.ru_nvcsw - own.ru_nvcsw;
}

TEST(Library, BlockingCallsWithPausesBetweenThemWakeNoOtherThread) {
  constexpr int kCalls = 200;
  constexpr auto kBetweenChores = 40ms;
  Worker worker = join();
  Claim claim = worker.claim({}, kPatient);
  const std::array<std::byte, 8> stamp{};
  const auto began = std::chrono::steady_clock::now();
  const long before = sleeps_of_other_threads();
  for (int call = 0; call < kCalls; ++call, std::this_thread::sleep_for(7ms)) claim.write(0, stamp, kPatient);
  const long chores = (std::chrono::steady_clock::now() - began) / kBetweenChores;
  EXPECT_LT(sleeps_of_other_threads() - before, kCalls / 2 + chores);
}

TEST(Library, TheBackgroundThreadStillHearsAnOfferAfterAnyNumberOfBlockingCalls) {
  Worker giver = join(1);
  Worker worker = join();
  for (const int calls : {1, 2, 63, 64, 65, 500}) {
    std::atomic<bool> accepted = false;
    worker.accept_async(
        {"gift"}, [&accepted](const Result<Claim>& claim) { accepted = claim.ok(); }, kPatient);
    for (int call = 0; call < calls; ++call) worker.claim({}, kPatient).release(kPatient);
    giver.claim({}, kPatient).give(0, "gift", kPatient);
    ASSERT_TRUE(eventually([&accepted] { return accepted.load(); }));
  }
}

}  // namespace
}  // namespace tenure
