// The two ends of an offer on one device. Each end commits with one chain of CASes, so a party that stalls or
// gives up has done all of its step or none. A giver and a manager publish in the same way.
#pragma once

#include "client/worker/holding.h"
#include "control/offers/offer.h"

namespace tenure::worker {

struct Proposal {
  Head to{};
  offers::Id id;
  offers::Tag tag;
  Duration lifetime = offers::kDefaultLifetime;
  // Asked once the record is written and before any block is offered. False calls the offer off.
  std::function<Task<bool>()> confirm;
  std::optional<DeviceTime> deadline;  // in place of `lifetime`
  std::vector<offers::Gap> gaps;
};

enum class Published : uint8_t {
  kReady,
  // After each of these, a giver's blocks are still its own.
  kNoReceiver,
  kInboxFull,
  kQuota,
  kNoMemory,
  kOldDevice,
  kCalledOff,
  // After each of these they are not.
  kBeaten,  // a rival took a block first, or the receiver or the record ended part of the way through
  kLost,
};
inline bool leaves_blocks(Published outcome) {
  return outcome > Published::kReady && outcome < Published::kBeaten;
}
std::string_view explain(Published outcome);

// Offers blocks that are mine: a giver's own, or free ones that a manager has picked.
Task<Published> publish(DeviceTenancy& tenancy, Entries entries, Proposal proposal);

// Writes an `accepted` record for blocks that this slot was given, so that operators can count them.
Task<Published> list_as_accepted(DeviceSession& session, Entries entries, Proposal proposal);

// What a claim remembers of the offer that it came from.
struct Origin {
  offers::Offer offer;
  bool listed = false;  // an `accepted` record has its blocks
};

struct Taken {
  Status status = Status::kMismatch;  // kOk, or kBadRequest from a device that is too old
  Entries entries;
  std::vector<offers::Gap> gaps;
};

// Takes all of a ready offer's blocks, or none: none if `wanted` turns false before the commit is sent.
// `offer` is left with its record's last state.
Task<Taken> take_offer(DeviceTenancy& tenancy, offers::Offer& offer, std::function<bool()> wanted);

// Ends a record that names this slot.
Task<> end_record(DeviceSession& session, offers::Offer offer);

}  // namespace tenure::worker
