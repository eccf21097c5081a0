// Connections between processes and devices. They behave as TCP does: in order, and held up rather than lost,
// until one is reset. What a process has sent may still arrive long after it has hung up or died.
#pragma once

#include <deque>

#include "process.h"
#include "server.h"

namespace tenure::sim {

enum class Way : uint8_t { kUp, kDown };  // to the device, and from it

// Between one machine and one device.
struct Route {
  std::array<Time, 2> cut_until{};  // by Way
  Time slow_until{};
  Duration slowness{};
};

struct Message {
  enum class Kind : uint8_t { kOpen, kFrame, kClose } kind{};
  Op op{};
  ReplyView reply;  // without its payload
  Bytes payload;
  Time due{};
};

struct Pipe {
  std::deque<Message> messages;
  Time held_until{};
  bool pumping = false;
};

struct Connection : std::enable_shared_from_this<Connection> {
  Server* server = nullptr;
  Route* route = nullptr;
  Credential credential;
  device::Hail hail;
  Welcome welcome;
  Pid pid{};
  std::string name;

  Process* client = nullptr;  // null once it has hung up
  Link::Observer* observer = nullptr;
  uint64_t progress = 0;
  std::optional<device::Session> session;
  bool dropped = false;  // by the device's end
  std::array<Pipe, 2> pipes;

  Pipe& pipe(Way way) { return pipes[raw(way)]; }
};

class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  Scheduler& scheduler() const { return scheduler_; }
  // Devices listen at their index, written out.
  void add(Server& server);
  Route& route(Machine machine, DeviceIndex device) { return routes_[{machine, device}]; }

  Pid enlist(Process& process);
  void delist(Process& process) { std::erase(processes_, &process); }
  const std::vector<Process*>& processes() const { return processes_; }
  Process* find(Pid pid) const;
  // Those that a device still listens to.
  const std::vector<std::shared_ptr<Connection>>& connections() const { return connections_; }

  std::unique_ptr<Link> dial(Process& process, const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer);
  void send(Connection& connection, Way way, Message message);

  // `copy` has the memory of `original`, so each of its channels first shows what the original's would show
  // now.
  void clone(const Process& original, const Process& copy);

  // The client learns that the connection is broken, and loses the replies on their way. Requests go on.
  void reset(Connection& connection);
  // The device's end closes, and the requests on their way are lost.
  void drop(Connection& connection);
  // Every connection to that device ends. If not `audibly`, a client learns so only when it next sends.
  void drop_all(const Server& server, bool audibly);

  // Sees each request as it reaches its device, and may hold it up, break the connection or shorten it.
  std::function<void(Connection&, Message&)> on_arrival;

 private:
  void pump(const std::shared_ptr<Connection>& connection, Way way);
  Time ready_at(Connection& connection, Way way) const;
  void to_device(Connection& connection, const Message& message);
  void to_client(Connection& connection, const Message& message);

  void ring(const Server& server, std::optional<Head> head);
  void tell(const Server& server);

  Scheduler& scheduler_;
  std::vector<Server*> servers_;
  std::map<std::pair<Machine, DeviceIndex>, Route> routes_;
  std::vector<Process*> processes_;
  std::vector<std::shared_ptr<Connection>> connections_;
  std::map<Pid, std::vector<std::pair<Identity, Greeting>>> cloned_;
  uint32_t pids_ = 0;
  uint64_t dials_ = 0;
};

}  // namespace tenure::sim
