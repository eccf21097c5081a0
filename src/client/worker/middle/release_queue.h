// The blocks that a worker is freeing on one device, in the order that it let go of them.
//
// A release costs 16 bytes a block here, and no coroutine. While the device is away, only one small batch is
// sent again and again. Afterwards the rest follow one batch at a time, so that new claims pass them.
#pragma once

#include <deque>

#include "client/worker/back/placement.h"
#include "client/worker/call.h"

namespace tenure::worker {

class ReleaseQueue final : private Runtime::Alarm {
 public:
  // The longest that a release which nobody waits for is usually held, in the hope of a request to travel
  // with.
  static constexpr Duration kLongestHold = 5ms;

  ReleaseQueue(DeviceSession& session, Placement& placement) : session_(session), placement_(placement) {}

  // Frees blocks that are mine. The answer is true once the device has freed them, and false if there are
  // none or the session is lost. After `deadline` the release goes on with nobody waiting.
  void release(std::span<const TableEntry> entries, Instant deadline, Done<bool> done);
  // The same with nobody waiting. The CASes leave ahead of the next request, or after `hold`.
  void release_later(std::span<const TableEntry> entries, Duration hold = kLongestHold);
  // Sends what is being held.
  void send();

  BlockCount pending_blocks() const { return added_ - resolved_; }

 private:
  struct WaitingCall {
    WaitingCall(uint64_t last, Done<bool> done) : end(last), call(std::move(done)) {}
    const uint64_t end;  // it is answered when `resolved_` reaches this
    OpenCall<bool> call;
  };

  void ring() override;
  void add(std::span<const TableEntry> entries);
  std::span<TableEntry> between(uint64_t first, uint64_t end);
  void settle(uint32_t blocks, const ReplyView& reply);
  void resolve(uint64_t end, Status status);

  DeviceSession& session_;
  Placement& placement_;
  // These count blocks since the queue began. None is less than the one before it.
  uint64_t discarded_ = 0;  // from the front of `entries_`
  uint64_t resolved_ = 0;
  uint64_t sent_ = 0;
  uint64_t added_ = 0;
  std::vector<TableEntry> entries_;
  std::deque<WaitingCall, Recycling<WaitingCall>> calls_;
  uint32_t restarts_ = 0;  // replies to batches from before the latest restart are ignored
  bool catching_up_ = false;
};

}  // namespace tenure::worker
