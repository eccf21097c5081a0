// Plain structs as bytes and back. Every format is little-endian, and nothing assumes alignment.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <ranges>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace tenure {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;

template <typename T>
requires std::is_trivially_copyable_v<T> ByteView bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <std::ranges::contiguous_range Items>
ByteView bytes_of_all(const Items& items) {
  return std::as_bytes(std::span(items));
}

template <typename T>
std::span<std::byte> room_of(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }
inline void append(Bytes& to, ByteView bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

// REQUIRES: `bytes` holds at least index + 1 values.
template <typename T>
requires std::is_trivially_copyable_v<T> T read_as(ByteView bytes, size_t index = 0) {
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data() + index * sizeof(T), sizeof(T));
  return value;
}

template <typename T>
requires std::is_trivially_copyable_v<T> std::vector<T> read_all(ByteView bytes) {
  std::vector<T> values(bytes.size() / sizeof(T));
  if (!values.empty()) {
    std::memcpy(static_cast<void*>(values.data()), bytes.data(), values.size() * sizeof(T));
  }
  return values;
}

}  // namespace tenure
