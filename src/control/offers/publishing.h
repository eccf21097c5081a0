// Making an offer on one device. A giver and a manager do it in the same way.
#pragma once

#include <functional>

#include "control/offers/offer.h"
#include "control/offers/table_session.h"

namespace tenure::offers {

struct Proposal {
  Head to{};
  Id id;
  Tag tag;
  Duration lifetime = kDefaultLifetime;
  // Asked once the record is written and before any block is offered. False calls the offer off.
  std::function<Task<bool>()> confirm;
  std::optional<DeviceTime> deadline;  // in place of `lifetime`. One that has passed calls the offer off
  std::vector<Gap> gaps;
  // A giver's blocks are renewed, and so blanked, just before each is offered.
  bool blanks = false;
  // The slot's own record of the accept that this undoes. It makes room in an inbox that is full.
  std::optional<Offer> replaces;
  // Asked while there is no record yet. False calls the offer off, and nothing more is sent.
  std::function<bool()> wanted = [] { return true; };
};

enum class Published : uint8_t {
  kReady,
  // After each of these, a giver's blocks are still its own.
  kNoReceiver,
  kInboxFull,
  kQuota,
  kNoMemory,
  kCalledOff,
  // After each of these they are not.
  kBeaten,   // a rival took a block first, or the receiver or the record ended part of the way through
  kUnknown,  // a manager's reply was lost, and the record has ended since: the offer may have been taken
  kLost,
};
inline bool leaves_blocks(Published outcome) {
  return outcome > Published::kReady && outcome < Published::kBeaten;
}
std::string_view explain(Published outcome);

// Offers a giver's own blocks, or free ones that a manager has picked. A giver's `entries` are left with
// their words as last known, and after kBeaten it must free those that it still owns.
Task<Published> publish(TableSession& session, Entries& entries, Proposal proposal);

// Writes an `accepted` record for blocks that this slot was given, so that operators can count them.
Task<Published> list_as_accepted(TableSession& session, Entries entries, Proposal proposal);

// Ends a record that names this slot.
Task<> end_record(TableSession& session, Offer offer);

}  // namespace tenure::offers
