#include <gtest/gtest.h>

#include <ranges>

#include "client/worker/testing.h"
#include "client/worker/worker_core.h"
#include "control/offers/offer_cleaner.h"

namespace tenure::worker {
namespace {

class Offers : public testing::Test {
 protected:
  explicit Offers(size_t devices = 1, BlockCount blocks = kSegmentBlocks) {
    core.update(grant_on_new_devices(pool, devices, blocks));
  }

  auto keep(Handle& handle) {
    return [&handle](Result<Handle> result) { handle = result.ok() ? result.value() : nullptr; };
  }
  Handle claim(BlockCount blocks) {
    Handle handle;
    core.claim({blocks}, 1s, keep(handle));
    pool.pass(10ms);
    return handle;
  }
  Handle accept(std::string_view tag) {
    Handle handle;
    core.extents().accept(tag, kMaxClaimBlocks, 1s, keep(handle));
    pool.pass(100ms);
    return handle;
  }

  control::TestPool pool;
  WorkerCore core{pool};
};

TEST_F(Offers, AGiveAndAnAcceptEndByTheirTimeoutsAtWhicheverStepThoseCome) {
  Handle handle = claim(3);
  for (unsigned step = 1; step < 30; ++step) {
    SCOPED_TRACE(step);
    const Duration timeout = step * control::TestPool::kRoundTrip / 4;
    std::optional<Instant> ended;
    Instant deadline = pool.now() + timeout;
    core.extents().give(handle, 0, "tag", 60s, timeout, [&](const Result<>&) { ended = pool.now(); });
    pool.pass(200ms);
    EXPECT_LE(ended.value_or(Instant::max()), deadline);
    if (!handle->let_go) core.extents().give(handle, 0, "tag", 60s, 1s, [](const Result<>&) {});
    pool.pass(10ms);

    ended.reset();
    deadline = pool.now() + timeout;
    core.extents().accept("tag", 3, timeout, [&](Result<Handle> result) {
      ended = pool.now();
      keep(handle)(std::move(result));
    });
    pool.pass(200ms);
    EXPECT_LE(ended.value_or(Instant::max()), deadline);
    if (!handle) handle = accept("tag");
    ASSERT_TRUE(handle);
  }
}

TEST_F(Offers, AHandOverWhoseAcceptsAreAllCutShortStandsUntilItsFirstDeadline) {
  const device::Rig& rig = pool.rigs[0];
  Channel manager(pool, pool.sites[0].endpoint, Credential{rig.manager.identity()});
  offers::OfferCleaner cleaner(manager, rig.layout);
  const Task<> cleaning = cleaner.run(std::nullopt);
  const Instant deadline = pool.now() + 10s;
  core.extents().give(claim(3), 0, "tag", 10s, 1s, [](const Result<>&) {});
  for (pool.pass(1s); pool.now() < deadline; pool.pass(1s)) {
    ASSERT_EQ(rig.record(0).offered, 3);
    const Cancel accepting =
        core.extents().accept("tag", 3, 1s, [](const Result<Handle>& result) { EXPECT_FALSE(result.ok()); });
    pool.loses_reply = [&] {
      if (const auto call = accepting.lock(); call && rig.record(0).owned > 0) call->cancel();
      return false;
    };
    pool.pass(10ms);
    pool.loses_reply = [] { return false; };
  }
  EXPECT_EQ(rig.header().free, kSegmentBlocks);
}

TEST_F(Offers, AReleaseByTagFindsItsOwnBlocksInAJoinedClaim) {
  const auto given = [&](std::string_view tag) {
    core.extents().give(claim(2), 0, tag, 60s, 1s, [](const Result<>&) {});
    pool.pass(10ms);
    return accept(tag);
  };
  const std::array parts{claim(3), given("wanted"), given("other")};
  const auto join = [&](const Handle& first, const Handle& second) {
    const std::array claims{first.get(), second.get()};
    Handle joined = core.join(claims).value();
    inherit_tags(*joined, claims);
    return joined;
  };
  const Handle joined = join(parts[0], join(parts[1], parts[2]));
  std::vector<ReleaseRequest> heard;
  core.extents().on_release_request([&](ReleaseRequest request) { heard.push_back(std::move(request)); });
  Channel manager(pool, pool.sites[0].endpoint, Credential{pool.rigs[0].manager.identity()});
  offers::Request request{.wish = offers::Wish::kTag, .tag = offers::Tag::of("wanted", "a tag")};
  ASSERT_EQ(pool.run(post_request(manager, joined->tenancy->session.layout(), Head{0}, request, 60s)),
            Status::kOk);
  pool.pass(2s);
  ASSERT_EQ(heard.size(), 1);
  EXPECT_EQ(heard[0].claims, std::vector{joined->id});
  EXPECT_EQ(heard[0].blocks,
            (std::vector<uint64_t>{raw(parts[1]->entries[0].block), raw(parts[1]->entries[1].block)}));
}

class OffersOnTwoDevices : public Offers, public testing::WithParamInterface<std::array<size_t, 4>> {
 protected:
  using Place = std::pair<size_t, Block>;
  static Place place_of(const Handle& handle) { return {handle->tenancy->device, handle->entries[0].block}; }

  // Gives a block on each of the parameter's devices in turn.
  OffersOnTwoDevices() : Offers(2, 2) {
    std::multimap<size_t, Handle> claims;
    while (const Handle handle = claim(1)) claims.emplace(handle->tenancy->device, handle);
    for (const size_t device : GetParam()) {
      const Handle handle = claims.extract(device).mapped();
      given.push_back(place_of(handle));
      core.extents().give(handle, 0, "tag", 60s, 1s, [](const Result<>& done) { EXPECT_TRUE(done.ok()); });
      pool.pass(20ms);
    }
  }

  std::vector<Place> given;
};

INSTANTIATE_TEST_SUITE_P(, OffersOnTwoDevices,
                         testing::ValuesIn(std::vector<std::array<size_t, 4>>{
                             {0, 1, 0, 1}, {1, 0, 0, 1}, {0, 0, 1, 1}}));

TEST_P(OffersOnTwoDevices, AreAcceptedOldestFirstThoughAcceptsTimeOutAtEveryStep) {
  pool.lag[0] = 1ms;
  for (const Place& expected : given) {
    Handle handle;
    for (Duration timeout = 25us; !handle && timeout < 50ms; timeout += 25us) {
      core.extents().accept("tag", 1, timeout, keep(handle));
      pool.pass(timeout + 1us);
    }
    ASSERT_TRUE(handle);
    EXPECT_EQ(place_of(handle), expected);
  }
}

TEST_P(OffersOnTwoDevices, ASilentOneHardlyDelaysAnAccept) {
  ASSERT_EQ(place_of(accept("tag")), given[0]);
  pool.down[0] = true;
  for (const Place& expected : given | std::views::drop(1)) {
    if (expected.first == 0) continue;
    Handle handle;
    core.extents().accept("tag", 1, 199ms, keep(handle));
    pool.pass(200ms);
    ASSERT_TRUE(handle);
    EXPECT_EQ(place_of(handle), expected);
  }
}

class PutBack : public Offers {
 protected:
  // An extent of one block, which its acceptor has written to.
  Handle used_extent() {
    offers::TableSession manager(
        pool, {pool.sites[0].endpoint, 0, kSegmentBlocks, Credential{rig.manager.identity()}});
    Entries entries{{kBlock, Word()}};
    const Proposal proposal{.id = offers::Id::of("id", "an id"), .tag = offers::Tag::of("tag", "a tag")};
    EXPECT_EQ(pool.run(offers::publish(manager, entries, proposal)), Published::kReady);
    Handle handle = accept("tag");
    EXPECT_EQ(sibling.store(address_of(kBlock), "used", rig.word(raw(kBlock))), Status::kOk);
    return handle;
  }
  void fill_inbox() {
    for (unsigned count = 1; count < kOffersPerHead; ++count) {
      core.extents().give(claim(1), 0, "other", 60s, 1s,
                          [](const Result<>& given) { EXPECT_TRUE(given.ok()); });
      pool.pass(10ms);
    }
  }
  std::string contents() const { return sibling.load(address_of(kBlock), 4).text(); }

  static constexpr Block kBlock{kSegmentBlocks - 1};
  device::Rig& rig = pool.rigs[0];
  const device::Client sibling = rig.connect({.incarnation = Incarnation{1}, .role = Role::kAgent});
};

TEST_F(PutBack, AnExtentIsOnOfferAgainAndBlankOnADeviceThatDrains) {
  const Handle handle = used_extent();
  const Address admitting = rig.layout.header.start + offsetof(ControlHeader, admitting);
  ASSERT_EQ(rig.manager.swap(admitting, ControlHeader::kServing, ControlHeader::kDraining), Status::kOk);
  core.extents().put_back(handle);
  pool.pass(10ms);
  EXPECT_EQ(rig.record(0).offered, 1);
  ASSERT_TRUE(accept("tag"));
  EXPECT_EQ(contents(), std::string(4, 0));
}

TEST_F(PutBack, AnExtentIsBlankThoughItsDeviceWasKilledBetweenABlocksRenewalAndItsOffer) {
  const Handle handle = used_extent();
  const DeviceSession& session = handle->tenancy->session;
  const auto is_written = [&] {
    return std::ranges::any_of(std::views::iota(0U, kOffersPerHead), [&](uint32_t index) {
      const auto state = rig.manager.read<OfferState>(rig.layout.offers.at(index));
      return state.stage() == OfferStage::kWriting &&
             rig.manager.read<offers::Terms>(rig.layout.offer_bodies.at(index)).belong_to(state);
    });
  };
  core.extents().put_back(handle);
  while (!is_written()) pool.pass(control::TestPool::kRoundTrip / 4);
  // The chain is on its way, and only its first CAS runs.
  pool.reset_links();
  ASSERT_EQ(rig.pass(rig.connect(session.identity()), session.owner(), raw(kBlock)), Status::kOk);
  rig.open();
  ASSERT_EQ(rig.connect(sibling.identity()).store(address_of(kBlock), "late", rig.word(raw(kBlock))),
            Status::kOk);
  pool.pass(1s);
  ASSERT_TRUE(accept("tag"));
  EXPECT_EQ(rig.connect(sibling.identity()).load(address_of(kBlock), 4).text(), std::string(4, 0));
}

TEST_F(PutBack, AnExtentPastItsDeadlineExpiresAndIsNeverOnOfferAgain) {
  const Handle handle = used_extent();
  pool.pass(offers::kDefaultLifetime);
  core.extents().put_back(handle);
  pool.pass(10ms);
  EXPECT_EQ(rig.header().free, kSegmentBlocks);
  EXPECT_EQ(rig.record(0).offers_expired, 1);
}

TEST_F(PutBack, AnExtentThatFindsTheInboxFullOutlivesAClose) {
  const Handle handle = used_extent();
  fill_inbox();
  core.extents().put_back(handle);
  core.close(1s, [](const Result<>&) {});
  pool.pass(2s);
  EXPECT_EQ(rig.record(0).offered, kOffersPerHead);
}

TEST_F(PutBack, AnExtentThatFindsTheInboxFullIsBlankForTheNextAccept) {
  const Handle handle = used_extent();
  fill_inbox();
  core.extents().put_back(handle);
  const Handle again = accept("tag");
  ASSERT_TRUE(again);
  EXPECT_EQ(contents(), std::string(4, 0));
  EXPECT_EQ(again->entries[0].word, rig.manager.read<Word>(rig.layout.table.at(raw(kBlock))));
}

TEST_F(Offers, GivesThatTimeOutInAnOutageDoNotPileUp) {
  const Handle handle = claim(1);
  pool.down[0] = true;
  for (int count = 0; count < 2000; ++count) {
    core.extents().give(handle, 0, "tag", 60s, 1ms,
                        [](const Result<>& result) { EXPECT_FALSE(result.ok()); });
    pool.pass(2ms);
  }
  EXPECT_LT(core.calls_in_progress(), 200);
  pool.pass(5s);
  EXPECT_EQ(core.calls_in_progress(), 0);
  pool.down[0] = false;
  core.extents().give(handle, 0, "tag", 60s, 10s, [](const Result<>& result) { EXPECT_TRUE(result.ok()); });
  pool.pass(5s);
  EXPECT_TRUE(accept("tag"));
}

}  // namespace
}  // namespace tenure::worker
