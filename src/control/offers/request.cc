#include "control/offers/request.h"

namespace tenure::offers {
namespace {

constexpr uint64_t kRetracted = 1;  // a time long past

bool was_used(const Request& place) { return place.until != DeviceTime() || place.written != DeviceTime(); }

Address place_of(const Layout& layout, Head head, size_t index) {
  return layout.requests.at(raw(head)) + index * sizeof(Request);
}

Future<Reply> load_places(Channel& channel, const Layout& layout, Head head, size_t count) {
  return channel.load(place_of(layout, head, 0), count * sizeof(Request));
}

uint64_t bits_of(DeviceTime time) { return time.time_since_epoch().count(); }

}  // namespace

Task<std::optional<Postings>> read_postings(Channel& channel, const Layout& layout, Head head) {
  Reply reply = co_await load_places(channel, layout, head, kFewPlaces);
  if (reply.ok() && was_used(read_as<Request>(reply.payload, kFewPlaces - 1)))
    reply = co_await load_places(channel, layout, head, kRequestsPerHead);
  if (!reply.ok()) co_return std::nullopt;
  Postings postings{.asked = asked_in(reply.payload)};
  for (const Request& request : read_all<Request>(reply.payload)) {
    if (request.until > reply.now && request.written == request.until) postings.standing.push_back(request);
  }
  co_return postings;
}

Task<std::optional<std::vector<Request>>> read_requests(Channel& channel, const Layout& layout, Head head) {
  std::optional<Postings> postings = co_await read_postings(channel, layout, head);
  if (!postings) co_return std::nullopt;
  co_return std::move(postings->standing);
}

Task<std::optional<std::map<Slot, BlockCount>>> read_unanswered(Channel& channel, const Layout& layout,
                                                                Head head) {
  struct Workers {
    Tenancy<Incarnation> host;
    std::array<SlotRecord, kMaxSlots> slots;
    std::array<Answer, kMaxSlots> answers;
  };
  std::vector<Range> ranges;
  ranges.push_back({layout.heads.at(raw(head)), sizeof(Workers::host)});
  ranges.push_back({layout.slots.at(Layout::slot_index(head, Slot{})), sizeof(Workers::slots)});
  ranges.push_back({answer_of(layout, head, Slot{}), sizeof(Workers::answers)});
  Future<Reply> loading = channel.load(ranges);
  const std::optional<Postings> postings = co_await read_postings(channel, layout, head);
  const Reply reply = co_await loading;
  if (!postings || !reply.ok()) co_return std::nullopt;

  const auto workers = read_as<Workers>(reply.payload);
  std::map<Slot, BlockCount> unanswered;
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    const auto [tenancy, owned] = workers.slots[raw(slot)];
    const Answer due(workers.host.number(), tenancy.number(), postings->asked);
    if (owned > 0 && workers.answers[raw(slot)].is_older_than(due)) unanswered.emplace(slot, owned);
  }
  co_return unanswered;
}

Task<Status> post_request(Channel& channel, const Layout& layout, Head head, Request& request,
                          Duration lifetime) {
  const Reply places = co_await load_places(channel, layout, head, kRequestsPerHead);
  if (!places.ok()) co_return places.status;
  request.written = request.until = places.now + lifetime;
  // Managers soon ask again, so in a second pass their requests to defragment give way to an operator's.
  const size_t passes = request.wish == Wish::kDefragment ? 1 : 2;
  for (size_t step = 0; step < passes * kRequestsPerHead; ++step) {
    const size_t index = step % kRequestsPerHead;
    const auto other = read_as<Request>(places.payload, index);
    const DeviceTime old = other.until;
    const bool is_fenced =
        other.written == old && other.incarnation != Incarnation{} && other.incarnation < request.incarnation;
    const bool gives_way = step != index && other.written == old && other.wish == Wish::kDefragment;
    if (old > places.now && !is_fenced && !gives_way) continue;
    const Address place = place_of(layout, head, index);
    const Reply taken = co_await channel.cas(place, bits_of(old), bits_of(request.until));
    if (!taken.ok()) co_return taken.status;
    if (!won(taken)) continue;
    const Reply stored = co_await channel.store(place + sizeof old, bytes_of(request).subspan(sizeof old));
    channel.send(Op::kRing, bytes_of(head), {}, [](const ReplyView&) {});
    co_return stored.status;
  }
  co_return Status::kQuota;
}

Task<> retract_request(Channel& channel, const Layout& layout, Head head, DeviceTime until) {
  std::vector<Cas> wherever;
  for (size_t index = 0; index < kRequestsPerHead; ++index) {
    wherever.push_back({place_of(layout, head, index), bits_of(until), kRetracted});
  }
  co_await cas_all(channel, std::move(wherever));
}

}  // namespace tenure::offers
