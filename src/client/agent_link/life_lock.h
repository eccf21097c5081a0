// The lock by which the agent knows that a worker lives.
//
// It belongs to the open file and not to the process, since a process loses its POSIX locks as soon as any of
// its code reads the file and closes it. A forked child would share it, and so closes its copy.
#pragma once

#include "core/base/unforked_fd.h"

namespace tenure::agent {

class LifeLock {
 public:
  // Drops any earlier lock. False, with errno, if it cannot be had.
  // REQUIRES: forks have been held off since before the file was received.
  bool take(Fd file);

 private:
  UnforkedFd file_;
};

// Whether anybody has a lock on that file, in whatever PID namespace. REQUIRES: it was opened apart from
// theirs.
bool has_life_lock(const Fd& file);
bool is_unlinked(const Fd& file);

}  // namespace tenure::agent
