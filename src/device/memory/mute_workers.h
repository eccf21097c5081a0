// A worker of 0.3.0 stores no offers::Answer, so a release by tag could not tell one that holds nothing from
// one that is late. The device stores them in its place.
//
// Once such a worker has accepted a hand-over, it keeps reading its host's requests. It lists what it holds
// under their tags before it reads them again, so each read answers the one before.
#pragma once

#include "core/protocol/release_request.h"
#include "device/memory/control_area.h"

namespace tenure::device {

class MuteWorkers {
 public:
  MuteWorkers(const Memory& memory, const ControlArea& control) : memory_(memory), control_(control) {}

  // Call before each CAS of the control area, and after each range that is loaded.
  void note_swap(const Call& call, const Cas& cas);
  void note_load(const Call& call, const Session& session, const Range& range, ByteView loaded);

 private:
  struct LastRead {
    uint64_t session;  // a reply may have been lost with its connection
    uint64_t asked;
    offers::Answer in_doubt;  // any of the worker's, once it may have failed to list
  };

  bool is_mute(const Call& call) const;
  bool may_fail_to_list(const Call& call, ByteView places) const;
  offers::Answer& answer_of(const Caller& worker) const;

  const Memory& memory_;
  const ControlArea& control_;
  SparseArray<LastRead> last_reads_{size_t{kMaxHeads} * kMaxSlots};
};

}  // namespace tenure::device
