#include "server/server.h"

#include <fmt/core.h>
#include <unistd.h>

#include <deque>

#include "cluster/address.h"
#include "server/acceptor.h"

namespace tenure::server {
namespace {

constexpr device::Lane kAcceptorLane{0};

// Leaves descriptors for handshakes and files, so that a manager can always connect.
size_t most_connections(const Limits& limits) {
  constexpr size_t kSpare = kMaxCallers + 512;
  const size_t descriptors = sysconf(_SC_OPEN_MAX);
  return std::min(limits.connections, descriptors - std::min(kSpare, descriptors / 4));
}

}  // namespace

LaneCounts LaneCounts::to_suit(unsigned claims, unsigned devices) {
  const unsigned cores = net::usable_cores() / devices;
  if (claims == 0) claims = std::clamp(cores / 4, 1U, 8U);
  const LaneCounts counts{.claims = claims, .bulk = std::clamp(claims / 2, 1U, 4U)};
  if (const unsigned most = device::kMaxLanes - 3 - counts.bulk; counts.claims > most) {
    throw std::invalid_argument(fmt::format("threads = {} is too many; use {} at most", claims, most));
  }
  return counts;
}

struct Server::Parts {
  explicit Parts(Options given);
  void assign(Arrival arrival);

  const Options options;
  const std::unique_ptr<const net::Cuts> cuts;
  Roster roster;
  BufferBudget buffers;
  std::deque<Lane> lanes;  // the watch lane first
  Count failed_handshakes;
  std::optional<Acceptor> acceptor;
};

Server::Parts::Parts(Options given)
    : options(std::move(given)),
      cuts(options.cuts.empty() ? nullptr : std::make_unique<net::Cuts>(options.cuts)),
      roster(options.limits.connections_each, most_connections(options.limits)),
      buffers(options.limits.buffer_bytes_each, options.limits.buffer_bytes) {
  const auto add = [&](Purpose purpose, unsigned count) {
    while (count-- > 0) lanes.emplace_back(kAcceptorLane + (1 + lanes.size()), purpose, buffers, cuts.get());
  };
  add(Purpose::kWatch, 1);
  add(Purpose::kClaims, options.lanes.claims);
  add(Purpose::kBulk, options.lanes.bulk);
  add(Purpose::kService, 1);
}

void Server::Parts::assign(Arrival arrival) {
  arrival.place = std::make_unique<Roster::Entry>(roster, arrival.session.identity, arrival.pipe->socket());
  const auto rank = [&](const Lane& lane) {
    return std::pair(lane.purpose() != arrival.session.identity.purpose, lane.connections());
  };
  std::ranges::min_element(lanes, {}, rank)->adopt(std::move(arrival));
}

Server::Server(Options options) : parts_(std::make_unique<Parts>(std::move(options))) {}
Server::~Server() { stop(); }

void Server::start(Backend& backend) {
  parts_->acceptor.emplace(parts_->options, backend, kAcceptorLane, parts_->cuts.get(),
                           parts_->failed_handshakes, std::bind_front(&Parts::assign, parts_.get()));
  for (Lane& lane : parts_->lanes) lane.start(backend);
}

void Server::stop() {
  parts_->acceptor.reset();
  for (Lane& lane : parts_->lanes) lane.stop();
}

Endpoint Server::endpoint() const {
  const std::string host = cluster::parse_listen_address(parts_->options.listen).host;
  return {cluster::format_address({host, parts_->acceptor->port()}), parts_->options.ring_socket};
}

void Server::ring(std::optional<Head> head) { parts_->lanes.front().ring(head); }

Counters Server::counters() const {
  Counters counters{.failed_handshakes = parts_->failed_handshakes.get(),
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
