// Passes letters between members: see core/protocol/letters.h. It forgets them when the server ends.
//
// What always holds:
//  1. Each piece is a load by the sender, which the gate and the guard judge as it is read.
//  2. The receiver is live at that moment too, and the load's record names it.
//  3. Once a sender has been told that a letter has ended, no more of it is read.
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
  // Ends the letters that have lapsed. One thread calls it.
  void tend(DeviceTime now);

 private:
  friend class LetterBox;
  using Waiting = LetterBox::Waiting;
  using Place = std::list<Waiting>::iterator;

  void open(LetterBox& box);
  void close(LetterBox& box);
  DeviceTime deliver(LetterBox& box, Lane lane, ReplyBuffer& reply, DeviceTime now);

  GateVerdict judge(const Session& session) const;
  Status listen(const Session& session, BoxNumber number);
  Status post(const Session& session, ByteView payload, DeviceTime now, log::Record& record)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void recall(const Session& session, uint64_t number) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Delivers the box's next news, unless that is a piece of a letter. Then it returns the letter.
  Waiting* tell(LetterBox& box, ReplyBuffer& reply, DeviceTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // When the piece is due. Nothing if it was rejected.
  std::optional<DeviceTime> send_piece(const Call& receiver, Waiting& letter, ReplyBuffer& reply);

  LetterBox* box_of(const Session& session) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void end_stalled_letters_of(Head sender, DeviceTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_cost(const LetterBox& box, Waiting& letter, size_t cost) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void stop_listening(LetterBox& box) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void end_waiting(LetterBox& box) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void remove(LetterBox& box, Place letter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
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
  std::map<uint64_t, LetterBox*> by_session_ ABSL_GUARDED_BY(mutex_);
  std::map<BoxAddress, LetterBox*> listening_ ABSL_GUARDED_BY(mutex_);
  std::array<size_t, kMaxHeads> bytes_from_ ABSL_GUARDED_BY(mutex_){};
  std::map<std::pair<Head, Head>, size_t> bytes_between_ ABSL_GUARDED_BY(mutex_);
  std::array<DeviceTime, kMaxHeads> searched_at_ ABSL_GUARDED_BY(mutex_){};  // for each one's stalled letters
};

}  // namespace tenure::device
