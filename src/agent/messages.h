#pragma once

#include "agent_link/messages.h"
