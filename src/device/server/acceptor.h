// The thread that takes new connections through their handshakes. Until a peer has proved its key it gets a
// few hundred bytes and a few seconds, and no lane ever hears of it.
#pragma once

#include "core/net/handshake.h"
#include "device/server/lane.h"
#include "device/server/server.h"

namespace tenure::server {

// Past this many handshakes the oldest is dropped, so that strangers can neither use up the descriptors nor,
// by holding every place, keep hosts out.
size_t most_callers();

class Acceptor {
 public:
  using Admitted = std::function<void(Arrival)>;
  using CanTake = std::function<bool(const Identity&)>;  // false: the caller waits here

  // Listens, or throws. `cuts` may be null.
  Acceptor(const ServerOptions& options, Backend& backend, device::Lane lane, const net::Cuts* cuts,
           Count& failures, CanTake can_take, Admitted admitted);
  ~Acceptor();

  uint16_t port() const;

 private:
  struct Listener {
    Fd socket;
    std::optional<net::Poller::Entry> entry;
  };

  struct Caller {
    Caller(Fd accepted, const ServerOptions& options, bool wants_ring);

    Fd socket;
    bool wants_ring;
    net::DeviceHandshake handshake;
    Instant deadline;
    DeviceTime began = device_now();
    ByteView unsent;
    std::optional<net::Poller::Entry> entry;  // none while it is cut off, or the device cannot answer yet
  };
  using Place = std::list<Caller>::iterator;

  void listen_for_rings();
  void restore_ring_socket(Instant now);
  void run();
  Duration tidy();
  void accept(Listener& listener);
  void advance(Place caller);
  void warn_of_old(const Identity& who);
  bool shake_hands(Place caller);
  device::Admission admit(const Caller& caller);
  bool conclude(Caller& caller);

  const ServerOptions& options_;
  Backend& backend_;
  const device::Lane lane_;
  const net::Cuts* const cuts_;
  Count& failures_;
  const CanTake can_take_;
  const Admitted admitted_;

  const size_t most_callers_ = most_callers();
  net::Poller poller_;
  Listener tcp_;
  Listener rings_;
  Instant next_restore_;
  Instant next_warning_;
  Instant resume_at_{};        // of listeners that ran out of descriptors
  std::list<Caller> callers_;  // oldest first
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace tenure::server
