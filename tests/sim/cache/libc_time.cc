// A guest's clocks, and its waits for time, descriptors and signals.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <csignal>

#include "libc.h"

namespace guest = tenure::sim::guest;
using tenure::sim::Time;
using namespace std::chrono_literals;

namespace {

Time after_milliseconds(int limit) { return limit < 0 ? Time::max() : guest::now() + 1ms * limit; }

int poll_until(pollfd* watched, nfds_t count, Time until) {
  guest::pass_point();
  const std::function<bool()> ready = [=] { return REAL(poll)(watched, count, 0) != 0; };
  while (!ready() && guest::now() < until) guest::wait_for_descriptors(ready, until);
  return REAL(poll)(watched, count, 0);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (!guest::is_inside()) return REAL(clock_gettime)(clock, time);
  const tenure::Duration shown = guest::now() + guest::lead_of(clock);
  *time = {shown / 1s, (shown % 1s).count()};
  guest::pass_point();  // afterwards, so that the reading may be old by the time that it is used
  return 0;
}

int nanosleep(const timespec* length, timespec* left) {
  if (!guest::is_inside()) return REAL(nanosleep)(length, left);
  guest::wait_on(nullptr, guest::after(length));
  return 0;
}

int poll(pollfd* watched, nfds_t count, int limit) {
  if (!guest::is_inside()) return REAL(poll)(watched, count, limit);
  return poll_until(watched, count, after_milliseconds(limit));
}

int ppoll(pollfd* watched, nfds_t count, const timespec* limit, const sigset_t* mask) {
  if (!guest::is_inside()) return REAL(ppoll)(watched, count, limit, mask);
  return poll_until(watched, count, guest::after(limit));
}

int epoll_wait(int set, epoll_event* events, int most, int limit) {
  if (!guest::is_inside()) return REAL(epoll_wait)(set, events, most, limit);
  const Time until = after_milliseconds(limit);
  pollfd watched{.fd = set, .events = POLLIN};
  for (guest::pass_point();;) {
    if (const int count = REAL(epoll_wait)(set, events, most, 0); count != 0 || guest::now() >= until)
      return count;
    guest::wait_for_descriptors([&] { return REAL(poll)(&watched, 1, 0) != 0; }, until);
  }
}

int timerfd_create(int clock, int flags) noexcept {
  if (!guest::is_inside()) return REAL(timerfd_create)(clock, flags);
  return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
}

// Only for a timer that rings once, after a delay.
int timerfd_settime(int fd, int flags, const itimerspec* setting, itimerspec* before) noexcept {
  if (!guest::is_inside()) return REAL(timerfd_settime)(fd, flags, setting, before);
  eventfd_t rings = 0;
  eventfd_read(fd, &rings);
  guest::set_timer(
      fd, guest::length_of(setting->it_value) == 0s ? Time::max() : guest::after(&setting->it_value));
  return 0;
}

int eventfd_write(int fd, eventfd_t value) {
  if (guest::is_inside()) guest::stir();
  return REAL(eventfd_write)(fd, value);
}

int sigtimedwait(const sigset_t* signals, siginfo_t* info, const timespec* limit) {
  if (!guest::is_inside()) return REAL(sigtimedwait)(signals, info, limit);
  const timespec none{};
  for (const Time until = guest::after(limit);; guest::wait_for_descriptors([] { return true; }, until)) {
    if (const int number = REAL(sigtimedwait)(signals, info, &none); number > 0 || guest::now() >= until)
      return number;
  }
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
