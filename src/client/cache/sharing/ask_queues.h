// Keeps one member's flood of asks from standing ahead of the others' in a keeper's connections.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/cache/sharing/notes.h"

namespace tenure::cache {

class AskQueues {
 public:
  static constexpr size_t kMostUnderWay = 64;   // of each member's
  static constexpr size_t kMostWaiting = 2048;  // likewise. Its processes together never have more open
  static constexpr Duration kLongestTurn =
      20ms;  // or a silent device would hold up the answers through others

  struct Waiting {
    size_t via = 0;
    Delivery label;
    Bytes note;
  };
  // An answer is under way for as long as a copy of its turn lasts.
  using Turn = std::shared_ptr<const void>;

  // It drops the member's oldest if too many wait, since that one's asker is the likeliest to have given up.
  void add(size_t via, const Delivery& label, ByteView note) {
    if (note.size() > sizeof(Ask) + kMostAsked * sizeof(AskedKey)) return;
    std::deque<Waiting>& queue = waiting_[label.from.head];
    if (queue.size() == kMostWaiting) queue.pop_front();
    queue.push_back({via, label, copy_of(note)});
  }

  // Calls `answer(ask, turn)` for each whose turn has come.
  template <typename Answer>
  void serve(Instant now, Answer answer) {
    for (auto next = waiting_.begin(); next != waiting_.end();) {
      auto& [member, queue] = *next;
      std::deque<Begun>& begun = under_way_[member];
      while (!begun.empty() && (begun.front().turn.expired() || now >= begun.front().at + kLongestTurn))
        begun.pop_front();
      for (; !queue.empty() && begun.size() < kMostUnderWay; queue.pop_front()) {
        const Turn turn = std::make_shared<Head>(member);
        begun.push_back({turn, now});
        answer(queue.front(), turn);
      }
      next = queue.empty() ? waiting_.erase(next) : std::next(next);
    }
  }
  bool empty() const { return waiting_.empty(); }

 private:
  struct Begun {
    Turn::weak_type turn;
    Instant at;
  };

  std::map<Head, std::deque<Waiting>> waiting_;
  std::map<Head, std::deque<Begun>> under_way_;
};

}  // namespace tenure::cache
