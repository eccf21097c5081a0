// The checker's state. checker.cc has the rules for tenancies, and blocks.cc those for blocks.
#pragma once

#include <fmt/core.h>

#include "core/protocol/layout.h"
#include "tools/audit/owners.h"
#include "tools/audit/reclaims.h"
#include "tools/audit/tenancy_state.h"

namespace tenure::audit {

class Checker::Replay {
 public:
  Replay(const DeviceInfo& device, Start start, AuditFindings findings = {});

  void feed(std::span<const log::Record> records);
  void report(Violation violation);

  const DeviceInfo& device() const { return device_; }
  AuditFindings& findings() { return findings_; }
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

    void vacate_slots();
    bool is_named_by(Owner owner) const;
  };

  void feed(const Record& record);
  bool is_possible(const Record& record) const;
  void check_caller(const Record& record);
  void check_reclaims(const Record& record);
  void attach(const Record& record);
  void fence(const Record& record);
  void open_slot(const Record& record);
  void fence_slot(const Record& record);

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
