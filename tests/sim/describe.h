// The trace's words for what passes on the wire.
#pragma once

#include <string>

#include "core/protocol/layout.h"
#include "core/runtime/runtime.h"

namespace tenure::sim {

std::string describe(const Identity& identity);
std::string describe(Word word);
std::string describe(const Layout& layout, Op op, ByteView request, const ReplyView& reply);

}  // namespace tenure::sim
