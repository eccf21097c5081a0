#include "net/dialler.h"

#include <sys/eventfd.h>

#include <future>
#include <thread>

namespace tenure::net {

// getaddrinfo cannot be cancelled, so its thread shares this and may outlive the dialler.
struct Dialler::Lookup {
  std::packaged_task<std::vector<SocketAddress>(const std::string&)> task{resolve};
  std::future<std::vector<SocketAddress>> addresses = task.get_future();
  Fd ended{checked(eventfd(0, EFD_CLOEXEC), "cannot make an eventfd")};
};

Dialler::Dialler(Runtime& runtime, Poller& poller, Endpoint endpoint, const Credential& credential, Done done)
    : poller_(poller),
      endpoint_(std::move(endpoint)),
      credential_(credential),
      done_(std::move(done)),
      start_(runtime.after(0s, [this] { attempt(&Dialler::begin); })) {}

void Dialler::attempt(void (Dialler::*step)()) {
  try {
    (this->*step)();
  } catch (const std::runtime_error&) {
    outcome_ = {.status = Status::kBroken};
  }
  if (!outcome_) return;
  entry_.reset();
  std::exchange(done_, {})(*outcome_, std::move(pipe_));
}

void Dialler::await(const Fd& fd, uint32_t events, void (Dialler::*step)()) {
  entry_.emplace(poller_, fd.get(), events, [this, step](uint32_t /*events*/) { attempt(step); });
}

void Dialler::begin() {
  if (!endpoint_.ring_socket.empty()) {
    socket_ = connect_unix(endpoint_.ring_socket, SOCK_STREAM);
    return connected();
  }
  untried_ = resolve_numeric(endpoint_.address);
  if (!untried_.empty()) return connect_next();
  lookup_ = std::make_shared<Lookup>();
  std::thread([lookup = lookup_, address = endpoint_.address] {
    lookup->task(address);
    eventfd_write(lookup->ended.get(), 1);
  }).detach();
  await(lookup_->ended, EPOLLIN, &Dialler::resolved);
}

void Dialler::resolved() {
  untried_ = lookup_->addresses.get();
  connect_next();
}

void Dialler::connect_next() {
  entry_.reset();
  while (!untried_.empty()) {
    const SocketAddress address = untried_.front();
    untried_.erase(untried_.begin());
    try {
      socket_ = connect_tcp(address);
      return await(socket_, EPOLLOUT, &Dialler::connected);
    } catch (const std::system_error&) {
      continue;  // such as an IPv6 address on a machine with none
    }
  }
  outcome_ = {.status = Status::kBroken};
}

void Dialler::connected() {
  handshake_.emplace(credential_, !is_local(socket_));
  if (send_some(socket_, handshake_->hello(), {}) < 0) return connect_next();
  await(socket_, EPOLLIN, &Dialler::shake_hands);
}

void Dialler::shake_hands() {
  while (!handshake_->room().empty()) {
    const ssize_t got = receive_some(socket_, handshake_->room(), ring_memory_);
    if (got < 0 && would_block()) return;
    if (got <= 0) throw std::runtime_error("the device hung up");
    if (const ByteView answer = handshake_->received(got); !answer.empty()) send_some(socket_, answer, {});
  }
  entry_.reset();
  if (handshake_->outcome().status == Status::kOk) {
    std::optional<Ring> ring;
    if (!endpoint_.ring_socket.empty()) ring.emplace(ring_memory_, Ring::Side::kClient);
    pipe_ = std::make_unique<Pipe>(std::move(socket_), handshake_->cipher(), std::move(ring));
  }
  outcome_ = handshake_->outcome();
}

}  // namespace tenure::net
