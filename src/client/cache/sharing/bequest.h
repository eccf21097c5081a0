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
  BequestNews(std::vector<NamespaceId> shared, ClearEpoch latest, uint32_t drain, const Will::Tally& earlier)
      : spaces(std::move(shared)), latest_epoch(latest), id(drain), gone(earlier) {}

  const std::vector<NamespaceId> spaces;
  const ClearEpoch latest_epoch;  // of any value, or 0
  const uint32_t id;
  // The keeper sets it each time that devices have answered behind its releases.
  std::atomic<bool> keeper_has_turned = false;
  Mutex mutex;
  // Nothing more is offered until the values of earlier epochs have been erased.
  std::map<NamespaceId, ClearEpoch> new_epochs ABSL_GUARDED_BY(mutex);
  std::vector<EntryRef> to_evict ABSL_GUARDED_BY(mutex);
  // Of the values that have left or are to be evicted. It is complete once the bequest has been destroyed.
  Will::Tally gone ABSL_GUARDED_BY(mutex);
  std::optional<Will::Tally> outcome ABSL_GUARDED_BY(mutex);
};

// Until they are back, or removed.
DeviceSet devices_away(const Lines& lines);
// Whether all of the value's devices answer, in the eras in which it was stored.
bool is_within_reach(const Lines& lines, const Location& value);

class Bequest {
 public:
  // REQUIRES: no shared value is being written, or will be.
  Bequest(Lines& lines, const Index& index, std::shared_ptr<BequestNews> news);
  Bequest(const Bequest&) = delete;
  ~Bequest();

  const std::shared_ptr<BequestNews>& news() const { return news_; }
  // It may turn the loop.
  void step();
  void take_receipt(const Delivery& letter, ByteView note);

 private:
  struct Candidate {
    void ask(uint64_t new_ticket) {
      ticket = new_ticket;
      next_try = {};
      tries = 0;
    }

    uint64_t ticket = 0;  // of the offer that it has, which is repeated until it is answered
    std::vector<Will::Value> batch;
    Instant next_try{};
    int tries = 0;
    int unheard = 0;            // the tries since a device last took a letter for it
    bool listens = false;       // one has at some time, and it is not known to be a former member
    bool has_answered = false;  // until then, and once it has fallen silent, its batch is empty
  };

  // What an heir has taken, and has yet to account for.
  struct Share {
    uint64_t index = 0;
    uint32_t values = 0;
  };

  void advance();
  uint64_t new_ticket();
  void follow_clears();
  void follow_roll();
  bool awaits_keeper() const;
  // False if it has been tried often enough.
  bool offer(Head head, Candidate& heir);
  void note_gone();
  void end_round();
  void take_account();

  Lines& lines_;
  const Index& index_;
  const std::shared_ptr<BequestNews> news_;
  const Instant booted_at_;
  std::future<std::unique_ptr<Will>> drafted_;  // on another thread, since this one must go on answering
  std::unique_ptr<Will> will_;
  std::map<Head, Candidate> heirs_;
  std::map<Head, Share> shares_;
  std::map<NamespaceId, ClearEpoch> epochs_;
  std::vector<Head> on_the_roll_;
  bool roll_is_whole_ = false;
  Instant look_again_at_{};     // at the epochs and the roll
  bool takes_account_ = false;  // the last round is over
  Instant stepped_at_ = lines_.loop().now();
  // It stands while no device answers, or the keeper cannot give back the blocks that have been emptied.
  Duration clock_{};
  Duration clock_stops_at_{};
  std::optional<Duration> next_round_ = 0s;  // by that clock, unless it has ended
};

}  // namespace tenure::cache
