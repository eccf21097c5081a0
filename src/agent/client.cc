#include "agent/client.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "agent/messages.h"
#include "net/socket.h"

namespace tenure::agent {
namespace {

constexpr Duration kRetry = 20ms;
constexpr Duration kRetryIfRefused = 100ms;

}  // namespace

struct Client::Parts {
  void connect();
  void join();
  void receive();
  void take_lock(Letter& letter);
  void hang_up(const std::string& why, bool lasting);

  net::Loop& loop;
  const std::filesystem::path path;
  const std::string name;
  const Events events;
  const pid_t process = getpid();

  Fd socket;
  std::unique_ptr<net::Loop::Watch> watch;
  Runtime::Timer retry;
  uint64_t use = 0;
  Fd lock;  // closed before the socket, since the agent looks at the lock when the socket closes
};

void Client::Parts::connect() {
  try {
    socket = net::connect_unix(path);
  } catch (const std::system_error& error) {
    return hang_up(fmt::format("{}; is `tenure agent` running?", error.what()), false);
  }
  watch = loop.watch(socket.get(), [this] { receive(); });
  join();
}

// If it cannot be sent, the socket is about to report a hang-up.
void Client::Parts::join() {
  post(socket, "join", {{"use", use}, {"name", name}, {"version", TENURE_VERSION}});
}

// The agent does not know the last use, if there was one, so its lock must not keep anything alive.
void Client::Parts::take_lock(Letter& letter) {
  use = letter.fields.at("use");
  lock = std::move(letter.passed);
  struct flock whole {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  if (fcntl(lock.get(), F_SETLK, &whole) < 0) {
    return hang_up("cannot lock the file from the agent: " + std::generic_category().message(errno), false);
  }
  join();
}

void Client::Parts::receive() {
  std::optional<Letter> letter = collect(socket);
  if (!letter) return;
  const Json& fields = letter->fields;
  try {
    if (letter->type.empty()) {
      hang_up(fmt::format("the agent at {} has gone; is `tenure agent` running?", path.string()), false);
    } else if (letter->type == "refused") {
      hang_up(fields.at("why"), fields.at("lasting"));
    } else if (letter->type == "lock") {
      take_lock(*letter);
    } else if (letter->type == "grant") {
      events.granted(decode_grant(fields));
    } else if (letter->type == "ring" && events.rung) {
      events.rung(fields.at("device"));
    } else if (letter->type == "ask") {
      post(socket, "answer",
           {{"id", fields.at("id")}, {"answer", events.asked ? events.asked(fields.at("topic")) : Json()}});
    }
  } catch (const Json::exception& error) {
    hang_up(fmt::format("cannot understand the agent ({}); upgrade this library", error.what()), true);
  }
}

void Client::Parts::hang_up(const std::string& why, bool lasting) {
  watch.reset();
  socket = {};
  retry = loop.after(lasting ? kRetryIfRefused : kRetry, [this] { connect(); });
  if (events.failed) events.failed(why, lasting);
}

Client::Client(net::Loop& loop, std::filesystem::path socket, std::string worker_name, Events events)
    : parts_(new Parts{loop, std::move(socket), std::move(worker_name), std::move(events)}) {
  parts_->retry = loop.after(0s, [parts = parts_.get()] { parts->connect(); });
}

// A forked child shares the parent's epoll set, so it must not take the socket out of it.
Client::~Client() {
  if (getpid() != parts_->process) std::ignore = parts_->watch.release();
}

}  // namespace tenure::agent
