// A slot's file of testimonies, as its worker and its agent map it.
#pragma once

#include <memory>

#include "core/base/system.h"
#include "core/protocol/testimony.h"

namespace tenure::agent {

// REQUIRES: all of the file is allocated, or a full file system would kill whoever touches it.
inline std::shared_ptr<Testimonies> map_testimonies(const Fd& file) {
  const auto mapping = std::make_shared<Mapping>(file, sizeof(Testimonies));
  return {mapping, mapping->as<Testimonies>()};
}

}  // namespace tenure::agent
