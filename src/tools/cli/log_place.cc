#include "tools/cli/log_place.h"

#include <fmt/core.h>

#include "control/pool/pool_client.h"
#include "core/net/loop.h"
#include "device/log/reader.h"

namespace tenure::cli {
namespace {

class ServedLog final : public log::RemoteFile {
 public:
  ServedLog(const cluster::Config& config, DeviceIndex device, Duration patience)
      : view_(loop_, config, config.managers_key()), device_(device) {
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

 private:
  Reply fetch(uint64_t offset, uint64_t length) {
    Reply reply = loop_.run(call({.offset = offset, .length = length, .call = ServiceCall::kReadLog}));
    if (!reply.ok() || reply.payload.size() != sizeof(LogPiece) + length) {
      throw std::runtime_error(control::explain_failed_call(reply));
    }
    const auto file = read_as<LogPiece>(reply.payload);
    if (std::exchange(file_, file).value_or(file).file != file.file) {
      throw std::runtime_error("its log was replaced while it was being read; run this again");
    }
    return reply;
  }

  Task<Reply> call(ServiceRequest request) {
    for (const Instant deadline = loop_.now() + patience_;;) {
      Reply reply = co_await view_.services.call(device_, request);
      if (reply.status != Status::kBroken || loop_.now() >= deadline) co_return reply;
    }
  }

  net::Loop loop_;
  control::PoolView view_;
  const DeviceIndex device_;
  Duration patience_{};
  std::optional<LogPiece> file_;
};

}  // namespace

log::Place find_log(const cluster::Config& config, DeviceIndex device, Duration patience) {
  const cluster::DeviceConfig& entry = config.devices[raw(device)];
  // Devices on different machines may have the same path, and a device that has moved leaves its log behind.
  std::string not_here = fmt::format("the log in {} is another device's", entry.log.string());
  bool is_here = false;
  try {
    const log::Reader here(entry.log);
    is_here = here.device().first_block == entry.first_block;
    if (is_here && here.has_writer()) return entry.log;
  } catch (const std::runtime_error& error) {
    not_here = error.what();
  }
  try {
    return {entry.address, std::make_shared<ServedLog>(config, device, patience)};
  } catch (const std::runtime_error& error) {
    if (is_here) return entry.log;
    throw std::runtime_error(
        fmt::format("cannot read its log at {} ({}), nor here ({}). Unless the device has never run, start "
                    "it, or run this on its machine",
                    entry.address, error.what(), not_here));
  }
}

}  // namespace tenure::cli
