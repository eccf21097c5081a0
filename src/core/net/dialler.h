// Takes a client from an endpoint to an open pipe: look-up, connection and handshake, none of which waits.
//
// When an address is slow to answer, the name's next one is tried beside it, and the first to connect is
// used.
#pragma once

#include <list>

#include "core/net/handshake.h"
#include "core/net/pipe.h"
#include "core/net/poller.h"
#include "core/net/resolver.h"
#include "core/runtime/runtime.h"

namespace tenure::net {

class Dialler {
 public:
  // Called once, and never from the constructor. The pipe is null unless the status is kOk.
  // It may destroy the dialler.
  using Done = std::function<void(HandshakeOutcome, Welcome, Features, std::unique_ptr<Pipe>)>;

  Dialler(Runtime& runtime, Poller& poller, Resolver& resolver, Endpoint endpoint,
          const Credential& credential, const Greeting& greeting, Done done);
  ~Dialler();

  bool looking_up() const { return static_cast<bool>(end_of_lookup_); }
  bool is_in_line() const { return handshake_ && (!endpoint_.ring_socket.empty() || is_all_taken(socket_)); }
  void probe(bool often) const { probe_often(socket_, often); }
  // Rises with each step and each further address, so that each gets the caller's full patience.
  uint64_t progress() const { return progress_; }
  // Why it failed, if the cause is on this side.
  const std::string& trouble() const { return trouble_; }

 private:
  struct Candidate {
    SocketAddress address;
    Fd socket;
    std::optional<Poller::Entry> entry;
  };

  void attempt(const std::function<void()>& step);
  void fail(const std::string& cause = "");
  void await(const Fd& fd, uint32_t events, void (Dialler::*step)());

  void begin();
  void resolved();
  void connect_next();
  void connected(std::list<Candidate>::iterator candidate);
  bool say_hello();
  void shake_hands();

  Runtime& runtime_;
  Poller& poller_;
  Resolver& resolver_;
  const Endpoint endpoint_;
  Credential credential_;
  const Greeting greeting_;
  Done done_;

  uint64_t progress_ = 0;
  Fd end_of_lookup_;
  std::vector<SocketAddress> untried_;
  std::list<Candidate> connecting_;
  bool reached_network_ = false;
  std::optional<SocketAddress> unproved_;  // it has connected, and not yet finished the handshake
  Fd socket_;
  Fd ring_memory_;
  std::optional<ClientHandshake> handshake_;
  std::optional<HandshakeOutcome> outcome_;
  std::string trouble_;
  std::unique_ptr<Pipe> pipe_;
  std::optional<Poller::Entry> entry_;
  Runtime::Timer timer_;
};

}  // namespace tenure::net
