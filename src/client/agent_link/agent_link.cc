#include "client/agent_link/agent_link.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/agent_link/life_lock.h"
#include "client/agent_link/messages.h"
#include "client/agent_link/stand_in.h"
#include "client/agent_link/testimony_file.h"
#include "core/base/link_trouble.h"
#include "core/base/owning_process.h"
#include "core/net/socket.h"

namespace tenure::agent {
namespace {

constexpr Duration kRetry = 20ms;
constexpr Duration kRetryIfRefused = 100ms;
// The kernel drops a descriptor that this process has no room for.
constexpr const char* kNoDescriptor = "this process has too many open files to take one from the agent";

// Or a process with 32 workers would need a thousand descriptors to watch them.
std::shared_ptr<Fd> shared_in_process(Fd file) {
  struct stat status {};
  checked(fstat(file.get(), &status), "cannot examine a worker's file");
  const auto no_forks = UnforkedFd::hold_off_forks();
  static auto& files =
      *new std::map<std::pair<dev_t, ino_t>, std::weak_ptr<Fd>>;  // workers may run during exit
  std::erase_if(files, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Fd>& known = files[{status.st_dev, status.st_ino}];
  std::shared_ptr<Fd> shared = known.lock();
  if (!shared) known = shared = std::make_shared<Fd>(std::move(file));
  return shared;
}

}  // namespace

struct AgentLink::Parts {
  void connect();
  void join();
  void pass_count_file() const;
  void receive();
  void take_lock(Letter& letter);
  void watch_sibling(Letter& letter) const;
  void hang_up(const std::string& why, bool lasting);

  net::Loop& loop;
  cluster::AgentSocket place;
  const std::string name;
  const Events events;
  const OwningProcess process{};

  std::unique_ptr<StandIn> stand_in = std::make_unique<StandIn>(loop);
  Fd socket;
  std::unique_ptr<net::Loop::Watch> watch;
  Runtime::Timer retry;
  LinkTroubles agents_troubles;
  uint64_t use = 0;
  std::shared_ptr<CountFile> count_file;
  std::shared_ptr<Testimonies> testimonies;  // of that use's slot
  std::optional<Head> head;  // once granted; another head's agent must not take this worker over
  LifeLock lock;  // closed before the socket, since the agent looks at the lock when the socket closes
};

void AgentLink::Parts::connect() {
  try {
    socket = net::connect_unix(place.path);
    place.check_folder();
    watch = loop.watch(socket.get(), [this] { receive(); });
  } catch (const std::system_error& error) {
    const bool is_ours = error.code() == std::errc::too_many_files_open ||
                         error.code() == std::errc::too_many_files_open_in_system;
    return hang_up(is_ours ? error.what() : fmt::format("{}; is `tenure agent` running?", error.what()),
                   false);
  } catch (const std::runtime_error& error) {
    return hang_up(error.what(), true);
  }
  join();
}

// If it cannot be sent, the socket is about to report a hang-up.
void AgentLink::Parts::join() {
  Json fields = {{"use", use}, {"name", name}, {"version", TENURE_VERSION}};
  fields["testifies"] = true;
  fields["most_devices"] = kMaxDevices;  // an agent of 0.5.1 would assume 16
  fields["permits"] = true;
  fields["siblings"] = true;
  if (head) fields["head"] = *head;
  post(socket, "join", std::move(fields));
  pass_count_file();
}

void AgentLink::Parts::pass_count_file() const {
  if (socket && count_file) post(socket, "count_file", Json::object(), count_file->fd());
}

// The agent does not know this worker's last use, if there was one. The old lock must go, or it would make
// that use look alive.
void AgentLink::Parts::take_lock(Letter& letter) {
  if (!letter.passed) return hang_up(kNoDescriptor, false);
  use = letter.fields.at("use");
  testimonies.reset();
  if (!lock.take(std::move(letter.passed))) {
    return hang_up("cannot lock the file from the agent: " + std::generic_category().message(errno), false);
  }
  join();
}

void AgentLink::Parts::watch_sibling(Letter& letter) const {
  // A living worker gives up its lock too, if the next agent cannot find its file.
  stand_in->watch(letter.fields.at("slot"), letter.fields.at("seats"),
                  [file = shared_in_process(std::move(letter.passed))] {
                    try {
                      return !has_life_lock(*file) && !is_unlinked(*file);
                    } catch (const std::system_error&) {
                      return false;
                    }
                  });
}

void AgentLink::Parts::receive() {
  std::unique_lock no_forks = UnforkedFd::hold_off_forks();
  std::optional<Letter> letter = collect(socket);
  if (!letter) return;
  if (letter->type != "lock") no_forks.unlock();
  const Json& fields = letter->fields;
  try {
    if (letter->type.empty()) {
      hang_up(fmt::format("the agent at {} has gone; is `tenure agent` running?", place.path.string()),
              false);
    } else if (letter->type == "refused") {
      hang_up(fields.at("why"), fields.at("lasting"));
    } else if (letter->type == "lock") {
      take_lock(*letter);
    } else if (letter->type == "testimony") {
      if (letter->passed) testimonies = map_testimonies(letter->passed);
      if (!testimonies) hang_up(kNoDescriptor, false);
    } else if (letter->type == "grant") {
      Grant grant = decode_grant(fields);
      grant.testimonies = testimonies;
      head = grant.head;
      for (const Ticket& ticket : grant.devices) {
        agents_troubles.set(ticket.endpoint.address,
                            ticket.trouble.empty() ? "" : "in the agent, " + ticket.trouble);
      }
      stand_in->update(grant);
      events.granted(grant);
    } else if (letter->type == "sibling" && letter->passed) {
      watch_sibling(*letter);
    } else if (letter->type == "permits" && events.shared_permits) {
      if (!letter->passed) return hang_up(kNoDescriptor, false);
      events.shared_permits(std::move(letter->passed));
    } else if (letter->type == "ring" && events.rung) {
      events.rung(fields.at("device"));
    } else if (letter->type == "ask") {
      post(socket, "answer",
           {{"id", fields.at("id")}, {"answer", events.asked ? events.asked(fields.at("topic")) : Json()}});
    }
  } catch (const Json::exception& error) {
    hang_up(fmt::format("cannot understand the agent ({}); upgrade this library", error.what()), true);
  } catch (const std::system_error& error) {
    hang_up(error.what(), false);  // the agent repeats its grant to a worker that connects again
  }
}

void AgentLink::Parts::hang_up(const std::string& why, bool lasting) {
  watch.reset();
  socket = {};
  retry = loop.after(lasting ? kRetryIfRefused : kRetry, [this] { connect(); });
  if (events.failed) events.failed(why, lasting);
}

AgentLink::AgentLink(net::Loop& loop, cluster::AgentSocket socket, std::string worker_name, Events events)
    : parts_(new Parts{loop, std::move(socket), std::move(worker_name), std::move(events)}) {
  parts_->retry = loop.after(0s, [parts = parts_.get()] { parts->connect(); });
}

void AgentLink::report_lost(const Identity& tenancy) {
  if (parts_->socket) post(parts_->socket, "lost", encode_tenancy(tenancy));
}

void AgentLink::leave_counts() {
  if (parts_->socket) post(parts_->socket, "counts", {{"answer", parts_->events.asked("metrics")}});
}

const std::shared_ptr<CountFile>& AgentLink::count_file() {
  if (!parts_->count_file) {
    parts_->count_file = std::make_shared<CountFile>();
    parts_->pass_count_file();
  }
  return parts_->count_file;
}

// A forked child shares the parent's epoll set, so it must not take the sockets out of it.
AgentLink::~AgentLink() {
  if (parts_->process.is_this()) return;
  std::ignore = parts_->watch.release();
  std::ignore = parts_->stand_in.release();
}

}  // namespace tenure::agent
