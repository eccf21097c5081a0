// For this folder's tests.
#pragma once

#include <gmock/gmock.h>

#include "core/base/temp_folder.h"
#include "core/config/config_file.h"

namespace tenure::cluster {

inline auto complains(const std::string& part) {
  return testing::ThrowsMessage<std::exception>(testing::HasSubstr(part));
}

// A folder for a cluster, which leaves nothing behind there or on tmpfs.
class Scratch {
 public:
  ~Scratch() { release_memory({.dir = dir()}); }
  const Path& dir() const { return folder_.path(); }

 private:
  TempFolder folder_;
};

}  // namespace tenure::cluster
