// Where a head's Figures lie, and in what form. A pool of up to 16 devices keeps those of 0.4.0, whose
// workers, managers and devices may still run in it.
#pragma once

#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure {

// `devices`: how many the pool has had.
Range figures_range(const Layout& layout, Head head, size_t devices);
Bytes encode_figures(const Figures& figures, size_t devices);
// REQUIRES: the bytes of a figures_range().
Figures decode_figures(ByteView bytes);

}  // namespace tenure
