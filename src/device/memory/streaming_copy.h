// A copy into memory that no cache holds. An ordinary store first reads its line, which halves the speed.
// See journal/near-the-limit.md.
#pragma once

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include <cstring>

#include "core/base/bytes.h"
#include "device/memory/piece.h"

namespace tenure::device {

// Its stores come before every later one, as memcpy's do.
inline void streaming_copy(std::byte* to, ByteView from) {
  size_t done = 0;
#ifdef __x86_64__
  constexpr size_t kLeast = 16 << 10;
  constexpr size_t kAhead = 2 << 10;
  if (from.size() >= kLeast) {
    done = -reinterpret_cast<uintptr_t>(to) % kLineBytes;
    std::memcpy(to, from.data(), done);
    for (; done + kLineBytes <= from.size(); done += kLineBytes) {
      __builtin_prefetch(&from[std::min(done + kAhead, from.size() - 1)]);
      const auto* const source = reinterpret_cast<const __m128i*>(&from[done]);
      auto* const line = reinterpret_cast<__m128i*>(to + done);
#pragma GCC unroll 4
      for (size_t part = 0; part < kLineBytes / sizeof(__m128i); ++part)
        _mm_stream_si128(line + part, _mm_loadu_si128(source + part));
    }
    _mm_sfence();
  }
#endif
  std::memcpy(to + done, from.data() + done, from.size() - done);
}

}  // namespace tenure::device
