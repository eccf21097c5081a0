// The lock by which the agent knows that a worker lives.
//
// It belongs to the open file and not to the process, since a process loses its POSIX locks as soon as any of
// its code reads the file and closes it. A forked child would share it, and so closes its copy.
#pragma once

#include <mutex>

#include "core/base/system.h"

namespace tenure::agent {

class LifeLock {
 public:
  LifeLock();
  LifeLock(const LifeLock&) = delete;
  LifeLock& operator=(const LifeLock&) = delete;
  ~LifeLock();

  // Hold this from before the file is received until it is taken, or a child could keep a copy.
  static std::unique_lock<std::mutex> hold_off_forks();
  // Drops any earlier lock. False, with errno, if it cannot be had.
  bool take(Fd file);

 private:
  Fd file_;
};

}  // namespace tenure::agent
