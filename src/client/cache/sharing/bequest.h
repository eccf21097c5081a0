// A drained host's keeper offers its shared values to the other members, the most recently used first. Each
// has one batch at a time, so the quick ones take more.
#pragma once

#include <map>

#include "client/cache/index.h"
#include "client/cache/sharing/lines.h"
#include "client/cache/sharing/notes.h"

namespace tenure::cache {

class Bequest {
 public:
  Bequest(Lines& lines, const Index& index);
  Bequest(const Bequest&) = delete;

  // True while there is more to do.
  bool step();
  void take_receipt(const Delivery& receipt, ByteView declines);

 private:
  struct Candidate {
    uint64_t ticket = 0;  // of the batch that it has
    std::vector<EntryRef> batch;
    Bytes offer;  // of that batch. It is repeated until it is answered
    Instant next_try{};
    bool has_answered = false;  // until then its batches are empty
    int tries = 0;              // since it last took or refused something
    int strikes = 0;
  };

  void make_offer(Candidate& heir);

  Lines& lines_;
  const Index& index_;
  std::deque<EntryRef> values_;
  std::map<Head, Candidate> heirs_;
  size_t total_ = 0;
  size_t taken_ = 0;
};

}  // namespace tenure::cache
