// A worker's calls about offers: giving, accepting, and hearing release requests.
#pragma once

#include <list>

#include "offers/request.h"
#include "runtime/job.h"
#include "tenure/request.h"
#include "worker/call.h"
#include "worker/router.h"

namespace tenure::worker {

class ExtentCalls {
 public:
  ExtentCalls(Runtime& runtime, Router& router, Ledger& ledger, Jobs& jobs)
      : runtime_(runtime), router_(router), ledger_(ledger), jobs_(jobs) {}

  // These two throw std::invalid_argument. Otherwise a given handle is dead, whatever the answer.
  void give(const Handle& handle, unsigned head, std::string_view tag, Duration timeout, Done<> done);
  Cancel accept(std::string_view tag, BlockCount most, Duration timeout, Done<Handle> done);
  void on_release_request(std::function<void(ReleaseRequest)> listener);
  // There may be offers or release requests on that device.
  void ring(size_t device);
  // Ends the accepts that wait, and refuses later ones.
  void close();

  Jobs& jobs() { return jobs_; }

 private:
  struct Accepting final : Cancellable {
    Accepting(uint64_t nth, std::string_view under, BlockCount at_most, Done<Handle> done)
        : serial(nth), tag(under), most(at_most), call(std::move(done)) {}
    // Blocks that are won need not wait for their offer's record to be closed.
    void end(const Error& otherwise) { won ? call.answer(std::move(won)) : call.answer(otherwise); }
    void cancel() override { end(interrupted()); }

    const uint64_t serial;
    const std::string tag;
    const BlockCount most;
    Call<Handle> call;
    Runtime::Timer deadline;
    bool taking = false;
    Handle won;
  };

  // One device's ready offers, as last read. A read that failed shows none.
  struct Shelf {
    std::weak_ptr<Tenant> reader;
    uint64_t link = 0;     // Channel::links_opened(), or 0 if it failed
    uint64_t accepts = 0;  // how many had begun before the read did
    Instant read_at;
    DeviceTime device_time{};           // at `read_at`
    std::vector<offers::Offer> offers;  // by deadline

    Instant due(const offers::Offer& offer) const { return read_at + (offer.terms.deadline - device_time); }
  };

  // The reading of one device's offers and release requests.
  struct Mailbox {
    bool rung = false;
    bool reading = false;
    const Accepting* taker = nullptr;  // one offer at a time, or two accepts could go for the same
    Shelf shelf;
    std::set<DeviceTime> heard;
    Runtime::Timer poll;
  };

  Job hand_over(Handle handle, Head head, offers::Tag tag, Duration timeout, Done<> done);
  Job read_mail(size_t device);
  Task<> read_offers(std::shared_ptr<Tenant> tenant, Shelf& shelf);
  void match_offers();
  bool match(const std::shared_ptr<Accepting>& accepting);
  Job take(std::shared_ptr<Accepting> accepting, size_t device, offers::Offer offer);
  Task<> read_requests(Tenant& tenant, Mailbox& mailbox);

  Runtime& runtime_;
  Router& router_;
  Ledger& ledger_;
  Jobs& jobs_;
  std::list<std::shared_ptr<Accepting>> accepting_;
  uint64_t accepts_ = 0;
  Runtime::Timer next_match_;
  std::function<void(ReleaseRequest)> listener_;
  std::array<Mailbox, kMaxDevices> mailboxes_;
  bool closed_ = false;
};

}  // namespace tenure::worker
