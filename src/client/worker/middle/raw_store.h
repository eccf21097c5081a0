// A store that names its blocks by address or by permit, and not through a claim. Like a write, it keeps this
// worker's blocks from leaving their claims for as long as it may land.
#pragma once

#include "client/worker/front/holding.h"

namespace tenure::worker {

class RawStore {
 public:
  explicit RawStore(DeviceTenancy& tenancy) : tenancy_(tenancy) {}
  RawStore(const RawStore&) = delete;
  RawStore& operator=(const RawStore&) = delete;
  ~RawStore() { leave_blocks(); }

  // Says that it goes to that range.
  void enter(const Range& range);
  bool keeps_blocks() const { return !places_.empty(); }
  // It can no longer land.
  void end();

  // Whether any of those blocks awaits one.
  static bool reaches(const DeviceTenancy& tenancy, std::span<const TableEntry> entries);
  // Makes those that the holding's blocks await count among its accesses.
  static void join_accesses(Holding& holding);

 private:
  void leave_blocks();

  DeviceTenancy& tenancy_;
  std::vector<decltype(DeviceTenancy::raw_stores)::iterator> places_;
  std::vector<std::pair<Handle, uint64_t>> accesses_;  // with what end_access needs
};

}  // namespace tenure::worker
