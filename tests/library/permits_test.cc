#include <gtest/gtest.h>

#include "testing.h"

namespace tenure {
namespace {

TEST(Library, ADroppedClaimsPermitFailsInASibling) {
  Worker owner = join();
  Worker sibling = join();
  const std::byte byte{7};
  const std::span data(&byte, 1);
  for (int round = 0; round < 50; ++round) {
    Claim claim = owner.claim({1});
    const Permit permit = claim.permit(0);
    if (round % 3 == 0) claim = owner.join(std::array{&claim});
    sibling.store(permit, 0, data);
    claim = {};
    const std::array runs{PermitRun{permit, 0, 1}};
    EXPECT_THROW(round % 2 == 0 ? sibling.store(permit, 0, data) : sibling.store(runs, std::array{data}),
                 NotOwner);
  }
}

}  // namespace
}  // namespace tenure
