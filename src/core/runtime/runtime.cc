#include "core/runtime/runtime.h"

#include "core/runtime/loan.h"

namespace tenure {

void Link::lend(Op op, ByteView first, Loan loan) {
  Bytes payload = copy_of(first);
  for (const ByteView part : loan.body) append(payload, part);
  if (!loan.body.empty() && loan.on_moved) loan.on_moved();
  send(op, first, ByteView(payload).subspan(first.size()));
}

class Runtime::CallbackAlarm final : public Alarm, public Recycled {
 public:
  explicit CallbackAlarm(Callback callback) : callback_(std::move(callback)) {}

 private:
  // The callback may destroy its own timer.
  void ring() override { std::exchange(callback_, nullptr)(); }
  Callback callback_;
};

void Runtime::Alarm::set(Runtime& runtime, Instant when) {
  unset();
  runtime_ = &runtime;
  runtime.queue_.emplace_back();
  runtime.place({when, ++runtime.alarms_set_, this}, runtime.queue_.size() - 1);
}

Runtime::Timer Runtime::at(Instant when, Callback callback) {
  Timer timer;
  timer.alarm_ = std::make_unique<CallbackAlarm>(std::move(callback));
  timer.alarm_->set(*this, when);
  return timer;
}

void Runtime::remove(Alarm& alarm) {
  alarm.runtime_ = nullptr;
  const Queued last = queue_.back();
  queue_.pop_back();
  if (last.alarm != &alarm) place(last, alarm.index_);
}

// Moves the gap up or down the heap until `entry` belongs in it.
void Runtime::place(Queued entry, size_t gap) {
  const auto fill = [this, &gap](const Queued& with) {
    queue_[gap] = with;
    with.alarm->index_ = gap;
  };
  for (; gap > 0 && entry.before(queue_[(gap - 1) / 2]); gap = (gap - 1) / 2) fill(queue_[(gap - 1) / 2]);
  for (size_t child = 2 * gap + 1; child < queue_.size(); gap = child, child = 2 * gap + 1) {
    if (child + 1 < queue_.size() && queue_[child + 1].before(queue_[child])) ++child;
    if (entry.before(queue_[child])) break;
    fill(queue_[child]);
  }
  fill(entry);
}

std::optional<Instant> Runtime::next_timer() const {
  if (queue_.empty()) return std::nullopt;
  return queue_.front().when == kBeforeWaiting ? now() : queue_.front().when;
}

void Runtime::run_timers_due_by(Instant due) {
  while (!queue_.empty() && queue_.front().when <= due) {
    Alarm& alarm = *queue_.front().alarm;
    remove(alarm);
    alarm.ring();
  }
}

}  // namespace tenure
