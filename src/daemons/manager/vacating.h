// Who is asked to leave a place for a run, and when. Listeners lose what they are asked for, so:
//
//  1. They are asked last, once all who might stay have left: those that do not listen, and those that stayed
//     in an earlier place.
//  2. Once they have left two places for nothing, runs of that size get ever fewer.
#pragma once

#include "control/pool/replicas.h"
#include "daemons/manager/run_place.h"

namespace tenure::manager {

class Vacating {
 public:
  using Party = Clearing::Party;
  static constexpr Duration kAskFor = 2s;  // how long a request stands

  // What has been asked for one place.
  struct Asked {
    Instant at = Instant::min();
    std::set<Party> workers;
    Instant widened_at;                        // when the latest of those was first asked
    std::vector<Word> words;                   // of the place, then
    bool costs = false;                        // some of those listen
    std::multimap<DeviceTime, Head> requests;  // by when they lapse
  };

  explicit Vacating(const Runtime& runtime) : runtime_(runtime) {}

  bool may_begin(BlockCount blocks) const;
  // Call it with each reading of the place. In one that is not kept a worker is asked only once, since it may
  // claim those blocks again.
  Task<> ask(control::ManagerPort& port, Clearing place, bool is_kept, std::span<const Word> words,
             const Holders& holders, Asked& asked);
  // Learns from how the place has ended.
  void judge(Clearing place, std::span<const Word> words, bool is_won, const Asked& asked);

 private:
  struct Failures {
    unsigned in_a_row = 0;
    Instant last;
  };

  const Runtime& runtime_;
  std::set<Party> stayers_;
  std::map<BlockCount, Failures> failures_;  // by size, rounded up to a power of two
};

}  // namespace tenure::manager
