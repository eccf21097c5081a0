// One change of the policy, from the first reading of the devices until it is complete.
#pragma once

#include "control/pool/question.h"

namespace tenure::control {

struct Unreached {
  DeviceIndex device{};
  Status why = Status::kBroken;
};

struct ChangeOutcome {
  std::vector<Unreached> unreached;
  bool recorded = false;    // some device has it, so managers finish it when the others return
  bool saved = false;       // most managers' disks have it too, or it needs none
  bool unallotted = false;  // a quota that the devices' allotments may not follow yet
  bool unhindered = false;  // every device, and enough managers, have answered so far
  // While it waits for managers: how many must answer, and how many have.
  unsigned managers_needed = 0;
  unsigned managers_heard = 0;

  bool complete() const { return unreached.empty() && saved && !unallotted; }
  std::string shortfall() const;  // for a user: why it is not complete, and what happens next
};

// Each edit runs after each reading of the devices, and must leave alone a policy that is as it wants.
struct Change {
  using Copies = std::vector<Replica>;

  // What needs no manager: a fence, or a larger value under a setting's old counter. It ends once there is a
  // counter for `numbered`.
  std::function<void(Policy&, const Copies&)> at_once;
  // Gets a counter that no earlier change can have. False: a rival's is higher, so it wants another.
  std::function<bool(Policy&, const Copies&, uint32_t counter)> numbered;
  Replicas::Veto veto;
  std::vector<Head> limited;  // the heads whose quota it changes
  // The only device that must have it, whose server need not be the named one. Several may have to move.
  std::optional<DeviceIndex> moving;
  bool needs_managers = true;
};

// For `numbered`.
inline bool assign(Setting& setting, Setting wanted) {
  return (setting = std::max(setting, wanted)) == wanted;
}

// Ends once `outcome` is complete, and keeps it true until then.
Task<bool> pursue(Replicas& replicas, Change change, ChangeOutcome& outcome);

}  // namespace tenure::control
