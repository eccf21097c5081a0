// Every kind of call, with the Nth allocation failing for every N. It needs the cluster in $TENURE_DIR.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "../library/testing.h"
#include "short_heap.h"
#include "tenure/tenure_c.h"

namespace tenure {
namespace {

using Page = std::array<std::byte, 300'000>;  // of several requests

// A new worker, whose queues and buffers have yet to grow, and what its calls have given.
struct Round {
  Round() {
    written.fill(std::byte{7});
    gift.write(0, written);
  }

  template <typename Call>
  static bool succeeds(Call call) {
    try {
      call();
      return true;
    } catch (const std::bad_alloc&) {
      return false;
    } catch (const Unavailable& error) {
      if (std::string_view(error.what()).find("memory") == std::string_view::npos) throw;
      return false;
    }
  }

  // Once there is memory again.
  void check() {
    EXPECT_TRUE(!has_read || read == written);
    if (given && (gift.block_count() == 0 || gift.held_blocks().empty()))
      gift = worker.accept({"gift"}, kPatient);
    gift.read(0, read);
    EXPECT_TRUE(read == written);
    std::set<uint64_t> blocks;
    for (Claim& claim : claims) {
      if (claim.block_count() == 0) continue;
      for (const uint64_t block : claim.held_blocks()) EXPECT_TRUE(blocks.insert(block).second);
      EXPECT_TRUE(claim.held_blocks().empty() || claim.release());
    }
    gift = {};
    reserve = {};
    EXPECT_NO_THROW(worker.claim({.blocks = worker.pool_blocks(), .wait = true}, kPatient)) << "a leak";
  }

  Worker worker = join();
  Claim gift = worker.claim({.blocks = 20, .wait = true});
  Reserve reserve;
  std::array<Claim, 6> claims;
  Page written{};
  Page read{};
  bool has_read = false;
  bool given = false;
};

void blocking_calls(Round& round) {
  Worker& worker = round.worker;
  auto& claims = round.claims;
  const auto succeeds = [](auto call) { return Round::succeeds(call); };
  if (succeeds([&] { claims[0] = worker.claim({40}); })) {
    round.has_read = succeeds([&] { claims[0].write(0, round.written); }) &&
                     succeeds([&] { claims[0].read(0, round.read); });
    succeeds([&] { worker.store(claims[0].block(1) * kBlockSize, round.written); });
    succeeds([&] { worker.load(claims[0].permit(0), 0, round.read); });
    succeeds([&] { worker.write_many(std::array{Write{claims.data(), 0, round.written}}); });
    succeeds([&] { claims[0].release_blocks(std::array{claims[0].block(3)}); });
  }
  succeeds([&] {
    claims[1] = std::move(worker.claim_many(std::array<ClaimRequest, 2>{{{3}, {9, true}}})[1].value());
  });
  succeeds([&] { claims[2] = worker.claim({2}, [&]() -> Victim { return std::move(claims[1]); }); });
  succeeds([&] { worker.claim({50}); });
  if (succeeds([&] { round.reserve = worker.reserve(32); })) {
    for (size_t take = 0; take < 9; ++take)
      succeeds([&] { claims[3 + take % 3] = round.reserve.take(1 + take); });
  }
  round.given = succeeds([&] { round.gift.give(0, "gift"); });
  if (round.given) succeeds([&] { round.gift = worker.accept({"gift"}); });
  succeeds([&] { claims[2].release(); });
  succeeds([&] { worker.release_many(std::span(claims).first(2)); });
}

// `begin` is given the callback.
template <typename T = std::monostate, typename Begin>
std::optional<T> awaited(Begin begin) {
  std::optional<T> value;
  std::atomic<bool> done = false;
  const auto callback = [&](Result<T> result) {
    if (result.ok()) value = std::move(result.value());
    done = true;
  };
  if (Round::succeeds([&] { begin(callback); })) {
    while (!done) std::this_thread::yield();
  }
  return value;
}

void asynchronous_calls(Round& round) {
  Worker& worker = round.worker;
  auto& claims = round.claims;
  claims[0] = awaited<Claim>([&](auto done) { worker.claim_async({40}, done); }).value_or(Claim());
  if (claims[0].block_count() > 0) {
    round.has_read = awaited([&](auto done) { claims[0].write_async(0, round.written, done); }) &&
                     awaited([&](auto done) { claims[0].read_async(0, round.read, done); });
  }
  const auto none = []() -> Victim { return Claim(); };
  claims[1] = awaited<Claim>([&](auto done) { worker.claim_async({9}, none, done); }).value_or(Claim());
  round.given = awaited([&](auto done) { round.gift.give_async(0, "gift", done); }).has_value();
  if (round.given)
    round.gift = awaited<Claim>([&](auto done) { worker.accept_async({"gift"}, done); }).value_or(Claim());
  awaited<bool>([&](auto done) { claims[0].release_async(done); });
}

void c_calls(Round& round, tenure_worker* worker, tenure_claim*& accepted) {
  constexpr int64_t kTime = TENURE_DEFAULT_TIMEOUT;
  const auto succeeds = [](tenure_status status) {
    EXPECT_TRUE(status == TENURE_OK || status == TENURE_UNAVAILABLE || status == TENURE_FAILED);
    return status == TENURE_OK;
  };
  std::array<tenure_claim*, 4> claims{};
  if (succeeds(tenure_worker_claim(worker, 40, false, kTime, claims.data()))) {
    round.has_read = succeeds(tenure_claim_write(claims[0], 0, round.written.data(), sizeof(Page), kTime)) &&
                     succeeds(tenure_claim_read(claims[0], 0, round.read.data(), sizeof(Page), kTime));
    succeeds(tenure_claim_release(claims[0], kTime, nullptr));
  }
  const std::array<tenure_claim_request, 2> requests{{{3}, {9, true}}};
  succeeds(tenure_worker_claim_many(worker, requests.data(), 2, kTime, &claims[1], nullptr));
  tenure_reserve* reserve = nullptr;
  if (succeeds(tenure_worker_reserve(worker, 32, kTime, &reserve)))
    succeeds(tenure_reserve_take(reserve, 8, kTime, &claims[3]));
  if (succeeds(tenure_worker_accept(worker, "gift", UINT64_MAX, kTime, &accepted)) &&
      succeeds(tenure_claim_give(accepted, 0, "gift", kTime))) {
    tenure_claim_free(std::exchange(accepted, nullptr));
  }
  std::ranges::for_each(claims, tenure_claim_free);
  tenure_reserve_free(reserve);
}

class ShortHeap : public testing::TestWithParam<bool> {
 protected:
  // `play` is given a function that makes calls in the shortage. Each round has a thread of its own, since
  // threads keep memory for reuse.
  template <typename Play>
  static void for_every_allocation(Play play) {
    int64_t nth = 0;
    for (bool failed = true; failed && !HasFailure(); ++nth) {
      std::thread([&] {
        SCOPED_TRACE(nth);
        Round round;
        play(round, [&](auto calls) {
          begin_shortage(nth, GetParam());
          calls();
          failed = end_shortage();
        });
      }).join();
    }
    EXPECT_GT(nth, 100);
    std::printf("%ld rounds\n", nth);
  }
};
INSTANTIATE_TEST_SUITE_P(Lasting, ShortHeap, testing::Bool());

TEST_P(ShortHeap, Blocking) {
  for_every_allocation([](Round& round, auto in_shortage) {
    in_shortage([&] { blocking_calls(round); });
    round.check();
  });
}

TEST_P(ShortHeap, Asynchronous) {
  for_every_allocation([](Round& round, auto in_shortage) {
    in_shortage([&] { asynchronous_calls(round); });
    round.check();
  });
}

TEST_P(ShortHeap, C) {
  for_every_allocation([](Round& round, auto in_shortage) {
    tenure_worker* worker = nullptr;
    tenure_claim* accepted = nullptr;
    ASSERT_EQ(tenure_connect_head(std::getenv("TENURE_DIR"), 0, nullptr, kPatient.count(), &worker),
              TENURE_OK);
    round.gift.give(0, "gift");
    round.given = true;
    in_shortage([&] { c_calls(round, worker, accepted); });
    EXPECT_TRUE(accepted == nullptr || tenure_claim_give(accepted, 0, "gift", kPatient.count()) == TENURE_OK);
    tenure_claim_free(accepted);
    round.check();
    tenure_worker_close(worker, kPatient.count());
  });
}

TEST(NewHandler, TheProgramsOwnStillHearsOfItsOwnAllocations) {
  static int calls = 0;
  std::set_new_handler([] { ++calls; });
  const Worker worker = join();
  std::byte* volatile memory = nullptr;
  for (int tries = 0; calls == 0 && tries < 100;
       ++tries) {  // the worker's thread may meet the failure instead
    begin_shortage(0, false);
    memory = new std::byte[100];
    end_shortage();
    delete[] memory;
  }
  EXPECT_EQ(calls, 1);
}

}  // namespace
}  // namespace tenure
