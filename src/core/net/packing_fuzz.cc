// Any bytes, as a packed payload and as a plain one.
#include "core/net/packing.h"

namespace {

void require(bool holds) {
  if (!holds) __builtin_trap();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tenure;  // NOLINT(google-build-using-namespace)
  const ByteView input = std::as_bytes(std::span(data, size));
  const std::optional<Bytes> unpacked = net::unpack(input, net::kMostPackedRequest);
  if (unpacked) {
    require(unpacked->size() == net::unpacked_size(input));
    require(unpacked->size() <= std::min(net::kMostPackedRequest, 64 * size));
  }
  const ByteView plain = unpacked ? *unpacked : input;
  for (const std::optional<Bytes>& packed : {net::pack_cases(plain), net::pack_reply(plain)}) {
    require(!packed ||
            (packed->size() < plain.size() && net::unpack(*packed, plain.size()) == copy_of(plain)));
  }
  return 0;
}
