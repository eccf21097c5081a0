#include "core/runtime/errors.h"

#include <fmt/core.h>

#include "core/protocol/wire.h"

namespace tenure {

Error refused(Failure failure, BlockCount blocks, std::string_view why) {
  const auto error = [&](const char* reason, std::string_view usual) {
    return Error(
        failure,
        fmt::format("claim of {} blocks refused ({}): {}", blocks, reason, why.empty() ? usual : why),
        reason);
  };
  if (failure == Failure::kQuota) return error("quota", explain(Status::kQuota));
  if (failure == Failure::kFull) {
    return error("full",
                 "no device has that many free, unless it drains or is silent; release some, or try later");
  }
  return error("fragmented",
               "that many are free, but not in one run or not on one device; claim scattered or fewer "
               "blocks, or try again shortly");
}

Error unavailable(std::string_view why) { return {Failure::kUnavailable, std::string(why)}; }

Duration checked_timeout(Duration timeout) {
  if (timeout < 0s) throw std::invalid_argument("a timeout cannot be negative");
  // So that adding it to the clock cannot overflow.
  return std::min<Duration>(timeout, std::chrono::years(10));
}

}  // namespace tenure
