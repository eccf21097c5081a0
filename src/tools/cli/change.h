// What the commands that change the pool's policy have in common.
#pragma once

#include <nlohmann/json.hpp>

#include "control/pool/summary.h"
#include "core/net/loop.h"
#include "tools/cli/options.h"

namespace tenure::cli {

using control::or_null;

// Whether a device that answered has it, and has caught up.
bool has_policy(const control::PoolStatus& status);

// For commands whose cluster.toml goes to other machines, where a host that it lacks could not restart.
void refuse_if_a_host_is_forgotten(const cluster::Config& config, const control::PoolStatus& status);
[[noreturn]] void refuse_unknown_head(const cluster::Config& config, Head head);

// Whether the folder has a key for that head which the pool has revoked.
bool is_revoked(const cluster::Config& config, Head head, const control::Policy& policy);

// A command's connection to the pool, with the managers' key.
struct Console {
  explicit Console(const Common& common) : config(cluster::load_config(common.dir)) {}

  // Throws unless a device that has the policy answers. One that has just started gets time.
  control::PoolStatus status(Duration timeout = control::Operator::kTimeout);

  // Throws if `status` reached no device.
  void require_a_device(const control::PoolStatus& status) const;

  net::Loop loop;
  const cluster::Config config;
  control::PoolView view{loop, config, config.managers_key()};
  control::Operator& pool = view.pool;
};

struct ChangeOptions {
  std::string host;
  Duration timeout = control::Operator::kTimeout;

  void add_timeout(CLI::App& app);
};

// "3s", "500 ms", "10m", "1.5h", or seconds. Throws std::invalid_argument.
Duration parse_time_span(std::string_view text);

template <typename Time>
CLI::Option* add_time(CLI::App& app, const std::string& name, Time& time, const std::string& help) {
  return add_parsed(app, name, time, parse_time_span, help)->type_name("TIME");
}

// "gpu-7 (head 3)"
std::string describe(const cluster::HostConfig& host);

// Why a change is not complete. If it waits for managers, this asks the devices what the managers say.
std::string explain_shortfall(const cluster::Path& dir, const control::ChangeOutcome& outcome);

void require_complete(const Common& common, const control::ChangeOutcome& outcome);

// Prints `done` if the change is complete, and otherwise what is missing. Returns the exit code.
int conclude(const Common& common, const control::ChangeOutcome& outcome, const std::string& done,
             nlohmann::json facts);

}  // namespace tenure::cli
