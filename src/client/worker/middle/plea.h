// Something that calls want of their worker for a while, though they may end outside its lock.
#pragma once

#include <algorithm>
#include <memory>
#include <variant>

#include "core/base/units.h"

namespace tenure::worker {

class Plea {
 public:
  // It stands while the token lives, until then at most. Any thread may destroy the token.
  std::shared_ptr<void> make(Instant until) {
    std::shared_ptr<void> token = token_.lock();
    until_ = std::max(token ? until_ : Instant::min(), until);
    if (!token) token_ = token = std::make_shared<std::monostate>();
    return token;
  }
  bool stands(Instant now) const { return !token_.expired() && now < until_; }

 private:
  std::weak_ptr<void> token_;
  Instant until_;
};

}  // namespace tenure::worker
