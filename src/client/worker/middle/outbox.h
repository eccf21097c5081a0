// The blocks that a worker has let go of on one device, in order. Each is first *held*, and may then still be
// renewed instead. Once it is *leaving*, its release is sent until it is answered.
//
// A release costs 16 bytes a block here, and no coroutine. After a broken link the window of blocks in flight
// starts small and doubles with each answer: an outage costs little, and a backlog drains faster than it
// grows.
#pragma once

#include <deque>

#include "client/worker/back/search.h"
#include "client/worker/call.h"
#include "client/worker/front/entry_queue.h"
#include "client/worker/middle/earmark.h"

namespace tenure::worker {

class Outbox {
 public:
  Outbox(DeviceSession& session, Search& search) : session_(session), search_(search) {}

  // Frees blocks that are mine. The answer is true once the device has freed them, and false if there are
  // none or the session is lost. After `deadline` the release goes on with nobody waiting.
  void release(std::span<const TableEntry> entries, Instant deadline, Done<bool> done);
  // The same with nobody waiting. They leave at `send`, or ahead of the next request unless the worker has
  // lately renewed.
  void hold(std::span<const TableEntry> entries);
  // Lets all leave. The answer comes when they are free, as for `release`. REQUIRES: there are some.
  void flush(Instant deadline, Done<bool> done);
  bool has(absl::FunctionRef<bool(const TableEntry&)> wanted) const;                  // held or leaving
  void for_each(absl::FunctionRef<void(const TableEntry&)> visit) const;              // likewise
  void for_each_to_be_freed(absl::FunctionRef<void(const TableEntry&)> visit) const;  // spare or leaving
  // Lets the oldest spare blocks leave, and returns how many.
  BlockCount send(BlockCount most = UINT64_MAX);
  // For a timer. On a tight device, blocks that were not held yet at its last ring stay until the next.
  void send_aged();

  // How many of that claim's blocks `take` can give.
  BlockCount renewable(BlockCount blocks, bool contiguous = false) const;
  Entries take(BlockCount blocks);
  // For a second, held blocks do not leave with other requests.
  void expect_renewal() { renewed_at_ = session_.runtime().now(); }
  // For a second, held blocks are only freed.
  void stop_renewing();
  bool may_renew() const { return session_.runtime().now() >= frees_until_; }
  // Until then, the worker's blocks in that place are freed as it lets go of them, and not renewed.
  void vacate(Block first, BlockCount blocks, Instant until);

  std::span<const TableEntry> held() const { return held_.all(); }
  // It begins with the blocks that are spare or coming.
  std::shared_ptr<Earmark> earmark(BlockCount most, Instant until);
  void forget_earmarks() { earmarks_.clear(); }
  BlockCount earmarked() const;
  BlockCount spare() const { return earmarks_.empty() ? held_.size() : beyond(held_.size(), earmarked()); }
  // Blocks that will be held once the accesses to them have ended.
  BlockCount coming() const { return coming_; }
  void count_coming(int64_t blocks) { coming_ += blocks; }
  BlockCount leaving() const { return leaving_.size(); }
  // Two equal readings show that the device ran every release ahead of the requests that were sent between
  // them. There is none while releases wait for the window.
  std::optional<uint32_t> step() const {
    return leaving_.size() > in_flight_ ? std::nullopt : std::optional(restarts_);
  }

 private:
  struct WaitingCall {
    WaitingCall(uint64_t last, Done<bool> done) : end(last), call(std::move(done)) {}
    const uint64_t end;  // it is answered when `resolved_` reaches this
    OpenCall<bool> call;
  };

  static constexpr BlockCount kLargestWindow = 2 * kMaxClaimBlocks;

  void send_and_answer(Instant deadline, Done<bool> done);
  void let_leave(BlockCount blocks);
  bool let_held_ride();
  void fill_window();
  void settle(uint32_t blocks, const ReplyView& reply);
  void resolve(BlockCount blocks, Status status);

  DeviceSession& session_;
  Search& search_;
  EntryQueue held_;
  EntryQueue leaving_;
  BlockCount young_ = 0;  // held since send_aged
  BlockCount coming_ = 0;
  std::vector<std::weak_ptr<Earmark>> earmarks_;
  BlockCount in_flight_ = 0;  // the oldest of those that are leaving
  BlockCount window_ = kLargestWindow;
  uint64_t resolved_ = 0;  // blocks, ever
  uint32_t restarts_ = 0;  // replies to batches from before the latest restart are ignored
  std::deque<WaitingCall, Recycling<WaitingCall>> calls_;
  Instant renewed_at_ = Instant::min();
  Instant frees_until_ = Instant::min();
};

}  // namespace tenure::worker
