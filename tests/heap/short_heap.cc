#include "short_heap.h"

#include <malloc.h>

#include <atomic>
#include <cerrno>

namespace {

constinit std::atomic<int64_t> allocations_left = INT64_MAX;
constinit std::atomic<bool> lasting = false;
constinit std::atomic<int64_t> bytes_freed = 0;

bool may_allocate(size_t size) {
  const int64_t left = allocations_left--;
  if (left > 0 || (left < 0 && !lasting)) return true;
  const auto bytes = static_cast<int64_t>(size);
  for (int64_t freed = bytes_freed; left < 0 && freed >= bytes;) {
    if (bytes_freed.compare_exchange_weak(freed, freed - bytes)) return true;
  }
  errno = ENOMEM;
  return false;
}

}  // namespace

// NOLINTBEGIN: these are the C library's names
extern "C" {
void* __libc_malloc(size_t);
void* __libc_calloc(size_t, size_t);
void* __libc_realloc(void*, size_t);
void* __libc_memalign(size_t, size_t);
void __libc_free(void*);

void* malloc(size_t size) noexcept { return may_allocate(size) ? __libc_malloc(size) : nullptr; }
void* calloc(size_t count, size_t size) noexcept {
  return may_allocate(count * size) ? __libc_calloc(count, size) : nullptr;
}
void* realloc(void* old, size_t size) noexcept {
  return may_allocate(size) ? __libc_realloc(old, size) : nullptr;
}
void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return may_allocate(size) ? __libc_memalign(alignment, size) : nullptr;
}
void free(void* memory) noexcept {
  if (allocations_left < 0) bytes_freed += static_cast<int64_t>(malloc_usable_size(memory));
  __libc_free(memory);
}
}
// NOLINTEND

void begin_shortage(int64_t after, bool lasts) {
  bytes_freed = 0;
  lasting = lasts;
  allocations_left = after;
}

bool end_shortage() { return allocations_left.exchange(INT64_MAX) < 0; }
