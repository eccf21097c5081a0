// Replays one device's records against the promises. It shares no logic with the guard that it checks.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "device/log/record.h"

namespace tenure::audit {

enum class Rule : uint8_t {
  kOneOwner,     // a block was granted while another held it
  kAgreement,    // a CAS saw an owner that the replay does not have
  kTransition,   // a change of owner that is not in the table of legal ones, or a plain store to the table
  kHolderKeeps,  // a block left its owner neither by that slot nor after its fence
  kOwnerAccess,  // a data access by a host that does not own the block
  kFenceHolds,   // something was allowed for, or given to, a fenced incarnation or slot
  kIncarnation,  // an incarnation or epoch did not rise, or began over a live or unswept one
  kReclaim,      // a fenced holder's blocks were not free within 10 s
  kLogIntact,    // stamps out of order, an impossible record, damage, or a gap that nothing explains
};

std::string_view name_of(Rule rule);  // "one-owner"

struct Violation {
  Rule rule{};
  DeviceTime stamp{};
  std::string what;  // a sentence, with pool-wide block numbers
};

struct AuditFindings {
  static constexpr size_t kMostKept = 100;

  uint64_t records = 0;
  uint64_t rejections = 0;
  uint64_t fences = 0;  // of incarnations
  DeviceTime first{};
  DeviceTime last{};
  Duration slowest_reclaim{};  // from a fence until its last block was free
  uint64_t violation_count = 0;
  std::vector<Violation> violations;  // the first kMostKept
};

// What is known of the device before the next record.
enum class Start : uint8_t {
  kEmpty,    // new memory: every block is free, and no head has attached
  kUnknown,  // anything: the checker learns each block and head when it first meets it
};

// Memory: 4 bytes for each block that the records touch, and a few MiB.
class Checker {
 public:
  explicit Checker(const DeviceInfo& device, Start start = Start::kEmpty);
  ~Checker();

  void feed(const log::Record& record) { feed({&record, 1}); }
  void feed(std::span<const log::Record> records);
  // After a wipe or a gap. The findings stay.
  void restart(Start start);
  // Adds a violation that lies outside the records.
  void report(Violation violation);

  const AuditFindings& findings() const;
  // Blocks that fenced holders have now, and that are not yet overdue.
  BlockCount awaiting_sweep() const;

 private:
  class Replay;
  std::unique_ptr<Replay> replay_;
};

}  // namespace tenure::audit
