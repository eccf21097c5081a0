// Fetching memory ahead of its use.
#pragma once

namespace tenure {

// On x86 the compiler's own prefetch only reads, so a line that another core has would be fetched twice.
inline void prefetch_to_write(const void* address) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

}  // namespace tenure
