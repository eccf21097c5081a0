#include "core/base/time_namespace.h"

#include <fstream>

#include "core/base/system.h"

namespace tenure {

Duration monotonic_lead() {
  std::ifstream offsets("/proc/self/timens_offsets");  // a kernel without time namespaces has none
  if (!offsets && errno == EMFILE) throw_errno("cannot read the offsets of this process's clocks");
  std::string first_clock;
  int64_t seconds = 0;
  int64_t nanoseconds = 0;
  offsets >> first_clock >> seconds >> nanoseconds;
  return std::chrono::seconds(seconds) + Duration(nanoseconds);
}

}  // namespace tenure
