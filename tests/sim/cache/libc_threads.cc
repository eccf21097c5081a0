// A guest's threads, locks and futexes.
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>

#include "libc.h"

namespace guest = tenure::sim::guest;
using tenure::sim::Time;

namespace {

int wait_for_signal(pthread_cond_t* signal, pthread_mutex_t* mutex, Time until) {
  pthread_mutex_unlock(mutex);
  const bool woken = guest::wait_on(signal, until);
  pthread_mutex_lock(mutex);
  return woken ? 0 : ETIMEDOUT;
}

int futex(const std::atomic<uint32_t>* word, int operation, uint32_t value, const timespec* limit) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) return guest::wake(word, static_cast<int>(value));
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) std::abort();
  const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  const Time until = command == FUTEX_WAIT ? guest::after(limit) : guest::when_clock_shows(clock, limit);
  const bool waits = word->load(std::memory_order_relaxed) == value;
  if (waits && guest::wait_on(word, until)) return 0;
  errno = waits ? ETIMEDOUT : EAGAIN;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int pthread_create(pthread_t* id, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) noexcept {
  if (!guest::is_inside()) return REAL(pthread_create)(id, attributes, body, argument);
  return guest::start_thread(REAL(pthread_create), id, attributes, body, argument);
}

int pthread_join(pthread_t id, void** result) {
  if (guest::is_inside()) guest::await_end(id);
  return REAL(pthread_join)(id, result);
}

int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  if (!guest::is_inside()) return REAL(pthread_mutex_lock)(mutex);
  guest::pass_point();
  while (pthread_mutex_trylock(mutex) != 0) guest::wait_on(mutex);
  return 0;
}

int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  if (guest::is_inside()) guest::wake(mutex);
  return REAL(pthread_mutex_unlock)(mutex);
}

int pthread_cond_wait(pthread_cond_t* signal, pthread_mutex_t* mutex) {
  if (!guest::is_inside()) return REAL(pthread_cond_wait)(signal, mutex);
  return wait_for_signal(signal, mutex, Time::max());
}

int pthread_cond_timedwait(pthread_cond_t* signal, pthread_mutex_t* mutex, const timespec* until) {
  if (!guest::is_inside()) return REAL(pthread_cond_timedwait)(signal, mutex, until);
  return wait_for_signal(signal, mutex, guest::when_clock_shows(CLOCK_REALTIME, until));
}

int pthread_cond_clockwait(pthread_cond_t* signal, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* until) {
  if (!guest::is_inside()) return REAL(pthread_cond_clockwait)(signal, mutex, clock, until);
  return wait_for_signal(signal, mutex, guest::when_clock_shows(clock, until));
}

int pthread_cond_signal(pthread_cond_t* signal) noexcept {
  if (!guest::is_inside()) return REAL(pthread_cond_signal)(signal);
  guest::wake(signal, 1);
  return 0;
}

int pthread_cond_broadcast(pthread_cond_t* signal) noexcept {
  if (!guest::is_inside()) return REAL(pthread_cond_broadcast)(signal);
  guest::wake(signal);
  return 0;
}

int sched_yield() noexcept {
  if (!guest::is_inside()) return REAL(sched_yield)();
  guest::wait_on(nullptr, guest::now() + std::chrono::microseconds(2));
  return 0;
}

// As the real one does, it reads six arguments however many there are.
[[gnu::no_sanitize_address]] long syscall(long number, ...) noexcept {
  std::array<long, 6> with{};
  va_list arguments;
  va_start(arguments, number);
  for (long& argument : with) argument = va_arg(arguments, long);
  va_end(arguments);
  if (number != SYS_futex || !guest::is_inside())
    return REAL(syscall)(number, with[0], with[1], with[2], with[3], with[4], with[5]);
  return futex(reinterpret_cast<const std::atomic<uint32_t>*>(with[0]), static_cast<int>(with[1]),
               static_cast<uint32_t>(with[2]), reinterpret_cast<const timespec*>(with[3]));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
