#include "client/worker/back/want.h"

#include "control/pool/policy.h"

namespace tenure::worker {
namespace {

constexpr Duration kQuotaLook = 20ms;
constexpr Duration kQuotaPatience = 1s;
constexpr BlockCount kSmallDivisor = 16;  // of the quota
constexpr Duration kManagerMissed = 2s;   // managers date the board twice a second

void store(
    DeviceSession& session, Address address, uint64_t value,
    Channel::Handler handler = [](const ReplyView&) {}) {
  session.claims().send(Op::kStore, bytes_of(Range{address, sizeof value}), bytes_of(value),
                        std::move(handler));
}

// What one device shows of a head's quota.
struct QuotaReading {
  ControlHeader header;
  HeadRecord head;
  PolicyRecord policy;
};

Future<Reply> read_quota(DeviceSession& session) {
  const Layout& layout = session.layout();
  const uint64_t head = raw(session.identity().head);
  const std::array<Range, 3> ranges{{{layout.header.start, sizeof(ControlHeader)},
                                     {layout.heads.at(head), sizeof(HeadRecord)},
                                     {layout.policy.at(head), sizeof(PolicyRecord)}}};
  return session.claims().load(ranges);
}

}  // namespace

Task<WantSignal::Prospect> WantSignal::look_at_quota(const std::vector<DeviceSession*>& ports,
                                                     BlockCount blocks) {
  looked_ = ports.front()->runtime().now();
  std::vector<Future<Reply>> readings;
  readings.reserve(ports.size());
  for (DeviceSession* session : ports) readings.push_back(read_quota(*session));
  control::Policy policy;
  BlockCount held = 0;
  bool movable = false;
  for (Future<Reply>& future : readings) {
    const Reply reply = co_await future;
    if (!reply.ok()) co_return Prospect::kNone;
    const auto reading = read_as<QuotaReading>(reply.payload);
    const control::ManagersBoard board = control::ManagersBoard::of(reading.header);
    policy.merge(
        {.heads = {{Head{}, {.quota = reading.policy.quota}}}, .default_quota = board.default_quota});
    const BlockCount here = reading.head.owned + reading.head.offered;
    held += here;
    if (reading.header.free < blocks) continue;
    if (here + blocks <= reading.policy.share.limit()) co_return Prospect::kNow;
    movable |= reply.now - board.tended < kManagerMissed;
  }
  quota_ = policy.limit(Head{}).value_or(0);
  co_return movable&& held + blocks <= quota_ ? Prospect::kAfterAMove : Prospect::kNone;
}

void WantSignal::introduce(DeviceSession& session) const {
  if (flags_ == 0) return;
  const Address want = want_at(session.layout(), session.identity().head, session.identity().slot);
  store(session, want, DatedCount({}, 0, flags_).bits(), [this, &session](const ReplyView& reply) {
    if (reply.status != Status::kOk && session.should_retry(reply.status, reply.cause)) introduce(session);
  });
}

// A larger claim, or one with another flag, does not wait for the interval. It stays in the want
// until the interval is over, so that the managers see it among a flood of others.
void WantSignal::post(DeviceSession& session, BlockCount blocks, unsigned flags) {
  const Instant now = session.runtime().now();
  if (now >= posted_ + kInterval) {
    blocks_ = 0;
    posted_flags_ = 0;
  }
  if (blocks <= blocks_ && (flags & ~posted_flags_) == 0) return;
  posted_ = now;
  blocks_ = std::max(blocks_, blocks);
  posted_flags_ |= flags;

  const Identity& self = session.identity();
  const DeviceTime time = session.claims().device_time();
  const DatedCount want(time, blocks_, flags_ | posted_flags_);
  store(session, want_at(session.layout(), self.head, self.slot), want.bits());
  store(session, session.layout().heads.at(raw(self.head)) + offsetof(HeadRecord, wanted_at),
        time.time_since_epoch().count());
}

Task<bool> WantSignal::await_quota(std::vector<DeviceSession*> ports, BlockCount blocks) {
  Runtime& runtime = ports.front()->runtime();
  const Instant end = runtime.now() + kQuotaPatience;
  const bool routine = runtime.now() < refused_ + kQuotaPatience && blocks < quota_ / kSmallDivisor;
  for (bool look = !routine || runtime.now() >= looked_ + kQuotaPatience; look;) {
    const Prospect prospect = co_await look_at_quota(ports, blocks);
    if (prospect == Prospect::kNow) co_return true;
    if (prospect == Prospect::kAfterAMove) post(*ports.front(), blocks, DatedCount::kForQuota);
    look = prospect == Prospect::kAfterAMove && !routine && runtime.now() < end;
    if (look) co_await sleep(runtime, kQuotaLook);
  }
  refused_ = runtime.now();
  co_return false;
}

}  // namespace tenure::worker
