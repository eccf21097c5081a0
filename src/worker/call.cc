#include "worker/call.h"

#include <fmt/core.h>

namespace tenure::worker {

Error refused(Failure failure, BlockCount blocks) {
  const auto error = [&](const char* reason, std::string_view why) {
    return Error(failure, fmt::format("claim of {} blocks refused ({}): {}", blocks, reason, why), reason);
  };
  if (failure == Failure::kQuota) return error("quota", explain(Status::kQuota));
  if (failure == Failure::kFull) {
    return error("full", "no device has that many free; release some, or try later");
  }
  return error("fragmented", "no free run is that long; claim scattered blocks, or try again shortly");
}

Error fenced(FenceCause cause) {
  return {Failure::kFenced, fmt::format("fenced, because {}: earlier claims are lost", explain(cause)),
          std::string(name_of(cause))};
}

Error unavailable(std::string_view why) { return {Failure::kUnavailable, std::string(why)}; }

Error not_held() { return {Failure::kNotOwner, "those blocks were released or given away"}; }
Error worker_closed() { return unavailable("the worker is closed"); }
Error interrupted() { return unavailable("interrupted"); }

Error error_for(Status status, FenceCause cause) {
  switch (status) {
    case Status::kFenced:
      return fenced(cause);
    case Status::kWrongDevice:
      return fenced(FenceCause::kDeviceLost);
    case Status::kNotOwner:
    case Status::kMismatch:
    case Status::kDenied:
      return {Failure::kNotOwner, std::string(explain(Status::kNotOwner))};
    default:
      return unavailable(explain(status));
  }
}

Duration checked_timeout(Duration timeout) {
  if (timeout < 0s) throw std::invalid_argument("a timeout cannot be negative");
  // So that adding it to the clock cannot overflow.
  return std::min<Duration>(timeout, std::chrono::years(10));
}

}  // namespace tenure::worker
