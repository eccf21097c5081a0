// Has a host's keeper pass its values on before the machine stops. It takes no key: whoever may use the cache
// may make the mark, a file beside the agent's socket, and a keeper that finds it leaves as a drained one
// does.
#pragma once

#include <optional>

#include "core/config/accounts.h"
#include "core/protocol/drain_report.h"

namespace tenure::cache {

inline constexpr Duration kUsualTimeToLeave = 30s;

struct Leaving {
  std::optional<DrainReport> report;  // nothing if the host has no cache, or its keeper has not begun
  std::string obstacle;               // empty once the cache holds nothing, and has counted its values
};

// Makes the mark, and waits for at most `within`. The keeper goes on leaving afterwards.
Leaving leave(const cluster::AgentSocket& socket, Duration within);
// The `within` of the last call that made the mark.
Duration time_in_mark(const std::filesystem::path& mark);
// Removes the mark. False if there was none.
bool stay(const cluster::AgentSocket& socket);
// The keeper ends within a second, and leaves nothing to a next one, for which it would wait for its devices.
void dismiss_keeper(const cluster::AgentSocket& socket);

}  // namespace tenure::cache
