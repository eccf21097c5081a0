#include "core/net/poller.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <climits>

#include "core/base/cgroup.h"

namespace tenure::net {

Poller::Entry::Entry(Poller& poller, int fd, uint32_t events, Callback callback)
    : poller_(poller), fd_(fd), serial_(++poller.serials_), events_(events), callback_(std::move(callback)) {
  checked(control(EPOLL_CTL_ADD), "cannot watch a descriptor");
  if (poller_.entries_.size() <= static_cast<size_t>(fd_)) poller_.entries_.resize(fd_ + 1);
  poller_.entries_[fd_] = this;
}

Poller::Entry::~Entry() {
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
      events_(16),
      bell_entry_(*this, bell_.get(), EPOLLIN, [this](uint32_t /*events*/) {
        eventfd_t count = 0;
        eventfd_read(bell_.get(), &count);
        woken_.exchange(false);
      }) {
  gather(0);  // a sandbox's refusal comes now, while the caller can still be told
}

// epoll_wait counts in milliseconds, so ppoll waits for what is left of one. epoll_pwait2 would do both, but
// older kernels, containers' profiles and Valgrind refuse it.
bool Poller::wait(Duration timeout) {
  if (timeout <= 0s) return gather(0);
  const Instant began = Instant::clock::now();
  if (timeout >= 1ms && gather(static_cast<int>(std::min<int64_t>(timeout / 1ms, INT_MAX)))) return true;
  const Duration left = timeout - (Instant::clock::now() - began);
  if (timeout >= 1ms && (left <= 0s || left >= 1ms)) return false;  // its time has come, or a signal
  pollfd set{.fd = epoll_.get(), .events = POLLIN};
  const timespec limit{.tv_nsec = std::max(left, Duration()).count()};
  ppoll(&set, 1, &limit, nullptr);
  return gather(0);
}

bool Poller::gather(int milliseconds) {
  for (;; milliseconds = 0) {
    const int count =
        epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), milliseconds);
    if (count < 0 && errno != EINTR) throw_errno("cannot wait for events");
    ready_ = std::max(count, 0);
    if (ready_ < events_.size()) return ready_ > 0;
    events_.resize(2 * events_.size());
  }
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
