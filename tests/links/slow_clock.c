// Preloaded, this makes a process's clocks run SLOW times slower from the time FROM on, and its waits as much
// longer. A few cores then carry the load of a pool that would need many.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <time.h>
typedef const struct timespec* T;
static long ns(T t) { return t->tv_sec * 1000000000 + t->tv_nsec; }
#define SPEC(n) \
  (struct timespec) { (n) / 1000000000, (n) % 1000000000 }
#define LONGER(t) (t && t->tv_sec < 100000000 ? &SPEC(ns(t) * SLOW) : t)
#define NEXT(f)               \
  static __typeof__(f)* next; \
  if (!next) next = dlsym(RTLD_NEXT, #f)
int clock_gettime(clockid_t c, struct timespec* t) {
  NEXT(clock_gettime);
  int result = next(c, t);
  long from = c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE ? FROM : 0;
  if (c >= 0 && c != CLOCK_PROCESS_CPUTIME_ID && c != CLOCK_THREAD_CPUTIME_ID)
    *t = SPEC(from + (ns(t) - from) / SLOW);
  return result;
}
int nanosleep(T t, struct timespec* left) {
  NEXT(nanosleep);
  return next(LONGER(t), left);
}
int clock_nanosleep(clockid_t c, int f, T t, struct timespec* left) {
  NEXT(clock_nanosleep);
  return next(c, f, LONGER(t), left);
}
int epoll_pwait2(int e, void* v, int n, T t, void* m) {
  NEXT(epoll_pwait2);
  return next(e, v, n, LONGER(t), m);
}
int timerfd_settime(int fd, int flags, T t, void* old) {
  NEXT(timerfd_settime);
  return next(fd, flags, (struct timespec[]){t[0], *LONGER((t + 1))}, old);
}
int ppoll(void* v, long n, T t, void* m) {
  NEXT(ppoll);
  return next(v, n, LONGER(t), m);
}
int poll(void* v, long n, int ms) {
  NEXT(poll);
  return next(v, n, ms > 0 && ms < 10000000 ? ms * SLOW : ms);
}
// Polling would last longer too. A process that reads a quota of one core never polls.
void* fopen64(const char* p, const char* m) {
  NEXT(fopen64);
  return next(strstr(p, "/cpu.max") ? "/dev/shm/cpu.max" : p, m);
}
int sigtimedwait(void* s, void* i, T t) {
  NEXT(sigtimedwait);
  return next(s, i, LONGER(t));
}
int pthread_cond_clockwait(void* v, void* m, clockid_t c, T t) {
  NEXT(pthread_cond_clockwait);
  return next(v, m, c, LONGER(t));
}
