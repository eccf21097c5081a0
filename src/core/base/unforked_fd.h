// A descriptor that forked children close, so that its end shows that this process has died or run exec.
#pragma once

#include <mutex>

#include "core/base/system.h"

namespace tenure {

class UnforkedFd {
 public:
  UnforkedFd();
  UnforkedFd(const UnforkedFd&) = delete;
  UnforkedFd& operator=(const UnforkedFd&) = delete;
  ~UnforkedFd();

  // Hold this from before the descriptor is opened until it is kept, or a child could have a copy.
  // No UnforkedFd may be made or destroyed meanwhile.
  static std::unique_lock<std::mutex> hold_off_forks();
  void keep(Fd fd) { fd_ = std::move(fd); }
  const Fd& fd() const { return fd_; }

 private:
  Fd fd_;
};

// The same for a descriptor that something else owns, and that must outlive this. In a child, its number then
// stands for a file of no use.
class Unforked {
 public:
  explicit Unforked(const Fd& fd);
  Unforked(const Unforked&) = delete;
  Unforked& operator=(const Unforked&) = delete;
  ~Unforked();

 private:
  const int number_;
};

}  // namespace tenure
