// What a worker does in a full pool.
#include "user.h"

namespace tenure::sim {
namespace {

constexpr Duration kRetry = 4ms;
constexpr Duration kCacheStaysSmall = 1s;

}  // namespace

void User::hoard(BlockCount blocks, Greed greed, Time end) {
  if (world_.now() >= end) return;
  if (world_.now() < small_until_) return process.post(kRetry, [=, this] { hoard(blocks, greed, end); });
  const auto go_on = [=, this, since = world_.now()](Result<worker::Handle>& result) {
    if (result.ok()) acquired(result.value(), since, std::make_shared<Stamps>());
    process.post(result.ok() ? 0s : kRetry, [=, this, evicts = !result.ok() && greed == Greed::kEvicts] {
      if (evicts && !held_.empty()) release(ClaimRef(held_.front()));
      hoard(blocks, greed, end);
    });
  };
  core_.claim({blocks}, kPatient, answer<worker::Handle>("claim", kPatient, go_on));
}

void User::give_way() {
  core_.extents().on_release_request([this](const ReleaseRequest& request) {
    world_.scheduler.trace("{} is asked for {} blocks", process.name, request.amount);
    process.post(0s, [this, amount = request.amount] {
      if (is_cache) small_until_ = world_.now() + kCacheStaysSmall;
      for (BlockCount given = 0; given < amount && !held_.empty();) {
        given += held_.front()->wins.size();
        release(ClaimRef(held_.front()));
      }
    });
  });
}

void User::release_all() {
  while (!held_.empty()) release(ClaimRef(held_.back()));
}

}  // namespace tenure::sim
