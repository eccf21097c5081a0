// For this folder's tests.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>

#include "cluster/config_file.h"

namespace tenure::cluster {

inline auto complains(const std::string& part) {
  return testing::ThrowsMessage<std::exception>(testing::HasSubstr(part));
}

// A folder for a cluster, which leaves nothing behind there or on tmpfs.
class Scratch {
 public:
  Scratch() {
    std::string name = testing::TempDir() + "tenure-XXXXXX";
    dir_ = canonical_folder(mkdtemp(name.data()));
  }
  ~Scratch() {
    release_memory({.dir = dir_});
    remove_all(dir_);
  }
  const Path& dir() const { return dir_; }

 private:
  Path dir_;
};

}  // namespace tenure::cluster
