// The worker's protocol logic: claims and releases, with no sockets, threads or clocks of its own.
// library/engine.h runs it for real programs, and the simulator runs it as it is.
//
// A callback runs exactly once, perhaps inside the call that took it, and must not call back in.
// Destroying the client sends nothing more. It answers some of the calls in progress and drops the rest;
// close it first to have them all answered. No Handle may outlive the runtime.
#pragma once

#include <list>

#include "offers/request.h"
#include "runtime/job.h"
#include "tenure/request.h"
#include "worker/backlog.h"
#include "worker/router.h"
#include "worker/tally.h"
#include "worker/transfer.h"

namespace tenure::worker {

// Ties a raw access to one holding of its block, which may be another worker's on this host.
struct Condition {
  Word word;
  uint64_t era = 0;  // Port::era()
};

class Client {
 public:
  explicit Client(Runtime& runtime) : runtime_(runtime), router_(runtime) {}
  ~Client();

  // The agent's latest word. Claims wait for the first.
  void update(const Grant& grant);

  // These three throw std::invalid_argument, and then drop `done`.
  Cancel claim(BlockCount blocks, bool contiguous, Duration timeout, Done<Handle> done);
  Cancel access(const Handle& handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done);
  Cancel access_raw(uint64_t pool_address, Buffer buffer, Duration timeout, Done<> done,
                    std::optional<Condition> condition = {});

  // True if this call freed the blocks. After a timeout it goes on until they are free.
  void release(Handle handle, Duration timeout, Done<bool> done);
  // Releases those of `blocks` that the handle holds, and answers how many. The others keep their offsets.
  void release_part(const Handle& handle, std::span<const PoolBlock> blocks, Duration timeout,
                    Done<BlockCount> done);

  // These two throw std::invalid_argument as well. Otherwise a given handle is dead, whatever the answer.
  void give(const Handle& handle, unsigned head, std::string_view tag, Duration timeout, Done<> done);
  Cancel accept(std::string_view tag, BlockCount most, Duration timeout, Done<Handle> done);
  void on_release_request(std::function<void(ReleaseRequest)> listener);
  // There may be offers or release requests on that device.
  void ring(size_t device);

  // Releases everything, ends every call, and then calls `done`. Whatever is left at `timeout` is for the
  // agent to sweep.
  Job close(Duration timeout, Done<> done);

  const Router& router() const { return router_; }
  const Ledger& ledger() const { return ledger_; }
  const Tally& tally() const { return tally_; }
  Status obstacle() const { return obstacle_; }  // why some device has given no tenancy
  size_t calls_in_progress() const { return jobs_.size(); }
  Jobs& jobs() { return jobs_; }

 private:
  // One claim, which may come to have attempts under way on several devices. The first to succeed answers it.
  struct Claiming {
    Claiming(BlockCount count, bool run, Done<Handle> done)
        : blocks(count), contiguous(run), call(std::move(done)) {}
    const BlockCount blocks;
    const bool contiguous;
    Call<Handle> call;
    Instant began;
    DeviceSet tried;
    DeviceSet under_way;
    std::optional<Failure> refusal;
    bool gave_way = false;
    bool watched = false;
  };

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

  void route(const std::shared_ptr<Claiming>& claiming);
  void watch(const std::shared_ptr<Claiming>& claiming);
  void look_soon();
  void look_for_silence();
  Job attempt(std::shared_ptr<Claiming> claiming, size_t device);
  template <typename Freed>
  Job free_entries(Handle handle, Entries entries, Duration timeout, Done<Freed> done);

  Job hand_over(Handle handle, Head head, offers::Tag tag, Duration timeout, Done<> done);
  Job read_mail(size_t device);
  Task<> read_offers(std::shared_ptr<Tenant> tenant, Shelf& shelf);
  void match_offers();
  bool match(const std::shared_ptr<Accepting>& accepting);
  Job take(std::shared_ptr<Accepting> accepting, size_t device, offers::Offer offer);
  Task<> read_requests(Tenant& tenant, Mailbox& mailbox);

  Runtime& runtime_;
  Router router_;
  Ledger ledger_;
  Tally tally_;
  Backlog<Claiming> parked_;   // until there is a tenancy, or a device answers
  Backlog<Claiming> watched_;  // under way, in case their device falls silent
  DeviceSet relied_on_;        // the devices that answered at the last look, or have had a claim since
  std::optional<Runtime::Timer> next_look_;
  Status obstacle_ = Status::kBroken;
  std::list<std::shared_ptr<Accepting>> accepting_;
  uint64_t accepts_ = 0;
  Runtime::Timer next_match_;
  std::function<void(ReleaseRequest)> listener_;
  std::array<Mailbox, kMaxDevices> mailboxes_;
  bool closed_ = false;
  Jobs jobs_;
};

}  // namespace tenure::worker
