// What a process's shared caches have in common: lines to lend to their calls, and the holders that they
// shun.
#pragma once

#include <list>
#include <map>

#include "client/cache/sharing/hint_moves.h"
#include "core/base/owning_process.h"

namespace tenure::cache {

class Switchboard {
 public:
  struct GiveBack {
    Switchboard* board;
    size_t seat;
    void operator()(Lines* lines) const;
  };
  using Borrowed = std::unique_ptr<Lines, GiveBack>;

  // Waits its turn while other calls have them all. Null if it is interrupted. Throws std::system_error.
  Borrowed borrow(Worker& worker, const Interrupted& interrupted);
  // Closes the lines that only a past burst of calls needed.
  void close_idle();

  // For a second, or until a letter of its shows that it was only a device that stalled.
  void shun(Head holder, const Lines& asker);
  bool shuns(Head holder);

  HintMoves& hint_moves() { return hint_moves_; }

 private:
  struct Seat {
    std::unique_ptr<Lines> lines;
    bool taken = false;
    Instant left_at{};
  };

  struct Shunned {
    Instant until{};
    size_t seat = 0;
  };

  const OwningProcess process_;
  HintMoves hint_moves_;
  Mutex mutex_;
  std::condition_variable changed_;
  std::array<Seat, kBoxesPerSlot> seats_ ABSL_GUARDED_BY(mutex_);
  // The callers that wait, the earliest first, each with the seat that it has been handed.
  std::list<std::optional<size_t>> queue_ ABSL_GUARDED_BY(mutex_);
  std::map<Head, Shunned> shunned_ ABSL_GUARDED_BY(mutex_);

  std::optional<size_t> take_seat(const Interrupted& interrupted);
  void leave_seat(size_t seat);
  void pardon(Head holder);
};

}  // namespace tenure::cache
