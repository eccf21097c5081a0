#include "device/memory/mute_workers.h"

namespace tenure::device {

bool MuteWorkers::is_mute(const Call& call) const {
  const Caller& caller = call.caller;
  if (caller.role != Role::kWorker || call.standing != Status::kOk) return false;
  constexpr std::string_view kMuteVersion = "0.3.";
  std::array<char, kMuteVersion.size()> version{};
  const Address label = memory_.layout().labels.at(Layout::slot_index(caller.head, caller.slot));
  control_.copy_out(label + offsetof(SlotLabel, version), room_of(version));
  return std::ranges::equal(version, kMuteVersion);
}

offers::Answer& MuteWorkers::answer_of(const Caller& worker) const {
  return memory_.at<offers::Answer>(offers::answer_of(memory_.layout(), worker.head, worker.slot));
}

// It tries only once to list a hand-over, and that takes a record.
bool MuteWorkers::may_fail_to_list(const Call& call, ByteView places) const {
  const auto asks_by_tag = [&call](const offers::Request& request) {
    return request.wish == offers::Wish::kTag && request.until > call.now;
  };
  if (std::ranges::none_of(read_all<offers::Request>(places), asks_by_tag)) return false;
  std::array<OfferState, kOffersPerHead> inbox;
  control_.copy_out(memory_.layout().offers.at(Layout::offer_index(call.caller.head, 0)), room_of(inbox));
  return std::ranges::count(inbox, OfferStage::kUnused, &OfferState::stage) == 0;
}

// Its accept of a hand-over is a chain whose last step ends the record.
void MuteWorkers::note_swap(const Call& call, const Cas& cas) {
  const bool accepts = call.chained && memory_.layout().offers.contains(cas.address) &&
                       OfferState(cas.expect).stage() == OfferStage::kTaken &&
                       OfferState(cas.desired).stage() == OfferStage::kUnused;
  if (!accepts || !is_mute(call)) return;
  uint64_t state = 0;
  control_.copy_out(cas.address, room_of(state));
  const offers::Answer none(call.caller.incarnation, call.caller.epoch, 0);
  if (state == cas.expect && !get(answer_of(call.caller)).is_by_worker_of(none))
    put(answer_of(call.caller), none);
}

void MuteWorkers::note_load(const Call& call, const Session& session, const Range& range, ByteView loaded) {
  const Caller& caller = call.caller;
  if (range.address != memory_.layout().requests.at(raw(caller.head)) || !is_mute(call)) return;
  LastRead& last = last_reads_[Layout::slot_index(caller.head, caller.slot)];
  const offers::Answer answer(caller.incarnation, caller.epoch, get(last.asked));
  const bool begins_a_read = range.length == offers::kFewPlaces * sizeof(offers::Request);
  const offers::Answer given = get(answer_of(caller));
  const offers::Answer due(caller.incarnation, caller.epoch, offers::asked_in(loaded));
  if (given.is_older_than(due) && may_fail_to_list(call, loaded)) put(last.in_doubt, due);
  const bool has_listed = get(last.session) == session.serial && !get(last.in_doubt).is_by_worker_of(answer);
  if (begins_a_read && has_listed && given.is_by_worker_of(answer)) put(answer_of(caller), answer);
  put(last.session, session.serial);
  put(last.asked, offers::asked_in(loaded));
}

}  // namespace tenure::device
