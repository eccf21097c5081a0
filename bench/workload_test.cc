#include "bench/workload.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "core/base/temp_folder.h"

namespace tenure::bench {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

const std::string kRack = "[pool]\nsize = \"1GiB\"\n[hosts]\ncount = 2\n";                 // lines 1 to 4
const std::string kClaim = "[[claim]]\nname = \"a\"\nblocks = [1, 8]\n";                   // 5 to 7
const std::string kPhase = "[[phase]]\nname = \"p\"\nseconds = 2\nrate = 10\nfill = 1\n";  // 8 to 12
const std::string kLeast = kRack + kClaim + kPhase;
const std::string kTrace = "[trace]\nfile = \"t.jsonl\"\nblocks_per_id = 8\nspeedup = 3\nfill = 0.5\n";

class WorkloadFile : public testing::Test {
 protected:
  Workload load(const std::string& text, const std::string& trace = "") const {
    std::ofstream(folder_ / "w.toml") << text;
    if (!trace.empty()) std::ofstream(folder_ / "t.jsonl") << trace;
    return load_workload(folder_ / "w.toml");
  }

  std::string complaint(const std::string& text, const std::string& trace = "") const {
    try {
      load(text, trace);
    } catch (const std::invalid_argument& error) {
      return error.what();
    }
    return "none";
  }

 private:
  TempFolder folder_;
};

TEST_F(WorkloadFile, Defaults) {
  const Workload workload = load(kLeast);
  EXPECT_EQ(workload.name, "w");
  EXPECT_EQ(workload.blocks, 512);
  EXPECT_EQ(workload.devices, 1);
  EXPECT_EQ(workload.managers, 2);
  EXPECT_EQ(workload.latency, "switched");
  EXPECT_EQ(workload.kinds[0].touch_share, 0);
  EXPECT_EQ(workload.phases[0].burst, 1);
}

TEST_F(WorkloadFile, AFaultAfterTheEndIsRefused) {
  EXPECT_THAT(complaint(kLeast + "[[fault]]\nat = 3\naction = 'kill'\ntarget = 'host'\nseconds = 1"),
              HasSubstr(":14: fault.at: the phases end after 2 s"));
}

TEST_F(WorkloadFile, EveryKey) {
  const Workload workload = load(R"(name = "all"
    seed = 7
    pool = {size = "8 tib", devices = 4, managers = 3, latency = "harsh"}
    hosts = {count = 64, workers = 3, skew = 0.9, refill = true}
    claim = [{name = "kv", calls = 9, space = 3, blocks = [2, 8], contiguous = true, release = "newest", pinned = 0.25, touch = "4KiB", touch_share = 0.5, read_back = false, when_refused = "evict", answers_requests = true, median_blocks = 3, p99_blocks = 7}]
    phase = [{name = "p", seconds = 2, rate = "max", depth = 16, fill = 1.1, swing = 0.1, burst = 8, reshuffle = true, streaming_hosts = 5, absent_hosts = 2}]
    fault = [{at = 1, action = "cut", target = "worker", count = 100, pick = "busiest", seconds = 0.5, every = 3}])");
  const Workload& w = workload;
  EXPECT_THAT(
      std::tie(w.name, w.seed, w.blocks, w.devices, w.managers, w.latency, w.hosts, w.workers_per_host,
               w.skew, w.refill, w.replays, w.requests),
      testing::FieldsAre("all", 7, 1 << 22, 4, 3, "harsh", 64, 3, 0.9, true, false, testing::IsEmpty()));
  const Kind& k = workload.kinds.at(0);
  EXPECT_THAT(std::tie(k.name, k.calls, k.space, k.min_blocks, k.max_blocks, k.contiguous, k.release,
                       k.pinned, k.touch, k.touch_share, k.touches_all, k.read_back, k.when_refused,
                       k.answers_requests, k.median_blocks, k.p99_blocks),
              testing::FieldsAre("kv", 9, 3, 2, 8, true, Victim::kNewest, 0.25, 4096, 0.5, false, false,
                                 WhenRefused::kEvict, true, 3, 7));
  EXPECT_THAT(workload.phases.at(0), testing::FieldsAre("p", 2, kClosedLoop, 16, 1.1, 0.1, 8, true, 5, 2));
  const Fault& f = workload.faults.at(0);
  EXPECT_THAT(std::tie(f.at, f.action, f.target, f.count, f.busiest, f.seconds, f.every),
              testing::FieldsAre(1, Action::kCut, Party::kWorker, 100, true, 0.5, 3));
}

TEST_F(WorkloadFile, AKindWithReadsIsWrittenWhole) {
  const Kind kind = load(kRack + kClaim + "reads = 10\n" + kPhase).kinds.at(0);
  EXPECT_THAT(std::tie(kind.reads, kind.touches_all, kind.touch_share), testing::FieldsAre(10, true, 1));
  EXPECT_FALSE(kind.read_back);
}

TEST_F(WorkloadFile, AsAnEditorOnWindowsSavesIt) {
  std::string text = "\xef\xbb\xbf";
  for (const char c : kLeast) text += c == '\n' ? std::string("\r\n") : std::string(1, c);
  EXPECT_EQ(load(text).phases.at(0).rate, 10);
}

TEST_F(WorkloadFile, MistakesNameTheirLine) {
  const std::string fault = "[[fault]]\nat = 1\nseconds = 1\n";  // lines 13 to 15
  const std::vector<std::tuple<std::string, int, std::string>> mistakes{
      {kLeast + "swign = 0.1\n", 13, "swing"},
      {kRack + kClaim + "[[phase]]\nname = 'p'\nseconds = 2\nrate = 10\nfill = 85\n", 12, "write 0.85"},
      {kRack + "[[claim]]\nname = 'a'\nblocks = 1025\ntouch = 'all'\n" + kPhase, 8, "1024 blocks"},
      {kLeast + "swing = 2\n", 13, "swing"},
      {kLeast + "swing = nan\n", 13, "swing"},
      {kLeast + "burst = = 1\n", 13, ""},
      {kLeast + kPhase, 14, "twice"},
      {kRack + "[[claim]]\nname = \"a\"\nblocks = [8, 1]\n" + kPhase, 7, "blocks"},
      {kRack + "[[claim]]\nname = \"a\"\nblocks = [1, 65537]\n" + kPhase, 7, "blocks"},
      {kRack + kClaim + "touch = \"3MiB\"\n" + kPhase, 8, "one block"},
      {kRack + kClaim + "median_blocks = 900\np99_blocks = 999\n" + kPhase, 8, "median_blocks"},
      {kRack + kClaim + "reads = 1\ntouch = '64B'\n" + kPhase, 8, "\"all\""},
      {kRack + kClaim + "reads = -1\n" + kPhase, 8, "reads"},
      {kRack + kClaim + "light = true\n" + kPhase, 8, "light hosts"},
      {kRack + "light = 1\nlight_rate = 5\n" + kClaim + kPhase, 5, "light = true"},
      {kRack + "light_rate = 5\n" + kClaim + kPhase, 5, "to be light"},
      {kRack + "under_way = '1TiB'\n" + kClaim + kPhase, 5, "64GiB"},
      {kRack + kClaim + "calls = 0\n" + kPhase, 8, "above 0"},
      {kRack + kClaim + "[[phase]]\nname = \"p\"\nseconds = 2\nrate = \"fast\"\nfill = 1\n", 11, "max"},
      {kRack + "workers = 33\n" + kClaim + kPhase, 5, "32"},
      {kLeast + fault + "action = \"wipe\"\ntarget = \"host\"\n", 17, "device"},
      {kLeast + fault + "action = \"fence\"\ntarget = \"agent\"\n", 17, "host"},
      {kLeast + fault + "action = \"kill\"\ntarget = \"host\"\ncount = 3\n", 18, "count"},
      {kLeast + kTrace, 13, "takes the place"},
      {kRack + kTrace, 6, "cannot read"}};
  for (const auto& [text, line, words] : mistakes) {
    EXPECT_THAT(complaint(text), testing::AllOf(HasSubstr(fmt::format("w.toml:{}:", line)), HasSubstr(words)))
        << text;
  }
  EXPECT_THAT(complaint(kRack + kClaim), HasSubstr("[[phase]]"));
}

TEST_F(WorkloadFile, ATracesRequestsGoByTheirSecondIdAndFallWithinTheirTick) {
  std::string trace;
  for (int i = 0; i < 40; ++i) {
    trace += fmt::format("{{\"timestamp\": {}, \"hash_ids\": [{}, {}]}}\r\n", i / 20 * 3000, i, i % 10);
  }
  const Workload workload = load(kRack + kTrace, trace + "\n");
  EXPECT_EQ(ids_per_worker(workload), 16);
  EXPECT_EQ(workload.requests[0].size() + workload.requests[1].size(), 40);
  for (const std::vector<TraceRequest>& requests : workload.requests) {
    EXPECT_FALSE(requests.empty());
    EXPECT_TRUE(std::ranges::is_sorted(requests, {}, &TraceRequest::at));
    for (const TraceRequest& request : requests) {
      EXPECT_EQ(static_cast<uint64_t>(request.at), request.ids[0] / 20);
      EXPECT_EQ(std::ranges::count(requests, request.ids[1], [](const TraceRequest& r) { return r.ids[1]; }),
                4);
    }
  }
}

TEST_F(WorkloadFile, ALaterVersionIsRefusedBeforeItsKeys) {
  EXPECT_EQ(complaint("version = 1\n" + kLeast), "none");
  EXPECT_THAT(complaint("version = 2\nnovelty = 1\n" + kLeast), HasSubstr("reads version 1 only"));
}

TEST_F(WorkloadFile, ABadTraceNamesItsLine) {
  EXPECT_THAT(complaint(kRack + kTrace, "{\"timestamp\": 0, \"hash_ids\": [1]}\n{\"timestamp\": 0}\n"),
              HasSubstr("t.jsonl:2:"));
}

TEST(Workloads, AllThatShipAreValid) {
  int loaded = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(TENURE_WORKLOADS)) {
    if (entry.path().extension() != ".toml" || entry.path().stem() == "trace") {
      continue;  // its trace does not ship
    }
    EXPECT_EQ(load_workload(entry.path()).name, entry.path().stem());
    ++loaded;
  }
  EXPECT_GE(loaded, 12);
}

}  // namespace
}  // namespace tenure::bench
