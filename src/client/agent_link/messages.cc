#include "client/agent_link/messages.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/modest_json.h"

namespace tenure::agent {
namespace {

constexpr std::string_view kEnclosed = R"({"v":1,"type":"enclosed"})";
constexpr off_t kMaxEnclosedBytes = 256 << 20;
constexpr size_t kMostValues = 1 << 20;

std::string read_enclosure(const Fd& file) {
  struct stat facts {};
  if (fstat(file.get(), &facts) < 0 || !S_ISREG(facts.st_mode) || facts.st_size > kMaxEnclosedBytes) {
    return {};
  }
  std::string text(facts.st_size, '\0');
  return pread(file.get(), text.data(), text.size(), 0) == facts.st_size ? text : std::string();
}

}  // namespace

net::Message seal(std::string_view type, Json fields) {
  fields["v"] = kMessageVersion;
  fields["type"] = type;
  std::string text = dump(fields);
  if (text.size() <= net::kMaxMessageBytes / 4) return {std::move(text)};
  Fd file(memfd_create("tenure-message", MFD_CLOEXEC));
  if (write(file.get(), text.data(), text.size()) != std::ssize(text)) return {};
  return {std::string(kEnclosed), std::move(file)};
}

bool is_enclosed(const net::Message& message) { return message.text == kEnclosed; }

Letter unseal(net::Message message) {
  if (is_enclosed(message)) message.text = read_enclosure(message.passed);
  if (!is_modest_json(message.text, kMostValues)) return {};
  try {
    Json fields = Json::parse(message.text);
    return {fields.at("type"), fields.at("v"), std::move(fields), std::move(message.passed)};
  } catch (const Json::exception&) {
    return {};
  }
}

bool post(const Fd& socket, std::string_view type, Json fields, const Fd& passed) {
  const net::Message message = seal(type, std::move(fields));
  return !message.text.empty() &&
         net::send_message(socket, message.text, message.passed ? message.passed : passed);
}

std::optional<Letter> collect(const Fd& socket) {
  std::optional<net::Message> message = net::receive_message(socket);
  if (!message) return std::nullopt;
  return unseal(std::move(*message));
}

Json encode_tenancy(const Identity& tenancy) {
  return {{"device", tenancy.device_index},
          {"id", tenancy.device},
          {"incarnation", tenancy.incarnation},
          {"epoch", tenancy.epoch}};
}

Identity decode_tenancy(const Json& fields) {
  return {.device = fields.at("id"),
          .incarnation = fields.at("incarnation"),
          .epoch = fields.at("epoch"),
          .device_index = fields.at("device")};
}

Json encode_grant(const Grant& grant) {
  Json devices = Json::array();
  for (const Ticket& ticket : grant.devices) {
    Json& device = devices.emplace_back(Json{{"address", ticket.endpoint.address},
                                             {"ring_socket", ticket.endpoint.ring_socket},
                                             {"first_block", ticket.first_block},
                                             {"blocks", ticket.blocks},
                                             {"obstacle", ticket.obstacle},
                                             {"cause", ticket.cause},
                                             {"removed", ticket.removed}});
    if (ticket.unbacked) device["unbacked"] = *ticket.unbacked;
    if (!ticket.trouble.empty()) device["trouble"] = ticket.trouble;
    if (!ticket.credential) continue;
    const Identity& identity = ticket.credential->identity;
    device["credential"] = {{"device", identity.device},
                            {"incarnation", identity.incarnation},
                            {"epoch", identity.epoch},
                            {"key_generation", identity.key_generation},
                            {"key", ticket.credential->key}};
  }
  return {{"head", grant.head},
          {"slot", grant.slot},
          {"hosts", grant.hosts},
          {"devices", std::move(devices)},
          {"agent_stops", grant.agent_stops}};
}

Grant decode_grant(const Json& fields) {
  Grant grant{fields.at("head"), fields.at("slot"), fields.at("hosts"), {}, fields.at("agent_stops")};
  for (const Json& device : fields.at("devices")) {
    const Endpoint endpoint{device.at("address"), device.at("ring_socket")};
    Ticket ticket{.endpoint = endpoint,
                  .first_block = device.at("first_block"),
                  .blocks = device.at("blocks"),
                  .obstacle = device.at("obstacle"),
                  .cause = device.at("cause"),
                  .removed = device.at("removed")};
    if (device.contains("unbacked")) ticket.unbacked = device.at("unbacked").get<BlockCount>();
    ticket.trouble = device.value("trouble", "");
    ticket.endpoint.range = {ticket.first_block, ticket.blocks};
    if (device.contains("credential")) {
      const Json& credential = device.at("credential");
      ticket.credential = Credential{{.device = credential.at("device"),
                                      .incarnation = credential.at("incarnation"),
                                      .epoch = credential.at("epoch"),
                                      .key_generation = credential.at("key_generation"),
                                      .head = grant.head,
                                      .role = Role::kWorker,
                                      .slot = grant.slot,
                                      .device_index = static_cast<DeviceIndex>(grant.devices.size())},
                                     credential.at("key").get<Key>()};
    }
    grant.devices.push_back(std::move(ticket));
  }
  return grant;
}

}  // namespace tenure::agent
