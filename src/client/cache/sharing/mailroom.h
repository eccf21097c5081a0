// Carries the letters about parcels between the keeper's thread, which has the store, and the lender's, which
// has the lines.
#pragma once

#include <deque>
#include <map>

#include "client/cache/sharing/canvass.h"
#include "core/base/mutex.h"

namespace tenure::cache {

struct KeepersLetter {
  Head head{};  // the other keeper's
  uint64_t ticket = 0;
  std::optional<Era> via;  // if so, it goes through that device and in that era, or not at all
  Bytes note;
};

// The other members that have a keeper, or may be between two.
struct Census {
  struct Member {
    bool is_on_roll = false;
    bool listens = false;  // a device took the last letter for it
  };

  std::map<Head, Member> members;
  bool is_whole = false;  // every device has given its roll, or refuses this host
  Instant taken_at{};
};

class Mailroom {
 public:
  // For the keeper's thread. A letter may be lost.
  void send(KeepersLetter letter);
  const Fd& arrivals_bell() const { return arrivals_bell_; }
  std::vector<KeepersLetter> take_arrivals();
  // The result turns true once other hosts can find those keys here.
  std::shared_ptr<const std::atomic<bool>> publish(std::vector<KeyHash> keys);
  // The latest. It sends for a newer one.
  Census census();

  // For the lender's thread.
  const Fd& work_bell() const { return work_bell_; }
  void deliver(KeepersLetter letter);
  void send_letters(Lines& lines);
  bool has_errands() const;
  // It turns the loop. Returns the devices that may lack some hints.
  DeviceSet run_errand(Lines& lines);

 private:
  struct Publication {
    std::vector<KeyHash> keys;
    std::shared_ptr<std::atomic<bool>> is_done = std::make_shared<std::atomic<bool>>(false);
  };

  void take_census(Lines& lines);
  DeviceSet publish_some(Lines& lines);

  const Fd arrivals_bell_ = make_eventfd();
  const Fd work_bell_ = make_eventfd();
  Roll roll_;  // for the lender's thread
  mutable Mutex mutex_;
  std::vector<KeepersLetter> arrivals_ ABSL_GUARDED_BY(mutex_);
  std::vector<KeepersLetter> outgoing_ ABSL_GUARDED_BY(mutex_);
  std::deque<Publication> publications_ ABSL_GUARDED_BY(mutex_);
  Census census_ ABSL_GUARDED_BY(mutex_);
  bool wants_census_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace tenure::cache
