// A check of a value's bytes. It shows bytes that a device has lost, and is no defence against a forger.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace tenure::cache {

// Of the first `size` bytes, however they are cut into parts.
template <typename Byte>
uint64_t digest_of(std::span<const std::span<Byte>> parts, uint64_t size);

}  // namespace tenure::cache
