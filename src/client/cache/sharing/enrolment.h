// Puts a new keeper on each device's roll before it accepts the last one's blocks there, since only those
// offers keep the host on the roll meanwhile. The keeper must then start a lender, or no erasure gets its
// answer.
#pragma once

#include <set>

#include "client/cache/sharing/lines.h"

namespace tenure::cache {

class Enrolment {
 public:
  explicit Enrolment(Worker& worker) : lines_(worker, std::nullopt) {}

  // Lets the worker accept only where it is enrolled by now, or has been refused. Returns the other eras.
  std::vector<Era> step();
  // If so, erasures may have missed the values there.
  bool was_refused(Era era) const { return refused_.contains(raw(era)); }

 private:
  Lines lines_;
  std::set<uint64_t> settled_;  // eras
  std::set<uint64_t> refused_;  // those of them that were settled by a refusal
};

}  // namespace tenure::cache
