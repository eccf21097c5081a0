#include "core/base/unforked_fd.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <set>

namespace tenure {
namespace {

struct KeptFiles {
  std::mutex mutex;
  std::set<Fd*> files;
  std::set<const int*> numbers;
};

// Never destroyed, since a worker may be closed during exit.
KeptFiles& all() {
  static KeptFiles& files = *new KeptFiles;
  return files;
}

void close_in_child() {
  for (Fd* file : all().files) *file = Fd();
  if (!all().numbers.empty()) {
    const Fd useless(open("/", O_PATH | O_CLOEXEC));
    for (const int* number : all().numbers) dup3(useless.get(), *number, O_CLOEXEC);
    all().numbers.clear();  // the child may close them, and use the numbers for its own files
  }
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

Unforked::Unforked(const Fd& fd) : number_(fd.get()) {
  const auto held = UnforkedFd::hold_off_forks();
  all().numbers.insert(&number_);
}

Unforked::~Unforked() {
  const auto held = UnforkedFd::hold_off_forks();
  all().numbers.erase(&number_);
}

std::unique_lock<std::mutex> UnforkedFd::hold_off_forks() { return std::unique_lock(all().mutex); }

}  // namespace tenure
