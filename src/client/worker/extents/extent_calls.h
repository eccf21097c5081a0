// A worker's calls about offers: giving, accepting, and hearing release requests.
#pragma once

#include <list>

#include "client/worker/back/room.h"
#include "client/worker/call.h"
#include "client/worker/extents/offering.h"
#include "client/worker/extents/request_reader.h"
#include "client/worker/router.h"
#include "core/runtime/job.h"

namespace tenure::worker {

// How long an accept with a timeout of 0 may take to look once at what is on offer.
inline constexpr Duration kOneLook = 100ms;

class ExtentCalls {
 public:
  ExtentCalls(Runtime& runtime, Router& router, Room& room, HoldingLedger& ledger, Jobs& jobs)
      : runtime_(runtime), router_(router), room_(room), ledger_(ledger), jobs_(jobs) {
    router.on_news(Topic::kRequests, [this](size_t device) { ring(device); });
  }

  // These three throw std::invalid_argument.
  // The handle is dead while its give is under way, and lives again if the give is refused or comes too late.
  Cancel give(const Handle& handle, unsigned head, std::string_view tag, Duration lifetime, Duration timeout,
              Done<> done);
  // `watcher` hears of each handle just before its give begins, and just after it lives again.
  void watch_gives(std::function<void(Holding&, bool is_giving)> watcher) { on_give_ = std::move(watcher); }
  // A `provisional` claim may yet fail to reach the program. It is put back, not freed, until keep() says
  // that it has.
  Cancel accept(std::string_view tag, BlockCount most, Duration timeout, Done<Handle> done,
                bool provisional = false);
  // Accepts pass over the offers of other eras, until the next call.
  void accept_only_in(std::set<uint64_t> eras);
  // Offers an accepted claim to this host again, with its tag and its deadline.
  void put_back(const Handle& handle);
  // False if it is too late: the claim has been put back.
  bool keep(const Handle& handle);
  static bool is_provisional(const Holding& holding) {
    return holding.extras && holding.extras->origin && holding.extras->origin->provisional;
  }

  void on_release_request(std::function<void(ReleaseRequest)> listener);
  // Asks the listener for what the worker's share calls for. `idle` blocks go back without it.
  void ask_for_dues(BlockCount idle);
  RequestReader::Watchers::iterator watch_requests(RequestReader::Watcher watcher);
  void unwatch_requests(RequestReader::Watchers::iterator watcher) { watchers_.erase(watcher); }
  // There may be offers or release requests on that device.
  void ring(size_t device);
  // Ends the accepts that wait, and refuses later ones.
  void close();

  Jobs& jobs() { return jobs_; }

 private:
  struct Accepting final : Cancellable {
    Accepting(uint64_t nth, std::string_view under, BlockCount at_most, Done<Handle> done)
        : serial(nth), tag(under), most(at_most), call(std::move(done)) {}
    void cancel() override { call.cancel(); }
    bool waits() const { return !taking && !call.answered(); }
    void time_out();

    uint64_t serial;  // it believes only the reads that began after it got this
    const std::string tag;
    const BlockCount most;
    OpenCall<Handle> call;
    Runtime::Timer deadline;
    Instant hurries_at;  // from then on it passes over devices that are late
    bool provisional = false;
    bool looks_once = false;
    bool taking = false;
    bool committing = false;
  };

  struct Giving final : Cancellable {
    Giving(ExtentCalls& owner, Handle claim, Head to, Done<> done)
        : calls(owner), handle(std::move(claim)), receiver(to), call(std::move(done)) {}
    void cancel() override { call_off("interrupted"); }
    void call_off(std::string_view why);
    std::string failure(bool stays, std::string_view why) const;

    ExtentCalls& calls;
    const Handle handle;
    const Head receiver;
    OpenCall<> call;
    bool committing = false;
  };

  // One device's ready offers, as last read. A read that failed shows none.
  struct ReadyOffers {
    std::weak_ptr<DeviceTenancy> reader;
    uint64_t link = 0;     // Channel::links_opened(), or 0 if it failed
    uint64_t accepts = 0;  // the last serial given out before the read began
    Instant read_at;
    DeviceTime device_time{};           // at `read_at`
    std::vector<offers::Offer> offers;  // by deadline

    Instant due(const offers::Offer& offer) const { return read_at + (offer.terms.deadline - device_time); }
  };

  struct PerDevice {
    bool rung = false;
    bool reading = false;
    bool taking = false;  // one offer at a time, or two accepts could go for the same
    ReadyOffers ready;
    std::multiset<std::string> returning;  // the tags of the offers that are being put back
    RequestReader requests;
    Runtime::Timer poll;
  };

  Job hand_over(std::shared_ptr<Giving> giving, Proposal proposal, Duration timeout);
  void take_back(const Handle& handle);
  Job discard(Handle handle);
  Job discard(std::shared_ptr<DeviceTenancy> tenancy, Entries entries);
  Job end_record(std::shared_ptr<DeviceTenancy> tenancy, offers::Offer offer);
  Job offer_again(Handle handle);
  Accepting* waiting_for(const offers::Offer& offer, const Taken& taken) const;

  void deliver(Accepting& accepting, Handle handle);
  PerDevice& device_of(const Holding& holding) { return devices_[holding.tenancy->device]; }

  bool reads_requests() const { return listener_ || !watchers_.empty() || was_given_any_; }
  // In a full pool any worker may be renewing blocks in a Clearing. That is rung anew, so it need not poll.
  bool hears_rings() const { return reads_requests() || room_.share().is_managed(); }
  void ring_all();
  void look(size_t device);
  Job read_device(size_t device);
  Task<> read_offers(std::shared_ptr<DeviceTenancy> tenancy, ReadyOffers& ready);
  void match_offers();
  bool match(const std::shared_ptr<Accepting>& accepting);
  Job take(std::shared_ptr<Accepting> accepting, size_t device, offers::Offer offer);

  Runtime& runtime_;
  Router& router_;
  Room& room_;
  HoldingLedger& ledger_;
  Jobs& jobs_;
  Askable askable_{ledger_};
  std::list<std::shared_ptr<Accepting>> accepting_;
  uint64_t accepts_ = 0;
  std::optional<std::set<uint64_t>> accepted_eras_;
  Runtime::Timer next_match_;
  std::function<void(ReleaseRequest)> listener_;
  std::function<void(Holding&, bool is_giving)> on_give_ = [](Holding&, bool) {};
  RequestReader::Watchers watchers_;
  bool was_given_any_ = false;  // if so, it reads release requests even with no listener
  std::array<PerDevice, kMaxDevices> devices_;
  bool closed_ = false;
};

}  // namespace tenure::worker
