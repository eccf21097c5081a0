// How long a host is spared the fence for silence when it has a reason to be silent.
#pragma once

#include "core/protocol/records.h"

namespace tenure {

// The most that is given at once, as for a stopped agent to come back.
inline constexpr Duration kGrace = 60s;
// How much of that is asked of a device at a time, when workers stand in.
inline constexpr Duration kGraceStep = 5s;

// An excuse is the grace that a device gives hosts to follow its new address. Its lowest bits tell it from a
// stopped agent's, which the next agent gives up.
inline constexpr Duration kExcuseUnit{1 << 24};
inline constexpr Duration kExcuseTag{0xe8c05e};
constexpr DeviceTime excuse_from(DeviceTime now) {
  return now + kGrace - (now + kGrace - kExcuseTag).time_since_epoch() % kExcuseUnit;
}
constexpr bool is_excuse(DeviceTime grace) { return grace.time_since_epoch() % kExcuseUnit == kExcuseTag; }

// Whether the last that was heard of the host was a stopped agent, or a worker that stood in for one.
constexpr bool has_stopped_agent(const HeadRecord& record) {
  return record.grace_until != DeviceTime() && record.heard_at < record.grace_until + kGraceStep;
}

// How long an agent waits for a step of a handshake, at least. A manager waits no longer, or its fence would
// get through where a healthy host's beat cannot.
inline constexpr Duration kAgentPatience = 2s;

}  // namespace tenure
