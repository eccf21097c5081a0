// Evicting is paid for by progress, and a short stall costs time, not claims or answers.
#pragma once

#include "stage.h"

namespace tenure::sim {

void ride_out_outages(Stage& stage);

}  // namespace tenure::sim
