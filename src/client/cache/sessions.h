// The keeper's connections to its users.
#pragma once

#include "client/cache/messages.h"
#include "client/cache/upkeep.h"
#include "core/base/bytes.h"
#include "core/net/spinner.h"

namespace tenure::cache {

class Sessions {
 public:
  Sessions(net::Loop& loop, Fd listener, const Index& index, BlockHolder& holder, Store& store,
           Upkeep& upkeep);

  // Ends every session, and abandons its reservations.
  void close();
  // To be called a few times a second.
  void tend();
  // Whether the keeper should poll instead of sleeping, because a user makes one set after another.
  bool polls();
  size_t count() const { return sessions_.size(); }

 private:
  // Its reservations stand for as long as it lasts, however slow its user is.
  struct UserSession {
    Fd socket;
    std::unique_ptr<net::Loop::Watch> watch;
    std::vector<StatedCapacity> capacities;
    std::vector<EntryRef> reserved;
  };

  void accept();
  // False if the session must end.
  bool serve(UserSession& session);
  void end(int socket);
  void abandon_reservations(UserSession& session, Store::Stores stores);
  void settle_reservations();
  void gather_capacities();
  void reserve(UserSession& session, const KeeperRequest& request, std::span<const Wanted> values);
  Bytes stats(NamespaceId space) const;

  net::Loop& loop_;
  const Fd listener_;
  const Index& index_;
  BlockHolder& holder_;
  Store& store_;
  Upkeep& upkeep_;
  std::unique_ptr<net::Loop::Watch> listening_;
  net::Spinner spinner_;
  Instant last_reservation_{};
  Instant poll_until_{};
  std::map<int, UserSession> sessions_;  // by socket
};

}  // namespace tenure::cache
