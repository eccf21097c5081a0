// Makes the log durable on a thread of its own, so that neither requests nor appends wait for the disk.
#pragma once

#include <atomic>
#include <thread>

#include "core/base/mutex.h"
#include "device/log/file.h"

namespace tenure::log {

class Syncer {
 public:
  // `file` and `failing` must outlive it. It keeps `failing` set while syncs fail or hang.
  Syncer(const File& file, const Tip& found, std::atomic<bool>& failing);

  // Tells it of the newest tip. It syncs that once the log has run on for long enough.
  void committed(const Tip& tip);
  // What is known to be on the disk.
  Reach synced() const;
  // Syncs all that is committed, on the caller's thread. Throws std::system_error if the disk fails.
  void sync();

 private:
  bool is_due() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool await_due(const std::stop_token& stop);
  void run(const std::stop_token& stop);

  const File& file_;
  std::atomic<bool>& failing_;
  mutable Mutex mutex_;
  std::condition_variable due_;
  Reach committed_ ABSL_GUARDED_BY(mutex_);
  Reach synced_ ABSL_GUARDED_BY(mutex_);
  Instant due_since_ ABSL_GUARDED_BY(mutex_) = Instant::max();
  std::atomic<bool> name_synced_ = false;
  std::jthread thread_;
};

}  // namespace tenure::log
