#include "client/cache/digest.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace tenure::cache {

template <typename Byte>
uint64_t digest_of(std::span<const std::span<Byte>> parts, uint64_t size) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (const std::span<Byte> part : parts) {
    const uint64_t taken = std::min<uint64_t>(part.size(), size);
    XXH3_64bits_update(&state, part.data(), taken);
    size -= taken;
  }
  return XXH3_64bits_digest(&state);
}

template uint64_t digest_of(std::span<const std::span<std::byte>> parts, uint64_t size);
template uint64_t digest_of(std::span<const std::span<const std::byte>> parts, uint64_t size);

}  // namespace tenure::cache
