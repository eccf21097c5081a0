#include "monitor/web_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <list>
#include <ranges>

#include "control/within.h"
#include "net/socket.h"

namespace tenure::monitor {
namespace {

constexpr size_t kMaxConnections = 32;
constexpr size_t kMaxRequestBytes = 8192;
constexpr Duration kConnectionLimit = 30s;
constexpr Duration kSendRetry = 5ms;
constexpr Duration kListenRetry = 1s;
constexpr Duration kLongestEarnedRest = 1s;
constexpr int kNiceness = 5;

using SharedPage = std::shared_ptr<const Page>;

// Makes one route's pages, and rests after each for as long as it took.
class Press {
 public:
  Press(Runtime& runtime, Route route)
      : runtime_(runtime), route_(std::move(route)), wanted_(runtime), task_(run().in_background()) {}

  Task<SharedPage> next() {
    Future<SharedPage> page(runtime_);
    const auto waiter = std::make_shared<Waiter>(page.setter());
    std::erase_if(waiters_, [](const auto& other) { return other.expired(); });
    waiters_.push_back(waiter);
    wanted_.notify();
    SharedPage made = co_await page;
    co_return made;
  }

 private:
  using Waiter = std::function<void(SharedPage)>;

  Task<> run() {
    for (;;) {
      co_await wanted_.wait(1h);
      const std::vector<std::weak_ptr<Waiter>> waiters = std::exchange(waiters_, {});
      if (waiters.empty()) continue;
      const Instant began = runtime_.now();
      co_await deliver(waiters);
      co_await sleep(runtime_, std::max(route_.rest, std::min(runtime_.now() - began, kLongestEarnedRest)));
    }
  }

  Task<> deliver(const std::vector<std::weak_ptr<Waiter>>& waiters) const {
    const auto page = std::make_shared<Page>();
    try {
      *page = co_await route_.make();
    } catch (const std::exception& error) {
      *page = error_page(kUnavailable, error.what());
    }
    for (const auto& weak : waiters) {
      if (const auto waiter = weak.lock()) (*waiter)(page);
    }
  }

  Runtime& runtime_;
  const Route route_;
  Signal wanted_;
  std::vector<std::weak_ptr<Waiter>> waiters_;
  Task<> task_;
};

class Reception {
 public:
  Reception(net::Loop& loop, std::string address, const Routes& routes)
      : loop_(loop), address_(std::move(address)) {
    std::vector<std::string> paths;
    for (const auto& [path, route] : routes) {
      presses_.try_emplace(path, loop, route);
      paths.push_back(path);
    }
    not_found_ = std::make_shared<Page>(
        error_page(kNotFound, fmt::format("no such page; there are {}", fmt::join(paths, " "))));
    task_ = listen().in_background();
  }

 private:
  struct Connection {
    bool asked = false;
    Task<std::optional<bool>> task;
  };

  Task<> readable(const Fd& socket) {
    Future<bool> ready(loop_);
    const auto watch = loop_.watch(socket.get(), [set = ready.setter()] { set(true); });
    co_await ready;
  }

  Task<> listen() {
    for (bool warned = false;;) {
      try {
        const Fd listener = net::listen_tcp(address_);
        if (std::exchange(warned, false)) spdlog::info("metrics are served on {} now", address_);
        for (;;) {
          co_await readable(listener);
          if (Fd socket = net::accept_from(listener)) admit(std::move(socket));
        }
      } catch (const std::runtime_error& error) {
        if (!std::exchange(warned, true)) {
          spdlog::warn("no metrics: {}. Free that port, or change `http` in cluster.toml", error.what());
        }
      }
      co_await sleep(loop_, kListenRetry);
    }
  }

  // When it is full, the oldest connection that has asked nothing makes way, or else the oldest.
  void admit(Fd socket) {
    connections_.remove_if([](const Connection& connection) { return !connection.task.running(); });
    if (connections_.size() == kMaxConnections) {
      const auto idle = std::ranges::find(connections_, false, &Connection::asked);
      connections_.erase(idle == connections_.end() ? connections_.begin() : idle);
    }
    Connection& connection = connections_.emplace_back();
    connection.task = control::within(loop_, kConnectionLimit, serve(std::move(socket), connection.asked));
  }

  Task<bool> serve(Fd socket, bool& asked) {
    const std::string request = co_await receive(socket);
    asked = true;
    SharedPage page = not_found_;
    const auto press = presses_.find(path_of(request).value_or(""));
    if (press != presses_.end()) page = co_await press->second.next();
    const std::string response = respond(request, *page);
    for (ByteView rest = bytes_of_all(response); !rest.empty();) {
      const ssize_t sent = net::send_some(socket, rest, {});
      if (sent < 0 && !net::would_block()) co_return false;
      rest = rest.subspan(std::max<ssize_t>(sent, 0));
      if (sent < 0) co_await sleep(loop_, kSendRetry);
    }
    co_return true;
  }

  // Up to the end of the headers, of the stream, or of the room for them.
  Task<std::string> receive(const Fd& socket) {
    std::string text(kMaxRequestBytes, '\0');
    size_t size = 0;
    while (size < text.size() && text.find("\r\n\r\n") == std::string::npos) {
      const ssize_t got = recv(socket.get(), &text[size], text.size() - size, 0);
      if (got == 0 || (got < 0 && !net::would_block())) break;
      size += std::max<ssize_t>(got, 0);
      if (got < 0) co_await readable(socket);
    }
    text.resize(size);
    co_return text;
  }

  net::Loop& loop_;
  const std::string address_;
  std::map<std::string, Press> presses_;
  SharedPage not_found_;
  std::list<Connection> connections_;
  Task<> task_;
};

Task<Page> ready(Page page) { co_return page; }

}  // namespace

Route instant(std::function<Page()> make) {
  return {[make = std::move(make)] { return ready(make()); }};
}

WebServer::WebServer(std::string address, std::function<Routes(net::Loop&)> routes) {
  spdlog::info("metrics will be at http://{}/metrics",
               address);  // also makes the logger, before threads share it
  thread_ = std::jthread([this, address = std::move(address), routes = std::move(routes)] {
    pthread_setname_np(pthread_self(), "http");
    setpriority(PRIO_PROCESS, gettid(), std::max(kNiceness, getpriority(PRIO_PROCESS, 0)));
    const Reception reception(loop_, address, routes(loop_));
    while (!stopping_) loop_.turn(Instant::max());
  });
}

WebServer::~WebServer() {
  stopping_ = true;
  loop_.wake();
}

}  // namespace tenure::monitor
