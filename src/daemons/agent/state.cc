#include "daemons/agent/state.h"

namespace tenure::agent {

State State::part_of(Slot slot) const {
  State part{{{slot, members.at(slot)}}, attachments, outranked};
  for (auto& [device, attachment] : part.attachments) {
    std::erase_if(attachment.seats, [slot](const auto& seat) { return seat.first != slot; });
  }
  return part;
}

// Incarnations and epochs only rise, so the higher is the newer.
void State::merge(const State& part) {
  outranked |= part.outranked;
  for (const auto& [slot, member] : part.members) members[slot] = member;
  for (const auto& [device, theirs] : part.attachments) {
    Attachment& ours = attachments[device];
    if (ours.device != theirs.device || ours.incarnation < theirs.incarnation) ours = theirs;
    if (ours.incarnation != theirs.incarnation) continue;
    ours.served |= theirs.served;
    for (const auto& [slot, seat] : theirs.seats) {
      if (ours.seats[slot].epoch <= seat.epoch) ours.seats[slot] = seat;
    }
  }
}

}  // namespace tenure::agent
