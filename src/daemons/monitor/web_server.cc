#include "daemons/monitor/web_server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <microhttpd.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <list>

#include "core/net/socket.h"

namespace tenure::monitor {
namespace {

constexpr unsigned kMaxConnections = 32;
constexpr unsigned kIdleSeconds = 30;
constexpr Duration kListenRetry = 1s;
constexpr Duration kLongestEarnedRest = 500ms;
constexpr int kNiceness = 5;

// Queues one copy of the page on all of these connections.
void send(const Page& page, std::span<MHD_Connection* const> connections) {
  MHD_Response* response = MHD_create_response_from_buffer(
      page.body.size(), const_cast<char*>(page.body.data()), MHD_RESPMEM_MUST_COPY);
  if (response == nullptr) return;
  for (const auto& [name, value] :
       {std::pair("Content-Type", page.type.c_str()), std::pair("Allow", "GET, HEAD"),
        std::pair("Connection", "close"), std::pair("Cache-Control", "no-store"),
        std::pair("Content-Security-Policy", "default-src 'self'; img-src data:"),
        std::pair("X-Content-Type-Options", "nosniff")}) {
    MHD_add_response_header(response, name, value);
  }
  for (MHD_Connection* connection : connections) MHD_queue_response(connection, page.status, response);
  MHD_destroy_response(response);
}

// Makes one route's pages, and rests after each for as long as it took. Whoever asks while a page is being
// made gets that one. A connection is suspended while it waits here, so the library does not close it.
class PageMaker {
 public:
  PageMaker(Runtime& runtime, Route route, Runtime::Callback sent)
      : runtime_(runtime),
        route_(std::move(route)),
        sent_(std::move(sent)),
        wanted_(runtime),
        task_(run().in_background()) {}

  ~PageMaker() { std::ranges::for_each(waiting_, MHD_resume_connection); }

  void add(MHD_Connection* connection) {
    MHD_suspend_connection(connection);
    waiting_.push_back(connection);
    wanted_.notify();
  }

 private:
  Task<> run() {
    for (;;) {
      co_await wanted_.wait(1h);
      if (waiting_.empty()) continue;
      const Instant began = runtime_.now();
      Page page;
      try {
        page = co_await route_.make();
      } catch (const std::exception& error) {
        page = error_page(kUnavailable, error.what());
      }
      send(page, waiting_);
      std::ranges::for_each(std::exchange(waiting_, {}), MHD_resume_connection);
      sent_();
      co_await sleep(runtime_, std::max(route_.rest, std::min(runtime_.now() - began, kLongestEarnedRest)));
    }
  }

  Runtime& runtime_;
  const Route route_;
  const Runtime::Callback sent_;
  Signal wanted_;
  std::vector<MHD_Connection*> waiting_;
  Task<> task_;
};

// libmicrohttpd's server, turned by our loop, so that a client costs no thread.
class HttpService {
 public:
  HttpService(net::Loop& loop, std::string address, const Routes& routes)
      : loop_(loop),
        address_(std::move(address)),
        daemon_(MHD_start_daemon(MHD_USE_EPOLL | MHD_USE_NO_LISTEN_SOCKET | MHD_ALLOW_SUSPEND_RESUME, 0,
                                 nullptr, nullptr, on_request, this, MHD_OPTION_NOTIFY_CONNECTION,
                                 on_connection, this, MHD_OPTION_CONNECTION_LIMIT, 2 * kMaxConnections,
                                 MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds, MHD_OPTION_END),
                MHD_stop_daemon) {
    if (!daemon_) {
      spdlog::warn("no metrics: the HTTP server cannot start; raise the limit on open files");
      return;
    }
    std::vector<std::string> paths;
    for (const auto& [path, route] : routes) {
      makers_.try_emplace(path, loop, route, [this] { turn(); });
      paths.push_back(path);
    }
    not_found_ =
        error_page(MHD_HTTP_NOT_FOUND, fmt::format("no such page; there are {}", fmt::join(paths, " ")));
    events_ = loop.watch(MHD_get_daemon_info(daemon_.get(), MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd,
                         [this] { turn(); });
    task_ = listen().in_background();
  }

 private:
  struct Visitor {
    MHD_Connection* connection = nullptr;
    bool asked = false;
  };

  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path, const char* method,
                               const char* /*version*/, const char* /*body*/, size_t* /*body_size*/,
                               void** seen) {
    if (std::exchange(*seen, self) != nullptr) return MHD_NO;  // its page could not be queued
    static_cast<HttpService*>(self)->answer(connection, method, path);
    return MHD_YES;
  }

  static void on_connection(void* self, MHD_Connection* connection, void** /*context*/,
                            MHD_ConnectionNotificationCode event) {
    std::list<Visitor>& visitors = static_cast<HttpService*>(self)->visitors_;
    if (event == MHD_CONNECTION_NOTIFY_STARTED) return visitors.push_back({connection});
    visitors.remove_if([connection](const Visitor& visitor) { return visitor.connection == connection; });
  }

  void answer(MHD_Connection* connection, std::string_view method, const std::string& path) {
    for (Visitor& visitor : visitors_) visitor.asked |= visitor.connection == connection;
    if (method != "GET" && method != "HEAD") {
      return send(error_page(MHD_HTTP_METHOD_NOT_ALLOWED, "nothing here can be changed"), {&connection, 1});
    }
    const auto maker = makers_.find(path);
    if (maker == makers_.end()) return send(not_found_, {&connection, 1});
    maker->second.add(connection);
  }

  void turn() {
    MHD_run(daemon_.get());
    if (MHD_UNSIGNED_LONG_LONG millis = 0; MHD_get_timeout(daemon_.get(), &millis) == MHD_YES) {
      timer_ = loop_.after(std::chrono::milliseconds(millis), [this] { turn(); });
    }
  }

  Task<> listen() {
    for (bool warned = false;;) {
      try {
        const Fd listener = net::listen_tcp(address_);
        if (std::exchange(warned, false)) spdlog::info("metrics are served on {} now", address_);
        Signal readable(loop_);
        const auto watch = loop_.watch(listener.get(), [&readable] { readable.notify(); });
        for (;;) {
          co_await readable.wait(1h);
          if (const Fd socket = net::accept_from(listener)) admit(socket);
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
  void admit(const Fd& socket) {
    if (visitors_.size() >= kMaxConnections) {
      auto leaving = std::ranges::find(visitors_, false, &Visitor::asked);
      if (leaving == visitors_.end()) leaving = visitors_.begin();
      shutdown(MHD_get_connection_info(leaving->connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd,
               SHUT_RDWR);
      visitors_.erase(leaving);
    }
    const sockaddr unused{.sa_family = AF_INET};
    // The library closes the descriptor that it is given.
    const int copy = checked(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), "cannot accept a connection");
    MHD_add_connection(daemon_.get(), copy, &unused, sizeof unused);
    turn();
  }

  net::Loop& loop_;
  const std::string address_;
  std::list<Visitor> visitors_;  // oldest first
  const std::unique_ptr<MHD_Daemon, decltype(&MHD_stop_daemon)> daemon_;
  std::map<std::string, PageMaker> makers_;  // they resume their connections before the daemon stops
  Page not_found_;
  std::unique_ptr<net::Loop::Watch> events_;
  Runtime::Timer timer_;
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
    const HttpService service(loop_, address, routes(loop_));
    while (!stopping_) loop_.turn(Instant::max());
  });
}

WebServer::~WebServer() {
  stopping_ = true;
  loop_.wake();
}

}  // namespace tenure::monitor
