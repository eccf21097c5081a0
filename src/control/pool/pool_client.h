// How commands, monitors and `Fabric` reach a pool: by the cluster.toml and the key that a folder has now.
#pragma once

#include "control/pool/operator.h"
#include "control/pool/service_links.h"

namespace tenure::control {

// The pool as one reading of the folder has it. Nothing is dialled before the first call.
struct PoolView {
  PoolView(Runtime& runtime, cluster::Config read, const ManagersKey& managers_key)
      : config(std::move(read)),
        key(managers_key),
        pool(runtime, sites_of(config), key),
        services(runtime, operator_credential(key), sites_of(config)) {}

  const cluster::Config config;
  const ManagersKey key;
  Operator pool;
  ServiceLinks services;
};

class PoolClient {
 public:
  PoolClient(Runtime& runtime, const cluster::Config& config, const ManagersKey& managers_key)
      : view_(std::make_shared<PoolView>(runtime, config, managers_key)) {}
  PoolClient(Runtime& runtime, const cluster::Config& config)
      : PoolClient(runtime, config, config.managers_key()) {}

  // A new one once either file has changed, so ask for each piece of work, and hold it until that ends.
  // A file that has become unusable leaves the last view in force, as it does for the daemons.
  std::shared_ptr<PoolView> view();

 private:
  void follow();

  std::string text_;  // of cluster.toml
  std::shared_ptr<PoolView> view_;
};

}  // namespace tenure::control
