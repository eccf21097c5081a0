#include "client/cache/sharing/switchboard.h"

#include <absl/cleanup/cleanup.h>

namespace tenure::cache {
namespace {

constexpr Duration kShunFor = 1s;
constexpr Duration kIdleFor = 30s;

}  // namespace

std::optional<size_t> Switchboard::take_seat(const Interrupted& interrupted) {
  std::list<std::optional<size_t>>::iterator place;
  {
    const MutexLock lock(mutex_);
    // A shunned holder's answer may be waiting there.
    for (const auto& [holder, shunned] : shunned_) {
      if (Instant::clock::now() < shunned.until && !std::exchange(seats_[shunned.seat].taken, true))
        return shunned.seat;
    }
    for (size_t seat = 0; seat < seats_.size(); ++seat) {
      if (!std::exchange(seats_[seat].taken, true)) return seat;
    }
    place = queue_.emplace(queue_.end());
  }
  for (bool gives_up = false;; gives_up = interrupted()) {
    const MutexLock lock(mutex_);
    const Instant end = Instant::clock::now() + kInterruptCheck;
    while (!gives_up && !*place && Instant::clock::now() < end) mutex_.wait(changed_, end);
    if (const std::optional<size_t> seat = *place; seat || gives_up) {
      queue_.erase(place);
      return seat;
    }
  }
}

void Switchboard::leave_seat(size_t seat) {
  const MutexLock lock(mutex_);
  seats_[seat].left_at = Instant::clock::now();
  const auto next = std::ranges::find(queue_, std::optional<size_t>());
  seats_[seat].taken = next != queue_.end();
  if (next == queue_.end()) return;
  *next = seat;
  changed_.notify_all();
}

Switchboard::Borrowed Switchboard::borrow(Worker& worker, const Interrupted& interrupted) {
  const std::optional<size_t> taken = take_seat(interrupted);
  if (!taken) return nullptr;
  const size_t seat = *taken;
  absl::Cleanup undo = [&] { leave_seat(seat); };
  const MutexLock lock(mutex_);
  std::unique_ptr<Lines>& lines = seats_[seat].lines;
  if (!lines) lines = std::make_unique<Lines>(worker, seat, std::bind_front(&Switchboard::pardon, this));
  std::move(undo).Cancel();
  return {lines.get(), {this, seat}};
}

void Switchboard::GiveBack::operator()(Lines* lines) const {
  if (!board->process_.is_this()) return;  // a callback has forked
  lines->return_passes();
  board->leave_seat(seat);
}

void Switchboard::close_idle() {
  const MutexLock lock(mutex_);
  for (Seat& seat : std::span(seats_).subspan(1)) {
    if (seat.lines && !seat.taken && Instant::clock::now() > seat.left_at + kIdleFor) seat.lines.reset();
  }
}

void Switchboard::shun(Head holder, const Lines& asker) {
  const MutexLock lock(mutex_);
  for (size_t seat = 0; seat < seats_.size(); ++seat) {
    if (seats_[seat].lines.get() == &asker) shunned_[holder] = {Instant::clock::now() + kShunFor, seat};
  }
}

void Switchboard::pardon(Head holder) {
  const MutexLock lock(mutex_);
  shunned_.erase(holder);
}

bool Switchboard::shuns(Head holder) {
  const MutexLock lock(mutex_);
  const auto found = shunned_.find(holder);
  return found != shunned_.end() && Instant::clock::now() < found->second.until;
}

}  // namespace tenure::cache
