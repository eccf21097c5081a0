// The memory budget of a device that was given none.
#pragma once

#include <filesystem>

#include "core/base/units.h"

namespace tenure::device {

// Three quarters of what the machine and this process's cgroups allow, divided among the machine's `devices`,
// less the metadata. Past those limits the kernel kills, where a full tmpfs only fails the store.
uint64_t default_budget(BlockCount blocks, unsigned devices, const std::filesystem::path& root = "/");

}  // namespace tenure::device
