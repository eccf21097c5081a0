// One connection's place at the post office. The letters from it and to it end with it.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "core/protocol/letters.h"
#include "device/memory/device.h"

namespace tenure::device {

class LetterBox {
 public:
  // `wake` is called from any thread when has_news() becomes true. REQUIRES: the session has a post office.
  LetterBox(const Session& session, std::function<void()> wake);
  LetterBox(const LetterBox&) = delete;
  ~LetterBox();

  bool has_news() const { return has_news_; }
  // Commits at most one frame, of at most kShortLetterBytes and its headers. Otherwise as Device::execute.
  DeviceTime deliver(Lane lane, ReplyBuffer& reply, DeviceTime now);

 private:
  friend class PostOffice;

  // It holds addresses and no data, so it delays no fence.
  struct Waiting {
    Session sender;
    Delivery label;
    uint64_t number = 0;
    Bytes note;
    std::vector<Range> ranges;
    size_t cost = 0;                 // to its sender's allowance
    LetterBox* tells_end = nullptr;  // its sender's, until that has been told
    DeviceTime logged_at{};
    unsigned readers = 0;  // outside the lock
    bool cut = false;
  };
  using Held = std::shared_ptr<Waiting>;

  const Session session_;
  const std::function<void()> wake_;
  std::atomic<bool> has_news_ = false;

  // Under the post office's lock.
  std::optional<BoxNumber> number_;  // while it listens
  std::deque<Held> waiting_;
  std::map<uint64_t, Held> passes_;      // the long letters that have been delivered
  std::map<Head, size_t> waiting_from_;  // of both
  std::map<uint64_t, Waiting*> sent_;    // by number, those whose end it has yet to be told
  std::vector<uint64_t> ended_;
  std::map<uint64_t, BoxAddress> lost_;  // by ticket, the senders of letters with ranges that will never come
  DeviceTime moved_at_{};
};

}  // namespace tenure::device
