#include "control/offers/request.h"

namespace tenure::offers {
namespace {

// Every worker polls, so it loads only these until they have all been needed. A request takes the first place
// that is free, and leaves its traces there.
constexpr size_t kFewPlaces = 3;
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

Task<std::optional<std::vector<Request>>> read_requests(Channel& channel, const Layout& layout, Head head) {
  Reply reply = co_await load_places(channel, layout, head, kFewPlaces);
  if (reply.ok() && was_used(read_as<Request>(reply.payload, kFewPlaces - 1)))
    reply = co_await load_places(channel, layout, head, kRequestsPerHead);
  if (!reply.ok()) co_return std::nullopt;
  std::vector<Request> requests = read_all<Request>(reply.payload);
  std::erase_if(requests, [&](const Request& request) {
    return request.until <= reply.now || request.written != request.until;
  });
  co_return requests;
}

Task<Status> post_request(Channel& channel, const Layout& layout, Head head, Request& request,
                          Duration lifetime) {
  const Reply places = co_await load_places(channel, layout, head, kRequestsPerHead);
  if (!places.ok()) co_return places.status;
  request.written = request.until = places.now + lifetime;
  for (size_t index = 0; index < kRequestsPerHead; ++index) {
    const DeviceTime old = read_as<Request>(places.payload, index).until;
    if (old > places.now) continue;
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
