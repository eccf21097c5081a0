// A user's connection to the keeper, for one thread at a time. Every failure is a std::runtime_error.
#pragma once

#include <poll.h>

#include <functional>
#include <string>
#include <vector>

#include "client/cache/index.h"
#include "client/cache/messages.h"
#include "core/base/bytes.h"
#include "core/base/system.h"
#include "core/base/unforked_fd.h"
#include "core/net/spinner.h"

namespace tenure::cache {

class NoKeeper : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class SilentKeeper : public std::runtime_error {
 public:
  explicit SilentKeeper(Duration waited)
      : std::runtime_error("the keeper does not answer"), waited_(waited) {}
  Duration waited() const { return waited_; }

 private:
  Duration waited_;
};

using Interrupted = std::function<bool()>;
inline constexpr Duration kInterruptCheck = 100ms;

// Names the namespace in `request`, and returns what must then come before its items.
Bytes name_namespace(KeeperRequest& request, const SpaceIdentity& space, const Index& index);

class KeeperLink {
 public:
  // Throws NoKeeper if none listens.
  explicit KeeperLink(const std::filesystem::path& agent_socket);

  // The reply, which holds one or more of T.
  template <typename T>
  std::vector<T> ask(const KeeperRequest& request, ByteView items, Duration timeout,
                     const Interrupted& interrupted) {
    const std::string reply = exchange(request, items, timeout, interrupted);
    if (reply.size() % sizeof(T) != 0) throw std::runtime_error("the keeper's reply is malformed");
    return read_all<T>(bytes_of_all(reply));
  }
  // For a request whose reply only says that it is done. False if it could not be sent.
  bool post(const KeeperRequest& request, ByteView items);
  // Discards the replies to posted requests, and returns how many are still to come.
  unsigned take_replies();

  // Any thread may call these two.
  bool has_ended() const { return has(POLLRDHUP); }
  bool has_reply(Duration wait) const { return has(POLLIN, wait); }

 private:
  bool has(int16_t event, Duration wait = 0s) const;
  bool send(const KeeperRequest& request, ByteView items);
  std::string exchange(const KeeperRequest& request, ByteView items, Duration timeout,
                       const Interrupted& interrupted);

  UnforkedFd socket_;  // or a child would keep the reservations and capacities of a parent that has died
  net::Spinner spinner_;
  unsigned posted_ = 0;  // and not yet answered
};

}  // namespace tenure::cache
