#include "client/cache/sharing/epochs.h"

#include "core/protocol/clear_epochs.h"

namespace tenure::cache {
namespace {

constexpr Duration kCountLasts = 100ms;
constexpr int kAttempts = 64;  // each lost race is another's progress

}  // namespace

Epochs::Epochs(Lines& lines, NamespaceId space, std::optional<size_t> other) : lines_(lines), space_(space) {
  const DeviceSet prompt = lines.prompt();
  DeviceSet asked = ~lines.compared(space);
  if (prompt.any()) asked.set(*members(prompt).begin());
  if (other) asked.set(*other);
  ask(asked & prompt, other && lines.began() >= lines.count().asked_at + kCountLasts);
}

Address Epochs::address_on(size_t device) const { return epoch_address(lines_.layout(device), space_); }

void Epochs::ask(DeviceSet devices, bool counts_devices) {
  constexpr uint64_t kOffset = offsetof(ControlHeader, managers) + ControlHeader::kSplit * sizeof(Setting);
  if (counts_devices) lines_.count() = {lines_.began()};
  for (const size_t device : members(devices)) {
    const std::array both{Range{address_on(device), sizeof(ClearEpoch)},
                          Range{lines_.layout(device).header.start + kOffset, sizeof(Setting)}};
    const ByteView ranges = counts_devices ? bytes_of_all(both) : bytes_of(both[0]);
    lines_.send(device, Op::kLoad, ranges, this, [this, device](const ReplyView& reply) {
      latest_ = std::max(latest_, reply.now);
      if (reply.payload.size() < sizeof(ClearEpoch)) return;
      seen_[device] = read_as<ClearEpoch>(reply.payload);
      for (const Setting count : read_all<Setting>(reply.payload.subspan(sizeof(ClearEpoch))))
        lines_.count().devices = std::max<size_t>(lines_.count().devices, count.value());
    });
  }
}

void Epochs::offer(size_t device, ClearEpoch epoch) {
  const Cas cas{address_on(device), raw(seen_[device]), raw(epoch)};
  lines_.send(device, Op::kCas, bytes_of(cas), this, [this, device, epoch](const ReplyView& reply) {
    if (reply.status != Status::kOk) return;
    seen_[device] =
        reply.payload.size() < sizeof(Miss) ? epoch : ClearEpoch{read_as<Miss>(reply.payload).seen};
  });
}

void Epochs::spread(ClearEpoch epoch, bool needed) {
  std::map<size_t, ClearEpoch> before;
  for (int attempts = 0; attempts < kAttempts && before != seen_; ++attempts) {
    before = seen_;
    for (const auto& [device, seen] : before) {
      if (seen < epoch) offer(device, epoch);
    }
    lines_.wait([needed] { return needed; });
  }
}

ClearEpoch Epochs::highest() const {
  ClearEpoch most{};
  for (const auto& [device, epoch] : seen_) most = std::max(most, epoch);
  return most;
}

bool Epochs::all_have(ClearEpoch epoch) const {
  return std::ranges::all_of(seen_, [epoch](const auto& seen) { return seen.second >= epoch; });
}

std::optional<ClearEpoch> Epochs::present(ClearEpoch known, bool is_for_a_set) {
  const std::optional<ClearEpoch> epoch = agree(known, is_for_a_set);
  for (const auto& [device, seen] : seen_) lines_.compared(space_)[device] = epoch && all_have(*epoch);
  return epoch;
}

std::optional<ClearEpoch> Epochs::agree(ClearEpoch known, bool is_for_a_set) {
  const auto knows_none = [this] { return highest() == ClearEpoch{}; };
  lines_.wait();
  if (!knows_none() && all_have(std::max(highest(), known))) return highest();
  ask(lines_.prompt());
  lines_.wait([this] { return seen_.empty(); });
  if (knows_none() && !seen_.empty() && (is_for_a_set || seen_.size() == lines_.in_pool().count())) {
    // On one device, so that hosts which begin together agree.
    offer(seen_.begin()->first, first_epoch(latest_, lines_.loop().random()));
    lines_.wait(knows_none);
  }
  if (knows_none()) return std::nullopt;
  spread(highest(), false);
  return highest();
}

void Epochs::pass_on() {
  ask(lines_.prompt());
  lines_.wait();
  spread(highest(), false);
}

std::optional<ClearEpoch> Epochs::raise() {
  const auto all_answer = [this] {
    lines_.forget(this);
    seen_.clear();
    ask(lines_.prompt(), true);
    lines_.wait([] { return true; });
    return !lines_.lacks_devices() && !seen_.empty() && seen_.size() == lines_.in_pool().count();
  };
  lines_.wait([] { return true; });  // for those that are still being dialled
  const bool heard_all = all_answer();
  const ClearEpoch next = epoch_after(highest(), latest_, lines_.loop().random());
  if (next <= highest()) return std::nullopt;  // it has wrapped
  lines_.compared(space_).reset();
  spread(next, true);
  // A device that has lost its memory meanwhile may have been told the old epoch.
  return heard_all && all_answer() && all_have(next) ? std::optional(next) : std::nullopt;
}

}  // namespace tenure::cache
