// How many attempts a worker has under way on one device, and the orders that wait for a turn there.
//
// On a congested link more attempts only make each slower, until their candidates are stale and their callers
// have gone. An order that waits here costs the network nothing, and leaves nothing behind if it times out.
#pragma once

#include <map>

#include "client/worker/middle/order.h"

namespace tenure::worker {

class Window {
 public:
  // Whether an attempt may begin. If not, the order waits here. Refills are few, and never wait.
  bool admits(const std::shared_ptr<OpenOrder>& open, Instant now) {
    if (under_way_ == 0 && !has_line()) {
      size_ = kLeast;
      calm_until_ = now + kQuick;
    }
    if (has_room() || (now < calm_until_ && !has_line()) || open->order.customer == Customer::kStock) {
      ++under_way_;
      return true;
    }
    while (has_line() && line_.begin()->second->answered()) line_.erase(line_.begin());
    line_.emplace(std::pair(open->order.began, open->serial), open);
    return false;
  }

  // While orders wait, each round of attempts doubles the window, or halves it if they are slow.
  void end(Instant began, Instant now) {
    --under_way_;
    if (now < began + kQuick) calm_until_ = now + kQuick;
    if (has_line()) size_ = std::max(size_ + (now < began + kSlow ? 1 : -0.5), kLeast);
  }

  bool has_line() const { return !line_.empty(); }
  // The order whose turn it is, if any. Once the oldest has waited half its time the newest goes first, or
  // each would get its turn just before its deadline.
  std::shared_ptr<OpenOrder> next(Instant now) {
    if (!has_line() || !has_room()) return nullptr;
    const OpenOrder& oldest = *line_.begin()->second;
    const bool in_time = oldest.answered() || now - oldest.order.began < oldest.order.deadline - now;
    return line_.extract(in_time ? line_.begin() : std::prev(line_.end())).mapped();
  }

 private:
  static constexpr Duration kQuick = 100ms;  // nothing waits while attempts take less
  static constexpr Duration kSlow = 500ms;
  static constexpr double kLeast = 8;

  bool has_room() const { return under_way_ < size_; }

  uint32_t under_way_ = 0;
  double size_ = kLeast;
  Instant calm_until_;
  std::map<std::pair<Instant, uint64_t>, std::shared_ptr<OpenOrder>> line_;
};

}  // namespace tenure::worker
