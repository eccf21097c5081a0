#include "client/agent_link/query.h"

#include <fmt/core.h>

#include "core/net/socket.h"

namespace tenure::agent {

Task<Json> query(net::Loop& loop, std::filesystem::path socket, std::string topic) {
  const Fd connection = net::connect_unix(socket);
  Json question = Json::object();
  question["topic"] = topic;
  post(connection, "query", question);
  Future<bool> readable = sleep(loop, 5s);
  const auto watch = loop.watch(connection.get(), [set = readable.setter()] { set(true); });
  co_await readable;
  std::optional<Letter> letter = collect(connection);
  if (!letter || letter->type != "answers") {
    throw std::runtime_error(fmt::format("the agent at {} does not answer; see its log", socket.string()));
  }
  co_return std::move(letter->fields);
}

}  // namespace tenure::agent
