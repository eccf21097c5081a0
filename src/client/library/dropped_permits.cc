#include "client/library/dropped_permits.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <set>

#include "client/library/cancellation.h"

namespace tenure::library {
namespace {

using worker::Holding;

Permit permit_for(const Holding& holding, const worker::TableEntry& entry) {
  const worker::DeviceSession& session = holding.tenancy->session;
  return {session.pool_block(entry.block), entry.word.bits(), session.era()};
}

uint64_t tombstone_of(const Permit& permit) { return permit.word ^ permit.era; }
bool every(uint64_t /*block*/) { return true; }
off_t place_of(uint64_t block) { return static_cast<off_t>(block * sizeof(uint64_t)); }

}  // namespace

void DroppedPermits::use(Fd file) {
  refusal_ = pwrite(file.get(), "", 0, 0) == 0 ? 0 : errno;
  if (file_) return void(dup3(file.get(), file_.get(), O_CLOEXEC));  // other threads may be using that number
  file_ = std::move(file);
  fd_ = file_.get();
}

Permit DroppedPermits::issue(Holding& holding, size_t index) const {
  const Permit permit = permit_for(holding, holding.entries[index]);
  if (const int refusal = refusal_) {
    unavailable(fmt::format("cannot issue a permit, since a drop could not end it: pwrite: {}",
                            std::generic_category().message(refusal)))
        .raise();
  }
  auto before = Holding::Permits::kNone;
  holding.permits.compare_exchange_strong(before, Holding::Permits::kIssued);
  if (holding.let_go || !has(permit)) return permit;
  const MutexLock lock(mutex_);
  // The generation has wrapped.
  if (holding.permits == Holding::Permits::kIssued) put(permit.block, std::array<uint64_t, 1>{});
  return permit;
}

void DroppedPermits::end_all(Holding& holding) const {
  const MutexLock lock(mutex_);
  if (holding.permits.exchange(Holding::Permits::kEnded) == Holding::Permits::kIssued) mark(holding, every);
}

// Also if none has been issued, since one may be while the give is open.
void DroppedPermits::suspend(Holding& holding) const {
  const MutexLock lock(mutex_);
  if (holding.permits == Holding::Permits::kEnded) return;
  holding.permits = Holding::Permits::kGiving;
  mark(holding, every);
}

void DroppedPermits::resume(Holding& holding) const {
  const MutexLock lock(mutex_);
  if (holding.permits != Holding::Permits::kGiving) return;
  holding.permits = Holding::Permits::kIssued;
  mark(holding, every, /*revives=*/true);
}

void DroppedPermits::end(const Holding& holding, std::span<const uint64_t> blocks) const {
  if (holding.permits != Holding::Permits::kIssued) return;
  const std::set named(blocks.begin(), blocks.end());
  mark(holding, [&named](uint64_t block) { return named.contains(block); });
}

void DroppedPermits::mark(const Holding& holding, absl::FunctionRef<bool(uint64_t)> named,
                          bool revives) const {
  if (holding.let_go || holding.tenancy->session.lost()) return;  // the blocks may be another claim's by now
  std::array<uint64_t, 128> tombstones{};                         // of a run of blocks, which go in one write
  uint64_t first = 0;
  size_t count = 0;
  for (size_t index = 0; index < holding.entries.size(); ++index) {
    const Permit permit = permit_for(holding, holding.entries[index]);
    // The tombstone of a gap's block may be another claim's. A hand-over's gaps have no word.
    if (permit.word == 0 || (holding.released_in_part && !holding.holds(index)) || !named(permit.block))
      continue;
    if (count == tombstones.size() || permit.block != first + count) {
      put(std::exchange(first, permit.block), std::span(tombstones).first(std::exchange(count, 0)));
    }
    tombstones[count++] = revives ? 0 : tombstone_of(permit);
  }
  put(first, std::span(tombstones).first(count));
}

bool DroppedPermits::has(const Permit& permit) const {
  const CancellationHeldOff held_off;
  uint64_t tombstone = 0;
  return pread(fd_, &tombstone, sizeof tombstone, place_of(permit.block)) == sizeof tombstone &&
         tombstone != 0 && tombstone == tombstone_of(permit);
}

void DroppedPermits::put(uint64_t first_block, std::span<const uint64_t> tombstones) const {
  rlimit limit{};  // a write past it would raise SIGXFSZ
  if (tombstones.empty() || getrlimit(RLIMIT_FSIZE, &limit) != 0 ||
      std::cmp_greater(place_of(first_block + tombstones.size()), limit.rlim_cur)) {
    return;
  }
  const CancellationHeldOff held_off;
  std::ignore = pwrite(fd_, tombstones.data(), tombstones.size_bytes(), place_of(first_block));
}

}  // namespace tenure::library
