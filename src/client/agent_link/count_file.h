// A copy of the counts that a worker adds to its host's totals. The agent has the file too, and reads it once
// the worker is gone, so a kill loses none. See docs/formats/agent.md.
#pragma once

#include <atomic>
#include <nlohmann/json_fwd.hpp>

#include "core/base/mutex.h"
#include "core/base/system.h"

namespace tenure::agent {

// Any thread may use it. A count that finds no file or no room is not copied, and fails no call.
class CountFile {
 public:
  using Count = std::atomic<uint64_t>;

  CountFile();

  const Fd& fd() const { return file_; }
  // It searches, so keep the result, which lasts as long as this does.
  Count& named(std::string_view name);
  Count& busy_refusals(size_t device);

 private:
  Fd file_;
  Mutex mutex_;
  Mapping entries_ ABSL_GUARDED_BY(mutex_);
  Count uncopied_;
};

// In the form of an answer on "metrics". The file may hold anything.
nlohmann::json read_counts(const Fd& file);

}  // namespace tenure::agent
