// Until when one device's stock may serve takes with no request.
//
// A take is local only within its lease (core/protocol/lease.h), so it never names another host's block. A
// host that was fenced for silence should get no take at all, so it must also be within the silence limit of
// a beat that is known to have arrived.
#pragma once

#include "client/worker/middle/outbox.h"

namespace tenure::worker {

class Vouching {
 public:
  static constexpr Duration kInterval = 250ms;

  Vouching(DeviceSession& session, Outbox& outbox) : session_(session), outbox_(outbox) {}

  // Asks the device if half of the lease is gone. To be called every kInterval. `heard` runs when the answer
  // changes what may be taken now.
  void keep_up(const Runtime::Callback& heard);
  // Asks somewhat sooner, since a packet is about to leave anyway.
  void ride(const Runtime::Callback& heard);
  bool asking() const { return asking_; }

  Instant until() const { return until_; }  // on Runtime::uptime()
  // The device drains, or the host is over its quota there: the stock should go.
  bool unwelcome() const { return unwelcome_; }

 private:
  void ask(Duration age, const Runtime::Callback& heard);  // unless it has within `age`
  void hear(Instant sent, const ReplyView& reply);

  DeviceSession& session_;
  Outbox& outbox_;
  Instant sent_ = Instant::min();
  Instant until_;
  Instant kept_up_at_;
  bool asking_ = false;
  bool unwelcome_ = false;
};

}  // namespace tenure::worker
