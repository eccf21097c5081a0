// The two ends of an offer on one device. A giver and a manager publish in the same way.
#pragma once

#include "offers/offer.h"
#include "worker/holding.h"

namespace tenure::worker {

struct Proposal {
  Head to{};
  offers::Id id;
  offers::Tag tag;
  Duration lifetime = offers::kDefaultLifetime;
  // Asked once the record is written and before any block is offered. False calls the offer off.
  std::function<Task<bool>()> confirm;
  std::optional<DeviceTime> deadline;  // of an offer that is put back, in place of `lifetime`
};

enum class Published : uint8_t {
  kReady,
  kNoReceiver,
  kInboxFull,
  kQuota,
  kNoMemory,
  kCalledOff,
  kBeaten,  // a block was taken first, or the record was withdrawn under it
  kLost,
};
std::string_view explain(Published outcome);

// Offers the blocks, which are mine to begin with and not afterwards. Unless it is kReady they become free.
Task<Published> publish(Tenant& tenant, Entries entries, Proposal proposal);

struct Taker {
  BlockCount most = 0;
  std::function<bool()> waits;
  std::function<void(Entries)> receive;
};

// The taker receives the first `most` blocks of a ready offer, or none if anything goes wrong. The rest
// become free. If it stops waiting first, the whole offer stands again.
Task<> take_offer(Tenant& tenant, offers::Offer offer, Taker taker);

}  // namespace tenure::worker
