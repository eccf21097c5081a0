#include "core/protocol/wire.h"

#include "core/base/link_trouble.h"

namespace tenure {
namespace {

struct Wording {
  std::string_view name;
  std::string_view explanation;
};

constexpr auto kOps = std::to_array<Wording>({
    {"unknown"},    {"load"},   {"store"},  {"cas"},         {"attach"},      {"fence"},  {"open-slot"},
    {"fence-slot"}, {"ring"},   {"expire"}, {"worker-name"}, {"worker-loss"}, {"revoke"}, {"sweep"},
    {"testify"},    {"listen"}, {"letter"}, {"recall"},      {"changes"},     {"book"},
});

constexpr auto kStatuses = std::to_array<Wording>({
    {"ok", "it succeeded"},
    {"mismatch", "the pool changed in the meantime; try again"},
    {"not-owner", "this host does not hold every block of that range; claim them first"},
    {"fenced", "this host or worker was fenced and has lost its blocks; claim again"},
    {"denied", "the device does not allow this party to do that"},
    {"bad-request", "the request is malformed, misaligned or off the end of the device"},
    {"quota", "it does not fit the host's quota, or one device's share of it; see `tenure quota`"},
    {"no-memory", "the device's backing memory is used up; release blocks or give it more"},
    {"unswept", "an earlier holder's blocks are still being freed; try again"},
    {"banned", "the host is banned; let it back with `tenure unban`"},
    {"not-ready",
     "the device waits for the policy from the managers; start every manager, and see `tenure health`"},
    {"replaced", "a newer connection took this one's place"},
    {"bad-key", "the key is wrong or revoked; install this machine's current key"},
    {"bad-version",
     "the two sides are of releases too far apart; upgrade the older one, to 0.5.1 first if it is older than "
     "that"},
    {"wrong-device", "the device came back with other memory"},
    {"broken", "the device does not answer; see `tenure status`"},
    {"rung", "the device has news"},
    {"head-taken",
     "another agent has attached with this head's number; stop it, or give each machine a head"},
    {"removed", "the device has been removed from the pool"},
    {"misplaced",
     "the device at that address has another index or other block numbers; give every machine the same "
     "cluster.toml, and restart the devices whose part of it has changed"},
    {"draining", "the device is being drained"},
    {"agent-awaited",
     "the device has restarted, and waits for this host's agent; is `tenure agent` running?"},
    {"unnamed",
     "the server at that address is not the one that the pool has for this device; correct the address in "
     "cluster.toml. A server with other memory joins as a new device, by `tenure device add`, and `tenure "
     "device "
     "remove` takes out the old one"},
});

constexpr auto kCauses = std::to_array<Wording>({
    {"none", "a newer incarnation has taken its place"},
    {"silence", "its heartbeat stopped"},
    {"operator", "an operator fenced it"},
    {"ban", "it was banned"},
    {"reclaim", "an operator reclaimed its blocks"},
    {"reattached", "its head attached again, as after a reboot"},
    {"worker-gone",
     "its agent found the worker's process gone, or it fell silent while its agent was stopped"},
    {"key-revoked", "its key was revoked"},
    {"device-lost", "the device came back with other memory, or was removed from the pool"},
    {"copied", "another machine used its head, as when a host is cloned"},
});

static_assert(kStatuses.size() == raw(Status::kUnnamed) + 1 &&
              kCauses.size() == raw(FenceCause::kCopied) + 1);

// The values come off the wire and out of logs, so any may turn up.
Wording wording(std::span<const Wording> table, size_t value) {
  return value < table.size() ? table[value] : Wording{"unknown", "the reason is unknown to this version"};
}

}  // namespace

std::string_view name_of(Op op) { return wording(kOps, raw(op)).name; }
std::string_view name_of(Status status) { return wording(kStatuses, raw(status)).name; }
std::string_view name_of(FenceCause cause) { return wording(kCauses, raw(cause)).name; }
std::string_view explain(Status status) {
  const std::string_view own = status == Status::kBroken ? link_trouble() : "";
  return own.empty() ? wording(kStatuses, raw(status)).explanation : own;
}
std::string_view explain(FenceCause cause) { return wording(kCauses, raw(cause)).explanation; }

}  // namespace tenure
