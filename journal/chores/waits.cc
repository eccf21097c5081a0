// What each way to wait for a descriptor or a timer costs. Build it with `c++ -O2 -std=c++20`.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <vector>

long read_clock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main() {
  int ends[2];
  char byte = 0;
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  if (fork() == 0) {  // a device that polls, and replies after 20 µs
    close(ends[0]);
    while (const ssize_t got = recv(ends[1], &byte, 1, MSG_DONTWAIT)) {
      if (got < 0) continue;
      for (const long end = read_clock() + 20000; read_clock() < end;) continue;
      send(ends[1], &byte, 1, 0);
    }
    return 0;
  }
  const int epoll = epoll_create1(0), timer = timerfd_create(CLOCK_MONOTONIC, 0);
  epoll_event event{.events = EPOLLIN};
  for (const int fd : {ends[0], timer}) epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event);
  const auto wait = [&](int way, long ns) {
    pollfd set{epoll, POLLIN};
    itimerspec limit{.it_value = {0, ns}};
    if (way == 0) return epoll_pwait2(epoll, &event, 1, &limit.it_value, nullptr);
    if (way == 1) return timerfd_settime(timer, 0, &limit, nullptr), epoll_wait(epoll, &event, 1, -1);
    if (way == 3) {
      const long began = read_clock();
      if (epoll_wait(epoll, &event, 1, ns / 1000000) > 0) return 1;
      limit.it_value.tv_nsec = std::max(0L, began + ns - read_clock());
    }
    return ppoll(&set, 1, &limit.it_value, nullptr) > 0 ? epoll_wait(epoll, &event, 1, 0) : 0;
  };
  for (int round = 0; round < 12; ++round) {
    const int way = round % 4;
    const itimerspec never{};
    timerfd_settime(timer, 0, &never, nullptr);
    std::vector<long> trips;
    for (int trip = 0; trip < 10000; ++trip) {
      const long began = read_clock();
      send(ends[0], &byte, 1, 0);
      do wait(way, 3000000);
      while (recv(ends[0], &byte, 1, MSG_DONTWAIT) < 0);
      trips.push_back(read_clock() - began);
    }
    std::ranges::sort(trips);
    const long cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
    for (int count = 0; count < 300; ++count) wait(way, 1600000);
    const char* names[] = {"epoll_pwait2", "timerfd", "ppoll", "epoll_wait, ppoll"};
    printf("%-18s trip p50 %.1f us; a timer %.1f us of CPU\n", names[way], trips[5000] / 1e3,
           (read_clock(CLOCK_THREAD_CPUTIME_ID) - cpu) / 300e3);
  }
}
