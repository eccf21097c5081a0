// Sockets. Every one is non-blocking and closed on exec, and none raises SIGPIPE.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/system.h"

namespace tenure::net {

// Unix sockets, whose paths may be of any length.

// Takes the place of any socket at `path`, so hold a lock that keeps out a second listener.
Fd listen_unix(const std::filesystem::path& path, mode_t mode, int type = SOCK_SEQPACKET);
// Connects at once, or throws std::system_error.
Fd connect_unix(const std::filesystem::path& path, int type = SOCK_SEQPACKET);
// Empty if nobody waits. Throws std::system_error when out of descriptors or memory.
Fd accept_from(const Fd& listener);

// Messages, over a SOCK_SEQPACKET socket. Each arrives whole, with one descriptor at most.

inline constexpr size_t kMaxMessageBytes = 128 << 10;

struct Message {
  std::string text;  // empty: the peer has gone, or sent more than kMaxMessageBytes
  Fd passed;
};

// False if nothing was sent: the peer has gone or does not read, or `text` is empty or too long.
bool send_message(const Fd& socket, std::string_view text, const Fd& passed = {});
// Nothing if no message waits.
std::optional<Message> receive_message(const Fd& socket);

// TCP.

struct SocketAddress {
  bool operator==(const SocketAddress& other) const {
    return size == other.size && std::memcmp(&storage, &other.storage, size) == 0;
  }

  sockaddr_storage storage{};
  socklen_t size = 0;
};

// The addresses of "host:port" or "[v6]:port". May wait for a name server.
// Throws std::invalid_argument if the text is no address, and std::runtime_error if the name has none.
std::vector<SocketAddress> resolve(const std::string& address);
// The same with no waiting, and empty unless the host is written in digits.
std::vector<SocketAddress> resolve_numeric(const std::string& address);

// Listens at the first of the name's addresses that this machine has. "[::]" takes both IP versions, or IPv4
// alone where the kernel has no IPv6.
Fd listen_tcp(const std::string& address);
uint16_t port_of(const Fd& listener);
// Begins to connect: the socket turns writable when that has ended. Throws std::system_error.
Fd connect_tcp(const SocketAddress& address);
// The bytes that it has taken, and that the peer has yet to acknowledge.
size_t unacknowledged(const Fd& socket);
// Whether a TCP peer's kernel has acknowledged all that it has room for.
bool is_all_taken(const Fd& socket);
// Whether the kernel asks a quiet TCP peer every second if it still has the connection. Other sockets ignore
// it.
void probe_often(const Fd& socket, bool often);
// Whether the peer has closed, whatever is still to be read.
bool has_hung_up(const Fd& socket);
// Otherwise the kernel goes on sending them after the close.
void reset_on_close(const Fd& socket);
// Whether what is sent on this connected socket stays on loopback or in a Unix socket.
bool is_local(const Fd& socket);
bool is_loopback(const SocketAddress& address);

// One sendmsg or recvmsg, with its result.
ssize_t send_some(const Fd& socket, ByteView bytes, const Fd& passed);
ssize_t receive_some(const Fd& socket, std::span<std::byte> room, Fd& passed);
// Whether errno says that the last call may work later.
bool would_block();

}  // namespace tenure::net
