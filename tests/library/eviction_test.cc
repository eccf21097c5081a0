// `evict` in the C++ library, on the running cluster in $TENURE_DIR.
#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <mutex>
#include <random>
#include <thread>

#include "tenure/tenure.h"

namespace tenure {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
constexpr Timeout kPatient = 60s;

// A worker that holds the whole pool, in claims of four blocks.
struct FullCache {
  FullCache() {
    while (held.size() < worker.pool_blocks() / 4) keep(worker.claim({4}, kPatient));
  }
  void keep(Claim claim) {
    uint64_t stamp = 1;
    claim.read(claim.size() - sizeof stamp, std::as_writable_bytes(std::span(&stamp, 1)), kPatient);
    EXPECT_EQ(std::exchange(stamp, claim.id()), 0);
    claim.write(claim.size() - sizeof stamp, std::as_bytes(std::span(&stamp, 1)), kPatient);
    const std::scoped_lock lock(mutex);
    held.push_back(std::move(claim));
  }
  uint64_t blocks() const {
    uint64_t sum = 0;
    for (const Claim& claim : held) sum += claim.block_count();
    return sum;
  }

  Worker worker = connect({.directory = std::getenv("TENURE_DIR"), .head = 0, .timeout = kPatient});
  std::mutex mutex;
  std::deque<Claim> held;
  unsigned victims = 0;
  const Evict oldest = [this]() -> Victim {
    const std::scoped_lock lock(mutex);
    if (held.empty()) return std::nullopt;
    ++victims;
    Claim victim = std::move(held.front());
    held.pop_front();
    return victim;
  };
};

TEST(Library, AClaimEvictsNoMoreThanItMust) {
  FullCache cache;
  cache.keep(cache.worker.claim({7}, cache.oldest, kPatient));
  EXPECT_EQ(cache.victims, 2);
  EXPECT_THROW(cache.worker.claim({cache.worker.pool_blocks() + 1}, cache.oldest, kPatient), Refused);
  EXPECT_THROW(cache.worker.claim({0}, cache.oldest, kPatient), std::invalid_argument);
  EXPECT_THROW(cache.worker.claim(
                   {4}, [] { return std::nullopt; }, kPatient),
               Refused);
  EXPECT_EQ(cache.victims, 2);

  cache.worker.release_many(cache.held, kPatient);
  EXPECT_THROW(cache.worker.claim({cache.worker.pool_blocks() + 1}, kPatient), Refused);
  for (uint64_t blocks = 0; blocks < cache.worker.pool_blocks(); blocks += 128) {
    cache.keep(cache.worker.claim({128}, cache.oldest, kPatient));
  }
  EXPECT_EQ(cache.victims, 2);
}

TEST(Library, ABorrowedVictimIsDeadAtOnce) {
  FullCache cache;
  Claim& victim = cache.held.front();
  cache.keep(cache.worker.claim(
      {4}, [&] { return &victim; }, kPatient));
  EXPECT_EQ(cache.held.back().blocks(), victim.blocks());
  std::byte byte{};
  EXPECT_THROW(victim.read(0, {&byte, 1}), NotOwner);
  EXPECT_THROW(cache.worker.load(victim.permit(0), 0, {&byte, 1}), NotOwner);
  EXPECT_FALSE(victim.release());
}

TEST(Library, ManyClaimsAndAsynchronousOnesEvictToo) {
  FullCache cache;
  std::promise<Result<Claim>> one;
  cache.worker.claim_async(
      {6}, cache.oldest, [&](Result<Claim> claim) { one.set_value(std::move(claim)); }, kPatient);
  cache.keep(std::move(one.get_future().get().value()));

  const std::vector<ClaimRequest> requests{{1}, {cache.worker.pool_blocks() + 1}, {17}, {4}};
  std::vector<Result<Claim>> claims = cache.worker.claim_many(requests, cache.oldest, kPatient);
  EXPECT_EQ(claims.at(1).error().failure(), Failure::kFull);
  for (const size_t index : {0, 2, 3}) cache.keep(std::move(claims[index].value()));
  EXPECT_LE(cache.victims, 9);
}

TEST(Library, ACallWhoseEvictThrowsOnItsExecutorStillRunsItsCallback) {
  FullCache cache;
  std::atomic<std::function<void()>*> step = nullptr;
  const auto run_steps = [&] {
    for (const auto end = std::chrono::steady_clock::now() + kPatient;
         std::chrono::steady_clock::now() < end;) {
      const std::unique_ptr<std::function<void()>> next(step.exchange(nullptr));
      next ? (*next)() : std::this_thread::sleep_for(1ms);
    }
  };
  std::promise<bool> granted;
  const std::vector<ClaimRequest> requests{
      {cache.worker.pool_blocks() / 2}};  // so the devices are asked first
  cache.worker.claim_many_async(
      requests, []() -> Victim { throw std::domain_error("no victim"); },
      [&](const Result<std::vector<Result<Claim>>>& claims) { granted.set_value(claims.ok()); }, kPatient,
      nullptr, [&](std::function<void()> next) { step = new std::function(std::move(next)); });
  EXPECT_THROW(run_steps(), std::domain_error);
  std::future<bool> outcome = granted.get_future();
  ASSERT_EQ(outcome.wait_for(kPatient), std::future_status::ready);
  EXPECT_FALSE(outcome.get());
  cache.worker.close(kPatient);  // which waits for the callbacks
}

TEST(Library, ThreadsThatShareAFullCacheGetBlankBlocksAndKeepItFull) {
  FullCache cache;
  Reserve reserve = cache.worker.reserve();
  const auto insert = [&](unsigned seed) {
    std::mt19937 dice(seed);
    for (int count = 0; count < 1500; ++count)
      cache.keep(reserve.take(1 + dice() % 8, cache.oldest, kPatient));
  };
  for (std::vector<std::jthread> threads; threads.size() < 4;) threads.emplace_back(insert, threads.size());
  EXPECT_GT(cache.blocks(), cache.worker.pool_blocks() * 9 / 10);
  for (Claim& claim : cache.held) {
    uint64_t stamp = 0;
    claim.read(claim.size() - sizeof stamp, std::as_writable_bytes(std::span(&stamp, 1)), kPatient);
    ASSERT_EQ(stamp, claim.id());
  }
}

}  // namespace
}  // namespace tenure
