// Everything that reads a peer's bytes: both sides of the handshake, frames, records and rings.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/net/frame.h"
#include "core/net/handshake.h"
#include "core/net/ring.h"

namespace tenure::net {
namespace {

void require(bool holds) {
  if (!holds) __builtin_trap();
}

Bytes next_piece(FuzzedDataProvider& input, size_t longest) {
  return input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange<size_t>(1, longest));
}

// The fuzzer does not know the key, so whatever it says must fail.
void shake(Handshake& side, FuzzedDataProvider& input) {
  while (!side.room().empty() && input.remaining_bytes() > 0) {
    const Bytes piece = next_piece(input, side.room().size());
    std::ranges::copy(piece, side.room().begin());
    side.received(piece.size());
  }
  require(side.outcome().status != Status::kOk && (side.failed() || !side.room().empty()));
}

// Frames cover the stream exactly, however it is cut up.
template <typename Header>
void split(FuzzedDataProvider& input) {
  ByteQueue buffer;
  Bytes stream;
  size_t parsed = 0;
  while (input.remaining_bytes() > 0) {
    const Bytes piece = next_piece(input, 8192);
    buffer.append(piece);
    stream.insert(stream.end(), piece.begin(), piece.end());
    Frame<Header> frame;
    for (; (frame = first_frame<Header>(buffer.view())).whole(); parsed += frame.size()) {
      require(std::ranges::equal(frame.payload,
                                 ByteView(stream).subspan(parsed + frame.start, frame.header.size)));
      buffer.consume(frame.size());
    }
    if (frame.malformed) return;
    require(frame.missing <= kMaxFrameBytes && parsed + buffer.size() == stream.size());
  }
}

void forge(FuzzedDataProvider& input) {
  Cipher cipher(Key{1}, Key{2});
  ByteQueue sealed;
  ByteQueue plain;
  do {
    sealed.append(next_piece(input, 8192));
  } while (cipher.open(sealed, plain) && input.remaining_bytes() > 0);
  require(plain.empty());
}

// The memory past the ring is unmapped or someone else's, and ASan sees neither. So check what was copied:
// the queues start out filled with marks of their own, which nothing but a stray copy can mix up.
void scribble(FuzzedDataProvider& input) {
  constexpr size_t kCapacity = 64;
  constexpr std::byte kIncoming{0xaa};
  const Fd memory = Ring::make_memory(kCapacity);
  Ring ring(memory, Ring::Side::kDevice);
  const Mapping peer(memory, Ring::kHeaderBytes + 4096);
  const std::span incoming = peer.bytes().subspan(Ring::kHeaderBytes, kCapacity);
  const std::span beyond = peer.bytes().subspan(Ring::kHeaderBytes + 2 * kCapacity);
  std::ranges::fill(incoming, kIncoming);
  while (input.remaining_bytes() > 0) {
    Ring::Signals& signals = peer.as<Ring::Signals>()[input.ConsumeBool() ? 1 : 0];
    (input.ConsumeBool() ? signals.written : signals.read) +=
        input.ConsumeBool() ? input.ConsumeIntegral<int64_t>() : input.ConsumeIntegral<int8_t>();
    Bytes bytes(input.ConsumeIntegral<uint8_t>(), std::byte{0x55});
    require(ring.write(bytes, {}) <= bytes.size());
    bytes.resize(ring.read(bytes, {}));
    require(bytes.size() <= kCapacity && std::ranges::count(bytes, kIncoming) == std::ssize(bytes));
  }
  require(std::ranges::count(incoming, kIncoming) == kCapacity);
  require(std::ranges::count(beyond, std::byte{}) == std::ssize(beyond));
}

}  // namespace
}  // namespace tenure::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tenure;  // NOLINT(google-build-using-namespace)
  FuzzedDataProvider input(data, size);
  switch (input.ConsumeIntegralInRange(0, 5)) {
    case 0: {
      net::DeviceHandshake device(random_key(), false);
      net::shake(device, input);
      break;
    }
    case 1: {
      net::ClientHandshake client({.key = random_key()}, false);
      net::shake(client, input);
      break;
    }
    case 2:
      net::split<RequestHeader>(input);
      break;
    case 3:
      net::split<ReplyHeader>(input);
      break;
    case 4:
      net::forge(input);
      break;
    default:
      net::scribble(input);
  }
  return 0;
}
