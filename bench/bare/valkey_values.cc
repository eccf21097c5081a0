// SET and GET, straight between the caller's buffer and the socket. hiredis would copy each value twice more.
#include <fmt/core.h>

#include "bench/bare/store.h"
#include "bench/bare/tcp_stream.h"
#include "core/config/address.h"

namespace tenure::bench {
namespace {

class ValkeyValues : public Store {
 public:
  explicit ValkeyValues(const std::string& address) : stream_(address) {}

  void move(Direction direction, std::span<const Piece> pieces) override {
    direction == Direction::kWrite ? set(pieces) : get(pieces);
  }

 private:
  void set(std::span<const Piece> pieces) {
    for (const auto& [address, bytes] : pieces) {
      send(fmt::format("*3\r\n$3\r\nSET\r\n$16\r\n{:016x}\r\n${}\r\n", address, bytes.size()), true);
      stream_.send(bytes, true);
      send("\r\n", false);
    }
    for (size_t left = pieces.size(); left > 0; --left) reply('+');
  }

  void get(std::span<const Piece> pieces) {
    std::string commands;
    for (const Piece& piece : pieces)
      commands += fmt::format("*2\r\n$3\r\nGET\r\n$16\r\n{:016x}\r\n", piece.address);
    send(commands, false);
    for (const Piece& piece : pieces) {
      const int64_t size = std::stoll(reply('$'));
      if (size < 0) continue;  // it was never written
      const size_t wanted = std::min<size_t>(size, piece.bytes.size());
      stream_.receive(piece.bytes.first(wanted));
      rest_.resize(size - wanted + 2);
      stream_.receive(rest_);
    }
  }

  void send(std::string_view text, bool more) { stream_.send(bytes_of_all(text), more); }

  std::string reply(char type) {
    const std::string line = stream_.receive_line();
    if (line[0] != type) throw std::runtime_error("valkey: " + line);
    return line.substr(1);
  }

  TcpStream stream_;
  Bytes rest_;
};

}  // namespace

std::unique_ptr<Store> open_valkey(const std::string& address) {
  return std::make_unique<ValkeyValues>(address);
}

std::vector<std::string> valkey_command(const std::string& address, unsigned io_threads, bool large_values) {
  const cluster::HostPort place = cluster::parse_address(address);
  std::vector<std::string> argv{"valkey-server", "--bind", place.host, "--port", std::to_string(place.port)};
  argv.insert(argv.end(), {"--save", "", "--appendonly", "no", "--latency-tracking", "no"});
  argv.insert(argv.end(), {"--io-threads", std::to_string(io_threads)});
  // Otherwise each value's memory goes back to the kernel, and the next one faults it in again.
  if (large_values)
    argv.insert(argv.begin(), {"env", "JE_MALLOC_CONF=dirty_decay_ms:-1,oversize_threshold:0"});
  return argv;
}

}  // namespace tenure::bench
