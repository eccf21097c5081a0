// A value's buffers, which hold it end to end.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <span>

namespace tenure::cache {

template <typename Byte>
uint64_t size_of(std::span<const std::span<Byte>> parts) {
  uint64_t size = 0;
  for (const std::span<Byte> part : parts) size += part.size();
  return size;
}

template <typename Byte>
absl::InlinedVector<std::span<Byte>, 2> slice(std::span<const std::span<Byte>> parts, uint64_t start,
                                              uint64_t length) {
  absl::InlinedVector<std::span<Byte>, 2> sliced;
  for (const std::span<Byte> part : parts) {
    const uint64_t skipped = std::min(start, part.size());
    const uint64_t taken = std::min(length, part.size() - skipped);
    if (taken > 0) sliced.push_back(part.subspan(skipped, taken));
    start -= skipped;
    length -= taken;
  }
  return sliced;
}

inline void blank(std::span<const std::span<std::byte>> parts, uint64_t size) {
  for (const std::span<std::byte> part : slice(parts, 0, size)) std::ranges::fill(part, std::byte{});
}

}  // namespace tenure::cache
