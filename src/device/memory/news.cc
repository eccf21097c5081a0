#include "device/memory/news.h"

#include <utility>

namespace tenure::device {

News NewsReader::for_reply() const {
  if (versions_ && versions_->awaited != News::all().bits) versions_->awaited = News::all().bits;
  return for_event();
}

News NewsReader::for_event() const {
  if (!versions_) return {};
  const uint64_t counts = versions_->counts;
  News news;
  uint64_t changed = counts ^ std::exchange(told_, counts);
  for (Topic topic{}; changed != 0 && topic <= kLastTopic; topic = topic + 1, changed >>= Versions::kBits) {
    if (changed % (1 << Versions::kBits) != 0) news.add(topic);
  }
  return news;
}

NewsReader NewsDesk::reader_for(const Identity& who) {
  if (who.role == Role::kManager && who.purpose == Purpose::kWatch && who.head != kOperator)
    return NewsReader({versions_, &versions_->back()});
  if (who.role == Role::kWorker && who.purpose == Purpose::kClaims)
    return NewsReader({versions_, &versions_->at(raw(who.head))});
  return {};
}

void NewsDesk::note(Address address, uint64_t length) {
  const auto for_heads = [&](Topic topic, const auto& region) {
    if (!region.contains(address)) return;
    const uint64_t last = std::min(region.index_of(address + (length - 1)), region.count - 1);
    for (uint64_t head = region.index_of(address); head <= last; ++head) raise(topic, Head{} + head);
  };
  // Workers that are busy load their figures anyway, and would be woken by each round.
  if (length == sizeof(DeviceTime)) {
    for_heads(Topic::kFigures, layout_.figures);
    for_heads(Topic::kFigures, layout_.wide_figures);
  }
  for_heads(Topic::kRequests, layout_.requests);
  if (layout_.records.contains(address)) raise(Topic::kRecords, std::nullopt);
  if (layout_.offers.contains(address)) raise(Topic::kOffers, std::nullopt);
}

// Links that have been told, and have asked nothing since, are not woken again.
void NewsDesk::raise(Topic topic, std::optional<Head> head) {
  Versions& versions = head ? versions_->at(raw(*head)) : versions_->back();
  versions.counts += uint64_t{1} << raw(topic) * Versions::kBits;
  if (!head) return;  // managers poll for silence anyway
  const uint8_t bit = News().add(topic).bits;
  if ((versions.awaited.fetch_and(~bit) & bit) != 0 && tell_) tell_(head);
}

}  // namespace tenure::device
