#include "client/library/eviction.h"

namespace tenure::library {
namespace {

// Fenced and released ones cost nothing. This only stops an `evict` that never gives any other.
constexpr unsigned kMostDeadVictims = 1 << 22;
constexpr BlockCount kSpareBlocks = 64;

}  // namespace

BlockCount Eviction::end_victims(BlockCount blocks) {
  BlockCount given = 0;
  while (given < blocks && !exhausted_) {
    Victim victim = evict_();
    Claim& claim = victim.borrowed_ != nullptr ? *victim.borrowed_ : victim.owned_;
    worker::Holding* const holding = claim.holding_;
    exhausted_ = holding == nullptr;
    if (exhausted_) break;
    if (Engine::of(*holding) != &engine_) throw std::invalid_argument("evict gave a claim of another worker");

    if (holding->let_go || holding->tenancy->session.lost()) {
      exhausted_ = ++dead_victims_ == kMostDeadVictims;
    } else if (claim.late()) {
      exhausted_ = --late_victims_left_ == 0;
    } else {
      given += holding->entries.size();
    }
    if (victim.borrowed_ == nullptr) claim.holding_ = nullptr;
    engine_.drop({holding, victim.borrowed_ != nullptr, true});
  }
  return given;
}

bool Eviction::make_room(std::span<const ClaimRequest> requests) {
  BlockCount blocks = 0;
  const auto ask = [&] {
    return engine_.with_core([&](worker::WorkerCore& core) {
      // No victim ends for a claim that could not have room anyway, but the worker still pays what it owes.
      const BlockCount reach = core.reach();
      blocks = 0;
      for (const ClaimRequest& request : requests) {
        if (blocks + request.blocks <= reach) blocks += request.blocks;
      }
      return core.lack(blocks, requests.size() == 1 && requests[0].contiguous);
    });
  };
  std::optional<BlockCount> lack = ask();
  // A victim that is still being written gives its blocks only later, so the lack alone might never end.
  const BlockCount most = lack.value_or(0) + blocks + kSpareBlocks;
  for (BlockCount given = 0; lack.value_or(0) > 0 && given < most && !exhausted_; lack = ask()) {
    given += end_victims(*lack);
  }
  return lack && blocks > 0 && !exhausted_;
}

}  // namespace tenure::library
