#include "network.h"

#include <algorithm>

#include "describe.h"
#include "device/server/lane.h"

namespace tenure::sim {
namespace {

using Kind = Message::Kind;

class ClientEnd final : public Link {
 public:
  ClientEnd(Network& network, std::shared_ptr<Connection> connection)
      : network_(network), connection_(std::move(connection)) {}
  ~ClientEnd() override {
    connection_->client = nullptr;
    network_.send(*connection_, Way::kUp, {Kind::kClose});
  }

  void send(Op op, ByteView first, ByteView second) override {
    Message message{Kind::kFrame, op, {}, Bytes(first.begin(), first.end())};
    message.payload.insert(message.payload.end(), second.begin(), second.end());
    network_.send(*connection_, Way::kUp, std::move(message));
  }
  Features features() const override { return connection_->hail.features; }
  uint64_t progress() const override { return connection_->progress; }

 private:
  Network& network_;
  const std::shared_ptr<Connection> connection_;
};

}  // namespace

void Network::add(Server& server) {
  servers_.push_back(&server);
  server.ring = [this, &server](std::optional<Head> head) { ring(server, head); };
  server.tell = [this, &server] { tell(server); };
  server.has_worker = [this, &server](Head head, Incarnation incarnation) {
    return std::ranges::any_of(connections_, [&](const auto& connection) {
      const Identity& who = connection->credential.identity;
      return connection->server == &server && connection->session && who.role == Role::kWorker &&
             who.head == head && who.incarnation == incarnation;
    });
  };
}

Pid Network::enlist(Process& process) {
  processes_.push_back(&process);
  return Pid{++pids_};
}

Process* Network::find(Pid pid) const {
  const auto found = std::ranges::find(processes_, pid, &Process::pid);
  return found == processes_.end() ? nullptr : *found;
}

std::unique_ptr<Link> Network::dial(Process& process, const Endpoint& endpoint, const Credential& credential,
                                    Link::Observer& observer) {
  const auto connection = connections_.emplace_back(std::make_shared<Connection>());
  connection->server = servers_.at(std::stoul(endpoint.address));
  connection->route = &route(process.machine, connection->server->index);
  connection->credential = credential;
  connection->hail = {observer.greeting(), connection->server->clock()};
  if (const auto cloned = cloned_.find(process.pid); cloned != cloned_.end()) {
    Greeting& own = connection->hail.greeting;
    for (const auto& [identity, greeting] : cloned->second) {
      if (identity == credential.identity && own.exclusive != 0 && own.last == LastLink()) own = greeting;
    }
  }
  connection->pid = process.pid;
  if (scheduler_.verbose()) {
    connection->name = fmt::format("{}/{}>d{}", process.name, ++dials_, endpoint.address);
  }
  connection->client = &process;
  connection->observer = &observer;
  send(*connection, Way::kUp, {Kind::kOpen});
  return std::make_unique<ClientEnd>(*this, connection);
}

void Network::clone(const Process& original, const Process& copy) {
  for (const auto& connection : connections_) {
    if (connection->client != &original || connection->hail.greeting.exclusive == 0 ||
        connection->hail.greeting.stripe != 0)
      continue;
    cloned_[copy.pid].emplace_back(connection->credential.identity, connection->observer->greeting());
  }
}

void Network::send(Connection& connection, Way way, Message message) {
  const Route& route = *connection.route;
  const Time now = scheduler_.now();
  const Duration extra = now < route.slow_until ? scheduler_.chance.up_to(route.slowness) : 0s;
  message.due = std::max(message.due, now) + 5us + scheduler_.chance.up_to(100us) + extra;
  Pipe& pipe = connection.pipe(way);
  pipe.messages.push_back(std::move(message));
  if (std::exchange(pipe.pumping, true)) return;
  scheduler_.at(ready_at(connection, way),
                [this, kept = connection.shared_from_this(), way] { pump(kept, way); });
}

Time Network::ready_at(Connection& connection, Way way) const {
  const Pipe& pipe = connection.pipe(way);
  const Process* client = connection.client;
  const Time awake = way == Way::kUp ? connection.server->paused_until : client ? client->paused_until() : 0s;
  return std::max({pipe.messages.front().due, pipe.held_until, connection.route->cut_until[raw(way)], awake});
}

void Network::pump(const std::shared_ptr<Connection>& connection, Way way) {
  Pipe& pipe = connection->pipe(way);
  for (bool seen = false; !pipe.messages.empty();) {
    // The jitter shuffles the connections that all wait for the end of one fault.
    if (const Time ready = ready_at(*connection, way); ready > scheduler_.now()) {
      return scheduler_.at(ready + scheduler_.chance.up_to(50us),
                           [this, connection, way] { pump(connection, way); });
    }
    const bool request =
        way == Way::kUp && pipe.messages.front().kind == Kind::kFrame && !connection->dropped;
    if (request && !std::exchange(seen, true)) {
      on_arrival(*connection, pipe.messages.front());
      continue;
    }
    seen = false;
    const Message message = std::move(pipe.messages.front());
    pipe.messages.pop_front();
    if (way == Way::kUp) {
      to_device(*connection, message);
    } else {
      to_client(*connection, message);
    }
  }
  pipe.pumping = false;
}

void Network::to_device(Connection& connection, const Message& message) {
  Server& server = *connection.server;
  if (message.kind == Kind::kClose) return drop(connection);
  if (connection.dropped || !server.running()) {
    drop(connection);
    return send(connection, Way::kDown, {Kind::kClose});
  }
  if (message.kind == Kind::kFrame) {
    if (connection.hail.greeting.stripe != 0 && message.op == Op::kStore)
      scheduler_.count("stores on stripes");
    Message answer{Kind::kFrame};
    const device::Session& session =
        connection.session.value();  // NOLINT(bugprone-unchecked-optional-access)
    answer.due = server.execute({session.identity, connection.pid}, session, message.op, message.payload,
                                answer.reply, answer.payload, connection.name);
    return send(connection, Way::kDown, std::move(answer));
  }
  const device::Admission admission = server.admit(connection.credential, connection.hail);
  if (scheduler_.verbose()) {
    scheduler_.trace("{} opens as {}: {}", connection.name, describe(connection.credential.identity),
                     name_of(admission.status));
  }
  // No verdict yet. As the real Acceptor does, keep the caller and ask again, unless it has hung up.
  if (admission.status == Status::kBroken && connection.client != nullptr) {
    Message again{Kind::kOpen};
    again.due = scheduler_.now() + server::kCutInterval;
    return connection.pipe(Way::kUp).messages.push_front(std::move(again));
  }
  if (admission.status != Status::kOk) {
    drop(connection);
    return send(connection, Way::kDown, {Kind::kClose, {}, {admission.status, admission.cause}});
  }
  connection.session = admission.session;
  connection.welcome = admission.welcome;
  const ByteView info = bytes_of(server.info());
  send(connection, Way::kDown, {Kind::kOpen, {}, {}, Bytes(info.begin(), info.end())});
}

void Network::to_client(Connection& connection, const Message& message) {
  if (connection.client == nullptr) return;
  ++connection.progress;
  switch (message.kind) {
    case Kind::kOpen:
      connection.observer->on_welcome(connection.welcome);
      return connection.observer->on_open(read_as<DeviceInfo>(message.payload));
    case Kind::kFrame: {
      ReplyView reply = message.reply;
      reply.payload = message.payload;
      return connection.observer->on_reply(reply);
    }
    case Kind::kClose:
      connection.client = nullptr;
      return connection.observer->on_close(message.reply.status, message.reply.cause);
  }
}

void Network::drop(Connection& connection) {
  connection.dropped = true;
  std::erase_if(connections_, [&](const auto& each) { return each.get() == &connection; });
}

void Network::reset(Connection& connection) {
  connection.pipe(Way::kDown).messages.clear();
  send(connection, Way::kDown, {Kind::kClose});
}

void Network::drop_all(const Server& server, bool audibly) {
  for (const auto& connection : std::vector(connections_)) {
    if (connection->server != &server) continue;
    if (scheduler_.chance.one_in(2)) connection->pipe(Way::kDown).messages.clear();
    if (audibly) send(*connection, Way::kDown, {Kind::kClose});
    drop(*connection);
  }
}

void Network::tell(const Server& server) {
  for (const auto& connection : connections_) {
    if (connection->server != &server || !connection->session) continue;
    if (const News news = connection->session->news.for_event(); news.any())
      send(*connection, Way::kDown, {Kind::kFrame, {}, {.status = Status::kRung, .news = news}});
  }
}

void Network::ring(const Server& server, std::optional<Head> head) {
  for (const auto& connection : connections_) {
    const Identity& identity = connection->credential.identity;
    const bool meant =
        head ? identity.role == Role::kAgent && identity.head == *head : identity.role == Role::kManager;
    const bool listens =
        connection->server == &server && connection->session && identity.purpose == Purpose::kWatch;
    if (meant && listens && !scheduler_.chance.one_in(8)) {
      send(*connection, Way::kDown, {Kind::kFrame, {}, {Status::kRung}});
    }
  }
}

}  // namespace tenure::sim
