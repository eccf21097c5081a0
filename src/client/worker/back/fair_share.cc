#include "client/worker/back/fair_share.h"

namespace tenure::worker {

void FairShare::follow(const Figures& fresh, Instant made_at) {
  figures_ = fresh;
  made_at_ = made_at;
  suspended_ = false;
  last_most_reserved_ = fresh.most_reserved;
  forget_accepts_before(made_at);
  placement_.follow(fresh);
}

void FairShare::accepted(BlockCount blocks) {
  forget_accepts_before(runtime_.now() - kFiguresLast);
  accepts_.emplace_back(runtime_.now(), blocks);
  accepted_ += blocks;
}

// The counts of offered blocks come from polls that are older than the figures.
void FairShare::forget_accepts_before(Instant figures_at) {
  for (; !accepts_.empty() && accepts_.front().first + kFiguresLast < figures_at; accepts_.pop_front())
    accepted_ -= accepts_.front().second;
}

std::optional<BlockCount> FairShare::limit() const {
  const uint32_t share = figures() ? figures_->shares[raw(router_.grant().slot)] : Figures::kNoShare;
  if (share == Figures::kNoShare) return std::nullopt;
  return accepted_ == 0 ? share : std::clamp<BlockCount>(held(), share, share + accepted_);
}

BlockCount FairShare::held_on(DeviceSet devices) const {
  BlockCount blocks = 0;
  for (const size_t device : members(router_.serving() & devices)) blocks += router_.held(device);
  return blocks;
}

BlockCount FairShare::held() const {
  return held_on(figures_ ? figures_->counted | figures_->marked : ~DeviceSet());
}

int64_t FairShare::bounded_allowance(BlockCount blocks) const {
  const std::optional<BlockCount> most = limit();
  const int64_t left = most ? static_cast<int64_t>(*most) - static_cast<int64_t>(held()) : kNoLimit;
  return placement_.allowance(left, blocks);
}

}  // namespace tenure::worker
