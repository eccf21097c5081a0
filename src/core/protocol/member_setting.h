// Whether a head's host is a member of the pool-wide cache, as the policy keeps it. See
// docs/formats/policy.md.
#pragma once

#include <map>

#include "core/protocol/records.h"

namespace tenure {

// Merging is taking the larger: the later holder of the head, then the higher rank, then an end.
class MemberSetting {
 public:
  static constexpr uint64_t kLastRank = (uint64_t{1} << 47) - 1;

  constexpr MemberSetting() = default;
  constexpr MemberSetting(uint32_t holder, uint64_t rank, bool is_member)
      : bits_(uint64_t{holder} << 48 | rank << 1 | (is_member ? 0 : 1)) {}

  // What a file says. Its `false` outranks every other file's `true`, and no command.
  static constexpr MemberSetting seed(uint32_t holder, bool is_member) {
    return {holder, is_member ? 1 : kCounted, is_member};
  }
  // A command's: the value is 1 for an end.
  static constexpr MemberSetting of(uint32_t holder, Setting command) {
    return {holder, kCounted + command.counter(), command.value() == 0};
  }

  constexpr uint32_t holder() const { return bits_ >> 48; }
  constexpr uint64_t rank() const { return bits_ >> 1 & kLastRank; }
  constexpr bool is_member() const { return rank() != 0 && (bits_ & 1) == 0; }
  constexpr bool admits(uint32_t that) const { return holder() == that && is_member(); }
  constexpr bool ends(uint32_t that) const { return holder() == that && (bits_ & 1) != 0; }
  constexpr bool is_commanded() const { return rank() > kCounted; }
  // Its counter is 0 unless it is commanded.
  constexpr Setting setting() const {
    return {static_cast<uint32_t>(is_commanded() ? rank() - kCounted : 0), 0, is_member() ? 0U : 1U};
  }
  constexpr uint64_t bits() const { return bits_; }
  constexpr auto operator<=>(const MemberSetting&) const = default;

 private:
  // The ranks between a seeded `true` and this are the times of the edits that version 0.5.1 followed.
  static constexpr uint64_t kCounted = uint64_t{1} << 46;

  uint64_t bits_ = 0;
};

using MemberSettings = std::map<Head, MemberSetting>;

}  // namespace tenure
