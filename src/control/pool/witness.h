// Whether a server may answer for the pool. One that is unnamed has other memory than hosts use. One that has
// not caught up may turn out to be such a one, or to have been put back to an older state.
#pragma once

#include "control/pool/operator.h"
#include "core/protocol/roll.h"

namespace tenure::control {

// Why it may not, or kOk.
inline Status doubt_about(const Heads& heads) {
  return heads.ok() ? obstacle_in(heads.header) : heads.status;
}

inline void count_doubtful_as_unreached(PoolStatus& status) {
  for (size_t index = 0; index < status.devices.size(); ++index) {
    const Heads& heads = status.devices[index].heads;
    if (doubt_about(heads) != heads.status)
      status.unreached.push_back({DeviceIndex{} + index, doubt_about(heads)});
  }
}

// As read_heads, but a server that may not answer counts as unreached. One that has just started gets time.
inline Task<Heads> read_witness(Channel& channel, const Layout& layout) {
  constexpr Duration kPatience = 5s;
  for (const Instant deadline = channel.runtime().now() + kPatience;;) {
    const bool is_last = channel.runtime().now() >= deadline;
    Heads heads = co_await read_heads(channel, layout);
    const Status doubt = doubt_about(heads);
    if (doubt == Status::kOk) co_return heads;
    if (doubt != Status::kNotReady || is_last) co_return Heads{doubt};
    co_await sleep(channel.runtime(), 50ms);
  }
}

}  // namespace tenure::control
