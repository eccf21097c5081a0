#include "daemons/monitor/holdings.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <nlohmann/json.hpp>
#include <random>
#include <set>

namespace tenure::monitor {
namespace {

using agent::BlockList;

WorkerHoldings answering(const char* field, const std::string& list) {
  nlohmann::json worker = {{"slot", 0}, {"name", "llama"}, {"answer", {{"busy", 0}}}};
  worker["answer"]["devices"].push_back({{"device", 0}, {"incarnation", 1}, {field, list}});
  nlohmann::json host;
  host["workers"].push_back(worker);
  return parse_holdings(host.dump()).workers.at(Slot{0});
}

RC_GTEST_PROP(Holdings, HaveTheBlocksThatWereListedAndNoOthers, ()) {
  constexpr uint32_t kBlocks = 3001;
  const auto first = *rc::gen::element<PoolBlock>(0, 1, 512, kMaxPoolBlocks - kBlocks);
  BlockList list(first, kBlocks);
  std::set<PoolBlock> listed;
  for (const auto& [start, length] : *rc::gen::arbitrary<std::vector<std::pair<uint16_t, uint8_t>>>()) {
    for (uint32_t index = 0; index < (length % 2 == 0 ? 1U : length); ++index) {
      list.add(Block{(start + index) % kBlocks});
      listed.insert(first + (start + index) % kBlocks);
    }
  }
  const WorkerHoldings worker = answering("blocks", list.text());
  RC_ASSERT(worker.answered);
  for (PoolBlock block = first; block <= first + kBlocks; ++block) {
    RC_ASSERT(worker.holds(block) == listed.contains(block));
  }
}

// One of 32 workers, among which the blocks are dealt out at random.
TEST(Holdings, OfAHostWithAllOfTheLargestPoolFitOneAnswer) {
  BlockList list(0, kMaxPoolBlocks);
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::geometric_distribution<uint32_t> gap(1.0 / kMaxSlots);
  for (uint32_t block = 0; block < kMaxPoolBlocks; block += 1 + gap(dice)) list.add(Block{block});
  EXPECT_LT(list.text().size() * kMaxSlots, kMostAnswerBytes);
}

TEST(Holdings, AreReadAsRuns) {
  EXPECT_EQ(answering("blocks", "d_6_").runs, (std::vector<monitor::Run>{{3, 2}, {40, 1}}));
}

TEST(Holdings, AMalformedListIsNoAnswer) {
  for (const char* list : {"0", "^", "!", "~", "é", "00000000000000]"}) {
    EXPECT_FALSE(answering("blocks", list).answered) << list;
  }
}

}  // namespace
}  // namespace tenure::monitor
