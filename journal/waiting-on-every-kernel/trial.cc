// Three ways to wait on an epoll set: a round trip between two sleeping threads, and a timer's lateness.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <thread>
#include <vector>

long now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

struct Side {
  int set = epoll_create1(0), bell = eventfd(0, 0);
  epoll_event event{.events = EPOLLIN};
  Side() { epoll_ctl(set, EPOLL_CTL_ADD, bell, &event); }
  int wait(int way, long ns) {
    if (way == 2 && ns >= 1000000) {
      const long end = now() + ns;
      if (epoll_wait(set, &event, 1, ns / 1000000) > 0) return 1;
      if ((ns = end - now()) <= 0) return 0;
    }
    const timespec limit{0, ns};
    if (way == 0) return epoll_pwait2(set, &event, 1, &limit, nullptr);
    pollfd one{set, POLLIN};
    ppoll(&one, 1, &limit, nullptr);
    return epoll_wait(set, &event, 1, 0);
  }
  void take(int way) {
    while (wait(way, 50000000) <= 0) continue;
    eventfd_t count;
    eventfd_read(bell, &count);
  }
};

double median_us(int count, auto step) {
  std::vector<long> all(count);
  for (long& each : all) each = now(), step(), each = now() - each;
  std::ranges::sort(all);
  return all[count / 2] / 1e3;
}

int main() {
  const char* names[] = {"epoll_pwait2", "ppoll always", "ppoll for the rest"};
  for (int run = 0; run < 9; ++run) {
    const int way = run % 3;
    Side a, b;
    std::jthread echo([&] { for (int i = 0; i < 20000; ++i) b.take(way), eventfd_write(a.bell, 1); });
    const double trip = median_us(20000, [&] { eventfd_write(b.bell, 1), a.take(way); });
    printf("%-20s trip %.1f us; 200 us takes %.0f; 1500 us takes %.0f\n", names[way], trip,
           median_us(100, [&] { a.wait(way, 200000); }), median_us(100, [&] { a.wait(way, 1500000); }));
  }
}
