// An agent's part in freeing the blocks of fenced hosts. It has work only when the managers do not do it.
#pragma once

#include "control/pool/sweep.h"
#include "daemons/agent/context.h"

namespace tenure::agent {

// Runs for ever. `attached` is the head's record as this incarnation began.
Task<> sweep_up(const AgentContext& context, const Layout& layout, Channel& bulk, HeadRecord attached);

}  // namespace tenure::agent
