// For the parts of the library that dial devices themselves, under a worker's credentials.
#pragma once

#include "core/protocol/grant.h"
#include "tenure/tenure.h"

namespace tenure::library {

struct GrantReader {
  // Brings `grant` up to date, and says whether it has changed. Each ticket has its latest credential.
  static bool update(const Worker& worker, Grant& grant);
};

}  // namespace tenure::library
