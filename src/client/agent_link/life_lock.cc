#include "client/agent_link/life_lock.h"

#include <fcntl.h>

namespace tenure::agent {

bool LifeLock::take(Fd file) {
  file_.keep(std::move(file));
  struct flock whole {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  return fcntl(file_.fd().get(), F_OFD_SETLK, &whole) == 0;
}

}  // namespace tenure::agent
