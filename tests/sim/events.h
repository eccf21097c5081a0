// Faults and commands that end, after which a worker must be as it was.
#pragma once

#include "stage.h"

namespace tenure::sim {

// Begins one that concerns `user`, and is to last until `end`. Call the result then.
Runtime::Callback begin_an_event(Stage& stage, User& user, Time end);

}  // namespace tenure::sim
