#include "server/lane.h"

#include <pthread.h>

#include "net/socket.h"
#include "server/server.h"

namespace tenure::server {
namespace {

// Each time that bytes move, a lane earns this much polling, and it can save up only so much. So it never
// sleeps under load, and what it burns otherwise is in proportion to the traffic.
constexpr Duration kPollEarned = 200us;
constexpr Duration kPollSaved = 2ms;

// A ring that has been quiet this long is left to its doorbell, so that a round stays short.
constexpr Duration kRingPolledFor = 1s;
// A sleep overshoots by about this much, so a shorter wait is spent awake.
constexpr Duration kShortestSleep = 50us;
constexpr Duration kTrimInterval = 1s;

constexpr auto kThreadNames = std::to_array({"claims", "bulk", "watch"});

}  // namespace

Lane::Lane(device::Lane index, Purpose purpose, const net::Cuts* cuts, bool may_poll)
    : index_(index), purpose_(purpose), cuts_(cuts), may_poll_(may_poll) {}

void Lane::start(Backend& backend) {
  backend_ = &backend;
  thread_ = std::thread([this] { run(); });
}

void Lane::stop() {
  stopping_ = true;
  poller_.wake();
  if (thread_.joinable()) thread_.join();
  active_.clear();
  clients_.clear();
  const std::lock_guard lock(mutex_);
  mail_ = {};
  connections_ = 0;
}

void Lane::adopt(Arrival arrival) {
  ++connections_;
  const std::lock_guard lock(mutex_);
  mail_.arrivals.push_back(std::move(arrival));
  has_mail_ = true;
  poller_.wake();
}

void Lane::ring(std::optional<Head> head) {
  const std::lock_guard lock(mutex_);
  if (head) mail_.agents_rung.set(raw(*head));
  mail_.managers_rung |= !head;
  has_mail_ = true;
  poller_.wake();
}

void Lane::run() {
  pthread_setname_np(pthread_self(), kThreadNames[raw(purpose_)]);
  while (!stopping_) {
    purpose_ == Purpose::kWatch ? serve_beats_first() : serve_round();
    wait(settle_round());
  }
}

void Lane::wait(DeviceTime until) {
  const DeviceTime now = device_now();
  if (now >= next_trim_) {
    for (Client& client : clients_) client.connection.trim_if_idle();
    next_trim_ = now + kTrimInterval;
  }
  const bool awake = now < poll_until_ || until < now + kShortestSleep;
  poller_.wait(awake ? 0s : std::min(until, next_trim_) - now);
  poller_.dispatch();
  if (has_mail_) open_mail();
}

void Lane::open_mail() {
  std::unique_lock lock(mutex_);
  Mail mail = std::exchange(mail_, {});
  has_mail_ = false;
  lock.unlock();

  for (Arrival& arrival : mail.arrivals) {
    net::send_some(arrival.pipe->socket(), bytes_of(arrival.verdict), arrival.ring_memory);
    Client& client = clients_.emplace_front(std::move(arrival.pipe), arrival.session);
    client.place = clients_.begin();
    watch(client);
    activate(client);
  }

  if (!mail.managers_rung && mail.agents_rung.none()) return;
  for (Client& client : clients_) {
    const Identity& who = client.connection.identity();
    if (who.role == Role::kManager ? mail.managers_rung
                                   : who.role == Role::kAgent && mail.agents_rung[raw(who.head)]) {
      client.connection.ring(device_now());
      activate(client);
    }
  }
}

void Lane::watch(Client& client) {
  net::Pipe& pipe = client.connection.pipe();
  client.entry.emplace(poller_, pipe.socket().get(), EPOLLIN, [this, &client](uint32_t events) {
    client.connection.pipe().notice(events);
    activate(client);
  });
  pipe.notice(EPOLLIN);  // what came before this counts as having arrived
}

void Lane::activate(Client& client) {
  if (std::exchange(client.active, true)) return;
  active_.push_back(&client);
  if (net::Ring* ring = client.connection.pipe().ring()) ring->rouse();
}

bool Lane::is_cut(Client& client) {
  if (cuts_ == nullptr) return false;
  const bool cut = cuts_->holds(client.connection.identity());
  if (cut) client.entry.reset();
  if (!cut && !client.entry) watch(client);
  return cut;
}

void Lane::serve_round() {
  for (Client* client : active_) {
    if (is_cut(*client)) continue;
    client->connection.receive();
    execute(*client);
  }
}

// A manager must not see a counter stand still while a beat that came before its poll is waiting here.
// So: read the polls, then look at every socket again, run the beats, and only then run those polls.
void Lane::serve_beats_first() {
  const auto is_manager = [](const Client* client) {
    return client->connection.identity().role == Role::kManager;
  };
  bool polled = false;
  for (Client* client : active_) {
    if (!is_manager(client) || is_cut(*client)) continue;
    client->connection.receive();
    polled = true;
  }
  if (polled) wait(DeviceTime::min());
  for (Client* client : active_) {
    if (is_manager(client) || is_cut(*client)) continue;
    client->connection.receive();
    execute(*client);
  }
  for (Client* client : active_) {
    if (is_manager(client) && !is_cut(*client)) execute(*client);
  }
}

void Lane::execute(Client& client) {
  client.connection.execute(*backend_, index_, tally_);
  client.connection.transmit();
}

// Drops from the active list those that can do without it. Returns when the rest need the next round.
DeviceTime Lane::settle_round() {
  const DeviceTime now = device_now();
  for (Client* client : active_) {
    const uint64_t progress = client->connection.pipe().progress();
    if (std::exchange(client->progress_seen, progress) == progress) continue;
    client->last_moved = now;
    if (may_poll_) poll_until_ = std::clamp(poll_until_ + kPollEarned, now + kPollEarned, now + kPollSaved);
  }
  DeviceTime next = DeviceTime::max();
  std::erase_if(active_, [&](Client* client) {
    if (client->entry && client->connection.finished()) {
      clients_.erase(client->place);
      --connections_;
      return true;
    }
    const DeviceTime due = settle(*client, now);
    next = std::min(next, due);
    client->active = due != DeviceTime::max();
    return !client->active;
  });
  return next;
}

DeviceTime Lane::settle(Client& client, DeviceTime now) {
  if (!client.entry) return now + kCutInterval;
  const Connection& connection = client.connection;
  client.entry->want(connection.pipe().events(connection.wants_input()));
  net::Ring* ring = connection.pipe().ring();
  if (ring == nullptr) return connection.next_work();
  const bool polled = now < poll_until_ && now < client.last_moved + kRingPolledFor;
  return polled || !ring->doze(connection.wants_input()) ? DeviceTime::min() : connection.next_work();
}

}  // namespace tenure::server
