// What lanes use to share memory: atomic access to plain fields, and locks for a few nanoseconds' work.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "core/base/spin_lock.h"
#include "core/base/system.h"
#include "core/base/units.h"

namespace tenure::device {

inline constexpr size_t kLineBytes = 64;
inline constexpr size_t kPageBytes = 4096;
inline constexpr size_t kHugePageBytes = 2 << 20;

constexpr uint64_t round_down(uint64_t number, uint64_t unit) { return number - number % unit; }
constexpr uint64_t round_up(uint64_t number, uint64_t unit) { return round_down(number + unit - 1, unit); }

// Sequentially consistent, which Lanes relies on.
template <typename T>
T get(const T& field) {
  return std::atomic_ref(const_cast<T&>(field)).load();
}

template <typename T>
void put(T& field, std::type_identity_t<T> value, std::memory_order order = std::memory_order_release) {
  std::atomic_ref(field).store(value, order);
}

// Returns the sum. A negative amount wraps, as it should.
inline uint64_t add(uint64_t& field, int64_t amount) { return std::atomic_ref(field) += amount; }

template <typename T>
void raise_to(T& field, std::type_identity_t<T> value) {
  T seen = get(field);
  while (seen < value && !std::atomic_ref(field).compare_exchange_weak(seen, value)) {
  }
}

// Spins, then yields, then sleeps: the wait may be for a few instructions, a long store or a stalled disk.
inline void give_way(uint64_t tries) {
  if (tries > 512) {
    std::this_thread::sleep_for(20us);
  } else if (tries > 256) {
    std::this_thread::yield();
  } else {
    relax_cpu();
  }
}

template <typename Condition>
void wait_until(Condition done) {
  for (uint64_t tries = 0; !done(); ++tries) give_way(tries);
}

using SpinLock = BasicSpinLock<give_way>;
using SpinGuard = SpinLock::Hold;

// An array that starts as zero bytes and costs nothing until touched, for state that grows with the pool.
template <typename T>
requires std::is_trivially_copyable_v<T>
class SparseArray {
 public:
  explicit SparseArray(size_t count, bool huge = false)
      : zeros_(round_up(count * sizeof(T), huge ? kHugePageBytes : 1)) {
    if (huge) madvise(zeros_.bytes().data(), zeros_.bytes().size(), MADV_HUGEPAGE);
  }
  T& operator[](size_t index) const { return zeros_.as<T>()[index]; }

 private:
  Mapping zeros_;
};

}  // namespace tenure::device
