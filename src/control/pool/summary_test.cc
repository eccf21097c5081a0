#include "control/pool/summary.h"

#include <gtest/gtest.h>

namespace tenure::control {
namespace {

TEST(Summary, KeepsApartTwoWorkersThatHaveOneSlotOnDifferentDevices) {
  cluster::Config config;
  config.hosts.emplace_back();
  PoolStatus pool;
  for (const char* name : {"old", "new", "new"}) {
    config.devices.emplace_back();
    WorkerStatus& worker = pool.devices.emplace_back().workers.emplace_back();
    worker.name = name;
    worker.record.owned = 5;
  }
  std::map<std::string, BlockCount> blocks;
  const Summary summary = summarize(config, pool);
  for (const WorkerSummary& worker : summary.hosts[0].workers) blocks[worker.name] = worker.blocks;
  EXPECT_EQ(blocks, (std::map<std::string, BlockCount>{{"new", 10}, {"old", 5}}));
}

}  // namespace
}  // namespace tenure::control
