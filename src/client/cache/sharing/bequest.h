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
  ~Bequest() { lines_.forget(this); }

  // True while there is more to do.
  bool step();
  // `declined` lists places in that ticket's batch.
  void take_receipt(const Delivery& receipt, ByteView declined);

 private:
  struct Value {
    EntryRef entry;
    uint64_t size = 0;
  };
  struct Candidate {
    uint64_t ticket = 0;  // of the batch that it has
    std::vector<Value> batch;
    Instant sent_at{};
    bool has_answered = false;  // until then its batches are empty
    int strikes = 0;
  };

  void send_batch(Head head, Candidate& heir, size_t device);
  void take_back(Candidate& heir, std::span<const uint32_t> places);
  void strike_out(Candidate& heir);

  Lines& lines_;
  const Index& index_;
  std::deque<Value> values_;
  std::map<Head, Candidate> heirs_;
  size_t total_ = 0;
  size_t taken_ = 0;
};

}  // namespace tenure::cache
