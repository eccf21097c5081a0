#include "client/cache/keeper_link.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include "core/net/socket.h"

namespace tenure::cache {
namespace {

using Path = std::filesystem::path;

constexpr Duration kPollFor = 100us;  // the keeper usually answers sooner than a sleeping thread can be woken

}  // namespace

KeeperLink::KeeperLink(const Path& agent_socket) {
  const auto no_forks = UnforkedFd::hold_off_forks();
  try {
    socket_.keep(net::connect_unix(keeper_file(agent_socket, "sock")));
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::wrong_protocol_type) {
      throw std::runtime_error(
          fmt::format("the keeper speaks version 1, and this library version {}: upgrade it", kVersion));
    }
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::connection_refused)
      throw;
    throw NoKeeper(error.what());
  }
}

Bytes name_namespace(KeeperRequest& request, const SpaceIdentity& space, const Index& index) {
  request.space = space.id;
  if (space.tag == 0 || index.annex().takes_tags == 0) return {};
  request.verb = Verb{raw(request.verb) | kTagged};
  return copy_of(bytes_of(space.tag));
}

bool KeeperLink::send(const KeeperRequest& request, ByteView items) {
  Bytes message = copy_of(bytes_of(request));
  append(message, items);
  return net::send_message(socket_.fd(), text_of(message));
}

bool KeeperLink::post(const KeeperRequest& request, ByteView items) {
  constexpr unsigned kMostPosted = 32;  // the keeper hangs up if its replies find no room
  if (take_replies() == kMostPosted || !send(request, items)) return false;
  ++posted_;
  return true;
}

unsigned KeeperLink::take_replies() {
  for (; posted_ > 0; --posted_) {
    const std::optional<net::Message> reply = net::receive_message(socket_.fd());
    if (!reply || reply->text.empty()) break;
  }
  return posted_;
}

std::string KeeperLink::exchange(const KeeperRequest& request, ByteView items, Duration timeout,
                                 const Interrupted& interrupted) {
  const bool sent = send(request, items);
  Instant now = Instant::clock::now();
  spinner_.reset(now);
  for (const Instant end = now + kPollFor; now < end && spinner_.allowed(now) && !has(POLLIN);) {
    spinner_.pause(now);
    now = Instant::clock::now();
  }
  for (const Instant deadline = now + timeout; sent; now = Instant::clock::now()) {
    if (has_reply(std::clamp<Duration>(deadline - now, 0s, kInterruptCheck))) {
      std::optional<net::Message> reply = net::receive_message(socket_.fd());
      if (!reply || reply->text.empty()) break;
      return std::move(reply->text);
    }
    if (now >= deadline) throw SilentKeeper(timeout);
    if (interrupted()) throw SilentKeeper(0s);
  }
  throw std::runtime_error("the keeper has gone");
}

bool KeeperLink::has(int16_t event, Duration wait) const {
  pollfd polled{.fd = socket_.fd().get(), .events = event};
  return poll(&polled, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wait).count())) > 0;
}

}  // namespace tenure::cache
