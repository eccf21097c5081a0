#include "worker/gauge.h"

#include <utility>

namespace tenure::worker {
namespace {

constexpr double kLeanShare = 0.02;
constexpr double kScarceShare = 0.003;
// Claims hide releases, and even busy rivals leave short gaps.
constexpr uint64_t kCalmLooks = 4;
// A claim that has given way on one device takes a look this old at another as good enough.
constexpr Duration kRecent = 5ms;

}  // namespace

Gauge::Look Gauge::begin_look(Instant now) {
  next_.sent = now;
  return std::exchange(next_, {});
}

void Gauge::end_look(const Look& look, BlockCount free) {
  const bool unexplained = !look.resent && (free + look.claimed < free_ || free > free_ + look.released);
  if (unexplained) rivalry_ = looked_;
  calm_looks_ = unexplained ? 0 : calm_looks_ + 1;
  looked_ = look.sent;
  free_ = free;
}

bool Gauge::lean() const { return free_share() < kLeanShare; }
bool Gauge::scarce() const { return free_share() < kScarceShare; }

bool Gauge::wary() const { return scarce() && calm_looks_ < kCalmLooks; }

bool Gauge::lacks(const Need& need, BlockCount ahead) const {
  return looked_ >= need.since && free_ < ahead + need.blocks;
}

// A change from before the claim will not do: it may be the very release that made room for it.
bool Gauge::gives_way(const Need& need) const {
  return scarce() && (rivalry_ >= need.since || (need.gave_way && looked_ >= need.since - kRecent));
}

}  // namespace tenure::worker
