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

// While it polls and only rings are busy, it looks at its sockets this often.
constexpr Duration kSocketInterval = 20us;
// A sleep overshoots by about this much, so a shorter wait is spent awake.
constexpr Duration kShortestSleep = 50us;
constexpr Duration kTidyInterval = 500ms;

constexpr auto kThreadNames = std::to_array({"claims", "bulk", "watch", "service"});

}  // namespace

Lane::Lane(device::Lane index, Purpose purpose, BufferBudget& buffers, const net::Cuts* cuts)
    : index_(index), purpose_(purpose), buffers_(buffers), cuts_(cuts) {}

void Lane::start(Backend& backend) {
  backend_ = &backend;
  thread_ = std::thread([this] { run(); });
}

void Lane::stop() {
  stopping_ = true;
  poller_.wake();
  if (thread_.joinable()) thread_.join();
  active_.clear();
  polled_.clear();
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

void Lane::loan_granted() {
  const std::lock_guard lock(mutex_);
  mail_.loans_granted = true;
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
  news_ = false;
  Instant now = net::steady_now();
  if (now >= next_tidy_) {
    tidy();
    next_tidy_ = now + kTidyInterval;
  }
  const DeviceTime device_time = device_now();
  const Instant due = now + (std::clamp(until, device_time, device_time + kTidyInterval) - device_time);

  for (spinner_.reset(now); due < now + kShortestSleep || (now < poll_until_ && spinner_.allowed(now));
       now = net::steady_now()) {
    poll(now);
    if (news_ || now >= due || stopping_) return;
    spinner_.pause(now);
  }
  for (Client* client : polled_) stop_polling(*client);
  polled_.clear();
  look(news_ ? 0s : std::min(due, next_tidy_) - now);
}

void Lane::poll(Instant now) {
  for (Client* client : polled_) {
    if (client->entry && client->connection.ring_has_work()) activate(*client);
  }
  if (now < sockets_busy_until_ || now >= sockets_seen_ + kSocketInterval) {
    sockets_seen_ = now;
    look(0s);
  }
}

void Lane::look(Duration timeout) {
  poller_.wait(timeout);
  poller_.dispatch();
  if (has_mail_) open_mail();
}

// The caller takes it out of polled_.
void Lane::stop_polling(Client& client) {
  client.polled = false;
  if (client.entry && !client.connection.pipe().ring()->doze(client.connection.wants_input())) {
    activate(client);
  }
}

// Quiet clients give back their large buffers, and their rings stop making each round longer.
void Lane::tidy() {
  for (Client& client : clients_) {
    if (!client.connection.review_memory()) {
      ++tally_.stalled;
      activate(client);
    }
    if (!std::exchange(client.moved, false) && client.polled) stop_polling(client);
  }
  std::erase_if(polled_, [](const Client* client) { return !client->polled; });
}

void Lane::open_mail() {
  std::unique_lock lock(mutex_);
  Mail mail = std::exchange(mail_, {});
  has_mail_ = false;
  lock.unlock();

  for (Arrival& arrival : mail.arrivals) {
    net::send_some(arrival.pipe->socket(), bytes_of(arrival.verdict), arrival.ring_memory);
    Client& client = clients_.emplace_front(arrival, *this);
    client.place = clients_.begin();
    watch(client);
    activate(client);
  }

  if (mail.managers_rung || mail.agents_rung.any()) ring_clients(mail);
  if (!mail.loans_granted) return;
  for (Client& client : clients_) {
    if (client.connection.has_new_loan()) activate(client);
  }
}

void Lane::ring_clients(const Mail& mail) {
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
  news_ = true;
  if (!std::exchange(client.active, true)) active_.push_back(&client);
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
  if (polled) look(0s);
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
  const Instant now = net::steady_now();
  DeviceTime next = DeviceTime::max();
  std::erase_if(active_, [&](Client* client) {
    if (client->entry && client->connection.finished()) {
      std::erase(polled_, client);
      clients_.erase(client->place);
      --connections_;
      return true;
    }
    note_traffic(*client, now);
    const DeviceTime due = client->entry ? settle(*client) : device_now() + kCutInterval;
    next = std::min(next, due);
    client->active = due != DeviceTime::max();
    return !client->active;
  });
  return next;
}

void Lane::note_traffic(Client& client, Instant now) {
  net::Pipe& pipe = client.connection.pipe();
  if (std::exchange(client.progress_seen, pipe.progress()) == pipe.progress()) return;
  client.moved = true;
  // Daemons are in no such hurry, and their steady trickle would keep an idle device awake.
  if (purpose_ == Purpose::kWatch || client.connection.identity().role != Role::kWorker) return;
  poll_until_ = std::clamp(poll_until_ + kPollEarned, now + kPollEarned, now + kPollSaved);
  if (pipe.ring() == nullptr) sockets_busy_until_ = now + kPollSaved;
}

// Sees to it that news from the client will be noticed, and returns when it has work without any.
DeviceTime Lane::settle(Client& client) {
  const Connection& connection = client.connection;
  client.entry->want(connection.pipe().events(connection.wants_input()));
  if (net::Ring* ring = connection.pipe().ring(); ring != nullptr && !std::exchange(client.polled, true)) {
    ring->rouse();
    polled_.push_back(&client);
  }
  return connection.next_work();
}

}  // namespace tenure::server
