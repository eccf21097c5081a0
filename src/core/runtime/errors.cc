#include "core/runtime/errors.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "core/protocol/wire.h"

namespace tenure {
namespace {

// A connection takes up to two descriptors, as a pipe does. Thousands of calls may time out together, so one
// look serves for a while.
bool is_out_of_descriptors() {
  constinit thread_local Instant good_until = Instant::min();
  if (Instant::clock::now() < good_until) return false;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return errno == EMFILE || errno == ENFILE;
  for (const int end : ends) close(end);
  good_until = Instant::clock::now() + 1ms;
  return false;
}

}  // namespace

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

// A connection that this process could not open looks like a device that does not answer.
Error unavailable(std::string_view why) {
  std::string text(why);
  const std::string_view silent = explain(Status::kBroken);
  if (const size_t at = text.find(silent); at != std::string::npos && is_out_of_descriptors()) {
    text.replace(at, silent.size(),
                 "this process has no file descriptor left to reach the device with; close some, or raise "
                 "its limit on open files");
  }
  return {Failure::kUnavailable, text};
}

Duration checked_timeout(Duration timeout) {
  if (timeout < 0s) throw std::invalid_argument("a timeout cannot be negative");
  // So that adding it to the clock cannot overflow.
  return std::min<Duration>(timeout, std::chrono::years(10));
}

}  // namespace tenure
