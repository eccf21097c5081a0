// A drained host's keeper offers its shared values to the other members, in letters, as its Will says.
#pragma once

#include <future>

#include "client/cache/index.h"
#include "client/cache/sharing/lines.h"
#include "client/cache/sharing/will.h"
#include "core/base/mutex.h"

namespace tenure::cache {

// What a bequest tells the keeper's thread.
struct BequestNews {
  Mutex mutex;
  std::vector<EntryRef> to_evict ABSL_GUARDED_BY(mutex);
  std::optional<Will::Tally> outcome ABSL_GUARDED_BY(mutex);
};

// Whether all of the value's devices answer, in the eras in which it was stored.
bool is_within_reach(const Lines& lines, const Location& value);

class Bequest {
 public:
  // REQUIRES: no shared value is being written, or will be.
  Bequest(Lines& lines, const Index& index, std::shared_ptr<BequestNews> news);
  Bequest(const Bequest&) = delete;
  ~Bequest() { lines_.forget(this); }

  const std::shared_ptr<BequestNews>& news() const { return news_; }
  void step();
  void take_receipt(const Delivery& receipt, ByteView declines);

 private:
  struct Candidate {
    uint64_t ticket = 0;  // of the offer that it has, which is repeated until it is answered
    std::vector<Will::Value> batch;
    Instant next_try{};
    int tries = 0;
    bool listens = false;       // a device has taken a letter for it
    bool has_answered = false;  // until then its batch is empty
  };

  // False if it has been tried often enough.
  bool offer(Head head, Candidate& heir);
  void end_round();

  Lines& lines_;
  const Index& index_;
  const std::shared_ptr<BequestNews> news_;
  const Instant began_;
  std::future<std::unique_ptr<Will>> drafted_;  // on another thread, since this one must go on answering
  std::unique_ptr<Will> will_;
  std::map<Head, Candidate> heirs_;
  Instant stepped_at_ = began_;
  Duration clock_{};                         // it stands while no device answers, or this process is paused
  std::optional<Duration> next_round_ = 0s;  // by that clock, unless it has ended
};

}  // namespace tenure::cache
