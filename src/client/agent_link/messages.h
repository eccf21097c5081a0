// What passes over the agent's socket: JSON objects with "v" and "type". docs/formats/agent.md lists them.
#pragma once

#include <nlohmann/json.hpp>

#include "core/net/socket.h"
#include "core/protocol/grant.h"

namespace tenure::agent {

using Json = nlohmann::json;

// Raised only by a change that older peers would misread. Unknown types and fields are ignored.
inline constexpr int kMessageVersion = 1;

struct Letter {
  std::string type;  // empty: the peer has gone, or is not making sense
  int version = 0;
  Json fields;
  Fd passed;
};

// False if the peer has gone or does not read. A large message travels in a file, so it cannot pass one too.
bool post(const Fd& socket, std::string_view type, Json fields = Json::object(), const Fd& passed = {});
// Nothing if no message waits.
std::optional<Letter> collect(const Fd& socket);

// The halves of those two that take time in proportion to a message's size, which only an enclosed one has.
net::Message seal(std::string_view type, Json fields);
Letter unseal(net::Message message);
bool is_enclosed(const net::Message& message);

Json encode_grant(const Grant& grant);
Grant decode_grant(const Json& fields);  // throws Json::exception
// A worker's stay on one device, without its head and slot.
Json encode_tenancy(const Identity& tenancy);
Identity decode_tenancy(const Json& fields);  // likewise

// JSON text, with U+FFFD for whatever in its strings is not UTF-8.
inline std::string dump(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tenure::agent
