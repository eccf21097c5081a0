#include "client/cache/keeper_start.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/socket.h>

#include <thread>

#include "client/agent_link/messages.h"
#include "core/config/keeper_start.h"
#include "tenure/cache.h"

namespace tenure::cache {
namespace {

using Path = std::filesystem::path;

// A keeper does not start while the last one is still ending.
constexpr Duration kStartAgainAfter = 1s;
// A keeper can fail after it has detached, as under limits that suit only the agent.
constexpr int kMostStartsInVain = 3;

bool has_keeper_process(const Path& agent_socket) {
  const auto no_forks = UnforkedFd::hold_off_forks();  // or a child would keep the lock
  const Fd lock(open(keeper_file(agent_socket, "lock").c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return lock && flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
}

// A keeper that this process started would end with its container or unit, and the host's cache with it.
class AgentsStart {
 public:
  explicit AgentsStart(const Path& agent_socket) : agent_socket_(agent_socket) {}

  // False if the agent cannot do it. Throws NoKeeper if it is away, since no keeper could join it then.
  bool step() {
    const Instant now = Instant::clock::now();
    if (now < due_at_) return true;
    if (!asking_) ask();
    const std::optional<agent::Letter> answer = asking_ ? agent::collect(asking_) : std::nullopt;
    if (!answer && now > due_at_ + kDefaultTimeout)
      throw NoKeeper("no keeper runs, and the agent cannot be asked for one: " + trouble_);
    if (!answer) return true;
    asking_ = {};
    // One that is ending hangs up only once.
    if (answer->type != "starting") return !std::exchange(has_hung_up_, true);
    due_at_ = now + kStartAgainAfter;
    const auto says = [&](const char* field) { return answer->fields.value(field, agent::Json()) == true; };
    if (!std::exchange(has_tried_, true) || says("under_way")) return true;
    starts_in_vain_ = had_process_ ? 0 : starts_in_vain_ + 1;
    return !says("failed") && starts_in_vain_ < kMostStartsInVain;
  }

 private:
  void ask() try {
    asking_ = net::connect_unix(agent_socket_);
    had_process_ = has_tried_ && has_keeper_process(agent_socket_);
    agent::post(asking_, "keeper");
    shutdown(asking_.get(), SHUT_WR);
    trouble_ = "it does not answer";
  } catch (const std::system_error& error) {
    trouble_ = error.what();
  }

  const Path& agent_socket_;
  Instant due_at_ = Instant::clock::now();
  Fd asking_;
  std::string trouble_;
  bool has_hung_up_ = false;
  bool has_tried_ = false;
  bool had_process_ = false;  // as it last asked
  int starts_in_vain_ = 0;
};

class OwnStart {
 public:
  OwnStart(const Path& agent_socket, const std::vector<std::string>& command)
      : agent_socket_(agent_socket), command_(command) {}

  // False if the command has failed.
  bool step() try {
    if (!starter_ || (starter_->poll() == 0 && Instant::clock::now() > started_at_ + kStartAgainAfter)) {
      starter_ = start_keeper(command_, agent_socket_);
      started_at_ = Instant::clock::now();
    }
    return starter_->poll().value_or(0) == 0;
  } catch (const std::system_error& error) {
    throw NoKeeper(
        fmt::format("no keeper runs, and `{}` cannot start one ({}): run `tenure cache` as a service",
                    command_[0], error.code().message()));
  }

 private:
  const Path& agent_socket_;
  const std::vector<std::string>& command_;
  std::optional<cluster::Child> starter_;
  Instant started_at_{};
};

}  // namespace

// Never destroyed, since a Cache may be used until the process ends.
std::vector<std::string>& usual_keeper_command() {
  static auto* const command = new std::vector(CacheOptions().keeper_command);
  return *command;
}

std::unique_ptr<KeeperLink> reach_keeper(const Path& agent_socket, const std::vector<std::string>& command,
                                         Duration timeout, const Interrupted& interrupted) {
  const Instant deadline = Instant::clock::now() + timeout;
  claim_keeper_stem(agent_socket);
  AgentsStart agents(agent_socket);
  OwnStart own(agent_socket, command);
  for (bool asks_agent = command == usual_keeper_command();; std::this_thread::sleep_for(10ms)) {
    try {
      return std::make_unique<KeeperLink>(agent_socket);
    } catch (const NoKeeper&) {
      asks_agent = asks_agent && agents.step();
      if ((!asks_agent && !own.step()) || Instant::clock::now() > deadline || interrupted())
        throw NoKeeper("the keeper did not start: see " + keeper_file(agent_socket, "log").string());
    }
  }
}

}  // namespace tenure::cache
