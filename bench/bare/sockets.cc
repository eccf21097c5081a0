// Both ends of a bare socket. A request is a list of ranges. A write's bytes follow it, and one byte answers.
#include "bench/bare/store.h"
#include "bench/bare/tcp_stream.h"
#include "core/net/cipher.h"

namespace tenure::bench {
namespace {

using Suite = net::Cipher::Suite;

constexpr size_t kSealedAtOnce = 256 << 10;  // stays in a core's cache
constexpr size_t kReadAtOnce = kSealedAtOnce + 4 * net::Cipher::kRecordOverhead;

// The keys travel in the clear: only the cipher's cost is wanted here.
struct Greeting {
  uint8_t encrypts = 0;
  Key to_server;
  Key to_client;
};

struct Request {
  uint32_t reads = 0;
  uint32_t places = 0;
};

struct Place {
  uint64_t address = 0;
  uint64_t size = 0;
};

// A stream that may be encrypted. Records are opened in place, so each receive must match a send.
class Wire {
 public:
  Wire(TcpStream stream, bool encrypts, const Key& sending, const Key& receiving)
      : stream_(std::move(stream)) {
    if (encrypts) cipher_.emplace(sending, receiving, net::has_quick_gcm() ? Suite::kGcm : Suite::kChaCha);
  }

  void send(ByteView bytes, bool more = false) {
    if (!cipher_) return stream_.send(bytes, more);
    while (!bytes.empty()) {
      const size_t size = std::min(bytes.size(), kSealedAtOnce);
      cipher_->seal(bytes.first(size), outgoing_);
      stream_.send(outgoing_.view(), more);
      outgoing_.consume(outgoing_.size());
      bytes = bytes.subspan(size);
    }
  }

  void receive(std::span<std::byte> room) {
    if (!cipher_) return stream_.receive(room);
    while (!room.empty()) {
      size_t size = 0;
      while ((size = net::Cipher::next_size(incoming_)) == 0)
        incoming_.commit(stream_.receive_some(incoming_.prepare(kReadAtOnce - incoming_.size())));
      if (size > room.size() || !cipher_->open_next(incoming_, room.first(size)))
        throw std::runtime_error("a record did not open");
      room = room.subspan(size);
    }
  }

 private:
  TcpStream stream_;
  std::optional<net::Cipher> cipher_;
  net::ByteQueue outgoing_;
  net::ByteQueue incoming_;
};

class Socket : public Store {
 public:
  explicit Socket(Wire wire) : wire_(std::move(wire)) {}

  void move(Direction direction, std::span<const Piece> pieces) override {
    const bool reads = direction == Direction::kRead;
    wire_.send(bytes_of(Request{reads ? 1U : 0U, static_cast<uint32_t>(pieces.size())}), true);
    Bytes request;
    for (const Piece& piece : pieces) append(request, bytes_of(Place{piece.address, piece.bytes.size()}));
    wire_.send(request, !reads);
    for (const Piece& piece : pieces) reads ? wire_.receive(piece.bytes) : wire_.send(piece.bytes);
    std::byte answer{};
    if (!reads) wire_.receive(room_of(answer));
  }

 private:
  Wire wire_;
};

void serve_request(Wire& wire, std::span<std::byte> memory) {
  Request request;
  wire.receive(room_of(request));
  if (request.places > kMaxClaimBlocks) throw std::runtime_error("a request has too many ranges");
  std::vector<Place> places(request.places);
  wire.receive(std::as_writable_bytes(std::span(places)));
  for (const auto& [address, size] : places) {
    if (address > memory.size() || size > memory.size() - address) {
      throw std::runtime_error("a range lies outside the memory");
    }
    request.reads != 0 ? wire.send(memory.subspan(address, size))
                       : wire.receive(memory.subspan(address, size));
  }
  if (request.reads == 0) wire.send(bytes_of(std::byte{}));
}

}  // namespace

std::unique_ptr<Store> open_socket(const std::string& address, bool encrypt) {
  TcpStream stream(address);
  const Greeting greeting{static_cast<uint8_t>(encrypt), random_key(), random_key()};
  stream.send(bytes_of(greeting));
  return std::make_unique<Socket>(Wire(std::move(stream), encrypt, greeting.to_server, greeting.to_client));
}

void serve_sockets(const std::string& address, uint64_t size) {
  const Mapping memory(size);
  serve_each(address, [&memory](TcpStream stream) {
    Greeting greeting{};
    stream.receive(room_of(greeting));
    Wire wire(std::move(stream), greeting.encrypts != 0, greeting.to_client, greeting.to_server);
    for (;;) serve_request(wire, memory.bytes());
  });
}

}  // namespace tenure::bench
