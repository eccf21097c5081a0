// Serves core/protocol/service.h. It runs on a lane of its own, so it may wait for the disk.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "core/base/mutex.h"
#include "device/memory/device.h"
#include "device/server/questions.h"

namespace tenure::server {

class Service {
 public:
  struct ServerOptions {
    std::filesystem::path log;  // the folder
    DeviceId memory{};
    std::function<void(Head)> ring;
    std::function<std::string()> problem;  // what is wrong with this device; empty if nothing is
    std::vector<uint64_t> roots;           // the fingerprints of its root key, and of the next if it has one
    std::function<TrafficByHead()> traffic = [] { return TrafficByHead(); };
    std::function<bool(Head)> is_banned = [](Head) { return false; };
  };

  Service(ServerOptions options, DeviceTime now);

  // Commits one reply frame. `standing` is kOk unless the caller's key has been revoked.
  void execute(const Identity& caller, Status standing, Op op, ByteView payload, device::ReplyBuffer& reply,
               DeviceTime now);

  // Safe from any thread. That daemon has been admitted, for its beats or polls.
  void note_key(const Identity& who, bool under_next_root);
  // Safe from any thread.
  void note_seeds(const MemberSettings& seeds);

 private:
  struct Notice {
    DeviceTime at;
    std::string problem;
    uint64_t config = 0;
  };

  Status serve(const Identity& caller, ByteView payload, DeviceTime now, Bytes& out);
  std::string report(DeviceTime now);
  std::optional<DeviceTime> memory_lost_at();
  void read_log(const ServiceRequest& request, Bytes& out) const;

  const ServerOptions options_;
  const DeviceTime started_at_;
  Questions questions_;
  std::map<std::pair<Role, Head>, Notice> notices_;
  bool loss_is_known_ = false;
  std::optional<DeviceTime> lost_at_;

  Mutex mutex_;
  std::map<Head, uint32_t> ended_ ABSL_GUARDED_BY(mutex_);  // see DeviceReport
  std::set<std::pair<Role, Head>> on_root_key_ ABSL_GUARDED_BY(mutex_);
  std::set<std::pair<Role, Head>> on_next_key_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::server
