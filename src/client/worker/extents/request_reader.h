// Reads the release requests that stand on one device, and works out what each asks of this worker.
#pragma once

#include <list>
#include <map>

#include "client/worker/front/holding.h"
#include "control/offers/request.h"
#include "tenure/request.h"

namespace tenure::worker {

// What the readers of all of a worker's devices share.
struct Askable {
  struct Order {
    uint64_t newest_claim = 0;  // the highest id that the worker held when it was last told
    Instant until;
  };

  const HoldingLedger& ledger;
  std::map<uint64_t, Handle>
      giving{};  // by id. Each is out of the ledger, and comes back if its give is refused
  std::map<uint32_t, Order> orders{};  // by Request::order
};

class RequestReader {
 public:
  // Sees each standing request at every poll, before the listener's part of it is worked out.
  using Watcher = std::function<void(const DeviceTenancy&, const offers::Request&)>;
  using Watchers = std::list<Watcher>;

  // Tells `listener`, if there is one, of each request once, and again if it concerns claims made since.
  // `returning` has the tags of the offers that are being put back on this device.
  Task<> read(std::shared_ptr<DeviceTenancy> tenancy, Askable& worker,
              const std::multiset<std::string>& returning, const Watchers& watchers,
              const std::function<void(ReleaseRequest)>& listener);

  // The requests may have changed. Until then, a read after one that found none sends nothing.
  void doubt() { has_none_.reset(); }

  // Before a hand-over is accepted: from now on a release by tag waits for this worker's answer.
  Task<> promise_answers(std::shared_ptr<DeviceTenancy> tenancy);
  // Whether a request for that tag stood at the last read.
  bool is_asked_for(const offers::Tag& tag) const { return tags_asked_for_.contains(tag.view()); }

 private:
  struct Told {
    uint64_t newest_claim = 0;  // the highest id that the worker held then
    Instant at;
    bool listed = false;  // all that it then held under the request's tag
  };

  Task<> answer(std::shared_ptr<DeviceTenancy> tenancy, uint64_t asked);

  std::map<DeviceTime, Told> told_;  // by Request::until
  std::set<std::string, std::less<>> tags_asked_for_;
  std::weak_ptr<DeviceTenancy> has_none_;
  std::weak_ptr<DeviceTenancy> answering_;  // which has stored an Answer
  uint64_t answered_ = 0;
};

}  // namespace tenure::worker
