#include "device/server/direct_port.h"

#include <fcntl.h>
#include <poll.h>

#include "core/net/socket.h"
#include "device/server/copiers.h"

namespace tenure::server {

std::optional<DirectPort::Request> DirectPort::parse(ByteView payload, const WindowSizes& sizes) {
  constexpr size_t kHead = sizeof(net::DirectRequest);
  if (payload.size() < kHead || (payload.size() - kHead) % sizeof(net::Spot) != 0) return std::nullopt;
  Request request{read_as<net::DirectRequest>(payload), read_all<net::Spot>(payload.subspan(kHead))};
  uint64_t total = 0;
  for (const auto [offset, length, window] : request.spots) {
    if (window >= sizes.size() || length == 0 || offset > sizes[window] || length > sizes[window] - offset)
      return std::nullopt;
    total += length;
  }
  if (total != request.head.range.length || request.head.leash >= sizeof(net::Board::revoked))
    return std::nullopt;
  return request;
}

std::unique_ptr<DirectPort> DirectPort::open(net::Pipe& pipe, const device::Session& session) {
  const Identity& who = session.identity;
  const bool may = pipe.is_sound_ring() && who.role == Role::kWorker && who.purpose == Purpose::kBulk;
  return may ? std::make_unique<DirectPort>(pipe) : nullptr;
}

DirectPort::DirectPort(net::Pipe& pipe) : socket_(pipe.socket()), board_(pipe.ring()->board()) {
  pipe.read_socket_with([this] { return read_socket(); });
}

// A read ends with the byte that a file came with. The other bytes are the ring's bells, and withdrawals.
ssize_t DirectPort::read_socket() {
  std::array<uint8_t, 64> bytes;
  Fd file;
  const ssize_t got = Window::may_open_another()
                          ? net::receive_some(socket_, std::as_writable_bytes(std::span(bytes)), file)
                          : recv(socket_.get(), bytes.data(), bytes.size(), 0);
  for (ssize_t index = 0; index < got; ++index) {
    const size_t number = bytes[index] % windows_.size();
    Fd sent = index == got - 1 ? std::exchange(file, {}) : Fd();
    if (bytes[index] == net::Board::kLifeline && sent)
      lifeline_ = std::make_shared<Fd>(std::exchange(sent, {}));
    if (bytes[index] - number == net::Board::kWithdrawal) windows_[number] = nullptr;
    if (bytes[index] - number != net::Board::kOffer) continue;
    windows_[number] = sent && lifeline_ ? Window::open(std::move(sent), board_, number) : nullptr;
    if (!windows_[number]) board_->windows[number].answer = net::Board::Answer::kRefused;
  }
  return got;
}

std::optional<DeviceTime> DirectPort::run(Backend& backend, device::Lane lane, const device::Session& session,
                                          Op op, ByteView payload, device::ReplyBuffer& reply,
                                          DeviceTime now) {
  WindowSizes sizes{};
  for (size_t number = 0; number < sizes.size(); ++number) {
    if (windows_[number]) sizes[number] = windows_[number]->bytes().size();
  }
  const std::optional<Request> request = parse(payload, sizes);
  if (!request) return std::nullopt;
  if (!socket_for_copiers_ || !*socket_for_copiers_)
    socket_for_copiers_ = std::make_shared<Fd>(fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0));
  const auto copier = [&](device::Stretches parts) { return copy(op, *request, parts); };
  return backend.move(lane, session, op, request->head.range, copier, reply, now);
}

Status DirectPort::copy(Op op, const Request& request, device::Stretches parts) {
  Copy copy{.board = board_, .leash = request.head.leash};
  std::vector<std::shared_ptr<const Window>> named;
  std::span<std::byte> ours;
  for (const auto [offset, length, number] : request.spots) {
    const std::shared_ptr<const Window>& window = windows_[number];
    if (std::ranges::find(named, window) == named.end()) named.push_back(window);
    for (std::span theirs = window->bytes().subspan(offset, length); !theirs.empty();) {
      if (ours.empty()) ours = std::exchange(parts, parts.subspan(1)).front();
      const size_t size = std::min(ours.size(), theirs.size());
      copy.parts.push_back(op == Op::kLoad ? Copy::Part{theirs.data(), ours.first(size)}
                                           : Copy::Part{ours.data(), theirs.first(size)});
      ours = ours.subspan(size);
      theirs = theirs.subspan(size);
    }
  }
  // A worker that was killed has revoked nothing, and its file may serve another by now.
  copy.may_go_on = [socket = socket_for_copiers_, lifeline = lifeline_, named = std::move(named)] {
    std::array ended{pollfd{.fd = socket->get(), .events = 0},
                     pollfd{.fd = lifeline ? lifeline->get() : -1, .events = POLLIN}};
    return *socket && poll(ended.data(), ended.size(), 0) <= 0 &&
           std::ranges::all_of(named, &Window::is_whole);
  };
  const net::Copied copied = run_copy(std::move(copy));
  has_failed_ = copied == net::Copied::kFailed;
  return has_failed_ ? Status::kReplaced : copied == net::Copied::kRevoked ? Status::kMismatch : Status::kOk;
}

}  // namespace tenure::server
