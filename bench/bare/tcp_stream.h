// A TCP connection whose calls block. Each throws std::runtime_error once the peer has gone.
#pragma once

#include "core/base/bytes.h"
#include "core/base/system.h"

namespace tenure::bench {

class TcpStream {
 public:
  explicit TcpStream(Fd socket);
  explicit TcpStream(const std::string& address);

  // With `more`, the kernel may keep the bytes until the next send.
  void send(ByteView bytes, bool more = false) const;
  size_t receive_some(std::span<std::byte> room) const;
  void receive(std::span<std::byte> room) const;
  std::string receive_line() const;  // a short one, with its ending
  void shut_down() const;            // which ends other threads' calls too

 private:
  size_t receive(std::span<std::byte> room, int flags) const;

  Fd socket_;
};

// Runs `serve` on a new thread for each connection, until it returns or throws.
[[noreturn]] void serve_each(const std::string& address, const std::function<void(TcpStream)>& serve);

}  // namespace tenure::bench
