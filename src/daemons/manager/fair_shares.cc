#include "daemons/manager/fair_shares.h"

#include "control/offers/request.h"
#include "control/pool/within.h"

namespace tenure::manager {
namespace {

constexpr Duration kRoundInterval = 50ms;
constexpr Duration kDevicePatience = 250ms;  // a device that takes longer is left out of the round
constexpr Duration kTurnLasts = 400ms;
constexpr Duration kQuotaStays = 5s;  // on the device that it was moved to, after the last want

}  // namespace

FairShares::FairShares(Runtime& runtime, control::Replicas& replicas, const control::Policy& policy,
                       Polls polls, Signal& policy_due)
    : runtime_(runtime),
      replicas_(replicas),
      policy_(policy),
      polls_(std::move(polls)),
      policy_due_(policy_due),
      task_(run().in_background()) {}

control::QuotaWants FairShares::quota_wants() const {
  control::QuotaWants wants;
  for (const auto& [head, want] : quota_wants_) {
    if (runtime_.now() < want.seen + kQuotaStays) wants.emplace(head, want.blocks);
  }
  return wants;
}

Task<> FairShares::run() {
  for (;;) {
    co_await sleep(runtime_, kRoundInterval);
    if (!is_needed()) continue;
    co_await play_round();
    co_await sleep(runtime_, kRoundInterval);
  }
}

// It goes by the polls that look for silence, and so costs no request.
bool FairShares::is_needed() const {
  std::map<Head, BlockCount> held;
  for (const control::Heads& poll : polls_()) {
    for (Head head{}; raw(head) < poll.records.size(); head = head + 1) {
      const HeadRecord& record = poll.records[raw(head)];
      if (control::wants_more(record, poll.now)) return true;
      const std::optional<BlockCount> quota = policy_.limit(head);
      if (!quota) continue;
      held[head] += record.owned;
      if (held[head] > *quota) return true;
    }
  }
  return keeping_;
}

Task<> FairShares::play_round() {
  keeping_ = false;
  std::vector<Task<std::optional<Reading>>> reads;
  bool reads_caches = false;  // one device that answers is enough to learn which workers are caches
  for (size_t device = 0; device < replicas_.ports().size(); ++device) {
    const bool answers =
        !replicas_.sites()[device].removed && !replicas_.ports()[device].reader.seems_down(kDevicePatience);
    reads.push_back(control::within(runtime_, kDevicePatience, read(device, answers && !reads_caches)));
    reads_caches |= answers;
  }
  std::vector<Reading> readings;
  for (auto& task : reads) {
    std::optional<Reading> reading = co_await task;
    readings.push_back(std::move(reading).value_or(Reading()));
  }
  const auto first =
      std::ranges::find_if(readings, [](const Reading& reading) { return reading.heads.ok(); });
  if (first == readings.end()) co_return;
  note_quota_wants(readings);
  Task<std::optional<bool>> taking =
      control::within(runtime_, kDevicePatience, take_turn(first - readings.begin(), first->heads));
  const std::optional<bool> our_turn = co_await taking;
  if (our_turn != true) co_return;

  const std::vector<DevicePlan> plans = planner_.plan(usage_in(readings), runtime_.now());
  std::vector<Task<std::optional<bool>>> writes;
  for (size_t device = 0; device < plans.size(); ++device) {
    if (!readings[device].heads.ok()) continue;
    keeping_ |= plans[device].kept > 0 || !plans[device].asks.empty();
    writes.push_back(
        control::within(runtime_, kDevicePatience, carry_out(device, readings[device], plans[device])));
  }
  for (auto& task : writes) co_await task;
}

Task<FairShares::Reading> FairShares::read(size_t device, bool every_record) {
  control::ManagerPort& port = replicas_.ports()[device];
  Reading reading;
  if (port.reader.seems_down(kDevicePatience)) co_return reading;
  reading.heads = co_await control::read_heads(port.reader, port.layout);
  const std::vector<HeadRecord>& heads = reading.heads.records;
  if (heads.empty()) co_return reading;

  std::vector<Range> ranges(1, Range{port.layout.slots.start, heads.size() * kMaxSlots * sizeof(SlotRecord)});
  for (Head head{}; raw(head) < heads.size(); head = head + 1) {
    if (!every_record && !control::wants_more(heads[raw(head)], reading.heads.now)) continue;
    ranges.push_back({fair_record_at(port.layout, head), sizeof(FairRecord)});
    reading.records[head] = {};
  }
  const Reply reply = co_await port.reader.load(ranges);
  if (!reply.ok()) co_return Reading();
  reading.heads.now = reply.now;
  reading.slots = read_all<SlotRecord>(ByteView(reply.payload).first(ranges[0].length));
  size_t index = 0;
  for (auto& [head, record] : reading.records) {
    record = read_as<FairRecord>(ByteView(reply.payload).subspan(ranges[0].length), index++);
  }
  co_return reading;
}

// Every manager notes these, even if another is working out the shares. Otherwise each would undo the other's
// moves of a quota.
void FairShares::note_quota_wants(const std::vector<Reading>& readings) {
  std::map<Head, QuotaWant> largest;
  for (const Reading& reading : readings) {
    for (const auto& [head, record] : reading.records) {
      for (const DatedCount want : record.wants) {
        const BlockCount blocks = want.has(DatedCount::kForQuota) ? want.blocks_at(reading.heads.now) : 0;
        if (blocks > largest[head].blocks) largest[head] = {want, blocks, runtime_.now()};
      }
    }
  }
  for (const auto& [head, want] : largest) {
    if (want.blocks > 0 && std::exchange(quota_wants_[head], want).want != want.want) policy_due_.notify();
  }
}

PoolUsage FairShares::usage_in(const std::vector<Reading>& readings) const {
  PoolUsage usage;
  std::map<Head, HostUsage> hosts;
  for (size_t device = 0; device < readings.size(); ++device) {
    const auto& [heads, slots, records] = readings[device];
    const bool grants = heads.ok() && !heads.header.is_draining();
    usage.devices.push_back(
        {grants ? replicas_.sites()[device].blocks : 0, grants ? heads.header.free + heads.stale() : 0});
    for (Head head{}; grants && raw(head) < heads.records.size(); head = head + 1) {
      if (!heads.records[raw(head)].tenancy.is_live()) continue;
      HostUsage& host = hosts[head];
      host.owned.resize(readings.size());
      const auto record = records.find(head);
      for (uint8_t slot = 0; slot < kMaxSlots; ++slot) {
        const SlotRecord& seat = slots[Layout::slot_index(head, Slot{slot})];
        host.owned[device][slot] = seat.owned;
        if (!seat.tenancy.is_live() || record == records.end()) continue;
        const DatedCount want = record->second.wants[slot];
        host.wants[slot] = std::max(host.wants[slot], want.blocks_at(heads.now));
        host.waits |= want.has(DatedCount::kWaits) && want.blocks_at(heads.now) > 0;
        if (want.has(DatedCount::kCache)) host.caches.set(slot);
      }
    }
  }
  for (auto& [head, host] : hosts) {
    host.head = head;
    host.weight = weights_.of(head);
    host.quota = policy_.limit(head);
    usage.hosts.push_back(std::move(host));
  }
  return usage;
}

// Two managers at once would be safe, but would ask for the same room twice. So each leaves the work to the
// one that last wrote the board's `sharing` word, for as long as that one keeps writing it.
Task<bool> FairShares::take_turn(size_t device, const control::Heads& heads) {
  const DatedCount seen(control::ManagersBoard::of(heads.header).sharing);
  if (seen != turn_ && seen.age(heads.now) < kTurnLasts) co_return false;
  control::ManagerPort& port = replicas_.ports()[device];
  turn_ = DatedCount(heads.now, runtime_.random() % kMaxClaimBlocks);
  const Reply reply = co_await port.reader.cas(
      control::ManagersBoard::at(port.layout, offsetof(control::ManagersBoard, sharing)), seen.bits(),
      turn_.bits());
  co_return won(reply);
}

Task<bool> FairShares::carry_out(size_t device, const Reading& reading, const DevicePlan& plan) {
  control::ManagerPort& port = replicas_.ports()[device];
  // A CAS that misses returns the present value, so a second batch corrects what another manager or a restart
  // left.
  for (int pass = 0; pass < 2 && plan.kept > 0; ++pass) {
    std::vector<Head> heads;
    std::vector<Cas> writes;
    for (const auto& [head, ceiling] : plan.ceilings) {
      uint64_t& known = ceilings_[{device, head}];
      if (raw(head) >= reading.heads.records.size() || (pass > 0 && known == ceiling + 1)) continue;
      heads.push_back(head);
      writes.push_back({ceiling_at(port.layout, head), std::exchange(known, ceiling + 1), ceiling + 1});
    }
    if (writes.empty()) break;
    const Reply reply = co_await port.reader.cas(writes);
    if (!reply.ok()) co_return false;
    for (const Miss& miss : read_all<Miss>(reply.payload))
      ceilings_[{device, heads.at(miss.index)}] = miss.seen;
  }
  const DatedCount kept(reading.heads.now, plan.kept);
  if (plan.kept + DatedCount(reading.heads.header.kept).blocks_at(reading.heads.now) > 0) {
    co_await port.reader.store(kept_room_at(port.layout), bytes_of(kept));
  }

  std::deque<offers::Request> requests;
  std::vector<Task<Status>> posts;
  for (const auto& [head, amounts] : plan.asks) {
    offers::Request& request = requests.emplace_back();
    request.incarnation = reading.heads.of(head).tenancy.number();
    request.wish = offers::Wish::kAmount;
    request.shortage = true;
    for (uint8_t slot = 0; slot < kMaxSlots; ++slot) {
      const BlockCount owned = reading.slots[Layout::slot_index(head, Slot{slot})].owned;
      request.keep[slot] = amounts[slot] == 0 ? UINT32_MAX : owned - amounts[slot];
    }
    posts.push_back(offers::post_request(port.reader, port.layout, head, request, RoomPlanner::kAskAgain));
  }
  for (Task<Status>& post : posts) co_await post;
  co_return true;
}

}  // namespace tenure::manager
