#include "daemons/agent/pacemaker.h"

#include <pthread.h>

#include "core/protocol/layout.h"
#include "core/protocol/rest.h"
#include "core/protocol/service.h"

namespace tenure::agent {
namespace {

// How late a pulse may be. The loop gets as long again to catch up, since the whole process may have stalled.
constexpr Duration kLeeway = 50ms;
constexpr Duration kWorthTelling = 5s;
constexpr std::string_view kStuck =
    "its agent is stuck, so no worker can join and none that dies is cleaned up; check its disks, or restart "
    "it";

}  // namespace

void Pacemaker::pulse(std::vector<Foothold> footholds) {
  const MutexLock lock(mutex_);
  pulsed_at_ = loop_.now();
  footholds_ = std::move(footholds);
}

void Pacemaker::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "pacemaker");
  const std::stop_callback wake(stop, [this] { loop_.wake(); });
  std::vector<Task<>> beats;
  while (!stop.stop_requested()) {
    Instant due;
    {
      const MutexLock lock(mutex_);
      due = pulsed_at_ + kBeatInterval + kLeeway;
      if (loop_.now() < due) {
        beats.clear();
      } else {
        due = loop_.now() + kLeeway / 2;
        while (beats.size() < footholds_.size())
          beats.push_back(beat(footholds_[beats.size()]).in_background());
      }
    }
    loop_.turn(due);
  }
}

// The beat is a random number, so that it repeats none of the agent's own.
Task<> Pacemaker::beat(Foothold foothold) {
  const Instant began = loop_.now();
  // A short stall must not cost a handshake with every device.
  co_await sleep(loop_, foothold.rest > 0s ? kBeatInterval : kLeeway);
  Channel beats(loop_, foothold.site.tcp(), foothold.credential);
  Channel notices(loop_, foothold.site.tcp(), foothold.credential.for_purpose(Purpose::kService));
  const ServiceRequest notice{.call = ServiceCall::kNotice};
  const Address address =
      Layout(foothold.site.blocks).heads.at(raw(beats.identity().head)) + offsetof(HeadRecord, beat);
  for (;;) {
    const uint64_t beat = beat_value(loop_.random(), foothold.rest);
    const Reply reply = co_await beats.store(address, bytes_of(beat));
    if (reply.status == Status::kBroken) continue;  // the channel paces its dialling
    if (!reply.ok()) co_return;
    if (loop_.now() - began > kWorthTelling)
      std::ignore = notices.call(kServiceOp, bytes_of(notice), bytes_of_all(kStuck));
    co_await sleep(loop_, std::max(kBeatInterval, foothold.rest));
  }
}

}  // namespace tenure::agent
