#include "client/agent_link/life_lock.h"

#include <fcntl.h>
#include <pthread.h>

#include <set>

namespace tenure::agent {
namespace {

struct LockedFiles {
  std::mutex mutex;
  std::set<Fd*> files;
};

// Never destroyed, since a worker may be closed during exit.
LockedFiles& all() {
  static LockedFiles& files = *new LockedFiles;
  return files;
}

void close_in_child() {
  for (Fd* file : all().files) *file = Fd();
  all().mutex.unlock();
}

[[maybe_unused]] const int kClosingInChildren =
    pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); }, close_in_child);

}  // namespace

LifeLock::LifeLock() {
  const auto held = hold_off_forks();
  all().files.insert(&file_);
}

LifeLock::~LifeLock() {
  const auto held = hold_off_forks();
  all().files.erase(&file_);
  file_ = Fd();
}

std::unique_lock<std::mutex> LifeLock::hold_off_forks() { return std::unique_lock(all().mutex); }

bool LifeLock::take(Fd file) {
  file_ = std::move(file);
  struct flock whole {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  return fcntl(file_.get(), F_OFD_SETLK, &whole) == 0;
}

}  // namespace tenure::agent
