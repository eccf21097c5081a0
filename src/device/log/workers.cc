#include "device/log/workers.h"

#include <algorithm>

#include "core/base/text.h"

namespace tenure::log {

void WorkerDirectory::add(const Record& event) {
  if (event.result != Status::kOk) return;
  const Head head = event.after.head();
  if (event.op == Op::kWorkerName) {
    std::vector<Name>& names = names_[event.after.bits()];
    if (event.length == 0) names.push_back({event.stamp, event.epoch});
    // The start of a name may have been trimmed.
    if (names.empty() || names.back().text.size() != event.length) return;
    names.back().text += unpadded(std::bit_cast<std::array<char, sizeof event.address>>(event.address));
  } else if (event.op == Op::kOpenSlot) {
    // A worker with no name must not be given that of the slot's last one.
    const auto names = names_.find(event.after.bits());
    const auto epoch = static_cast<uint32_t>(event.address);
    if (names != names_.end() && !names->second.empty() && names->second.back().epoch != epoch)
      names->second.push_back({event.stamp, epoch});
  } else if (event.op == Op::kWorkerLoss) {
    pending_[head].push_back({event.stamp, event.after, event.epoch, event.length});
  } else if (event.op == Op::kFence) {
    if (auto losses = pending_.extract(head)) losses_[event.stamp] = std::move(losses.mapped());
  }
}

const std::string* WorkerDirectory::name_of(Owner worker, DeviceTime at,
                                            std::optional<uint32_t> epoch) const {
  const auto found = names_.find(worker.bits());
  if (found == names_.end()) return nullptr;
  const std::vector<Name>& names = found->second;
  const auto newest = std::make_reverse_iterator(std::ranges::upper_bound(names, at, {}, &Name::from));
  const auto name = std::find_if(
      newest, names.rend(), [epoch](const Name& each) { return epoch.value_or(each.epoch) == each.epoch; });
  if (name == names.rend() || name->text.empty()) return nullptr;
  const auto next_memory = new_memories_.upper_bound(name->from);
  return next_memory != new_memories_.end() && *next_memory <= at ? nullptr : &name->text;
}

std::span<const WorkerDirectory::Loss> WorkerDirectory::losses_in(const Record& fence) const {
  const auto found = losses_.find(fence.stamp);
  return found == losses_.end() ? std::span<const Loss>() : found->second;
}

}  // namespace tenure::log
