// Every refusal and every eviction needs one of the grounds in docs/contributors/room.md. They are judged
// whenever no fault is recent, since a worker may be slow to learn that one is over.
#pragma once

#include "cast.h"

namespace tenure::sim {

class Refusals {
 public:
  Refusals(World& world, const Cast& cast);

 private:
  void judge(const Refusal& refusal);
  void judge_eviction(const User& user, const ClaimRequest& request, BlockCount own);
  bool can_judge(const User& user, Time since) const;
  bool share_may_bind(const User& user, Time since) const;
  // A device that grants, and on which those blocks have been free since then.
  const Server* with_room(BlockCount blocks, bool contiguous, Time since) const;

  World& world_;
  const Cast& cast_;
};

}  // namespace tenure::sim
