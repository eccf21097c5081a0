#include "control/pool/allotments.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tenure::control {
namespace {

struct Case {
  explicit Case(bool keeping) : stakes(*rc::gen::inRange<size_t>(1, 5)) {
    const auto up_to = [](BlockCount most) {
      return *rc::gen::resize(100, rc::gen::inRange<BlockCount>(0, most + 1));
    };
    for (Stake& stake : stakes) {
      stake = {.part = up_to(10), .held = up_to(1) * up_to(20), .free = up_to(20)};
      if (keeping) stake.kept = up_to(stake.part);
      quota += stake.part;
      held += stake.held;
    }
  }

  std::vector<Stake> stakes;
  BlockCount quota = 0;
  BlockCount held = 0;
};

RC_GTEST_PROP(Allotments, LetNoGrantPassTheQuota, ()) {
  const Case given(true);
  const std::vector<BlockCount> allotments = allotments_within(given.quota, given.stakes);
  for (size_t granting = 0; granting < allotments.size(); ++granting) {
    RC_ASSERT(allotments[granting] <= given.stakes[granting].part);
    BlockCount most = allotments[granting];
    for (size_t other = 0; other < allotments.size(); ++other) {
      const Stake& stake = given.stakes[other];
      if (other != granting) most += std::max({allotments[other], stake.held, stake.kept});
    }
    RC_ASSERT(allotments[granting] == 0 || most <= given.quota);
  }
}

RC_GTEST_PROP(Allotments, AdmitTheLargestClaimThatFitsAPartAndTheQuota, ()) {
  const Case given(false);
  const std::vector<BlockCount> allotments = allotments_within(given.quota, given.stakes);
  const auto less = [](BlockCount from, BlockCount amount) { return from - std::min(from, amount); };
  BlockCount fits = 0;
  BlockCount admitted = 0;
  for (size_t device = 0; device < allotments.size(); ++device) {
    const Stake& stake = given.stakes[device];
    fits =
        std::max(fits, std::min({stake.free, less(stake.part, stake.held), less(given.quota, given.held)}));
    admitted = std::max(admitted, std::min(stake.free, less(allotments[device], stake.held)));
  }
  RC_ASSERT(admitted == fits);
}

// Or managers would run rounds for ever.
RC_GTEST_PROP(Allotments, ComeOutAsPlannedWhateverWasKeptOfThePlan, ()) {
  Case given(true);
  std::vector<Stake> bare = given.stakes;
  for (Stake& stake : bare) stake.kept = 0;
  const std::vector<BlockCount> planned = allotments_within(given.quota, bare);
  for (size_t device = 0; device < planned.size(); ++device) {
    given.stakes[device].kept = std::min(given.stakes[device].kept, planned[device]);
  }
  RC_ASSERT(allotments_within(given.quota, given.stakes) == planned);
}

}  // namespace
}  // namespace tenure::control
