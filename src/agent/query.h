#pragma once

#include "agent_link/query.h"
