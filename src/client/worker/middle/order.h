// An order is the one way to get blocks: a claim is an order for its caller, and a refill one for the stock.
#pragma once

#include <list>

#include "client/worker/call.h"
#include "client/worker/front/holding.h"

namespace tenure::worker {

enum class Customer : uint8_t {
  kCaller,
  kEvictor,  // a caller that evicts if there is no room. Its refusal is not counted, and asks nobody for room
  kStock,    // likewise, and it renews only if it names a device
};

struct Order {
  BlockCount blocks = 0;
  bool contiguous = false;  // never for a single block
  bool wait = false;        // for room, instead of being refused
  Instant began;
  Instant deadline;
  Customer customer = Customer::kCaller;
  Instant waits_until = Instant::max();  // its caller then looks for victims again, so that is no refusal yet
  std::optional<size_t> renews_on{};     // the only device that it tries
  std::optional<size_t> grows_on{};      // likewise. It tries once, and keeps what it has won
  std::optional<size_t> victims_on{};    // the device that it tries first, with all that the outboxes hold

  std::optional<size_t> only_on() const { return renews_on ? renews_on : grows_on; }
  bool is_scattered_insert() const { return customer == Customer::kEvictor && !contiguous; }
  bool goes_on(const Error& error, Instant now) const {
    return wait && now >= waits_until && error.failure() < Failure::kFenced;
  }
};

// An order that has begun, and how far it has got. It may come to have attempts under way on several devices.
struct OpenOrder final : Cancellable, Runtime::Alarm {
  using List = std::list<std::shared_ptr<OpenOrder>, Recycling<std::shared_ptr<OpenOrder>>>;
  class Book {
   public:
    virtual ~Book() = default;
    virtual void end(OpenOrder& open, Result<Handle> outcome) = 0;
    virtual void time_out(OpenOrder& open) = 0;
  };

  OpenOrder(Book& keeper, const Order& asked, Done<Handle> answer)
      : book(keeper), order(asked), done(std::move(answer)), tried_own(asked.victims_on.has_value()) {}
  void cancel() override { book.end(*this, interrupted()); }
  void ring() override { book.time_out(*this); }

  bool answered() const { return !done; }
  Need need() const {
    return {.blocks = order.blocks, .contiguous = order.contiguous, .since = since, .outraced = outraced};
  }
  // Forgets what the devices have said.
  void start_over(Instant now) {
    since = now;
    tried = under_way;
    refusal.reset();
    over_part = {};
    outraced = false;
  }

  Book& book;
  const Order order;
  Done<Handle> done;
  List::iterator place;         // among the unanswered
  uint64_t serial = 0;          // rises with each order
  Instant since = order.began;  // of this round of the devices
  DeviceSet tried;
  DeviceSet under_way;
  DeviceSet over_part;              // they had the blocks in this round, but too little of the quota
  DeviceSet lack_a_run;             // since it was last refused
  std::optional<Failure> refusal;   // the gravest of this round
  std::optional<Error> waited_out;  // the latest refusal of an order that waits for room
  bool outraced = false;            // in this round
  unsigned quota_moves_left = 24;   // another of the host's workers may take what was moved
  bool paused = false;              // it waits for room, for its quota or for the reserve: not for a device
  bool tried_own;                   // the reserve and the outbox have given way to it
  bool needs_reserve = false;       // no refill may take that room again
};

}  // namespace tenure::worker
