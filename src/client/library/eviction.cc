#include "client/library/eviction.h"

namespace tenure::library {

void Eviction::end_victims(BlockCount blocks, BlockCount before, BlockCount own) {
  for (BlockCount given = 0; given < blocks && victims_.may_go_on();) {
    if (given >= own && engine_.evicted() - before >= blocks) break;
    Victim victim = evict_();
    Claim& claim = victim.borrowed_ != nullptr ? *victim.borrowed_ : victim.owned_;
    worker::Holding* const holding = claim.holding_;
    if (holding != nullptr && Engine::of(*holding) != &engine_)
      throw std::invalid_argument("evict gave a claim of another worker");
    given += victims_.count(holding);
    if (holding == nullptr) break;
    if (victim.borrowed_ == nullptr) claim.holding_ = nullptr;
    engine_.drop({holding, victim.borrowed_ != nullptr, true});
    if (given < blocks && deadline_ != Instant::max() && Instant::clock::now() >= deadline_) break;
  }
}

}  // namespace tenure::library
