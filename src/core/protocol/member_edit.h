// The last edit of a host's `share_cache`, as the policy keeps it: see docs/formats/policy.md.
#pragma once

#include <map>

#include "core/base/units.h"

namespace tenure {

// Merging is taking the larger: the later holder of the head, then the later edit, then an end.
class MemberEdit {
 public:
  static constexpr uint64_t kLastMillis = (uint64_t{1} << 47) - 1;

  constexpr MemberEdit() = default;
  constexpr MemberEdit(uint32_t holder, uint64_t millis, bool is_member)
      : bits_(uint64_t{holder} << 48 | millis << 1 | (is_member ? 0 : 1)) {}

  constexpr uint32_t holder() const { return bits_ >> 48; }
  constexpr uint64_t millis() const { return bits_ >> 1 & kLastMillis; }  // since 1970
  constexpr bool is_member() const { return (bits_ & 1) == 0; }
  constexpr bool shuts_out(uint32_t that) const { return holder() == that && !is_member(); }
  constexpr uint64_t bits() const { return bits_; }
  constexpr auto operator<=>(const MemberEdit&) const = default;

 private:
  uint64_t bits_ = 0;
};

using MemberEdits = std::map<Head, MemberEdit>;

}  // namespace tenure
