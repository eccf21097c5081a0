// Serves a backend over TCP and shared-memory rings. One thread shakes hands, and gives each connection to
// a lane: a set of connections of one purpose. Each purpose has threads of its own for its lanes.
#pragma once

#include "device/server/backend.h"
#include "device/server/clock.h"
#include "device/server/core_share.h"
#include "device/server/limits.h"

namespace tenure::server {

struct LaneCounts {
  // `claims` of 0: to suit the cores that this process may use, and shares with `devices` - 1 like it.
  static LaneCounts to_suit(unsigned claims = 0, unsigned devices = 1);
  // With one each for watching, the service and handshakes.
  unsigned total() const { return claims + bulk + transfers + 3; }

  unsigned claims = 1;
  unsigned bulk = 1;
  unsigned transfers = 1;  // for bulk connections while their requests are large
  unsigned cores = 2;      // that the threads of those kinds share
};

struct ServerOptions {
  std::string listen = "127.0.0.1:0";
  std::filesystem::path ring_socket;                  // empty: TCP only
  std::function<void()> make_runtime_folder = [] {};  // before that socket is made again
  Key root_key{};
  // While keys are rotated: a second root.
  std::optional<Key> next_root_key;
  std::function<void(const Identity&, bool under_next_root)> on_admitted;
  DeviceIndex index{};  // credentials for any other are refused
  bool encrypt_loopback = false;
  LaneCounts lanes = LaneCounts::to_suit();
  CoreShare cores;             // for the threads of claims
  std::filesystem::path cuts;  // see core/net/cuts.h; empty: none
  Duration handshake_limit = 5s;
  Limits limits;
};

// Since the server began.
struct ServerCounters {
  std::array<uint64_t, raw(kLastOp) + 1> requests{};               // by Op
  std::array<uint64_t, raw(Purpose::kService) + 1> connections{};  // open now, by Purpose
  uint64_t malformed_frames = 0;
  uint64_t failed_handshakes = 0;
  uint64_t evictions = 0;     // connections closed to keep within the limits
  uint64_t buffer_bytes = 0;  // lent now for large requests and replies
};

class Server {
 public:
  explicit Server(ServerOptions options);
  ~Server();

  // In place of those in the options. Call it before start().
  void set_root_keys(const Key& root, const std::optional<Key>& next);

  // Listens, or throws, and serves on threads of its own until stop(). Once only.
  void start(Backend& backend);
  // Closes every connection, and returns once the backend is out of use.
  void stop();

  Endpoint endpoint() const;  // REQUIRES: start() has returned

  // These four are safe from any thread.
  void tell(std::optional<Head> head);  // sends their news to that head's workers, or else to the managers
  void call_sweepers();
  void ring(std::optional<Head> head);  // sends kRung to that head's agent, or with no head to the managers
  ServerCounters counters() const;
  // Whether it has lately had more connections than it can keep. Safe from any thread.
  bool is_crowded() const;
  // Whether a worker of that incarnation has a connection open. Safe from any thread.
  bool has_worker(Head head, Incarnation incarnation) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure::server
