// `tenure pool`: runs one device.
#include "server/pool.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cluster/config.h"
#include "monitor/monitor.h"
#include "net/loop.h"
#include "server/configure.h"

namespace tenure::cli {
namespace {

struct Arguments {
  unsigned index = 0;
  std::string cuts;
};

void prepare_process() {
  net::block_stop_signals();
  // Else glibc raises this as it goes, and keeps the large buffers that idle connections give back.
  mallopt(M_MMAP_THRESHOLD, 128 << 10);
}

int run(const Common& common, const Arguments& arguments) {
  prepare_process();
  const cluster::Config config = cluster::load_config(common.dir);
  server::PoolOptions options = server::options_for(config, arguments.index);
  options.server.cuts = arguments.cuts;
  cluster::make_runtime_folder(config);
  for (const cluster::Path& folder :
       {options.log, options.device.memory.parent_path(), options.server.ring_socket.parent_path()}) {
    if (!folder.empty()) std::filesystem::create_directories(folder);
  }

  const server::Pool pool(options);
  const monitor::Monitor monitor = monitor::monitor_device(config, arguments.index, pool.server());
  spdlog::info("device {} ({:016x}, {}) serves on {} with {} threads for claims", arguments.index,
               raw(pool.info().id), cluster::format_blocks(pool.info().blocks),
               pool.server().endpoint().address, options.server.lanes.claims);
  net::Loop().run_until_stopped();
  spdlog::info("device {} stops; its memory stays", arguments.index);
  return 0;
}

const Command kPool("pool", "Run one device of the pool", [](CLI::App& app) -> Action {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("--index", arguments->index, "Which of the configured devices, counted from 0");
  app.add_option("--cuts", arguments->cuts, "For fault tests: a file of switches that cut parties off");
  return [arguments](const Common& common) { return run(common, *arguments); };
});

}  // namespace
}  // namespace tenure::cli
