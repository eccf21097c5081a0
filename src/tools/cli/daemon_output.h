// A daemon's output, whose reader may stall or end.
#pragma once

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "core/base/system.h"

namespace tenure::cli {

// From now on a thread writes the messages, and the oldest are dropped if it falls behind. Only the exit
// waits for it. Call this before any other thread begins, and do not fork afterwards.
inline void log_without_waiting() {
  const SignalsHeldOff held_off;  // for that thread, which SIGPIPE then cannot reach either
  spdlog::init_thread_pool(1024, 1);
  spdlog::set_default_logger(
      spdlog::create_async_nb<spdlog::sinks::stdout_color_sink_mt>("daemon")->clone(""));
}

}  // namespace tenure::cli
