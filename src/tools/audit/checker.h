// Replays one device's records against the promises. It shares no logic with the guard that it checks.
// checker.cc has the rules for tenancies, and blocks.cc those for blocks.
#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "device/log/record.h"
#include "tools/audit/owners.h"
#include "tools/audit/reclaims.h"
#include "tools/audit/tenancy_state.h"

namespace tenure::audit {

enum class Rule : uint8_t {
  kOneOwner,     // a block was granted while another held it
  kAgreement,    // a CAS saw an owner that the replay does not have
  kTransition,   // a change of owner that is not in the table of legal ones, or a plain store to the table
  kHolderKeeps,  // a block left its owner neither by that slot nor after its fence
  kOwnerAccess,  // a data access by a host that does not own the block, or for a receiver that it has not
                 // named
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

// Memory: 4 bytes for each block that the records touch, and a few MiB.
class Checker {
 public:
  explicit Checker(const DeviceInfo& device, Start start = Start::kEmpty, AuditFindings findings = {});

  void feed(const log::Record& record);
  void feed(std::span<const log::Record> records);
  // After a wipe or a gap. The findings stay.
  void restart(Start start) { *this = Checker(device_, start, std::move(findings_)); }
  // Also for a violation that lies outside the records.
  void report(Violation violation);

  const AuditFindings& findings() const { return findings_; }
  // Blocks that fenced holders have now, and that are not yet overdue.
  BlockCount awaiting_sweep() const { return reclaims_.not_yet_due(); }

 private:
  using Record = log::Record;

  // The counts are of blocks whose exact owner the replay knows, and only of the newest incarnation.
  struct Worker {
    TenancyState tenancy;
    BlockCount owned = 0;
  };
  struct Host {
    TenancyState tenancy;
    BlockCount offered = 0;
    std::array<Worker, kMaxSlots> slots;
    std::bitset<kMaxHeads> has_written_to;  // in this incarnation

    void vacate_slots();
    bool is_named_by(Owner owner) const;
  };

  bool is_possible(const Record& record) const;
  void check_caller(const Record& record);
  void check_reclaims(const Record& record);
  void attach(const Record& record);
  void fence(const Record& record);
  void open_slot(const Record& record);
  void fence_slot(const Record& record);

  void check_receiver(const Record& record);
  void access(const Record& record);
  void check_data(const Record& record, uint64_t bytes);
  void check_seen(const Record& record);
  void check_transition(const Record& record);
  void change_owners(const Record& record);
  BlockCount* count_of(Owner owner);
  bool may_be_fenced(Owner owner) const;
  bool may_be_live(Owner offeree) const;

  // Out of line and cold, so that the rules stay small where nothing is wrong.
  [[gnu::cold]] void fail(Rule rule, const Record& record, std::string_view what);
  [[gnu::cold]] void fail_change(Rule rule, const Record& record, std::string_view why);
  [[gnu::cold]] void disagree(const Record& record, uint64_t block);

  DeviceInfo device_;
  Layout layout_;
  AuditFindings findings_;
  DeviceTime previous_ = DeviceTime::min();
  Owners owners_;
  std::vector<Host> hosts_;
  Reclaims reclaims_;
};

}  // namespace tenure::audit
