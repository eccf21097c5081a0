#include "device/server/server.h"

#include <fmt/core.h>
#include <unistd.h>

#include <deque>

#include "core/config/address.h"
#include "device/server/acceptor.h"
#include "device/server/lane_threads.h"

namespace tenure::server {
namespace {

constexpr device::Lane kAcceptorLane{0};
constexpr auto kThreadNames = std::to_array({"claims", "bulk", "watch", "service"});  // by Purpose

size_t spare_descriptors() { return std::min<size_t>(512, sysconf(_SC_OPEN_MAX) / 8); }

// Leaves descriptors for handshakes and files, so that a manager can always connect.
size_t most_connections(const Limits& limits) {
  return std::min(limits.connections, sysconf(_SC_OPEN_MAX) - most_callers() - spare_descriptors());
}

Purpose lanes_for(const Identity& who) {
  return who.purpose == Purpose::kLetters ? Purpose::kBulk : who.purpose;
}

}  // namespace

LaneCounts LaneCounts::to_suit(unsigned claims, unsigned devices) {
  const unsigned cores = net::usable_cores() / devices;
  // Rounded up, since a thread that is not needed sleeps, and a lone one makes small claims wait for large.
  if (claims == 0) claims = std::clamp((net::usable_cores() * 3 / 4 + devices - 1) / devices, 1U, 8U);
  LaneCounts counts{.claims = claims, .bulk = 1, .transfers = 0, .cores = cores};
  if (const unsigned most = device::kMaxLanes - 3 - counts.bulk; counts.claims > most) {
    throw std::invalid_argument(fmt::format("threads = {} is too many; use {} at most", claims, most));
  }
  const unsigned left = 1 + device::kMaxLanes - counts.total();
  counts.bulk = std::clamp(cores, 1U, std::min(8U, (left + 1) / 2));
  // Twice its share, since its neighbours are seldom as busy at the same moment.
  const unsigned may_use = std::min(2 * net::usable_cores() / devices, net::usable_cores());
  counts.transfers = std::min(std::max(may_use, 1U), left - counts.bulk);
  return counts;
}

struct Server::Parts {
  explicit Parts(ServerOptions given);
  bool can_take(const Identity& who);
  void assign(Arrival arrival);

  ServerOptions options;
  const std::unique_ptr<const net::Cuts> cuts;
  const size_t most_unread = spare_descriptors() / 16 + 1;
  Roster roster;
  BufferBudget buffers;
  std::deque<Lane> lanes;  // the watch lane first
  Lane::Kin kin;
  std::deque<LaneThreads> threads;
  Count failed_handshakes;
  std::optional<Acceptor> acceptor;
};

Server::Parts::Parts(ServerOptions given)
    : options(std::move(given)),
      cuts(options.cuts.empty() ? nullptr : std::make_unique<net::Cuts>(options.cuts)),
      roster(options.limits.connections_each, most_connections(options.limits)),
      buffers(options.limits, [this] { std::ranges::for_each(lanes, &Lane::recall_loans); }) {
  const auto add = [&](Purpose purpose, unsigned count) {
    while (count-- > 0) lanes.emplace_back(kAcceptorLane + (1 + lanes.size()), purpose, buffers, cuts.get());
  };
  add(Purpose::kWatch, 1);
  add(Purpose::kClaims, options.lanes.claims);
  add(Purpose::kBulk, options.lanes.bulk + options.lanes.transfers);
  add(Purpose::kService, 1);
  for (Lane& lane : lanes) {
    if (lane.purpose() == Purpose::kBulk)
      (kin.small.size() < options.lanes.bulk ? kin.small : kin.transfers).push_back(&lane);
  }
}

// A lane that is stuck, as behind a hung log, closes nothing. So each dial that it was given would keep its
// descriptors.
bool Server::Parts::can_take(const Identity& who) {
  size_t unread = 0;
  for (Lane& lane : lanes) unread += lane.purpose() == lanes_for(who) ? lane.unread_arrivals() : 0;
  return unread < most_unread;
}

void Server::Parts::assign(Arrival arrival) {
  if (arrival.is_stripe && !roster.has_room_for_extra(arrival.session.identity)) return;
  arrival.place = std::make_unique<Roster::Entry>(roster, arrival.session.identity, arrival.pipe->socket());
  const Purpose purpose = lanes_for(arrival.session.identity);
  const auto rank = [&](const Lane& lane) {
    return std::pair(lane.purpose() != purpose || std::ranges::count(kin.transfers, &lane) > 0,
                     lane.connections());
  };
  std::ranges::min_element(lanes, {}, rank)->adopt(std::move(arrival));
}

Server::Server(ServerOptions options) : parts_(std::make_unique<Parts>(std::move(options))) {}
Server::~Server() { stop(); }

void Server::set_root_keys(const Key& root, const std::optional<Key>& next) {
  parts_->options.root_key = root;
  parts_->options.next_root_key = next;
}

void Server::start(Backend& backend) {
  parts_->acceptor.emplace(parts_->options, backend, kAcceptorLane, parts_->cuts.get(),
                           parts_->failed_handshakes, std::bind_front(&Parts::can_take, parts_.get()),
                           std::bind_front(&Parts::assign, parts_.get()));
  std::map<Purpose, std::vector<Lane*>> by_purpose;
  for (Lane& lane : parts_->lanes) by_purpose[lane.purpose()].push_back(&lane);
  const LaneCounts& counts = parts_->options.lanes;
  by_purpose[Purpose::kBulk] = parts_->kin.small;
  for (Lane& lane : parts_->lanes)
    lane.start(backend, lane.purpose() == Purpose::kBulk && counts.transfers > 0 ? &parts_->kin : nullptr);

  const auto serve = [&](Purpose purpose, std::function<unsigned()> free_cores) -> const LaneThreads& {
    return parts_->threads.emplace_back(by_purpose[purpose], kThreadNames[raw(purpose)],
                                        std::move(free_cores),
                                        purpose == Purpose::kClaims ? parts_->options.cores : CoreShare());
  };
  const LaneThreads& claims = serve(Purpose::kClaims, [&counts] { return counts.claims; });
  // These poll, so they get only the cores that claims leave.
  serve(Purpose::kBulk, [&counts, &claims] { return counts.cores - std::min(counts.cores, claims.awake()); });
  const auto one_core = [] { return 1U; };
  for (Lane* lane : parts_->kin.transfers)
    parts_->threads.emplace_back(std::vector{lane}, "transfers", one_core, CoreShare(), /*give_way=*/true);
  for (const Purpose purpose : {Purpose::kWatch, Purpose::kService}) serve(purpose, one_core);
}

void Server::stop() {
  parts_->acceptor.reset();
  while (!parts_->threads.empty()) parts_->threads.pop_back();  // the bulk threads look at the claims threads
  for (Lane& lane : parts_->lanes) lane.stop();
}

Endpoint Server::endpoint() const {
  const std::string host = cluster::parse_listen_address(parts_->options.listen).host;
  return {cluster::format_address({host, parts_->acceptor->port()}), parts_->options.ring_socket};
}

// Nothing may delay a beat.
void Server::call_sweepers() {
  for (Lane& lane : parts_->lanes) {
    if (lane.purpose() != Purpose::kWatch) lane.begin_sweeping();
  }
}

void Server::ring(std::optional<Head> head) { parts_->lanes.front().ring(head); }

void Server::tell(std::optional<Head> head) {
  for (Lane& lane : parts_->lanes) {
    if (lane.purpose() == (head ? Purpose::kClaims : Purpose::kWatch)) lane.tell(head);
  }
}

bool Server::has_worker(Head head, Incarnation incarnation) const {
  return parts_->roster.has_worker(head, incarnation);
}

bool Server::is_crowded() const { return parts_->roster.was_full_within(10s); }

ServerCounters Server::counters() const {
  ServerCounters counters{.failed_handshakes = parts_->failed_handshakes.get(),
                          .evictions = parts_->roster.evictions(),
                          .buffer_bytes = parts_->buffers.lent()};
  for (const Lane& lane : parts_->lanes) {
    for (size_t op = 0; op < counters.requests.size(); ++op) {
      counters.requests[op] += lane.tally().requests[op].get();
    }
    counters.connections[raw(lane.purpose())] += lane.connections();
    counters.evictions += lane.tally().stalled.get();
    counters.malformed_frames += lane.tally().malformed_frames.get();
  }
  return counters;
}

}  // namespace tenure::server
