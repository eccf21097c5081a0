// The devices' own server, with nothing behind it.
#include "bench/rig.h"
#include "server/configure.h"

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
  const server::Options options = server::options_for(config, device).server;
  allow_many_files();
  cluster::make_runtime_folder(config);
  net::block_stop_signals();
  server::Echo echo;
  server::Server server(options);
  server.start(echo);
  net::Loop().run_until_stopped();
}

}  // namespace tenure::bench
