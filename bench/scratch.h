// A run's folder, and the cluster that it may hold. Both go when the run ends, even if it is killed.
#pragma once

#include "core/base/system.h"
#include "core/config/process.h"

namespace tenure::bench {

class Scratch {
 public:
  // With `keep`, the folder is that one, which must be new, and only the cluster's memory goes.
  explicit Scratch(const std::filesystem::path& keep);
  ~Scratch();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  Fd lifeline_;
  std::optional<cluster::Child> janitor_;
};

// What `tenure-bench --janitor` does: waits until `lifeline` closes, and then cleans up.
void run_janitor(int lifeline, const std::filesystem::path& folder, bool keep);

}  // namespace tenure::bench
