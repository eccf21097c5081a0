#include "control/extents/room_wait.h"

#include "control/pool/allotments.h"
#include "control/pool/within.h"
#include "core/protocol/stored_figures.h"

namespace tenure::extents {
namespace {

using control::AddWant;

// While room is ample, workers take a second to see the figures and to say what they could give back.
constexpr Duration kHopeLasts = 1500ms;
constexpr Duration kDevicePatience = 250ms;

Address want_at(const control::ManagerPort& port, Head head) {
  return port.layout.header.start + AddWant::offset_of(head);
}

}  // namespace

// True if the managers owe room to a claim that is as large.
Task<bool> RoomWait::tell(BlockCount blocks) {
  const control::PoolStatus status = co_await pool_.status();
  for (size_t step = 0; step < status.devices.size(); ++step) {
    const size_t index = (home_of(head_, status.devices.size()) + step) % status.devices.size();
    const control::Heads& heads = status.devices[index].heads;
    if (!heads.ok() || !heads.of(head_).tenancy.is_live()) continue;
    const auto device = static_cast<DeviceIndex>(index);
    control::ManagerPort& port = pool_.port(device);
    const AddWant want{heads.now + AddWant::kLackLasts, static_cast<uint32_t>(blocks), head_,
                       lacks_a_run_ ? AddWant::Lack::kRun : AddWant::Lack::kRoom};
    told_[device] = want.until;
    std::ignore = port.reader.store(want_at(port, head_), bytes_of(want));
    const Range range = figures_range(port.layout, head_, status.devices.size());
    const Reply reply = co_await port.reader.load(range.address, range.length);
    if (!reply.ok()) co_return false;
    const auto figures = decode_figures(reply.payload);
    co_return reply.now - figures.polled < kFiguresLast&& figures.kept >= blocks;
  }
  co_return false;
}

Task<bool> RoomWait::await(BlockCount blocks, bool lacked_a_run) {
  if (!hoped_at_) hoped_at_ = runtime_.now();
  const Instant end = std::min(end_, *hoped_at_ + kHopeLasts);
  if (runtime_.now() + kLookInterval >= end) co_return false;
  lacks_a_run_ |= lacked_a_run;
  Task<std::optional<bool>> telling = control::within(runtime_, end - runtime_.now(), tell(blocks));
  const std::optional<bool> is_owed = co_await telling;
  if (!is_owed) co_return false;
  if (*is_owed) hoped_at_ = runtime_.now();
  co_await sleep(runtime_, kLookInterval);
  co_return true;
}

Task<> RoomWait::end() {
  for (const auto& [device, until] : told_) {
    control::ManagerPort& port = pool_.port(device);
    Future<Reply> ending = port.reader.cas(want_at(port, head_), std::bit_cast<uint64_t>(until), 0)
                               .or_after(kDevicePatience, {});
    co_await ending;
  }
}

}  // namespace tenure::extents
