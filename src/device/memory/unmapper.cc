#include "device/memory/unmapper.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "core/base/system.h"

namespace tenure::device {

bool start_unmapper() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return false;  // the sanitizers cannot follow such a process
#else
  // It shares this thread's thread-local storage too, so it makes only plain system calls.
  const auto outlive = [](void* server) {
    pollfd ended{.fd = 0, .events = POLLIN};
    if (syscall(SYS_dup3, *static_cast<int*>(server), 0, 0) < 0 || syscall(SYS_close_range, 1, ~0U, 0) < 0)
      return 1;
    syscall(SYS_setsid);  // so that a signal to the server's group misses it
    syscall(SYS_chdir, "/");
    syscall(SYS_prctl, PR_SET_NAME, "unmapper");
    return static_cast<int>(syscall(SYS_ppoll, &ended, 1, nullptr, nullptr, 0));
  };
  alignas(64) static std::array<std::byte, 64 << 10> stack;
  static int self = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0));
  const Fd closed_here(self);
  const SignalsHeldOff held_off;
  return self > 0 && clone(outlive, stack.data() + stack.size(), CLONE_VM, &self) > 0;
#endif
}

}  // namespace tenure::device
