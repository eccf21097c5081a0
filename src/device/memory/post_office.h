// Passes letters between members: see core/protocol/letters.h. It forgets them when the server ends.
//
// What always holds:
//  1. Each piece is a load by the sender, which the gate and the guard judge as it is read.
//  2. The receiver is live at that moment too, and the load's record names it.
//  3. A pass serves only the worker that got it, and only for the ranges that its sender enclosed.
//  4. Once a sender has been told that a letter has ended, no more of it is read.
#pragma once

#include "core/base/mutex.h"
#include "device/memory/cache_area.h"
#include "device/memory/gate.h"
#include "device/memory/latency.h"
#include "device/memory/letter_box.h"
#include "device/memory/members.h"
#include "device/memory/table.h"

namespace tenure::device {

class PostOffice {
 public:
  static constexpr size_t kMostWaiting = 4096;       // of one host's letters, for one box
  static constexpr size_t kMostBytesEach = 8 << 20;  // in the notes and ranges of one host's waiting letters
  // It may take twice that for hosts that have less than this waiting, or a slow one would use it all up.
  static constexpr size_t kModestBytes = kMostBytesEach / 8;
  static constexpr Duration kStalledAfter = 50ms;  // in which a receiver has taken nothing

  PostOffice(Lanes& lanes, Staging& staging, const Gate& gate, const Members& members, Table& table,
             Latency& latency, CacheArea& cache_area)
      : lanes_(lanes),
        staging_(staging),
        gate_(gate),
        members_(members),
        table_(table),
        latency_(latency),
        cache_area_(cache_area) {}

  // REQUIRES: a well-formed kListen, kLetter or kRecall.
  GateVerdict run(const Call& call, const Session& session, Op op, ByteView payload);
  // Runs `load` for that call and range, or if the range has a pass, for its letter's sender and word. That
  // gives kMismatch once the letter has ended. REQUIRES: inside the call's section.
  using Load = absl::FunctionRef<Status(const Call&, const Range&)>;
  Status read(const Call& call, const Range& range, Load load) {
    return is_pass(range.expect) && call.standing == Status::kOk ? collect(call, range, load)
                                                                 : load(call, range);
  }
  // Ends the letters that have lapsed. One thread calls it.
  void tend(DeviceTime now);

 private:
  friend class LetterBox;
  using Waiting = LetterBox::Waiting;
  using Held = LetterBox::Held;

  void open(LetterBox& box);
  void close(LetterBox& box);
  DeviceTime deliver(LetterBox& box, Lane lane, ReplyBuffer& reply, DeviceTime now);

  GateVerdict judge(const Session& session) const;
  Status listen(const Session& session, BoxNumber number);
  Status post(const Session& session, ByteView payload, DeviceTime now, log::Record& record)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void recall(const Session& session, uint64_t number) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Delivers the box's next news, unless that is a short letter with ranges. Then it returns the letter.
  Held tell(LetterBox& box, ReplyBuffer& reply, DeviceTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status collect(const Call& receiver, const Range& range, Load load);
  Held letter_of(const Call& receiver, Word pass);  // which counts it as a reader
  Call senders_call(const Call& receiver, const Waiting& letter) const;
  void end_reading(Waiting& letter, bool ends);

  LetterBox* box_of(const Session& session) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void end_stalled_letters_of(Head sender, DeviceTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void stop_listening(LetterBox& box) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // All of them, or those of one sender.
  void end_letters(LetterBox& box, std::optional<Head> sender = {}) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void refund(LetterBox& box, const Waiting& letter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static void note_loss(LetterBox& box, uint64_t ticket, BoxAddress sender);
  static void cut(Waiting& letter);
  static void note_news(LetterBox& box);

  Lanes& lanes_;
  Staging& staging_;
  const Gate& gate_;
  const Members& members_;
  Table& table_;
  Latency& latency_;
  CacheArea& cache_area_;
  DeviceTime tended_at_{};

  Mutex mutex_;  // never held while a block is read
  uint64_t last_pass_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, LetterBox*> by_session_ ABSL_GUARDED_BY(mutex_);
  std::map<BoxAddress, LetterBox*> listening_ ABSL_GUARDED_BY(mutex_);
  std::array<size_t, kMaxHeads> bytes_from_ ABSL_GUARDED_BY(mutex_){};
  std::map<std::pair<Head, Head>, size_t> bytes_between_ ABSL_GUARDED_BY(mutex_);
  std::array<DeviceTime, kMaxHeads> searched_at_ ABSL_GUARDED_BY(mutex_){};  // for each one's stalled letters
};

}  // namespace tenure::device
