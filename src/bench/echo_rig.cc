// The devices' own server, with nothing behind it.
#include "bench/rig.h"
#include "cluster/address.h"
#include "server/server.h"

namespace tenure::bench {
namespace {

class EchoRig : public Rig {
 public:
  explicit EchoRig(const Venue& venue) : config_(create_cluster(venue)) {
    for (uint32_t index = 0; index < config_.devices.size(); ++index) {
      venue.crew.enlist({Party::kDevice, index}, {cluster::own_executable(), "--serve-echo",
                                                  std::to_string(index), "--dir", config_.dir});
    }
  }

  void describe(Job& job) const override { describe_cluster(config_, job); }

 private:
  const cluster::Config config_;
};

}  // namespace

std::unique_ptr<Rig> start_echo(const Venue& venue) { return std::make_unique<EchoRig>(venue); }

void serve_echo(const cluster::Config& config, unsigned device) {
  if (device >= config.devices.size()) {
    throw std::invalid_argument("the cluster has no device " + std::to_string(device));
  }
  const cluster::DeviceConfig& place = config.devices[device];
  const auto host_of = [](const cluster::DeviceConfig& of) {
    return cluster::parse_address(of.address).host;
  };
  const unsigned neighbours = std::ranges::count(config.devices, host_of(place), host_of);
  allow_many_files();
  cluster::make_runtime_folder(config);
  net::block_stop_signals();
  server::Echo echo;
  server::Server server({.listen = place.listen,
                         .ring_socket = place.ring_socket,
                         .root_key = config.root_key(),
                         .index = static_cast<DeviceIndex>(device),
                         .encrypt_loopback = config.encrypt_loopback,
                         .lanes = server::LaneCounts::to_suit(place.threads, neighbours)});
  server.start(echo);
  net::Loop().run_until_stopped();
}

}  // namespace tenure::bench
