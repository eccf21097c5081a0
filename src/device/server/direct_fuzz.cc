// Any bytes, as a direct request. What is accepted must lie within the windows.
#include "device/server/direct_port.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tenure::server::DirectPort;
  constexpr DirectPort::WindowSizes kSizes{1 << 20, 0, 1, uint64_t{1} << 40};
  const auto request = DirectPort::parse(std::as_bytes(std::span(data, size)), kSizes);
  if (!request) return 0;
  uint64_t left = request->head.range.length;
  for (const auto [offset, length, window] : request->spots) {
    if (offset >= kSizes.at(window) || offset + length > kSizes[window] || length > left) __builtin_trap();
    left -= length;
  }
  if (left != 0 || request->head.leash >= sizeof(tenure::net::Board::revoked)) __builtin_trap();
  return 0;
}
