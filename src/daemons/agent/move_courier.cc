#include "daemons/agent/move_courier.h"

namespace tenure::agent {
namespace {

constexpr Duration kTick = 500ms;
constexpr Duration kLeastInterval = 5s;
constexpr Duration kSpacing = 250ms;  // among all the visits that one device gets
constexpr Duration kUrgentFor = 1min;

}  // namespace

MoveCourier::MoveCourier(control::ServiceLinks& links, unsigned hosts)
    : links_(links), interval_(std::max(kLeastInterval, hosts * kSpacing)), task_(run().in_background()) {}

Task<> MoveCourier::run() {
  for (Runtime& runtime = links_.runtime();;) {
    const Instant now = runtime.now();
    for (DeviceIndex device{}; raw(device) < links_.size(); device = device + 1) {
      const Endpoint& present = links_.endpoint(device);
      if (routes_.size() == raw(device))
        routes_.push_back({.present = present, .due = now + Duration(runtime.random() % interval_.count())});
      Route& route = routes_[raw(device)];
      if (route.present.address != present.address) {
        route.former = std::exchange(route.present, present);
        route.former_knows = false;
        route.changed_at = now;
      }
      const bool is_urgent = route.former && !route.former_knows && now < route.changed_at + kUrgentFor;
      if (route.visit.running() || (now < route.due && !is_urgent)) continue;
      route.due = now + interval_;
      route.visit = visit(device, is_urgent);
    }
    co_await sleep(runtime, kTick);
  }
}

Task<> MoveCourier::visit(DeviceIndex device, bool is_urgent) {
  Route& route = routes_[raw(device)];
  const ServiceRequest request{.call = ServiceCall::kMoves};
  const ByteView carried = route.news ? bytes_of(*route.news) : ByteView();
  const Reply reply = co_await links_.call(device, request, carried);
  if (reply.ok()) {
    for (const MoveNews& news : read_all<MoveNews>(reply.payload)) learn(news);
  }
  if (!is_urgent || !route.former || !route.news) co_return;
  const MoveNews news = *route.news;
  Channel former(links_.runtime(), *route.former, links_.credential(device));
  const Reply answer = co_await former.call(kServiceOp, bytes_of(request), bytes_of(news));
  route.former_knows = answer.status != Status::kBroken && route.news == news;
}

void MoveCourier::learn(const MoveNews& news) {
  if (news.device >= routes_.size()) return;
  Route& route = routes_[news.device];
  const auto rank = [](const MoveNews& each) { return std::pair(each.founded, each.server); };
  if (route.news && rank(news) < rank(*route.news)) return;
  if (!route.news || rank(news) > rank(*route.news)) {
    route.former_knows = false;
    route.due = route.changed_at = links_.runtime().now();
  }
  route.news = news;  // its seal may be that of a newer root
}

}  // namespace tenure::agent
