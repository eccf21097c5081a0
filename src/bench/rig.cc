#include "bench/rig.h"

#include "cluster/config_file.h"

namespace tenure::bench {

// With no daemons of Tenure's, only the workers can be hit.
bool Rig::suffers(const Blow& blow) const {
  return (blow.target == Party::kHost || blow.target == Party::kWorker) &&
         (blow.action == Action::kKill || blow.action == Action::kPause);
}

cluster::Config create_cluster(const Venue& venue) {
  const Workload& workload = venue.workload;
  cluster::Config config = cluster::create_local(venue.folder, {.hosts = workload.hosts,
                                                                .blocks = workload.blocks,
                                                                .devices = workload.devices,
                                                                .managers = workload.managers,
                                                                .transport = venue.options.transport,
                                                                .latency = workload.latency,
                                                                .encrypt_loopback = venue.options.encrypt,
                                                                .http = false});
  // A device cannot tell that its cores are its own, and would leave most of them to workers.
  const unsigned own_cores = venue.options.server_cores;
  const unsigned to_suit = own_cores == 0 ? 0 : std::clamp(own_cores * 7 / 10 / workload.devices, 1U, 16U);
  if (const unsigned threads = venue.options.threads != 0 ? venue.options.threads : to_suit; threads != 0) {
    for (cluster::DeviceConfig& device : config.devices) device.threads = threads;
    cluster::write_config(config.dir, cluster::render(config));
  }
  return config;
}

void describe_cluster(const cluster::Config& config, Job& job) {
  job.dir = config.dir;
  job.device_blocks.clear();
  for (const cluster::DeviceConfig& device : config.devices) job.device_blocks.push_back(device.blocks);
}

}  // namespace tenure::bench
