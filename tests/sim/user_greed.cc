// What a worker does in a full pool.
#include "user.h"

namespace tenure::sim {
namespace {

constexpr Duration kRetry = 4ms;
constexpr Duration kCacheStaysSmall = 1s;

}  // namespace

void User::hoard(const Habit& habit) {
  if (world_.now() >= habit.end) return;
  if (world_.now() < small_until_ || blocks_held() >= habit.enough) {
    return process.post(std::max(kRetry, habit.pace), [=, this] { hoard(habit); });
  }
  const bool takes = habit.greed == Greed::kTakes;
  if (takes && !reserve_) open_reserve(0s);
  const auto go_on = [=, this](bool granted) {
    const bool replaces = takes || habit.greed == Greed::kReplaces;
    process.post(std::max(habit.pace, granted && !replaces ? 0s : kRetry), [=, this] {
      if (!granted && habit.greed == Greed::kEvicts && !held_.empty()) {
        ++tally_.evictions;
        release(ClaimRef(held_.front()));
      }
      hoard(habit);
    });
  };
  claim({.request = {habit.blocks, false, habit.greed == Greed::kWaits},
         .timeout = habit.greed == Greed::kWaits ? habit.end - world_.now() : kPatient,
         .takes = takes,
         .evicts = takes || habit.greed == Greed::kReplaces,
         .then = go_on});
}

BlockCount User::blocks_held() const {
  BlockCount blocks = 0;
  for (const ClaimRef& claim : held_) blocks += std::ranges::count(claim->let_go, false);
  return blocks;
}

void User::give_way() {
  gives_way_ = true;
  core_.extents().on_release_request([this](const ReleaseRequest& request) {
    world_.scheduler.trace("{} is asked for {} blocks", process.name, request.amount);
    process.post(0s, [this, request] {
      if (is_cache) small_until_ = world_.now() + kCacheStaysSmall;
      const BlockCount of_its_own_accord = tally_.let_go;
      for (const ClaimRef& claim : std::vector(held_)) {
        const bool named = std::ranges::count(request.claims, claim->handle->id) > 0;
        if (request.claims.empty() ? tally_.let_go - of_its_own_accord < request.amount : named)
          release(claim);
      }
      tally_.let_go = of_its_own_accord;
    });
  });
}

void User::release_one() {
  if (!held_.empty()) release(ClaimRef(held_.front()));
}

void User::close_reserve() {
  if (!reserve_) return;
  core().refill().close(*reserve_, kPatient, answer("close", kPatient, [](Result<>&) {}));
  reserve_.reset();
}

void User::release_all() {
  while (!held_.empty()) release(ClaimRef(held_.back()));
}

}  // namespace tenure::sim
