// An agent's part in freeing the blocks of fenced hosts. It has work only when the managers do not do it.
#pragma once

#include "control/pool/sweep.h"
#include "daemons/agent/context.h"

namespace tenure::agent {

// Runs for ever. `attached` is the head's record as this incarnation began. `looks` gives the channel for a
// small load.
Task<> sweep_up(const AgentContext& context, const Layout& layout, Channel& bulk,
                std::function<Channel&()> looks, HeadRecord attached);

}  // namespace tenure::agent
