#include "client/cache/packer.h"

#include "client/cache/value_mover.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

constexpr Duration kCopyTimeout = 2s;
// Copies are sized to take about so long, since blocks are released only between them.
constexpr Duration kStepTakes = 200ms;
constexpr uint64_t kLongestStep = 32 * kBlockBytes;
constexpr uint64_t kGroupBytes = 1 << 20;
constexpr size_t kGroupValues = 256;

// A device spends more on a run than on a small value's bytes, so those that touch become one.
void extend(Location& whole, const Location& part) {
  for (const PermitRun& run : part.runs) {
    PermitRun* const last = whole.runs.empty() ? nullptr : &whole.runs.back();
    if (last != nullptr && last->permit == run.permit && last->offset + last->length == run.offset) {
      last->length += run.length;
    } else {
      whole.runs.push_back(run);
    }
  }
}

// On a thread of its own. A value's bytes may be reused meanwhile, but then the store takes no copy of it.
Store::Packing copy(Worker& worker, Store::Packing packing, Bytes& buffer) {
  const Interrupted never = [] { return false; };
  // Small values travel together, as if they were the pieces of one.
  struct Group {
    Location from{.size = 1};  // so that no digest is made
    Location to{.size = 1};
    uint64_t bytes = 0;
    std::span<std::byte> into;
    ByteView stored;
    std::vector<Store::Copy*> copies;
  };
  std::vector<Group> groups;
  uint64_t total = 0;
  for (Store::Copy& each : packing) {
    if (groups.empty() || groups.back().bytes >= kGroupBytes || groups.back().copies.size() == kGroupValues)
      groups.emplace_back();
    Group& group = groups.back();
    extend(group.from, each.from);
    extend(group.to, each.to);
    group.copies.push_back(&each);
    group.bytes += each.from.size;
    total += each.from.size;
  }
  if (buffer.size() < total) buffer = Bytes(total);
  std::vector<ValueMover<std::byte>::Value> loads;
  std::vector<ValueMover<const std::byte>::Value> stores;
  for (std::byte* next = buffer.data(); Group & group : groups) {
    group.stored = group.into = {std::exchange(next, next + group.bytes), group.bytes};
    loads.push_back({&group.from, {&group.into, 1}});
    stores.push_back({&group.to, {&group.stored, 1}});
  }
  ValueMover<std::byte>::move(worker, loads, kCopyTimeout, never);
  if (!std::ranges::all_of(loads, [](const auto& load) { return load.outcome == Moved::kWhole; }))
    return packing;
  ValueMover<const std::byte>::move(worker, stores, kCopyTimeout, never);
  for (size_t at = 0; at < groups.size(); ++at) {
    for (Store::Copy* const each : groups[at].copies) {
      each->is_whole = stores[at].outcome == Moved::kWhole;
      if (stores[at].outcome >= Moved::kRejected) each->stores = Store::Stores::kMayLand;
    }
  }
  return packing;
}

}  // namespace

Packer::Packer(Worker& worker, Store& store, Lender& lender, const Departure& departure,
               DrainReporter& reporter, Post post)
    : worker_(worker),
      store_(store),
      lender_(lender),
      departure_(departure),
      reporter_(reporter),
      post_(std::move(post)) {
  library::GrantReader::pay_gradually(worker_);
}

bool Packer::step() {
  if (copying_.valid()) return true;
  // A host that leaves pays by leaving.
  if (!store_.has_debts() || departure_.is_under_way()) {
    buffer_ = Bytes();
    return false;
  }
  if (store_.owed(Debt::To::kShare) > 0)
    store_.forgive(Debt::To::kShare, library::GrantReader::balance(worker_).excess);
  const uint64_t evicted = store_.evictions().for_room();
  store_.choose_blocks();
  const Standing standing = lender_.standing();
  Store::Packing packing = store_.begin_packing(step_bytes_, {standing.enrolled, standing.refusing});
  if (store_.evictions().for_room() != evicted) reporter_.flush();
  store_.release_empty_blocks(false);
  if (packing.empty()) return true;
  packs_since_ = Instant::clock::now();
  const auto run = [this, packing]() mutable {
    Store::Packing copied = copy(worker_, std::move(packing), buffer_);
    post_([this] { end_packing(true); });
    return copied;
  };
  try {
    copying_ = std::async(std::launch::async, run);
  } catch (const std::system_error&) {  // the process is at its limit of threads
    store_.end_packing(copy(worker_, std::move(packing), buffer_),
                       std::bind_front(&Lender::answers_for, &lender_));
  }
  return true;
}

void Packer::end_packing(bool moves) {
  if (!copying_.valid()) return;
  Store::Packing packing = copying_.get();
  uint64_t bytes = 0;
  for (Store::Copy& each : packing) {
    bytes += each.is_whole ? each.from.size : 0;
    each.is_wanted = moves && !departure_.is_under_way();
  }
  const Duration took = Instant::clock::now() - packs_since_;
  step_bytes_ = took < kStepTakes       ? std::max(step_bytes_, 2 * bytes)
                : took < 2 * kStepTakes ? step_bytes_
                                        : bytes / 2;
  step_bytes_ = std::clamp(step_bytes_, kBlockBytes, kLongestStep);
  store_.end_packing(packing, std::bind_front(&Lender::answers_for, &lender_));
  store_.release_empty_blocks(false);
}

}  // namespace tenure::cache
