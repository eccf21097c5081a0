// A daemon's HTTP server: one thread of low priority, with a loop of its own. Whatever its clients do, it
// takes a bounded number of descriptors, and makes each page at a bounded rate.
#pragma once

#include <atomic>
#include <thread>

#include "core/net/loop.h"
#include "daemons/monitor/http_page.h"

namespace tenure::monitor {

struct Route {
  // One call runs at a time, and answers all who asked before it ended. An exception becomes a 503.
  std::function<Task<Page>()> make;
  Duration rest{};  // between calls, at least
};
using Routes = std::map<std::string, Route>;

// For what needs no waiting.
Route instant(std::function<Page()> make);

class WebServer {
 public:
  // `routes` runs on the server's thread, and what it returns is used and destroyed there.
  // If the address is taken, the server warns once and keeps trying.
  WebServer(std::string address, std::function<Routes(net::Loop&)> routes);
  ~WebServer();

 private:
  net::Loop loop_;
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace tenure::monitor
