// A device hides the place that is kept for a run until all of it is free. A run that is shorter than its
// place may fit sooner, which only the table shows.
#pragma once

#include "client/worker/device_session.h"

namespace tenure::worker {

// Free blocks, which are then `mine`. None if no place is kept for this worker there, or it has no such run.
Task<Entries> run_in_own_place(DeviceSession& session, BlockCount blocks);

}  // namespace tenure::worker
