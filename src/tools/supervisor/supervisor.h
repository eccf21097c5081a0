// What `tenure up` leaves running: it starts a cluster's daemons on this machine, restarts those that die,
// and follows changes to cluster.toml. The daemons outlive it if it is killed.
#pragma once

#include <functional>

#include "core/base/system.h"
#include "core/config/pids.h"
#include "core/config/process.h"
#include "tools/supervisor/folder_thread.h"
#include "tools/supervisor/held_memory.h"
#include "tools/supervisor/stand_in.h"

namespace tenure::supervisor {

class Supervisor {
 public:
  // Takes the place of any daemons that a killed supervisor left. Their memory, and so every claim, stays.
  explicit Supervisor(cluster::Config config);
  // Stops the daemons, or if a takeover has failed only the managers that it has started.
  ~Supervisor();

  // Only devices are started at first: whoever answers in their place must not meet our agents and managers.
  // Those that were left run on until then, since a lone manager that restarts needs every device. Such a
  // manager would fence the host of an agent that is missing, so that one is then started at once.
  enum class Phase : uint8_t { kStartingDevices, kStartingAll, kRunning };
  void enter(Phase phase);

  // Does what is due. Call it often. Until kRunning, throws if a daemon gives up, with the daemon's reason.
  // Later calls go on without that one.
  void tend(Instant now);

  const cluster::Config& config() const { return config_; }
  bool took_over() const { return took_over_; }
  bool has_former_managers() const;
  bool has_given_up(cluster::DaemonId daemon) const;

 private:
  struct Supervised {
    std::optional<cluster::Child> child;
    Instant start{};  // of the child, or if there is none of the next; max() once it has given up
    Duration backoff{};
    bool is_astray = false;  // the child was started from the stand-in, or from where the folder was before
    cluster::Path output;
    HeldMemory memory;  // of a device
  };

  void adopt_config();
  void publish(const cluster::Pids& pids);
  void stop_each(const std::function<bool(cluster::DaemonId)>& is_chosen) const;
  void follow_config(Instant now);
  void take_hold_of(const cluster::Path& dir, std::string_view text);
  void switch_to(cluster::Config config);
  void restore_runtime_folder(Instant now);
  void remember_keys();
  cluster::Path prepare_start(cluster::DaemonId daemon, Supervised& entry);
  void launch(cluster::DaemonId daemon, Supervised& entry, Instant now);
  void ended(cluster::DaemonId daemon, Supervised& entry, int status, Instant now);
  static void postpone(Supervised& entry, Instant now);

  FolderThread disk_;
  cluster::Config config_;
  Fd folder_;                         // tells where the folder is, once it has been moved
  const cluster::Accounts accounts_;  // as at the start, since the folder may be gone
  const cluster::Path default_runtime_;
  const uint32_t pool_name_;
  bool took_over_ = false;
  bool starts_agents_first_ = false;
  bool folder_is_usable_ = true;
  StandIn stand_in_{default_runtime_};
  std::string text_;  // of the cluster.toml that was last adopted
  std::string failure_;
  Instant next_reading_;
  std::map<cluster::DaemonId, Supervised> supervised_;
  cluster::Pids pids_;
  Instant next_look_;
  Phase phase_ = Phase::kStartingDevices;
};

// In the cluster's folder. `up` holds it while it runs, and `down` while it frees the memory.
inline constexpr std::string_view kLockFile = ".up-lock";

// "device 0", "manager 1", "agent 7".
std::string name_of(cluster::DaemonId daemon);
cluster::Path output_file(const cluster::Path& dir, cluster::DaemonId daemon);

// Stops what `up` started for that folder, this process aside. Returns how many were running.
size_t stop_all(const cluster::Path& dir);

}  // namespace tenure::supervisor
