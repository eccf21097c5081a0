// The devices' own server, with nothing behind it.
#include "bench/testbed.h"
#include "device/server/configure.h"

namespace tenure::bench {
namespace {

class EchoTestbed : public Testbed {
 public:
  explicit EchoTestbed(const RunContext& context) : config_(create_cluster(context)) {
    for (uint32_t index = 0; index < config_.devices.size(); ++index) {
      context.processes.enlist({Party::kDevice, index}, {cluster::own_executable(), "--serve-echo",
                                                         std::to_string(index), "--dir", config_.dir});
    }
  }

  void describe(WorkerJob& job) const override { describe_cluster(config_, job); }

 private:
  const cluster::Config config_;
};

}  // namespace

std::unique_ptr<Testbed> start_echo(const RunContext& context) {
  return std::make_unique<EchoTestbed>(context);
}

void serve_echo(const cluster::Config& config, unsigned device) {
  const server::ServerOptions options = server::options_for(config, device).server;
  allow_many_files();
  cluster::make_runtime_folder(config);
  net::block_stop_signals();
  server::Echo echo;
  server::Server server(options);
  server.start(echo);
  net::Loop().run_until_stopped();
}

}  // namespace tenure::bench
