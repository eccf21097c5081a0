// How many accesses each removed device had rejected. It cannot be asked any more, so a file has that.
#pragma once

#include "core/net/loop.h"
#include "daemons/monitor/history.h"

namespace tenure::monitor {

class RemovedDevices {
 public:
  // `folder` is the manager's own.
  RemovedDevices(net::Loop& loop, const std::filesystem::path& folder);

  // Gives the history the counts that it lacks, and saves its new ones.
  void exchange(History& history);

 private:
  net::Loop& loop_;
  const std::filesystem::path file_;
  std::map<size_t, uint64_t> rejections_;  // by device
  Task<bool> saving_;
};

}  // namespace tenure::monitor
