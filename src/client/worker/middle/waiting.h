// Orders that wait for room. However many they are, few try at a time, and those that a share stops send no
// request.
#pragma once

#include <map>

#include "client/worker/middle/order.h"

namespace tenure::worker {

class Waiting {
 public:
  using Retry = std::function<void(const std::shared_ptr<OpenOrder>&)>;

  Waiting(Runtime& runtime, Retry retry) : runtime_(runtime), retry_(std::move(retry)) {}

  void add(std::shared_ptr<OpenOrder> open);
  // The oldest tries, and the smallest of each kind, which neither a large order nor a run that has no place
  // must hold up.
  void retry_some();
  // One was granted, so two more try, and for each of those two more.
  void pass_on();

 private:
  void retry_later();

  Runtime& runtime_;
  const Retry retry_;
  std::multimap<Instant, std::shared_ptr<OpenOrder>> orders_;  // by when they began
  Duration pause_{};
  std::optional<Runtime::Timer> next_retry_;
};

}  // namespace tenure::worker
