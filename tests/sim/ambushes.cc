// The faults that strike one connection, just as a request reaches its device.
#include "faults.h"

namespace tenure::sim {
namespace {

// An agent gives up on a connection within this long, so holding one up for longer costs it no more.
constexpr Duration kRedialTime = 2s;

// The steps of fences, sweeps, offers and commands are rare among requests, so they are ambushed most.
uint64_t commonness(const Connection& connection, const Message& request) {
  if (request.op == Op::kFence) return 1;
  if (request.op == Op::kSweep) return 2;
  if (request.op != Op::kCas) return request.op == Op::kLoad || request.op == Op::kStore ? 64 : 4;
  if (connection.credential.identity.role != Role::kWorker) return 2;
  if (is_chain(request.payload)) return 2;
  return connection.server->layout.offers.contains(read_as<Cas>(request.payload).address) ? 2 : 16;
}

}  // namespace

void Faults::on_arrival(Connection& connection, Message& request) {
  if (ambushes_.empty() || world_.calm() || request.payload.empty()) return;
  if (!chance_.one_in(odds_ * commonness(connection, request))) return;
  const Ambush& ambush = chance_.pick(ambushes_);
  announce(ambush.name);
  world_.scheduler.trace("  on {}'s {}", connection.name, name_of(request.op));
  ambush.spring(connection, request);
}

std::vector<Faults::Ambush> Faults::ambushes() {
  const auto crash = [](Process& process) { Runtime::Callback(process.crash)(); };
  return {
      {"fault: request held up", [this](Connection& on, Message&) { hold(on, Way::kUp); }},
      {"fault: reply held up", [this](Connection& on, Message&) { hold(on, Way::kDown); }},
      {"fault: request lost",
       [this](Connection& on, Message&) {
         reset(on);
         world_.network.drop(on);
       }},
      {"fault: reply lost", [this](Connection& on, Message&) { reset(on); }},
      {"fault: request outlives its connection",
       [this](Connection& on, Message&) {
         reset(on);
         hold(on, Way::kUp);
       }},
      {"fault: request outlives its sender",
       [=, this](Connection& on, Message&) {
         hold(on, Way::kUp);
         then(on, crash);
       }},
      {"fault: request outlives its host",
       [this](Connection& on, Message&) {
         hold(on, Way::kUp);
         then(on, [this](const Process& sender) {
           if (Host* host = host_of(sender.machine)) reboot(*host);
         });
       }},
      {"fault: sender killed in mid-step", [=, this](Connection& on, Message&) { then(on, crash); }},
      {"fault: sender paused in mid-step",
       [this](Connection& on, Message&) {
         then(on, [this](Process& sender) { pause(sender, outage_end()); });
       }},
      {"fault: offer withdrawn in mid-step",
       [this](Connection& on, Message& request) {
         const Address address = request.op == Op::kCas && !entries_of(request.payload).empty()
                                     ? read_as<Cas>(entries_of(request.payload)).address
                                     : Address{};
         if (!on.server->layout.offers.contains(address)) return;
         on.pipe(Way::kDown).held_until = world_.end_of(chance_.up_to(2ms));
         const uint64_t inbox = on.server->layout.offers.index_of(address) / kOffersPerHead;
         cast_.admin.cut_offers_short(on.server->index, Head{} + inbox);
       }},
      {"fault: chain cut short, and its sender stalled",
       [this](Connection& on, Message& request) {
         if (request.op != Op::kCas || !is_chain(request.payload)) return;
         kill_in_mid_batch(on, request, world_.end_of(1ms));
         const bool withdraws = chance_.one_in(2);
         const Time end = world_.end_of(withdraws ? 20ms : 3s + chance_.up_to(4s));
         then(on, [=, this](Process& sender) { pause(sender, end); });
         if (!withdraws) return;
         world_.scheduler.after(2ms, [this, who = on.credential.identity] {
           if (who.role == Role::kWorker && !world_.calm())
             cast_.admin.cut_offers_short(who.device_index, who.head);
         });
       }},
      {"fault: device killed in mid-batch",
       [this](Connection& on, Message& request) { kill_in_mid_batch(on, request, outage_end()); }},
  };
}

void Faults::kill_in_mid_batch(Connection& connection, Message& request, Time end) {
  reset(connection);
  if (request.op == Op::kCas) {
    request.payload.resize(chance_.between(1, request.payload.size() / sizeof(Cas)) * sizeof(Cas));
  }
  connection.pipe(Way::kUp).messages.resize(1);
  world_.scheduler.after(0s, [this, end, server = connection.server] { world_.kill(*server, end, false); });
}

void Faults::hold(Connection& connection, Way way) {
  const Time end = outage_end();
  connection.pipe(way).held_until = end;
  impair(connection, end - world_.now());
}

void Faults::reset(Connection& connection) {
  world_.network.reset(connection);
  impair(connection, 250ms);
}

void Faults::impair(const Connection& connection, Duration length) {
  const Identity& who = connection.credential.identity;
  if (who.role != Role::kAgent) return;
  world_.alibis.impair(who.head, who.device_index, world_.now() + std::min(length, kRedialTime));
}

void Faults::then(const Connection& connection, std::function<void(Process&)> action) {
  world_.scheduler.after(0s, [this, pid = connection.pid, action = std::move(action)] {
    if (Process* sender = world_.network.find(pid)) action(*sender);
  });
}

}  // namespace tenure::sim
