// Reads the release requests that stand on one device, and works out what each asks of this worker.
#pragma once

#include <list>
#include <map>

#include "client/worker/front/holding.h"
#include "control/offers/request.h"
#include "tenure/request.h"

namespace tenure::worker {

class RequestReader {
 public:
  // Sees each standing request at every poll, before the listener's part of it is worked out.
  using Watcher = std::function<void(const DeviceTenancy&, const offers::Request&)>;
  using Watchers = std::list<Watcher>;

  // Tells `listener`, if there is one, of each request once, and again if it concerns claims made since.
  Task<> read(DeviceTenancy& tenancy, const HoldingLedger& ledger, const Watchers& watchers,
              const std::function<void(ReleaseRequest)>& listener);

 private:
  struct Told {
    uint64_t newest_claim = 0;  // the highest id that the worker held then
    Instant at;
  };

  std::map<DeviceTime, Told> told_;  // by Request::until
};

}  // namespace tenure::worker
