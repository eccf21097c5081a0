// What the namespaces' commands learn from the devices about the keepers of the shared cache.
#pragma once

#include <set>

#include "tools/cli/change.h"

namespace tenure::cli {

// Throws std::invalid_argument. The empty name is that of a cache which gives none.
void check_name(const std::string& name);

// kBroken if it has not come by then.
Reply await_reply(Console& console, Future<Reply> reply, Duration timeout);

// The hosts that may have shared values: those on some device's roll. Nothing unless every device shows that.
std::optional<std::set<Head>> heads_on_rolls(Console& console, const control::PoolStatus& status,
                                             Duration timeout);

// Why some keeper may not yet follow the rules that `status` has. Empty if all do.
std::string obstacle_to_rules(Console& console, const control::PoolStatus& status, Duration timeout);

}  // namespace tenure::cli
