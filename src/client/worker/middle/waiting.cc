#include "client/worker/middle/waiting.h"

#include <algorithm>

namespace tenure::worker {
namespace {

// With no manager, only a try can show that there is room. The pause between tries doubles, between these.
constexpr Duration kShortestPause = 1ms;
constexpr Duration kLongestPause = 32ms;

}  // namespace

void Waiting::add(std::shared_ptr<OpenOrder> open) {
  const Instant began = open->order.began;
  orders_.emplace(began, std::move(open));
  if (!next_retry_) retry_later();
}

void Waiting::retry_later() {
  pause_ = std::clamp(2 * pause_, kShortestPause, kLongestPause);
  const Duration chance(runtime_.random() % pause_.count());
  next_retry_ = runtime_.after(pause_ / 2 + chance, [this] { retry_some(); });
}

void Waiting::retry_some() {
  next_retry_.reset();
  std::erase_if(orders_, [](const auto& each) { return each.second->answered(); });
  if (orders_.empty()) {
    pause_ = {};
    return;
  }
  retry_later();
  std::vector<std::shared_ptr<OpenOrder>> trying{orders_.extract(orders_.begin()).mapped()};
  for (const bool contiguous : {false, true}) {
    const auto size = [contiguous](const OpenOrder& each) {
      return each.order.contiguous == contiguous ? each.order.blocks : kMaxClaimBlocks + 1;
    };
    const auto smallest =
        std::ranges::min_element(orders_, {}, [&](auto& each) { return size(*each.second); });
    if (smallest != orders_.end() && size(*smallest->second) < size(*trying.front())) {
      trying.push_back(orders_.extract(smallest).mapped());
    }
  }
  for (const std::shared_ptr<OpenOrder>& open : trying) retry_(open);
}

void Waiting::pass_on() {
  pause_ = {};
  for (int more = 2; more > 0 && !orders_.empty(); --more) retry_(orders_.extract(orders_.begin()).mapped());
}

}  // namespace tenure::worker
