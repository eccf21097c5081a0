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
