// Bequests to real stores, with a seed choosing who acts next, and what fails.
#include "client/cache/sharing/will.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "client/cache/testing.h"

namespace tenure::cache {
namespace {

constexpr uint64_t kUnit = 128 << 10;  // so that no gap is too short to use
constexpr std::array kSpaces = {shared_id(1 << 24), shared_id(2 << 24)};

struct TestHeir : TestCache {
  bool has(const Will::Value& value) const { return index->find({value.hash}, 1s).has_value(); }

  std::optional<Denial> take(const Will::Value& value, bool may_evict) {
    Home home;
    const Placement room = store->reserve_heirloom({value.hash, value.space}, value.size,
                                                   may_evict ? value.used : Instant::min(), home);
    if (!room.reserved) return room.denial;
    index->finish(room.reserved, value.used);
    store->settle(room.reserved);
    return std::nullopt;
  }

  std::vector<Will::Value> own;
  std::vector<Will::Value> batch;
  size_t done = 0;
  std::vector<Decline> declines;
};

class Drain {
 public:
  explicit Drain(unsigned seed) : random(seed) {}

  Will::Value new_value(uint64_t most_units) {
    const uint64_t number = ++numbers_;
    return {{static_cast<EntryId>(number), 0},
            {number, number},
            kSpaces.at(random() % kSpaces.size()),
            (1 + random() % most_units) * kUnit,
            began_ - Duration(random() % 1'000'000'000)};
  }

  // Returns the time that it took.
  Duration run(Will& will) {
    for (now = 0s;;) {
      std::vector<size_t> busy;
      for (size_t at = 0; at < heirs.size(); ++at) {
        if (heirs[at].batch.empty()) heirs[at].batch = will.deal(static_cast<Head>(at));
        if (!heirs[at].batch.empty()) busy.push_back(at);
      }
      if (!busy.empty()) {
        step(will, busy[random() % busy.size()]);
        continue;
      }
      const Will::Verdict verdict = will.end_round(now, false);
      if (!verdict.pause) return now;
      if (verdict.lacks_way) will.make_way();
      std::ranges::for_each(verdict.dropped, on_leaving);
      now += *verdict.pause;
    }
  }

  std::mt19937_64 random;
  Duration now{};
  Duration outage{};  // of a device, from the start
  bool heirs_fall_silent = false;
  std::deque<TestHeir> heirs;
  std::set<EntryRef> passed_on;
  std::function<void(EntryRef)> on_leaving = [](EntryRef /*value*/) {};
  std::function<void()> on_demand = [] {};

 private:
  void step(Will& will, size_t at) {
    TestHeir& heir = heirs[at];
    if (heirs_fall_silent && heir.done == 0 && random() % 8 == 0) {
      heir.batch.clear();
      return will.take_back_from(static_cast<Head>(at));
    }
    if (will.resort() == Resort::kDemand) on_demand();
    const auto place = static_cast<uint16_t>(heir.done++);
    if (random() % 16 == 0) {
      heir.declines.push_back({place, Decline::kFailed});
    } else if (const std::optional<Denial> denial =
                   heir.take(heir.batch[place], will.resort() == Resort::kEvict)) {
      const Decline::Cause if_full = now < outage ? Decline::kNotYet : Decline::kPoolIsFull;
      heir.declines.push_back({place, denial == Denial::kRefused ? if_full : Decline::kNoRoom});
    }
    if (heir.done < heir.batch.size()) return;
    for (const EntryRef taken : will.settle(static_cast<Head>(at), std::exchange(heir.declines, {}))) {
      EXPECT_TRUE(passed_on.insert(taken).second);
      on_leaving(taken);
    }
    heir.batch.clear();
    heir.done = 0;
  }

  const Instant began_ = Instant::clock::now();
  uint64_t numbers_ = 0;
};

Will::Condition is_readable(const Will::Value& /*value*/) { return Will::Condition::kReadable; }

TEST(Will, GivesUpOnlyWhatNoHeirHasRoomOrOlderValuesFor) {
  for (unsigned seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Drain drain(seed);
    for (unsigned count = 1 + seed % 2; count > 0; --count) {
      TestHeir& heir = drain.heirs.emplace_back();
      heir.supply.share = 1000;
      heir.supply.most_granted = drain.random() % 24;
      heir.supply.denial = Denial::kAtQuota;
      heir.store->set_capacities({{kSpaces[0], (1 + drain.random() % 12) * kBlockBytes}});
      for (uint64_t tries = drain.random() % 80; tries > 0; --tries) {
        if (const Will::Value value = drain.new_value(8); !heir.take(value, false)) heir.own.push_back(value);
      }
    }
    const bool one_has_room = seed % 3 == 0;
    if (one_has_room) drain.heirs.emplace_back().supply.share = 1000;
    std::vector<Will::Value> values(1 + drain.random() % 400);
    for (Will::Value& value : values) value = drain.new_value(drain.random() % 20 == 0 ? 64 : 8);

    Will will(values, is_readable);
    drain.run(will);
    EXPECT_EQ(will.tally().passed_on, drain.passed_on.size());
    EXPECT_EQ(will.tally().without_room, values.size() - drain.passed_on.size());
    Instant newest = Instant::min();
    for (const Will::Value& value : values) {
      if (drain.passed_on.contains(value.ref)) newest = std::max(newest, value.used);
    }
    for (TestHeir& heir : drain.heirs) {
      EXPECT_FALSE(one_has_room && heir.index->header().evictions > 0);
      for (const Will::Value& value : heir.own) EXPECT_TRUE(heir.has(value) || value.used < newest);
      for (const Will::Value& value : values)
        EXPECT_TRUE(drain.passed_on.contains(value.ref) || heir.take(value, true));
    }
  }
}

TEST(Will, PassesOverValuesThatStayOutOfReach) {
  Drain drain(1);
  drain.heirs.emplace_back().supply.share = 1000;
  std::vector<Will::Value> values(2000);
  for (Will::Value& value : values) value = drain.new_value(1);
  std::ranges::sort(values, std::greater(), &Will::Value::used);
  Will will(values, [&](const Will::Value& value) {
    return value.used > values[1500].used ? Will::Condition::kOutOfReach : Will::Condition::kReadable;
  });
  EXPECT_GE(drain.run(will), 30s);
  EXPECT_EQ(will.tally().passed_on, 500);
  EXPECT_EQ(will.tally().out_of_reach, 1500);
}

struct Survival {
  uint64_t lost_bytes = 0;
  uint64_t hot_bytes_lost = 0;  // of the tenth that was used last
};

enum class Trouble : uint8_t {
  kNone,
  kFaults,       // the heir falls silent now and then, and a third of the blocks are away for a while
  kHalfDrained,  // every other block lies on a drained device, and is no room for the heir
  kClaims,       // another host takes the first third of the blocks that come free
  kRivals,       // take each block that comes free, and yield half of the pool on demand
  kHoarders,     // do the same, and yield nothing
};

Survival drain_full_pool(uint64_t size, BlockCount blocks, Trouble trouble = Trouble::kNone) {
  const bool faults = trouble == Trouble::kFaults;
  Drain drain(size);
  drain.heirs_fall_silent = faults;
  TestHeir& heir = drain.heirs.emplace_back();
  heir.supply.share = blocks + 1;
  heir.supply.most_granted = 0;
  std::vector<Will::Value> values(blocks * kBlockBytes / size);
  std::map<BlockId, int> pieces;
  for (uint64_t place = 0; Will::Value & value : values) {
    value = drain.new_value(1);
    value.size = size;
    for (const uint64_t end = place + size; place < end; place += value.pieces.back().length()) {
      const auto block = static_cast<BlockId>(place / kBlockBytes);
      value.pieces.emplace_back(block, place % kBlockBytes,
                                std::min(end - place, kBlockBytes - place % kBlockBytes));
      ++pieces[block];
    }
  }
  int64_t claimed = trouble == Trouble::kClaims ? static_cast<int64_t>(blocks / 3) : 0;
  drain.on_leaving = [&](EntryRef value) {
    for (const ValuePiece piece : values.at(raw(value.id()) - 1).pieces) {
      const bool is_room = trouble != Trouble::kHalfDrained || raw(piece.block()) % 2 == 0;
      heir.supply.most_granted += --pieces[piece.block()] == 0 && is_room && --claimed < 0 ? 1 : 0;
    }
  };
  if (trouble >= Trouble::kRivals) drain.on_leaving = [](EntryRef /*value*/) {};
  bool has_demanded = false;
  drain.on_demand = [&] {
    has_demanded = true;
    if (trouble == Trouble::kRivals) heir.supply.most_granted = blocks / 2;
  };
  drain.outage = faults ? static_cast<int>(drain.random() % 100) * 1s : 0s;
  Will will(values, [&](const Will::Value& value) {
    const bool is_away = drain.now < drain.outage && raw(value.pieces[0].block()) < blocks / 3;
    return is_away ? Will::Condition::kAway : Will::Condition::kReadable;
  });
  drain.run(will);
  EXPECT_EQ(has_demanded, trouble >= Trouble::kHalfDrained);
  will.take_account({.evicted = static_cast<uint32_t>(heir.index->header().evictions)});
  EXPECT_EQ(will.tally().passed_on, heir.store->values());
  EXPECT_EQ(will.tally().without_room + will.tally().out_of_reach, values.size() - heir.store->values());
  std::ranges::sort(values, std::greater(), &Will::Value::used);
  const auto is_lost = [&heir](const Will::Value& value) { return !heir.has(value); };
  return {size * std::ranges::count_if(values, is_lost),
          size * std::ranges::count_if(std::span(values).first(values.size() / 10), is_lost)};
}

// Several blocks are partly empty at a time, the more so since one copy in 16 fails.
uint64_t most_lost(uint64_t size) { return 8 * kBlockBytes + 3 * size; }

TEST(Will, LosesOnlyAFewColdValuesInAFullPoolWhateverTheOrderOfUse) {
  for (const uint64_t size : {240'000, 658'432, 3'271'557}) {
    const Survival values = drain_full_pool(size, 512);
    EXPECT_LE(values.lost_bytes, most_lost(size)) << size;
    EXPECT_EQ(values.hot_bytes_lost, 0) << size;
  }
}

TEST(Will, LosesNoMoreInAFullPoolThoughItsHeirAndADeviceFallSilent) {
  std::vector<uint64_t> sizes = {150'000, 250'003};
  for (uint64_t units = 1; units <= 40; ++units) sizes.push_back(units * kUnit);
  for (const uint64_t size : sizes) {
    const Survival values = drain_full_pool(size, 96, Trouble::kFaults);
    EXPECT_LE(values.lost_bytes, most_lost(size)) << size;
    EXPECT_EQ(values.hot_bytes_lost, 0) << size;
  }
}

TEST(Will, WidensTheWayAtTheCostOfColdValuesThoughEachBlockHasHotOnes) {
  const Survival values = drain_full_pool(32 << 10, 1024);
  EXPECT_GE(values.lost_bytes, 4 * kBlockBytes);
  EXPECT_LE(values.lost_bytes, 12 * kBlockBytes);
  EXPECT_LE(values.hot_bytes_lost, kBlockBytes / 10);
}

TEST(Will, KeepsTheHotValuesThoughOthersTakeEveryBlockThatItFrees) {
  EXPECT_EQ(drain_full_pool(240'000, 256, Trouble::kRivals).hot_bytes_lost, 0);
}

TEST(Will, FillsTheRoomThoughHalfOfItsBlocksAreNone) {
  for (const uint64_t size : {kUnit, 2 * kUnit, 4 * kUnit, 8 * kUnit}) {
    EXPECT_LE(drain_full_pool(size, 192, Trouble::kHalfDrained).lost_bytes,
              96 * kBlockBytes + most_lost(size))
        << size;
  }
}

TEST(Will, DropsAtMostHalfAsMuchAgainAsAnotherHostClaims) {
  for (BlockCount blocks = 96; blocks <= 288; blocks += 24) {
    EXPECT_LE(drain_full_pool(4 * kUnit, blocks, Trouble::kClaims).lost_bytes,
              blocks / 2 * kBlockBytes + most_lost(4 * kUnit))
        << blocks;
  }
}

// A known issue.
TEST(Will, DropsNoMoreThanAnotherHostClaims) {
  const uint64_t lost = drain_full_pool(4 * kUnit, 192, Trouble::kClaims).lost_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost, 64 * kBlockBytes + most_lost(4 * kUnit)), "");
}

TEST(Will, EndsThoughOthersKeepEveryBlockThatItFrees) {
  EXPECT_EQ(drain_full_pool(kUnit, 128, Trouble::kHoarders).lost_bytes, 128 * kBlockBytes);
}

TEST(Store, EvictsWholeBlocksOfSmallValuesForALargeHeirloom) {
  Drain drain(1);
  TestHeir heir;
  Will::Value value;
  for (bool has_room = true; has_room; has_room = !heir.take(value, false)) {
    value = drain.new_value(1);
    value.size = 1000;
  }
  const uint64_t before = heir.store->values();
  value.size = 1 << 20;
  value.used = Instant::clock::now();
  EXPECT_FALSE(heir.take(value, true));
  EXPECT_GE(heir.store->values(), before * 2 / 3);
}

TEST(Store, EvictsNothingForAnHeirloomThatOlderValuesCannotMakeRoomFor) {
  Drain drain(1);
  TestHeir heir;
  heir.supply.share = 2;
  std::vector<Will::Value> values(3);
  for (Will::Value& value : values) value = drain.new_value(1);
  std::ranges::sort(values, {}, &Will::Value::used);
  values[0].size = values[2].size = kBlockBytes;
  values[1].size = kBlockBytes + 1;
  ASSERT_FALSE(heir.take(values[0], false) || heir.take(values[2], false));
  EXPECT_TRUE(heir.take(values[1], true) && heir.has(values[0]));
  --values[1].size;
  EXPECT_TRUE(heir.take(values[1], false) && !heir.take(values[1], true) && heir.has(values[2]));
}

}  // namespace
}  // namespace tenure::cache
