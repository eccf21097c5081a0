#include "client/worker/back/reporter.h"

#include "client/worker/chores.h"
#include "core/protocol/stored_figures.h"

namespace tenure::worker {
namespace {

using enum WorkerRecord::Flag;
using control::ManagersBoard;

constexpr Duration kAmpleLookInterval = 1s;
constexpr Duration kShortestLookInterval = 20ms;
constexpr Duration kPause = 250ms;  // a timer that is later than this shows one

// Nobody is waiting to hear from the worker, and it is waiting for nothing.
bool is_settled(const Figures& figures, const WorkerRecord& record) {
  return figures.leave == 0 && figures.cause == Figures::Cause::kHosts && record.claim + record.offer == 0 &&
         record.want <= record.held / 8;
}

}  // namespace

void Reporter::close() {
  closed_ = true;
  next_look_ = {};
}

void Reporter::look_soon() {
  if (closed_) return;
  plan_look(std::max(runtime_.now(), looked_at_ + kShortestLookInterval));
}

// A worker that wakes from a pause may be fenced. If it is idle, its program's next call goes first, so that
// the log shows what that tried.
void Reporter::plan_look(Instant due) {
  look_is_put_off_ = false;
  next_look_ = runtime_.at(due, [this, due] {
    if (runtime_.now() < due + kPause || demand_.kind() != 0 || demand_.is_pressing()) return look();
    next_look_ = runtime_.after(kPause, [this] { look(); });
  });
}

// The record goes to the head's home, and also to the next device while that one fails.
void Reporter::look_at_home(const std::optional<WorkerRecord>& record) {
  loaded_at_ = runtime_.now();
  for (size_t step = 0; step < router_.devices(); ++step) {
    const size_t device = (home_of(router_.grant().head, router_.devices()) + step) % router_.devices();
    if (!router_.is_live(device)) continue;
    if (!looks_[device].running()) looks_[device] = look_on(device, record).in_background();
    if (!failed_[device] && router_.answers(device)) break;
  }
}

void Reporter::look() {
  if (share_.latest() && !share_.figures()) {
    share_.forget();
    changed_();
  }
  std::optional<WorkerRecord> record = next_record();
  // A record that was stored only once a second would be believed when it had long been wrong.
  if (!share_.latest() && !demand_.is_pressing()) record.reset();
  look_at_home(record);
  if (!record) return plan_look(next_chore(router_, kAmpleLookInterval));
  const bool settled = share_.figures() && share_.excess() == 0 && is_settled(*share_.latest(), *record);
  const Instant due = runtime_.now() + kLookInterval;
  plan_look(settled ? std::max(due, next_chore(router_, kChorePeriod)) : due);
  look_is_put_off_ = settled;
}

void Reporter::unsettle() {
  if (look_is_put_off_ && !closed_) plan_look(std::max(runtime_.now(), looked_at_ + kLookInterval));
}

Task<> Reporter::look_on(size_t device, std::optional<WorkerRecord> record) {
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(device);
  DeviceSession& session = tenancy->session;
  const Identity& self = session.identity();
  const Instant sent = runtime_.now();
  constexpr size_t kOwn = offsetof(WorkerRecord, held);
  const Address own = session.layout().records.at(Layout::slot_index(self.head, self.slot)) + kOwn;
  if (record) std::ignore = session.claims().store(own, bytes_of(*record).subspan(kOwn));
  const std::array<Range, 2> ranges{
      {figures_range(session.layout(), self.head, router_.devices()),
       {ManagersBoard::at(session.layout(), offsetof(ManagersBoard, tended)), sizeof(DeviceTime)}}};
  const bool misses_figures = !share_.figures() && share_.had_figures_lately();
  const Reply reply = co_await session.claims().load(std::span(ranges).first(misses_figures ? 2 : 1));
  session.should_retry(reply.status, reply.cause);
  failed_[device] = !reply.ok();
  if (session.lost()) changed_();
  if (!reply.ok() || closed_) co_return;
  if (misses_figures) {
    const auto tended = read_as<DeviceTime>(ByteView(reply.payload).last(sizeof(DeviceTime)));
    share_.note_manager(sent - (reply.now - tended));
  }

  // A manager that was paused may have stored older figures over newer ones.
  const Figures fresh = decode_figures(ByteView(reply.payload).first(ranges[0].length));
  if (reply.now - fresh.polled > kFiguresLast - kChorePeriod - kLookInterval)
    unsettle();                                          // or they would lapse
  if (raw(fresh.place) >= router_.devices()) co_return;  // it has yet to hear of that device
  if (reply.now - fresh.polled >= kFiguresLast || leaves_out_a_device(fresh)) co_return;
  const Instant until = sent + kFiguresLast - (reply.now - fresh.polled);
  if (share_.latest() && (until <= share_.until() || fresh.polled == share_.latest()->polled)) co_return;
  debt_.review();
  const bool was_ample = !share_.latest();
  share_.follow(fresh, until);
  debt_.review();
  demand_.review_place(fresh, share_.has_placed_claim());
  if (share_.excess() > 0 || fresh.leave > 0) unsettle();
  if (was_ample) look_soon();
  changed_();
}

// One that grants claims. That manager cannot reach it, or has not heard of it, so its shares are too small.
bool Reporter::leaves_out_a_device(const Figures& figures) {
  const DeviceSet left_out = router_.prompt() & ~DeviceSet(figures.counted);
  survey_.refresh(left_out, runtime_.now() - kFiguresLast);
  return (left_out & ~survey_.draining()).any();
}

void Reporter::glance() {
  if (runtime_.now() >= loaded_at_ + kShortestLookInterval) look_at_home(std::nullopt);
}

WorkerRecord Reporter::next_record() {
  looked_at_ = runtime_.now();
  WorkerRecord record =
      demand_.next_record(share_.held_on(share_.latest() ? share_.latest()->counted : ~DeviceSet()),
                          demand_.is(kEvicts) ? std::optional(share_.allowance(1)) : std::nullopt, is_far_());
  record.flags |= demand_.kind();
  if (record.has(kEvicts | kListens)) record.flags &= ~kFirm;
  if (debt_.report_default()) record.flags |= kFirm;
  return record;
}

}  // namespace tenure::worker
