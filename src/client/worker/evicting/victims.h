// Counts what one call's `evict` gives. It takes no lock, so it is for the caller's thread.
#pragma once

#include <map>

#include "client/worker/front/holding.h"
#include "client/worker/middle/earmark.h"

namespace tenure::worker {

class Victims {
 public:
  // Victims on a late device give no usable block, so an outage must not cost a cache many. An insert may be
  // a take from the stock and then a claim, and ends at most four in all. LateToll bounds the sum of all
  // calls.
  static constexpr unsigned kLateForStock = 1;
  static constexpr unsigned kLateForClaim = 3;

  explicit Victims(unsigned most_late) : most_late_(most_late) {}

  // Call it before the victim is dropped. Returns the most blocks that it can give. Null: `evict` had none.
  BlockCount count(const Holding* victim) {
    if (victim == nullptr) {
      ran_out_ = true;
    } else if (victim->let_go || victim->tenancy->session.lost()) {
      ran_out_ = ++dead_ == kMostDead;
    } else if (victim->tenancy->session.late()) {
      late_on_.set(victim->tenancy->device);
      ++late_;
      victim->tenancy->toll->charge(victim->tenancy->device, victim->entries.size());
    } else {
      gave_on_.set(victim->tenancy->device);
      const auto earmark = earmarks.find(victim->tenancy->device);
      if (earmark != earmarks.end()) earmark->second->blocks += victim->entries.size();
      given_ += victim->entries.size();
      return victim->entries.size();
    }
    return 0;
  }

  BlockCount given() const { return given_; }
  DeviceSet gave_on() const { return gave_on_; }
  bool may_go_on() const { return !ran_out_ && late_ < most_late_ && !(toll && toll->is_spent()); }
  bool may_go_on_later() const { return !ran_out_; }  // once the late devices answer
  // The late devices for whose sake no more may end.
  DeviceSet held_up_by() const { return ran_out_ || may_go_on() ? DeviceSet() : late_on_; }
  // Those answer again, so their victims were not lost after all.
  void forgive() {
    late_ = 0;
    late_on_ = {};
  }

  std::shared_ptr<const LateToll> toll;                 // if the call should look at it after each victim
  std::map<size_t, std::shared_ptr<Earmark>> earmarks;  // by device, if the victims are to be kept

 private:
  // Fenced and released ones cost nothing. This only stops an `evict` that never gives any other.
  static constexpr unsigned kMostDead = 1 << 22;

  unsigned most_late_;
  unsigned late_ = 0;
  DeviceSet late_on_;
  DeviceSet gave_on_;
  BlockCount given_ = 0;
  unsigned dead_ = 0;
  bool ran_out_ = false;
};

}  // namespace tenure::worker
