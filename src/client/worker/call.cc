#include "client/worker/call.h"

#include <fmt/core.h>

namespace tenure::worker {

Error fenced(FenceCause cause) {
  return {Failure::kFenced, fmt::format("fenced, because {}: earlier claims are lost", explain(cause)),
          std::string(name_of(cause))};
}

Error not_held() { return {Failure::kNotOwner, "those blocks were released or given away"}; }
Error worker_closed() { return unavailable("the worker is closed"); }
Error interrupted() { return unavailable("interrupted"); }
Error out_of_memory() {
  return unavailable("this process cannot map memory for that call; free some, or raise its limit");
}
Error timed_out(Status obstacle) { return unavailable(fmt::format("timed out: {}", explain(obstacle))); }

void check_blocks(BlockCount blocks, std::string_view what) {
  if (blocks >= 1 && blocks <= kMaxClaimBlocks) return;
  throw std::invalid_argument(
      fmt::format("a {} is of 1 to {} blocks, not {}", what, kMaxClaimBlocks, blocks));
}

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

}  // namespace tenure::worker
