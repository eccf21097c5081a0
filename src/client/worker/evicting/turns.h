// How many of a worker's inserts may be making room at once, in a full pool.
//
// An insert ends its victims before it is granted, and may poll and survey meanwhile. A backlog of such
// inserts would empty the cache, and cost the more the longer it grew. One that waits here costs nothing.
#pragma once

#include <deque>

#include "client/worker/back/fair_share.h"

namespace tenure::worker {

class Turns {
 public:
  using Turn = uint64_t;
  struct Want {
    std::weak_ptr<void> insert;  // its turn ends with it, at the latest
    BlockCount blocks = 0;
  };

  Turns(const Router& router, const FairShare& share) : runtime_(router.runtime()), share_(share) {}

  std::optional<Turn> take(Want want);  // none if it must wait
  Cancel await(Want want, Duration timeout, Done<Turn> done);
  void end(Turn turn);  // any number of times
  void close();

 private:
  struct Given {
    Want want;  // of no blocks, once it has ended
    Instant until;
  };
  struct Waiter {
    Want want;
    Instant since;
    std::shared_ptr<OpenCall<Turn>> call;
  };

  bool has_room();
  Turn give(Want want);
  void strike(Given& given);
  void serve_line();

  Runtime& runtime_;
  const FairShare& share_;
  std::deque<Given> given_;
  Turn first_ = 0;      // of those
  size_t inserts_ = 0;  // that have not ended
  BlockCount blocks_ = 0;
  std::deque<Waiter> line_;
  bool from_back_ = false;  // the last waiter came
  Runtime::Timer next_serving_;
};

}  // namespace tenure::worker
