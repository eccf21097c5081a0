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

// The others count as unreached, with the doubt as their status.
inline PoolStatus witnesses_only(PoolStatus pool) {
  for (size_t index = 0; index < pool.devices.size(); ++index) {
    const Status doubt = doubt_about(pool.devices[index].heads);
    if (doubt == pool.devices[index].heads.status) continue;
    pool.devices[index] = {.heads = {doubt}, .policy = pool.devices[index].policy};
    pool.unreached.push_back({DeviceIndex{} + index, doubt});
  }
  return pool;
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
