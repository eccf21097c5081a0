// Merges the sample in docs/formats, in which host 0 holds blocks 0 to 3, with a file for host 1.
#include "bench/records.h"

#include <gmock/gmock.h>

#include "bench/report.h"
#include "core/base/temp_folder.h"

namespace tenure::bench {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Merge : public testing::Test {
 protected:
  Merge() {
    pool.heads.assign(1, std::vector<HeadRecord>(2, {.tenancy = {Incarnation{1}, Standing::kLive}}));
    pool.table.resize(workload.blocks);
    std::fill_n(pool.table.begin(), 4, Owner::holder(Head{0}, Incarnation{1}, Slot{0}));
    pool.table[9] = Owner::holder(Head{1}, Incarnation{1}, Slot{0});
  }

  void save_host_1(const std::vector<PoolBlock>& blocks, Instant wrote_at = {}) const {
    HolderLedger ledger(workload.blocks);
    ledger.enter(ledger.begin({.worker = 1, .incarnation = Incarnation{1}, .head = Head{1}}), blocks);
    ledger.lives()[0].wrote_at = wrote_at;
    Results results{.phases = {{.kinds = {{}}}}, .seconds = {{}}};
    results.phases[0].tally.counts[Total::kOps] = 10;
    results.phases[0].kinds[0].claim.add(5ms);
    save_records(files[1], workload, Target::kTenure, {.heads = {Head{1}}, .start = kStart}, results, ledger);
  }

  Results merge(const Harm& harm = {}, size_t count = 2) const {
    return merge_records(workload, std::span(files).first(count), harm,
                         [this]() -> const PoolView& { return pool; });
  }

  void fence_host_1() {
    pool.heads[0][1] = {.tenancy = {Incarnation{1}, Standing::kFenced},
                        .lost = 1,
                        .fenced_at = kStart + 1s,
                        .cleared_at = kStart + 2s};
    pool.table[9] = {};
  }

  static constexpr DeviceTime kStart{1'800'000'000s};
  Workload workload{.name = "sample",
                    .blocks = 16,
                    .hosts = 2,
                    .kinds = {{.name = "kv"}},
                    .phases = {{.name = "only", .seconds = 1}}};
  TempFolder folder;
  std::vector<fs::path> files{TENURE_FORMATS "/bench-records.sample.json", folder / "records.json"};
  PoolView pool;
};

TEST_F(Merge, AddsTheFigures) {
  save_host_1({9});
  const Json report = make_report(workload, merge());
  EXPECT_EQ(report["promises_held"], true);
  EXPECT_EQ(report["total"]["ops_per_s"], 12);
  EXPECT_NEAR(report["total"]["claim_us"]["p50"].get<double>(), 100, 3);
  EXPECT_EQ(report["total"]["claim_us"]["max"], 5000);
}

TEST_F(Merge, FindsABlockHeldOnTwoMachines) {
  save_host_1({3, 9});
  EXPECT_EQ(merge().violations(), 1);
}

TEST_F(Merge, KeepsAClashWithinOneMachine) {
  save_host_1({9, 9});
  EXPECT_EQ(merge().violations(), 1);
}

TEST_F(Merge, AFenceExcusesAClashUnlessALaterWriteSucceeded) {
  fence_host_1();
  save_host_1({9, 9}, now());
  EXPECT_EQ(merge().violations(), 0);
  save_host_1({9, 9}, now() + 1h);
  EXPECT_EQ(merge().violations(), 1);
}

TEST_F(Merge, FindsLeaksEitherWay) {
  save_host_1({10});
  EXPECT_EQ(merge().leaked_blocks, 2);
}

TEST_F(Merge, WaitsForASweepAndForReleasesThatAreUnderWay) {
  save_host_1({9});
  fence_host_1();
  const PoolView settled = pool;
  pool.table[9] = Owner::holder(Head{1}, Incarnation{1}, Slot{0});
  pool.table[10] = pool.table[0];
  EXPECT_EQ(merge().leaked_blocks, 2);
  int readings = 0;
  const auto view = [&]() -> const PoolView& { return ++readings == 1 ? pool : settled; };
  EXPECT_EQ(merge_records(workload, files, {}, view, 1min).leaked_blocks, 0);
}

TEST_F(Merge, AFencedHostIsHealthyUnlessItWasHitAndThenItIsApart) {
  save_host_1({3});
  fence_host_1();
  EXPECT_EQ(merge().healthy_hosts_fenced(), 1);
  const Json report = make_report(workload, merge({.hosts = {Head{1}}}));
  EXPECT_EQ(report["promises_held"], true);
  EXPECT_EQ(report["total"]["calls_apart"], 10);
  EXPECT_EQ(report["total"]["claim_us"]["max"], 101);
  EXPECT_EQ(report["fences"][0]["fence_to_free_ms"], 1000);
}

TEST_F(Merge, AHostWithNoFileMustBeNamedAndMustHoldNothing) {
  EXPECT_THAT([this] { merge({}, 1); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("no file has host 1")));
  EXPECT_EQ(merge({.hosts = {Head{1}}}, 1).leaked_blocks, 1);
}

TEST_F(Merge, RefusesFilesThatDoNotBelong) {
  const auto refused = [](const char* why) { return ThrowsMessage<std::invalid_argument>(HasSubstr(why)); };
  replace_file(files[1], read_file(files[0]));
  EXPECT_THAT([this] { merge(); }, refused("earlier file"));
  replace_file(files[1], read_file(files[0]).substr(0, 100));
  EXPECT_THAT([this] { merge(); }, refused("not a whole file"));
  replace_file(files[1], R"({"version": 2})");
  EXPECT_THAT([this] { merge(); }, refused("another version"));
  ++workload.seed;
  EXPECT_THAT([this] { merge(); }, refused("another workload"));
}

}  // namespace
}  // namespace tenure::bench
