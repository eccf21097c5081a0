#include "core/net/poller.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "core/base/cgroup.h"

namespace tenure::net {

Poller::Entry::Entry(Poller& poller, int fd, uint32_t events, Callback callback)
    : poller_(poller), fd_(fd), serial_(++poller.serials_), events_(events), callback_(std::move(callback)) {
  checked(control(EPOLL_CTL_ADD), "cannot watch a descriptor");
  if (poller_.entries_.size() <= static_cast<size_t>(fd_)) poller_.entries_.resize(fd_ + 1);
  poller_.entries_[fd_] = this;
  ++poller_.watched_;
}

Poller::Entry::~Entry() {
  --poller_.watched_;
  if (poller_.entries_[fd_] != this) return;
  poller_.entries_[fd_] = nullptr;
  // A forked child shares its parent's epoll set.
  if (poller_.process_.is_this()) control(EPOLL_CTL_DEL);
}

void Poller::Entry::want(uint32_t events) {
  if (std::exchange(events_, events) != events) checked(control(EPOLL_CTL_MOD), "cannot watch a descriptor");
}

int Poller::Entry::control(int operation) const {
  epoll_event event{.events = events_, .data = {.u64 = uint64_t{serial_} << 32 | static_cast<uint32_t>(fd_)}};
  return epoll_ctl(poller_.epoll_.get(), operation, fd_, &event);
}

Poller::Poller()
    : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll set")),
      bell_(make_eventfd()),
      timer_(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "cannot make a timer")),
      bell_entry_(*this, bell_.get(), EPOLLIN,
                  [this](uint32_t /*events*/) {
                    eventfd_t count = 0;
                    eventfd_read(bell_.get(), &count);
                    woken_.exchange(false);
                  }),
      // Edge-triggered, so that it need not be read.
      timer_entry_(*this, timer_.get(), EPOLLIN | EPOLLET, [this](uint32_t /*events*/) { armed_for_ = {}; }) {
  // A sandbox's refusal comes now, while the caller can still be told.
  arm(0s);
  gather(0);
}

bool Poller::wait(Duration timeout) {
  if (timeout <= 0s) return gather(0);
  const Instant now = Instant::clock::now();
  return wait_until(timeout == Duration::max() ? Instant::max() : now + timeout, now);
}

// epoll_wait counts in milliseconds, and older kernels, containers' profiles and Valgrind refuse
// epoll_pwait2. So a timer in the set ends the wait. It stays armed while waits have the same deadline.
bool Poller::wait_until(Instant deadline, Instant now) {
  if (deadline <= now) return gather(0);
  if (std::exchange(armed_for_, deadline) != deadline) arm(deadline == Instant::max() ? 0s : deadline - now);
  return gather(-1);
}

bool Poller::nap_until(Instant deadline, Instant now) {
  if (gather(0) || deadline <= now) return ready_ > 0;
  armed_for_ = deadline;
  arm(deadline - now);
  std::array<pollfd, 2> own{{{.fd = bell_.get(), .events = POLLIN}, {.fd = timer_.get(), .events = POLLIN}}};
  poll(own.data(), own.size(), -1);
  return gather(0);
}

void Poller::disarm() {
  if (std::exchange(armed_for_, Instant::max()) != Instant::max()) arm(0s);
}

void Poller::arm(Duration delay) {
  const itimerspec once{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  checked(timerfd_settime(timer_.get(), 0, &once, nullptr), "cannot set a timer");
}

bool Poller::gather(int milliseconds) {
  if (const size_t watched = watched_; events_.size() < watched) events_.resize(2 * watched);
  const int count = epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), milliseconds);
  if (count < 0 && errno != EINTR) throw_errno("cannot wait for events");
  ready_ = std::max(count, 0);
  return ready_ > 0;
}

void Poller::dispatch() {
  for (const epoll_event& event : std::span(events_).first(std::exchange(ready_, 0))) {
    const uint64_t tag = event.data.u64;
    const Entry* entry = entries_[static_cast<uint32_t>(tag)];
    if (entry != nullptr && entry->serial_ == tag >> 32) entry->callback_(event.events);
  }
}

void Poller::wake() {
  if (!woken_.exchange(true)) eventfd_write(bell_.get(), 1);
}

unsigned usable_cores() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "cannot count the cores");
  return static_cast<unsigned>(std::clamp<double>(cpu_quota(), 1, CPU_COUNT(&cores)));
}

}  // namespace tenure::net
