#pragma once

#include "agent_link/agent_link.h"

namespace tenure::agent {
using Client = AgentLink;
}  // namespace tenure::agent
