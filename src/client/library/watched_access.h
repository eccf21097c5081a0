// The cache's way to a Worker's accesses by runs of permits. Its buffer may have a watcher.
//
// The device alone judges these permits, since the cache's index tells of a block's end before its release.
#pragma once

#include "client/worker/middle/buffer.h"
#include "tenure/tenure.h"

namespace tenure::library {

struct WatchedAccess {
  void run(Timeout timeout) &&;
  // Returns what stops it.
  std::function<void()> start(Callback<> done, Timeout timeout) &&;

  Worker& worker;
  std::span<const PermitRun> runs;
  worker::Buffer buffer;
};

}  // namespace tenure::library
