// One party's connections to the devices' services. See core/protocol/service.h.
#pragma once

#include <deque>

#include "control/pool/site.h"
#include "core/protocol/service.h"
#include "core/runtime/channel.h"

namespace tenure::control {

inline Credential operator_credential(const ManagersKey& managers_key) {
  return managers_key.credential(kOperator);
}

// A connection is made by its first call.
class ServiceLinks {
 public:
  ServiceLinks(Runtime& runtime, const Credential& credential, std::span<const Site> sites);

  // Takes on the devices that it does not have yet.
  void extend(std::span<const Site> sites);

  Future<Reply> call(DeviceIndex device, const ServiceRequest& request, ByteView more = {});

  size_t size() const { return channels_.size(); }
  Runtime& runtime() const { return runtime_; }

 private:
  Runtime& runtime_;
  const Credential credential_;
  std::deque<Channel> channels_;
};

// Keeps telling every device how a daemon is, for `tenure status` and `tenure health`. It runs on the
// daemon's own loop, so the notices stop when the daemon stalls. It also finds a path that loses large
// packets, which beats and polls are too small to notice.
class NoticeSender {
 public:
  enum class When : uint8_t { kAlways, kInTrouble };

  // `problem` says what is wrong with the daemon, and is empty if nothing is. `peers`: how many daemons of
  // its kind there are.
  NoticeSender(ServiceLinks& links, When when, std::function<std::string()> problem, unsigned peers = 1);

  // From now on the notices say that the daemon acts on a cluster.toml with this digest.
  void set_config(uint64_t digest) { config_ = digest; }

 private:
  struct Path {
    Task<> sending;
    Instant probed_at;
    unsigned losses = 0;  // probes in a row that were lost, each followed by a notice that arrived
  };

  Task<> run();
  Duration round_of_probes() const;  // in which each sound path gets one
  std::string trouble() const;
  Task<bool> send(DeviceIndex device, std::string problem);
  Task<> tend(DeviceIndex device, std::string problem, bool is_due);

  ServiceLinks& links_;
  const When when_;
  const std::function<std::string()> problem_;
  const Duration probe_interval_;
  uint64_t config_ = 0;
  std::deque<Path> paths_;  // by device
  Task<> task_;
};

// Why a call failed, as a clause for an error message.
std::string explain_failed_call(const Reply& reply);

}  // namespace tenure::control
