#include "core/base/unforked_fd.h"

#include <pthread.h>

#include <set>

namespace tenure {
namespace {

struct KeptFiles {
  std::mutex mutex;
  std::set<Fd*> files;
};

// Never destroyed, since a worker may be closed during exit.
KeptFiles& all() {
  static KeptFiles& files = *new KeptFiles;
  return files;
}

void close_in_child() {
  for (Fd* file : all().files) *file = Fd();
  all().mutex.unlock();
}

[[maybe_unused]] const int kClosingInChildren =
    pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); }, close_in_child);

}  // namespace

UnforkedFd::UnforkedFd() {
  const auto held = hold_off_forks();
  all().files.insert(&fd_);
}

UnforkedFd::~UnforkedFd() {
  const auto held = hold_off_forks();
  all().files.erase(&fd_);
  fd_ = Fd();
}

std::unique_lock<std::mutex> UnforkedFd::hold_off_forks() { return std::unique_lock(all().mutex); }

}  // namespace tenure
