#include "tools/cli/log_place.h"

#include <fmt/core.h>

#include "control/pool/pool_client.h"
#include "control/pool/witness.h"
#include "core/net/loop.h"
#include "device/log/reader.h"
#include "device/log/text.h"

namespace tenure::cli {
namespace {

// The device runs, and does not give its log.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class ServedLog final : public log::RemoteFile {
 public:
  ServedLog(const cluster::Config& config, DeviceIndex device, Duration patience, std::stop_token stop)
      : client_(loop_, config), device_(device), stop_(std::move(stop)) {
    fetch(0, 0);
    patience_ = patience;
  }

  void read(uint64_t offset, std::span<std::byte> bytes) override {
    for (size_t done = 0; done < bytes.size(); done += kServicePieceBytes) {
      const Reply reply = fetch(offset + done, std::min(kServicePieceBytes, bytes.size() - done));
      std::ranges::copy(ByteView(reply.payload).subspan(sizeof(LogPiece)), &bytes[done]);
    }
  }

  uint64_t size() override { return file_->file_bytes; }
  DeviceTime device_now() override { return fetch(0, 0).now; }
  // About the server that it has last read.
  Status doubt() {
    control::ManagerPort& port = view_->pool.port(device_);
    return loop_.run(control::read_witness(port.reader, port.layout)).status;
  }

 private:
  Reply fetch(uint64_t offset, uint64_t length) {
    Reply reply = loop_.run(call({.offset = offset, .length = length, .call = ServiceCall::kReadLog}));
    if (!reply.ok() || reply.payload.size() != sizeof(LogPiece) + length) {
      if (reply.status == Status::kBroken) throw std::runtime_error(control::explain_failed_call(reply));
      throw Refusal(control::explain_failed_call(reply));
    }
    const auto file = read_as<LogPiece>(reply.payload);
    if (std::exchange(file_, file).value_or(file).file != file.file) {
      throw std::runtime_error("its log was replaced while it was being read; run this again");
    }
    return reply;
  }

  Task<Reply> call(ServiceRequest request) {
    for (const Instant deadline = loop_.now() + patience_;;) {
      Reply reply = co_await view_->services.call(device_, request);
      if (reply.ok()) co_return reply;
      // Keys may have been rotated, or the device moved.
      const std::shared_ptr<control::PoolView> tried = std::exchange(view_, client_.view());
      const bool waits = reply.status == Status::kBroken && loop_.now() < deadline && !stop_.stop_requested();
      if (view_ == tried && !waits) co_return reply;
    }
  }

  net::Loop loop_;
  control::PoolClient client_;
  std::shared_ptr<control::PoolView> view_ = client_.view();
  const DeviceIndex device_;
  const std::stop_token stop_;
  Duration patience_{};
  std::optional<LogPiece> file_;
};

}  // namespace

log::Place find_log(const cluster::Config& config, DeviceIndex device, Duration patience,
                    const std::stop_token& stop) {
  const cluster::DeviceConfig& entry = config.devices[raw(device)];
  // Devices on different machines may have the same path, and a device that has moved leaves its log behind.
  std::string not_here = fmt::format("the log in {} is another device's", entry.log.string());
  std::optional<DeviceTime> here_until;  // the end of a log here that no device is writing
  try {
    const log::Reader here(entry.log);
    if (here.device().first_block == entry.first_block) {
      if (here.has_writer()) return entry.log;
      here_until = here.through();
    }
  } catch (const std::runtime_error& error) {
    not_here = error.what();
  }
  if (entry.removed) {
    if (here_until) return entry.log;
    throw std::runtime_error(
        fmt::format("it was removed from the pool, and its log is on its machine ({})", not_here));
  }
  std::shared_ptr<ServedLog> served;
  try {
    served = std::make_shared<ServedLog>(config, device, patience, stop);
  } catch (const Refusal& error) {
    throw std::runtime_error(
        fmt::format("it runs at {}, and does not give its log: {}", entry.address, error.what()));
  } catch (const std::runtime_error& error) {
    if (!here_until) {
      throw std::runtime_error(
          fmt::format("cannot read its log at {} ({}), nor here ({}). Unless the device has never run, start "
                      "it, or run this on its machine",
                      entry.address, error.what(), not_here));
    }
    note(device, fmt::format("it could not be asked, so this is the log in {}, which ends at {}",
                             entry.log.string(), log::format_time(*here_until)));
    return entry.log;
  }
  // One in the usual place was left behind, or copied with the folder. Any other may be the one that is
  // meant.
  if (here_until && entry.log != config.dir / fmt::format("device-{}", raw(device))) {
    throw std::runtime_error(fmt::format(
        "it runs at {} with another log than that in {}. To read that one, use a copy of {} with no keys "
        "beside it; to read the device's, move that one away",
        entry.address, entry.log.string(), cluster::kConfigFile));
  }
  return {entry.address, served};
}

bool is_the_pools(DeviceIndex device, const log::Place& place) {
  if (!place.remote) return true;
  const Status doubt = dynamic_cast<ServedLog&>(*place.remote).doubt();
  if (doubt != Status::kOk) note(device, fmt::format("this may not be the pool's log: {}", explain(doubt)));
  return doubt == Status::kOk;
}

control::Policy policy_if_known(const cluster::Config& config) try {
  net::Loop loop;
  control::Operator pool(loop, config);
  return loop.run(pool.servers()).policy;
} catch (const std::runtime_error&) {
  return {};  // a saved log is read with no key
}

void note(DeviceIndex device, std::string_view what) {
  fmt::print(stderr, "tenure: device {}: {}\n", raw(device), what);
}

}  // namespace tenure::cli
