// How long a host is spared the fence for silence when it has a reason to be silent.
#pragma once

#include "core/protocol/records.h"

namespace tenure {

// The most that is given at once, as for a stopped agent to come back.
inline constexpr Duration kGrace = 60s;
// How much of that is asked of a device at a time, when workers stand in.
inline constexpr Duration kGraceStep = 5s;

// Whether the last that was heard of the host was a stopped agent, or a worker that stood in for one.
constexpr bool has_stopped_agent(const HeadRecord& record) {
  return record.grace_until != DeviceTime() && record.heard_at < record.grace_until + kGraceStep;
}

// How long an agent waits for a step of a handshake, at least. A manager waits no longer, or its fence would
// get through where a healthy host's beat cannot.
inline constexpr Duration kAgentPatience = 2s;

}  // namespace tenure
