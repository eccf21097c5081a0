#include "client/cache/sharing/old_epoch.h"

#include <ranges>

namespace tenure::cache {

OldEpoch::OldEpoch(Lines& lines, NamespaceId space) : lines_(lines), space_(space) {
  for (const size_t device : members(lines.prompt())) {
    const Range range{address_on(device), sizeof(ClearEpoch)};
    lines.send(device, Op::kLoad, bytes_of(range), this, [this, device](const ReplyView& reply) {
      if (reply.payload.size() == sizeof(ClearEpoch)) seen_[device] = read_as<ClearEpoch>(reply.payload);
    });
  }
}

Address OldEpoch::address_on(size_t device) const {
  return lines_.layout(device).clear_epochs.at(raw(space_) % kClearEpochs);
}

ClearEpoch OldEpoch::highest() const {
  return seen_.empty() ? ClearEpoch{} : std::ranges::max(seen_ | std::views::values);
}

ClearEpoch OldEpoch::spread() {
  lines_.wait();
  const ClearEpoch epoch = highest();
  for (auto& [device, seen] : seen_) {
    if (seen == epoch) continue;
    const Cas cas{address_on(device), raw(seen), raw(epoch)};
    lines_.send(device, Op::kCas, bytes_of(cas), this, [epoch, &now = seen](const ReplyView& reply) {
      if (reply.status != Status::kOk) return;
      now = reply.payload.size() < sizeof(Miss) ? epoch : ClearEpoch{read_as<Miss>(reply.payload).seen};
    });
  }
  lines_.wait();
  return highest();
}

bool OldEpoch::all_agree() const {
  return static_cast<size_t>(std::ranges::count(seen_ | std::views::values, highest())) ==
         lines_.in_pool().count();
}

}  // namespace tenure::cache
