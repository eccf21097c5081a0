// A guest's sockets. They are all Unix sockets, on which what is sent has arrived when the call returns, so
// that no run depends on the kernel's timing, and none touches a network. A TCP port is a file in a folder.
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "libc.h"

namespace guest = tenure::sim::guest;

namespace {

class Address {
 public:
  Address(const sockaddr* given, socklen_t given_size) : pointer(given), size(given_size) {
    if (given->sa_family != AF_INET) return;
    const uint16_t port = ntohs(reinterpret_cast<const sockaddr_in*>(given)->sin_port);
    fmt::format("{}/{}", guest::setup().ports.data(), port).copy(file_.sun_path, sizeof file_.sun_path - 1);
    pointer = reinterpret_cast<const sockaddr*>(&file_);
    size = sizeof file_;
  }
  const char* port_file() const { return file_.sun_path[0] == '\0' ? nullptr : file_.sun_path; }

  const sockaddr* pointer;
  socklen_t size;

 private:
  sockaddr_un file_{.sun_family = AF_UNIX};
};

// A listener is its own peer, and its end concerns whoever waits to be accepted.
void stir_peer(int socket, bool only_read = false) {
  const int error = errno;
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.pid != 0)
    guest::stir({peer.pid == getpid() ? tenure::sim::kEveryProgram : peer.pid, only_read});
  errno = error;
}

ssize_t note_sent(int socket, ssize_t sent, size_t wanted) {
  guest::note_room(socket, sent < 0 ? errno == EAGAIN : static_cast<size_t>(sent) < wanted);
  stir_peer(socket);
  return sent;
}

ssize_t note_received(int socket, ssize_t received) {
  if (received > 0 && guest::is_inside()) stir_peer(socket, true);
  return received;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int socket(int family, int type, int protocol) noexcept {
  return guest::is_inside() ? REAL(socket)(AF_UNIX, type, 0) : REAL(socket)(family, type, protocol);
}

int setsockopt(int socket, int level, int option, const void* value, socklen_t size) noexcept {
  return guest::is_inside() && level != SOL_SOCKET ? 0 : REAL(setsockopt)(socket, level, option, value, size);
}

int bind(int socket, const sockaddr* given, socklen_t size) noexcept {
  if (!guest::is_inside()) return REAL(bind)(socket, given, size);
  const Address address(given, size);
  if (address.port_file() != nullptr) unlink(address.port_file());
  return REAL(bind)(socket, address.pointer, address.size);
}

int connect(int socket, const sockaddr* given, socklen_t size) {
  if (!guest::is_inside()) return REAL(connect)(socket, given, size);
  guest::pass_point();
  const Address address(given, size);
  const int result = REAL(connect)(socket, address.pointer, address.size);
  if (result < 0 && address.port_file() != nullptr) errno = ECONNREFUSED;
  stir_peer(socket);
  return result;
}

ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  if (!guest::is_inside()) return REAL(send)(socket, bytes, size, flags);
  guest::pass_point();
  return note_sent(socket, REAL(send)(socket, bytes, size, flags), size);
}

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  if (!guest::is_inside()) return REAL(sendmsg)(socket, message, flags);
  guest::pass_point();
  size_t size = 0;
  for (const iovec& part : std::span(message->msg_iov, message->msg_iovlen)) size += part.iov_len;
  return note_sent(socket, REAL(sendmsg)(socket, message, flags), size);
}

ssize_t recv(int socket, void* room, size_t size, int flags) {
  return note_received(socket, REAL(recv)(socket, room, size, flags));
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  return note_received(socket, REAL(recvmsg)(socket, message, flags));
}

int shutdown(int socket, int how) noexcept {
  if (guest::is_inside()) stir_peer(socket);
  return REAL(shutdown)(socket, how);
}

int close(int fd) {
  if (guest::is_inside()) {
    stir_peer(fd);
    guest::stir();
    guest::note_room(fd, false);
    guest::set_timer(fd, tenure::sim::Time::max());
  }
  return REAL(close)(fd);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
