#include "core/protocol/batches.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

TEST(BatchesOf, CoversAListInOrderWithTheFewestRequests) {
  for (const size_t count : {0U, 1U, kMaxBatch, kMaxBatch + 1, 2 * kMaxBatch}) {
    std::vector<int> list(count);
    const auto batches = batches_of(std::span(list));
    EXPECT_EQ(batches.size(), (count + kMaxBatch - 1) / kMaxBatch);
    size_t covered = 0;
    for (const auto& batch : batches) {
      EXPECT_EQ(batch.first, covered);
      EXPECT_EQ(batch.items.data(), &list[covered]);
      EXPECT_LE(batch.items.size(), kMaxBatch);
      covered += batch.items.size();
    }
    EXPECT_EQ(covered, count);
  }
}

}  // namespace
}  // namespace tenure
