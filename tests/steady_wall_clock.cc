// The wall clock of every unit test, in place of the standard library's. It never steps, since a step of the
// machine's would rightly move each time that is read from a log.
#include <chrono>
#include <ctime>

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  static const duration kLead = [] {
    timespec wall{};
    clock_gettime(CLOCK_REALTIME, &wall);
    return seconds(wall.tv_sec) + nanoseconds(wall.tv_nsec) - steady_clock::now().time_since_epoch();
  }();
  return time_point(steady_clock::now().time_since_epoch() + kLead);
}
