#include "client/agent_link/life_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace tenure::agent {

bool LifeLock::take(Fd file) {
  file_.keep(std::move(file));
  struct flock whole {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  return fcntl(file_.fd().get(), F_OFD_SETLK, &whole) == 0;
}

bool has_life_lock(const Fd& file) {
  struct flock probe {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  checked(fcntl(file.get(), F_OFD_GETLK, &probe), "cannot test a worker's lock");
  return probe.l_type != F_UNLCK;
}

bool is_unlinked(const Fd& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace tenure::agent
