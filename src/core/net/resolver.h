// Remembers the addresses of names for one loop.
//
// A connection waits for a name server only the first time. Later ones use the last answer while a newer one
// is fetched, so a name server that is slow or down delays no reconnection.
#pragma once

#include <map>
#include <memory>

#include "core/net/socket.h"

namespace tenure::net {

class Resolver {
 public:
  // The known addresses of "host:port", in the order to try them. It never waits: if there are none yet, a
  // look-up is under way. Throws std::invalid_argument if the text is no address.
  std::vector<SocketAddress> addresses_of(const std::string& address);
  // A descriptor that is readable once that look-up has ended. REQUIRES: addresses_of() just gave none.
  Fd end_of_lookup(const std::string& address);
  // The known addresses, without starting a look-up.
  const std::vector<SocketAddress>& known(const std::string& address);
  // Moves one of a name's addresses behind the others, because it did not answer.
  void demote(const std::string& address, const SocketAddress& silent);

 private:
  struct Lookup;
  struct Name {
    std::vector<SocketAddress> addresses;
    std::shared_ptr<Lookup> lookup;
    Instant stale_at{};
  };

  std::map<std::string, Name> names_;
};

}  // namespace tenure::net
