// The pool as a manager sees it at one moment, and its two renderings.
#pragma once

#include "control/pool/summary.h"
#include "daemons/monitor/check.h"
#include "daemons/monitor/history.h"
#include "daemons/monitor/host_totals.h"
#include "daemons/monitor/survey.h"

namespace tenure::monitor {

struct Picture {
  control::Summary status;
  History history;
  std::map<Head, HostTotals> totals;
  std::shared_ptr<const PoolMap> survey;             // may be null
  std::shared_ptr<const Findings> findings;          // likewise
  std::shared_ptr<const nlohmann::json> namespaces;  // likewise; see list_namespaces
  DeviceTime now;                                    // on the wall clock, when the reading began
  std::vector<Duration> clock_offsets;               // by device: what turns its time into the wall clock's
};

Page to_metrics(const Picture& picture);
Page to_page_data(const Picture& picture);  // what page/page.js draws

}  // namespace tenure::monitor
