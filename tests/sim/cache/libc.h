// For the functions that this program defines in place of the C library's. Outside a guest they pass the call
// on.
#pragma once

#include <dlfcn.h>

#include <ctime>

#include "guest.h"

// The C library's function of that name, or a sanitizer's.
#define REAL(name)                                                                          \
  [] {                                                                                      \
    static const auto kNext = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name)); \
    return kNext;                                                                           \
  }()

namespace tenure::sim::guest {

inline Duration length_of(const timespec& time) { return 1s * time.tv_sec + 1ns * time.tv_nsec; }

// How far that clock is ahead of the run's.
inline Duration lead_of(clockid_t clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? 1'900'000'000s : setup().clock_lead;
}

// In these, null is for ever.
inline Time when_clock_shows(clockid_t clock, const timespec* time) {
  const bool is_never = time == nullptr || time->tv_sec >= Duration::max() / 1s;
  return is_never ? Time::max() : length_of(*time) - lead_of(clock);
}
inline Time after(const timespec* time) {
  const bool is_never = time == nullptr || time->tv_sec >= Duration::max() / 2s;
  return is_never ? Time::max() : now() + length_of(*time);
}

}  // namespace tenure::sim::guest
