// While the interpreter exits, Python ends a daemon thread with pthread_exit wherever it next asks for the
// GIL. Any call into Python may do so, if only to collect garbage. Unwinding the binding's frames from there
// would touch Python's objects without the GIL, so such a thread sleeps instead until the process is gone.
#pragma once

#include <pthread.h>
#include <unistd.h>

#include "core/base/recycler.h"

// glibc exports these, but no longer declares them.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void _pthread_cleanup_push(_pthread_cleanup_buffer* buffer, void (*handler)(void*),
                                      void* argument);
extern "C" void _pthread_cleanup_pop(_pthread_cleanup_buffer* buffer, int execute);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace tenure::python {

// Each way from Python into the binding holds one. A thread's guards share one handler, since among greenlets
// they do not end in order.
class ExitGuard {
 public:
  ExitGuard() {
    if (held_++ > 0) return;
    handler_ = new Handler;
    _pthread_cleanup_push(&handler_->buffer, sleep_for_good, nullptr);
  }
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard() {
    if (--held_ > 0) return;
    _pthread_cleanup_pop(&handler_->buffer, 0);
    delete handler_;
  }

 private:
  struct Handler : Recycled {
    _pthread_cleanup_buffer buffer;
  };

  static void sleep_for_good(void* /*nothing*/) {
    while (true) pause();
  }

  // A handler on the stack runs when unwinding gets to its frame. One that is elsewhere runs before any
  // frame.
  static inline thread_local Handler* handler_ = nullptr;
  static inline thread_local unsigned held_ = 0;
};

}  // namespace tenure::python
