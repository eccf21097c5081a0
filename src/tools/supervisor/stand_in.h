// A folder on tmpfs from which daemons can restart while the cluster's own is of no use: after a move to
// another file system, which nobody has reported yet, or while its cluster.toml is spoilt.
#pragma once

#include <map>

#include "core/config/config.h"

namespace tenure::supervisor {

class StandIn {
 public:
  explicit StandIn(const cluster::Path& runtime) : dir_(runtime / "stand-in") {}

  const cluster::Path& dir() const { return dir_; }

  using Keys = std::map<cluster::Path, cluster::HeadKey>;  // by the file's name
  static Keys read_keys(const cluster::Path& folder);
  void remember(const Keys& keys);

  // Returns the folder.
  const cluster::Path& write(cluster::Config config) const;
  // The same cluster with none of its files at its folder's path, which another cluster has taken.
  cluster::Config as_home_of(cluster::Config config) const;
  void remove() const;

 private:
  const cluster::Path dir_;
  Keys keys_;
};

}  // namespace tenure::supervisor
