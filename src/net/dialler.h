// Takes a client from an endpoint to an open pipe: look-up, connection and handshake, none of which waits.
#pragma once

#include "net/handshake.h"
#include "net/pipe.h"
#include "net/poller.h"
#include "net/socket.h"
#include "runtime/runtime.h"

namespace tenure::net {

class Dialler {
 public:
  // Called once, and never from the constructor. The pipe is null unless the status is kOk.
  // It may destroy the dialler.
  using Done = std::function<void(Outcome, std::unique_ptr<Pipe>)>;

  Dialler(Runtime& runtime, Poller& poller, Endpoint endpoint, const Credential& credential, Done done);

 private:
  struct Lookup;

  void attempt(void (Dialler::*step)());
  void await(const Fd& fd, uint32_t events, void (Dialler::*step)());

  void begin();
  void resolved();
  void connect_next();
  void connected();
  void shake_hands();

  Poller& poller_;
  const Endpoint endpoint_;
  const Credential credential_;
  Done done_;

  std::shared_ptr<Lookup> lookup_;
  std::vector<SocketAddress> untried_;
  Fd socket_;
  Fd ring_memory_;
  std::optional<ClientHandshake> handshake_;
  std::optional<Outcome> outcome_;
  std::unique_ptr<Pipe> pipe_;
  std::optional<Poller::Entry> entry_;
  Runtime::Timer start_;
};

}  // namespace tenure::net
