// tenure pool: runs one device.
#include "server/pool.h"

#include <fmt/core.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cluster/address.h"
#include "cluster/config.h"
#include "monitor/monitor.h"
#include "net/loop.h"

namespace tenure::cli {
namespace {

struct Arguments {
  unsigned index = 0;
  std::string cuts;
};

std::string host_of(const std::string& address) { return cluster::parse_address(address).host; }

server::PoolOptions options_for(const cluster::Config& config, const Arguments& arguments) {
  if (arguments.index >= config.devices.size()) {
    throw std::invalid_argument(fmt::format("there is no device {}: {} lists {}, counted from 0",
                                            arguments.index, (config.dir / cluster::kConfigFile).string(),
                                            config.devices.size()));
  }
  const cluster::DeviceConfig& device = config.devices[arguments.index];
  const unsigned neighbours = std::ranges::count(config.devices, host_of(device.address),
                                                 [](const auto& other) { return host_of(other.address); });
  return {.server = {.listen = device.listen,
                     .ring_socket = device.ring_socket,
                     .root_key = config.root_key(),
                     .index = static_cast<DeviceIndex>(arguments.index),
                     .encrypt_loopback = config.encrypt_loopback,
                     .lanes = server::LaneCounts::to_suit(device.threads, neighbours),
                     .cuts = arguments.cuts},
          .device = {.memory = device.memory,
                     .first_block = device.first_block,
                     .blocks = device.blocks,
                     .latency = config.latency,
                     .memory_budget = device.memory_budget},
          .log = device.log,
          .log_bytes = device.log_bytes};
}

void prepare_process() {
  net::block_stop_signals();
  // Else glibc raises this as it goes, and keeps the large buffers that idle connections give back.
  mallopt(M_MMAP_THRESHOLD, 128 << 10);
}

int run(const Common& common, const Arguments& arguments) {
  prepare_process();
  const cluster::Config config = cluster::load_config(common.dir);
  const server::PoolOptions options = options_for(config, arguments);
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
