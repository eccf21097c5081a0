#include "scheduler.h"

#include <bit>

namespace tenure::sim {

uint64_t Chance::spread(uint64_t low, uint64_t high) {
  const uint64_t floor = low << below(std::bit_width(high / low));
  return between(floor, std::min(high, 2 * floor - 1));
}

void Scheduler::run_until(Time end, const std::function<bool()>& done) {
  while (!failed() && !(done && done())) {
    Time next = events_.empty() ? Time::max() : events_.begin()->first;
    Sleeper* first = nullptr;
    for (Sleeper* sleeper : sleepers_) {
      if (const Time wake = sleeper->next_wake(); wake < next) {
        next = wake;
        first = sleeper;
      }
    }
    now_ = std::max(now_, std::min(next, end));
    if (next > end) return;
    if (first != nullptr) {
      first->wake();
    } else {
      events_.extract(events_.begin()).mapped()();
    }
  }
}

void Scheduler::mix(ByteView bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  hash_ = std::rotl(hash_, 7) * 0x9e3779b97f4a7c15 + std::hash<std::string_view>()(text) + now_.count();
}

void Scheduler::print(const std::string& line) const { fmt::print("{:10.6f} {}\n", in_seconds(now_), line); }

}  // namespace tenure::sim
