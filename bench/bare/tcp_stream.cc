#include "bench/bare/tcp_stream.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "core/net/socket.h"

namespace tenure::bench {
namespace {

// A receiver polls for so long, as the product's do. One that slept was slower than the product, and no
// limit.
constexpr Duration kSpin = 300us;

}  // namespace

TcpStream::TcpStream(Fd socket) : socket_(std::move(socket)) {
  checked(fcntl(socket_.get(), F_SETFL, 0), "cannot make a socket block");
}

TcpStream::TcpStream(const std::string& address)
    : TcpStream(net::connect_tcp(net::resolve(address).front())) {}

void TcpStream::send(ByteView bytes, bool more) const {
  const int flags = MSG_NOSIGNAL | (more ? MSG_MORE : 0);
  while (!bytes.empty()) {
    bytes = bytes.subspan(checked(::send(socket_.get(), bytes.data(), bytes.size(), flags), "cannot send"));
  }
}

size_t TcpStream::receive(std::span<std::byte> room, int flags) const {
  const Instant sleep_at = Instant::clock::now() + kSpin;
  ssize_t size = -1;
  while (size < 0) {
    const int waiting = Instant::clock::now() < sleep_at ? MSG_DONTWAIT : 0;
    size = recv(socket_.get(), room.data(), room.size(), flags | waiting);
    if (size < 0) net::would_block() ? std::this_thread::yield() : throw_errno("cannot receive");
  }
  if (size == 0) throw std::runtime_error("the peer closed its connection");
  return size;
}

size_t TcpStream::receive_some(std::span<std::byte> room) const { return receive(room, 0); }

void TcpStream::receive(std::span<std::byte> room) const {
  while (!room.empty()) room = room.subspan(receive(room, MSG_WAITALL));
}

std::string TcpStream::receive_line() const {
  std::string line;
  while (!line.ends_with('\n')) {
    std::array<std::byte, 64> room{};
    const std::string_view ahead = text_of(std::span(room).first(receive(room, MSG_PEEK)));
    const auto part = std::span(room).first(std::min(ahead.find('\n'), ahead.size() - 1) + 1);
    receive(part);
    line += text_of(part);
  }
  return line;
}

void TcpStream::shut_down() const { shutdown(socket_.get(), SHUT_RDWR); }

void serve_each(const std::string& address, const std::function<void(TcpStream)>& serve) {
  allow_many_files();
  const Fd listener = net::listen_tcp(address);
  for (;;) {
    pollfd watched{listener.get(), POLLIN, 0};
    poll(&watched, 1, -1);
    Fd socket = net::accept_from(listener);
    if (!socket) continue;
    std::thread([&serve, socket = std::move(socket)]() mutable {
      try {
        serve(TcpStream(std::move(socket)));
      } catch (const std::runtime_error& error) {
        spdlog::debug("{}", error.what());
      }
    }).detach();
  }
}

}  // namespace tenure::bench
