// A worker's loads and stores of data on one device, and the line in which they wait.
//
// A request cannot be taken back, so only so many bytes are under way. An access that gives up in line leaves
// nothing behind, however long the device is away.
//
// The oldest goes first and whole, since accesses that took turns would all time out half sent. Those of up
// to one piece have a line of their own, so that they never wait for the whole of a long one.
#pragma once

#include <list>

#include "core/runtime/channel.h"
#include "core/runtime/loan.h"

namespace tenure::worker {

// It fits a core's cache, and fills one of the device's chunks.
inline constexpr uint64_t kPieceBytes = 256 << 10;

class BulkChannel final : private Runtime::Alarm {
 public:
  // One access. The channel keeps it alive while it is in line, or has a piece unanswered.
  class Sender : public std::enable_shared_from_this<Sender> {
   public:
    explicit Sender(uint64_t size) : size_(size) {}
    virtual ~Sender() = default;
    uint64_t size() const { return size_; }
    bool in_line() const { return place_.has_value(); }

   private:
    friend class BulkChannel;
    using Line = std::list<std::shared_ptr<Sender>, Recycling<std::shared_ptr<Sender>>>;
    // It must send one piece, or leave the line.
    virtual void take_turn() = 0;
    virtual void hear(uint64_t piece, const ReplyView& reply) = 0;
    bool is_long() const { return size_ > kPieceBytes; }

    const uint64_t size_;
    std::optional<Line::iterator> place_;
    uint64_t rank_ = 0;  // in the order of arrival
  };

  BulkChannel(Runtime& runtime, const Endpoint& endpoint, const Credential& credential, Channel& claims);

  // Whether a sender that is not in line may send a piece now.
  bool may_send(const Sender& sender) const;
  // Its turn comes later, never inside this call. One that has sent before gets its old place back.
  void join_line(Sender& sender);
  void leave_line(Sender& sender);
  // The sender hears of it later, under the number `piece`.
  void send(Sender& sender, uint64_t piece, Op op, const Range& range, Loan loan);
  // Returns once nothing touches the memory that its pieces have lent.
  void revoke(const Sender& sender);

  // For other requests. Only the calls below may shut it or take its on_break.
  Channel& trunk() { return trunk_; }
  // These are as Channel's.
  void shut(Status status, FenceCause cause);
  void follow(const Endpoint& endpoint) { trunk_.follow(endpoint); }
  void rekey(const Credential& credential) { trunk_.rekey(credential); }
  void testify_in(std::shared_ptr<Testimonies> file) { trunk_.testify_in(std::move(file)); }
  void on_break(Runtime::Callback callback) { trunk_.on_break(std::move(callback)); }
  uint64_t requests_sent() const { return requests_sent_; }
  uint64_t changes_sent() const { return changes_sent_; }
  Instant data_moved_at() const { return data_moved_at_; }  // when a piece was last answered

 private:
  struct Flight {
    std::shared_ptr<Sender> sender;
    uint64_t piece = 0;
    Range range;
  };
  struct Queue {
    Sender::Line line;
    uint64_t under_way = 0;  // bytes
  };

  Queue& queue_of(const Sender& sender) { return sender.is_long() ? long_ : short_; }
  bool has_room(const Sender& sender) const;
  void ring() override;
  void serve();
  void hear(const ReplyView& reply);

  Runtime& runtime_;
  Channel trunk_;
  std::deque<Flight, Recycling<Flight>> flights_;
  Queue short_;
  Queue long_;
  bool long_went_last_ = false;
  uint64_t stored_this_turn_ = 0;
  uint64_t arrivals_ = 0;
  uint64_t requests_sent_ = 0;
  uint64_t changes_sent_ = 0;
  Instant data_moved_at_;
};

}  // namespace tenure::worker
