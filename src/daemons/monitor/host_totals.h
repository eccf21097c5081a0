// What each host's agent has counted, for the live page. Agents are asked only while somebody looks.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "control/pool/summary.h"

namespace tenure::monitor {

struct HostTotals {
  // From an agent's answer. Throws nlohmann::json::exception.
  static HostTotals in(const nlohmann::json& answer);

  std::map<std::string, std::map<std::string, uint64_t>> cache;  // by namespace and event
  std::map<size_t, uint64_t> busy;                               // by device
  DeviceTime at;                                                 // when they were counted, on the wall clock
};

class TotalsPoll {
 public:
  // Between two questions to one host.
  static Duration interval(size_t hosts);

  // Asks the hosts that are due, and waits for none.
  std::map<Head, HostTotals> latest(const std::shared_ptr<control::PoolView>& view,
                                    const control::Summary& status);

 private:
  struct Host {
    std::optional<HostTotals> totals;
    Instant due;
    Task<> asking;
  };

  static Task<> ask(std::shared_ptr<control::PoolView> view, std::vector<DeviceIndex> devices, Head head,
                    Host& host);

  std::map<Head, Host> hosts_;
};

}  // namespace tenure::monitor
