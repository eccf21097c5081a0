// The device's end of one ring's direct requests: the windows that its worker has offered, and the copies.
#pragma once

#include "core/net/pipe.h"
#include "device/server/backend.h"
#include "device/server/window.h"

namespace tenure::server {

class DirectPort {
 public:
  struct Request {
    net::DirectRequest head;
    std::vector<net::Spot> spots;
  };
  using WindowSizes = std::array<uint64_t, std::tuple_size_v<decltype(net::Board::windows)>>;
  // Nothing unless its spots lie within the windows, and are as long as its range.
  static std::optional<Request> parse(ByteView payload, const WindowSizes& sizes);

  // Null unless that connection may make direct requests. It reads the pipe's socket from now on.
  static std::unique_ptr<DirectPort> open(net::Pipe& pipe, const device::Session& session);
  explicit DirectPort(net::Pipe& pipe);
  DirectPort(const DirectPort&) = delete;

  // As Backend::execute. Nothing if it is malformed.
  std::optional<DeviceTime> run(Backend& backend, device::Lane lane, const device::Session& session, Op op,
                                ByteView payload, device::ReplyBuffer& reply, DeviceTime now);
  // A copy was given up. The worker will send that request again, so none that followed it may run.
  bool has_failed() const { return has_failed_; }

 private:
  ssize_t read_socket();
  Status copy(Op op, const Request& request, device::Stretches parts);

  const Fd& socket_;
  std::shared_ptr<const Fd> socket_for_copiers_;
  std::shared_ptr<const Fd> lifeline_;
  const std::shared_ptr<net::Board> board_;
  std::array<std::shared_ptr<const Window>, std::tuple_size_v<WindowSizes>> windows_;
  bool has_failed_ = false;
};

}  // namespace tenure::server
