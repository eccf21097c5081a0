// A chore that a loop does at intervals.
#pragma once

#include "core/runtime/task.h"

namespace tenure {

// Calls `chore` after each `interval`, for as long as the task is kept. An exception from it ends the
// process.
inline Task<> every(Runtime& runtime, Duration interval, std::function<void()> chore) {
  const auto run = [](Runtime& on, Duration pause, std::function<void()> step) -> Task<> {
    for (;;) {
      co_await sleep(on, pause);
      step();
    }
  };
  return run(runtime, interval, std::move(chore)).in_background();
}

}  // namespace tenure
