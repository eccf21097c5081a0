// A record as one line of `tenure log`. docs/reference/log.md lists the fields.
#pragma once

#include <fmt/format.h>

#include "device/log/search.h"

namespace tenure::log {

void append_text(fmt::memory_buffer& out, const Record& record, const Source& source);
void append_json(fmt::memory_buffer& out, const Record& record, const Source& source);
void append_memory_loss(fmt::memory_buffer& out, DeviceTime at, DeviceIndex device, bool as_json);

}  // namespace tenure::log
