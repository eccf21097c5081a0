#include "core/net/resolver.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <future>
#include <thread>

namespace tenure::net {
namespace {

constexpr Duration kFreshFor = 1s;

std::vector<SocketAddress> resolve_or_none(const std::string& address) {
  try {
    return resolve(address);
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace

// getaddrinfo cannot be cancelled, so its thread shares this and may outlive the resolver.
struct Resolver::Lookup {
  std::packaged_task<std::vector<SocketAddress>(const std::string&)> task{resolve_or_none};
  std::future<std::vector<SocketAddress>> addresses = task.get_future();
  Fd ended = make_eventfd();
};

std::vector<SocketAddress> Resolver::addresses_of(const std::string& address) {
  if (std::vector numeric = resolve_numeric(address); !numeric.empty()) return numeric;
  const bool unknown = known(address).empty();
  Name& name = names_[address];
  const Instant now = Instant::clock::now();
  if (!name.lookup && (unknown || now >= name.stale_at)) {
    try {
      auto lookup = std::make_shared<Lookup>();
      std::thread([lookup, address] {
        lookup->task(address);
        eventfd_write(lookup->ended.get(), 1);
      }).detach();
      name.lookup = std::move(lookup);
    } catch (const std::system_error&) {
      if (unknown) throw;  // or else the last answer serves, as when a look-up fails
    }
    name.stale_at = now + kFreshFor;
  }
  return name.addresses;
}

// It is a copy, because a poller takes each descriptor once and several connections may wait.
Fd Resolver::end_of_lookup(const std::string& address) {
  return Fd(
      checked(fcntl(names_[address].lookup->ended.get(), F_DUPFD_CLOEXEC, 0), "cannot copy an eventfd"));
}

const std::vector<SocketAddress>& Resolver::known(const std::string& address) {
  Name& name = names_[address];
  if (name.lookup && name.lookup->addresses.wait_for(0s) == std::future_status::ready) {
    const std::vector found = std::exchange(name.lookup, {})->addresses.get();
    // The same addresses keep the order that experience gave them.
    if (!found.empty() && !std::ranges::is_permutation(found, name.addresses)) name.addresses = found;
  }
  return name.addresses;
}

void Resolver::demote(const std::string& address, const SocketAddress& silent) {
  std::ranges::stable_partition(names_[address].addresses,
                                [&](const SocketAddress& other) { return other != silent; });
}

}  // namespace tenure::net
