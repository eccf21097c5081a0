#include "monitor/http.h"

#include <fmt/core.h>
#include <httplib.h>

#include "agent/messages.h"

namespace tenure::monitor {
namespace {

constexpr int kMethodNotAllowed = 405;
constexpr Duration kConnectLimit = 2s;
constexpr Duration kAnswerLimit = 8s;

class MemoryStream : public httplib::Stream {
 public:
  explicit MemoryStream(std::string input) : input_(std::move(input)) {}

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* into, size_t size) override {
    const size_t count = input_.copy(into, size);
    input_.erase(0, count);
    return static_cast<ssize_t>(count);
  }
  ssize_t write(const char* from, size_t size) override {
    output.append(from, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return 0; }

  std::string output;

 private:
  std::string input_;
};

// None matters here, and Range or Accept-Encoding would let a short request cost seconds or gigabytes.
std::string without_headers(std::string_view request) {
  const bool whole = request.find("\r\n\r\n") != std::string_view::npos;
  return fmt::format("{}\r\n{}", request.substr(0, request.find("\r\n")), whole ? "\r\n" : "");
}

// The library's parser and printer without its sockets, which need a thread each and fail past descriptor
// 1,023.
class Exchange : private httplib::Server {
 public:
  Exchange(std::string_view request, const Page& page) : stream(without_headers(request)) {
    set_default_headers({{"Cache-Control", "no-store"},
                         {"Content-Security-Policy", "default-src 'self'; img-src data:"},
                         {"X-Content-Type-Options", "nosniff"}});
    set_pre_routing_handler([&](const httplib::Request& asked, httplib::Response& response) {
      if (asked.method == "GET" || asked.method == "HEAD") {
        path = asked.path;
        response.status = page.status;
        response.set_content(page.body, page.type);
      } else {
        response.status = kMethodNotAllowed;
        response.set_header("Allow", "GET, HEAD");
      }
      return HandlerResponse::Handled;
    });
    bool closed = false;
    process_request(stream, true, closed, nullptr);
  }

  MemoryStream stream;
  std::optional<std::string> path;
};

}  // namespace

Page json_page(const nlohmann::json& value) { return {agent::dump(value), "application/json"}; }

Page error_page(int status, const std::string& why) { return {.body = why + "\n", .status = status}; }

std::optional<std::string> path_of(std::string_view request) { return Exchange(request, {}).path; }

std::string respond(std::string_view request, const Page& page) {
  return std::move(Exchange(request, page).stream.output);
}

std::string fetch(const cluster::HostPort& server, const std::string& path) {
  httplib::ClientImpl client(server.host, server.port);
  client.set_connection_timeout(kConnectLimit);
  client.set_read_timeout(kAnswerLimit);
  httplib::Result result = client.Get(path);
  if (result && result->status == Page().status) return std::move(result->body);
  throw std::runtime_error(
      fmt::format("http://{}{} {}", cluster::format_address(server), path,
                  result ? fmt::format("answers {}", result->status) : "does not answer"));
}

}  // namespace tenure::monitor
