// The cache's namespaces over the whole pool, from the hosts' agents. Nothing is counted until somebody asks.
#pragma once

#include "control/pool/summary.h"
#include "tenure/cache.h"

namespace tenure::monitor {

inline constexpr const char* kSenseless = "its agent is too old, or makes no sense";

struct HostAnswers {
  std::map<Head, nlohmann::json> given;
  std::map<Head, std::string> failures;
};

// Asks those hosts at once, each about its subject. An answer that lacks `field` is a failure.
Task<HostAnswers> ask_hosts(std::shared_ptr<control::PoolView> view, control::Summary status,
                            AgentTopic topic, const char* field, std::map<Head, uint64_t> subjects);
std::vector<DeviceIndex> devices_of(Head head, const control::Summary& status);  // where it is live

// As `tenure namespace list --json` gives them, busiest first. After the `most`, those without rules are
// summed.
Task<nlohmann::json> list_namespaces(std::shared_ptr<control::PoolView> view, control::Summary status,
                                     size_t most = SIZE_MAX);

class NamespacePoll {
 public:
  // Asks again if that is due, and waits for `patience` at most. Null until the first listing is whole.
  Task<std::shared_ptr<const nlohmann::json>> latest(std::shared_ptr<control::PoolView> view,
                                                     const control::Summary& status, Duration patience);

 private:
  Task<> ask(std::shared_ptr<control::PoolView> view, control::Summary status);

  std::shared_ptr<const nlohmann::json> latest_;
  Instant due_;
  Task<> asking_;
};

}  // namespace tenure::monitor
