#include "device/memory/arena.h"

#include <sys/mman.h>

namespace tenure::device {
namespace {

using Kind = Piece::Kind;

constexpr uint64_t kAllPages = UINT64_MAX;
static_assert(kChunkPages == 64);

// Memory that has lain ready for a whole period goes back to the system.
constexpr Duration kPeriod = 3s;
constexpr uint64_t kChunksPerRefill = 16;  // for each thread

uint64_t charge_for(Kind kind) { return kind == Kind::kIndex ? 0 : Piece::bytes_of(kind); }

// The budget, and the indexes that whole blocks of so many bytes need.
uint64_t most_chunks_for(uint64_t budget) {
  return budget == 0 ? UINT64_MAX : (budget + budget / kBlockPages) / kChunkBytes + 1;
}

}  // namespace

Arena::Arena(const Memory& memory, FileRange range, Limits limits)
    : memory_(memory),
      range_(range),
      limits_(limits),
      most_chunks_(most_chunks_for(limits.budget)),
      windows_(range.bytes / FilePlan::kWindowBytes) {}

FileRange Arena::range_of(Chunk first, Chunk end) const {
  return {range_.offset + raw(first) * kChunkBytes, (raw(end) - raw(first)) * kChunkBytes};
}

std::byte* Arena::map(Chunk chunk) {
  const uint64_t window = raw(chunk) * kChunkPages / kWindowPages;
  if (windows_[window] == nullptr) {
    const FileRange range{range_.offset + window * FilePlan::kWindowBytes, FilePlan::kWindowBytes};
    windows_[window] = mappings_.emplace_back(memory_.map(range)).as<std::byte>();
  }
  return bytes_of(Piece(Kind::kChunk, ArenaPage{raw(chunk) * kChunkPages}));
}

void Arena::keep(Piece piece) {
  const MutexLock vacancy(vacancy_lock_);
  const SpinGuard guard(lock_);
  map(chunk_of(piece.page()));
  kept_pages_[chunk_of(piece.page())] |=
      piece.kind() == Kind::kChunk ? kAllPages : uint64_t{1} << raw(piece.page()) % kChunkPages;
  used_ += charge_for(piece.kind());
}

void Arena::open() {
  const MutexLock vacancy(vacancy_lock_);
  const SpinGuard guard(lock_);
  Chunk next{limits_.spared / kChunkBytes};
  const auto vacate_up_to = [&](Chunk end) {
    vacancy_lock_.assume_held();
    if (next >= end) return;
    memory_.discard(range_of(next, end));
    vacant_[next] = end;
  };
  resident_chunks_ = kept_pages_.size();
  for (const auto& [chunk, pages] : std::exchange(kept_pages_, {})) {
    vacate_up_to(chunk);
    next = std::max(next, chunk + 1);
    if (pages != kAllPages) free_pages_[chunk] = ~pages;
  }
  vacate_up_to(Chunk{range_.bytes / kChunkBytes});
  room_ = memory_.room(resident_chunks_ * kChunkBytes);
}

bool Arena::is_within_budget(Kind kind) const {
  return limits_.budget == 0 || used_ + charge_for(kind) <= limits_.budget;
}

std::optional<Arena::Chunk> Arena::pop_ready() {
  if (ready_.empty()) return std::nullopt;
  const Chunk chunk = ready_.back();
  ready_.pop_back();
  fewest_ready_ = std::min<uint64_t>(fewest_ready_, ready_.size());
  return chunk;
}

Piece Arena::take(Kind kind, uint64_t start) {
  const SpinGuard guard(lock_);
  if (!is_within_budget(kind)) return {};
  uint64_t page = 0;
  if (kind == Kind::kChunk || free_pages_.empty()) {
    const std::optional<Chunk> chunk = pop_ready();
    if (!chunk) return {};
    if (kind != Kind::kChunk) free_pages_[*chunk] = kAllPages << 1;
    page = raw(*chunk) * kChunkPages;
  } else {
    // Always the lowest, so that the other chunks can empty and be used whole again.
    auto& [chunk, free] = *free_pages_.begin();
    page = raw(chunk) * kChunkPages + std::countr_zero(free);
    free &= free - 1;
    if (free == 0) free_pages_.erase(free_pages_.begin());
  }
  used_ += charge_for(kind);
  return {kind, ArenaPage{page}, start};
}

void Arena::give_back(Piece piece) {
  const Chunk chunk = chunk_of(piece.page());
  const SpinGuard guard(lock_);
  used_ -= charge_for(piece.kind());
  if (piece.kind() != Kind::kChunk) {
    const auto entry = free_pages_.try_emplace(chunk).first;
    entry->second |= uint64_t{1} << raw(piece.page()) % kChunkPages;
    if (entry->second != kAllPages) return;
    free_pages_.erase(entry);
  }
  ready_.push_back(chunk);
}

bool Arena::grow_for(Kind kind) {
  {
    const SpinGuard guard(lock_);
    if (!is_within_budget(kind)) return false;
    // The budget's last chunks may be on their way.
    if (resident_chunks_ >= most_chunks_) return chunks_in_transit_ > 0;
  }
  return grow();
}

bool Arena::grow() {
  Chunk chunk{};
  std::byte* bytes = nullptr;
  {
    const MutexLock vacancy(vacancy_lock_);
    if (vacant_.empty()) return false;
    chunk = vacant_.begin()->first;
    try {
      bytes = map(chunk);
    } catch (const std::system_error&) {
      return false;  // the address space is used up, which is one more way to have no memory
    }
    const SpinGuard guard(lock_);
    if (resident_chunks_ >= most_chunks_) return chunks_in_transit_ > 0;
    ++resident_chunks_;
    ++chunks_in_transit_;
    auto run = vacant_.extract(vacant_.begin());
    run.key() = chunk + 1;
    if (run.key() < run.mapped()) vacant_.insert(std::move(run));
  }
  // Unlike fallocate, this takes no lock on the file. Unlike a touch, it fails without a signal.
  if (TEMP_FAILURE_RETRY(madvise(bytes, kChunkBytes, MADV_POPULATE_WRITE)) != 0) {
    vacate(chunk);
    return false;
  }
  const SpinGuard guard(lock_);
  ready_.push_back(chunk);
  --chunks_in_transit_;
  return true;
}

// One caller writes several times faster than one thread gets memory, so a large shortfall takes several.
bool Arena::refill(uint64_t missing) {
  const auto grow_some = [this](uint64_t chunks) {
    while (chunks > 0 && grow()) --chunks;
    return chunks == 0;
  };
  static const uint64_t kMostThreads = std::clamp(std::thread::hardware_concurrency() / 4, 1U, 8U);
  std::vector<std::jthread> helpers(std::clamp<uint64_t>(missing / kChunksPerRefill, 1, kMostThreads) - 1);
  for (std::jthread& helper : helpers) helper = std::jthread(grow_some, kChunksPerRefill);
  return grow_some(std::min(missing, kChunksPerRefill));
}

// REQUIRES: the chunk is in transit.
void Arena::vacate(Chunk chunk) {
  const MutexLock vacancy(vacancy_lock_);
  auto run = vacant_.emplace(chunk, chunk + 1).first;
  if (run != vacant_.begin() && std::prev(run)->second == chunk) run = std::prev(vacant_.erase(run));
  auto following = vacant_.extract(chunk + 1);
  run->second = following ? following.mapped() : chunk + 1;

  // hugetlbfs takes back only whole huge pages, so the last of a huge page's chunks discards them all.
  constexpr uint64_t kHugePageChunks = kHugePageBytes / kChunkBytes;
  const Chunk huge{raw(chunk) / kHugePageChunks * kHugePageChunks};
  const bool is_last = run->first <= huge && huge + kHugePageChunks <= run->second;
  memory_.discard(is_last ? range_of(huge, huge + kHugePageChunks) : range_of(chunk, chunk + 1));

  const SpinGuard guard(lock_);
  --resident_chunks_;
  --chunks_in_transit_;
}

// A small budget or file system is not spent on memory that nobody has asked for.
uint64_t Arena::ready_goal() const {
  const Backing now = backing();
  return std::min(limits_.ready, (now.budget - std::min(now.used, now.budget)) / 8) / kChunkBytes;
}

bool Arena::balance(DeviceTime now) {
  const bool period_is_over = now >= period_end_;
  if (period_is_over) {
    period_end_ = now + kPeriod;
    room_ = memory_.room(backing().resident);
  }
  const uint64_t goal = ready_goal();
  std::optional<Chunk> idle;
  uint64_t missing = 0;
  {
    const SpinGuard guard(lock_);
    if (period_is_over) surplus_ = std::exchange(fewest_ready_, ready_.size());
    surplus_ = std::min(surplus_, fewest_ready_);
    if (surplus_ > goal) {
      idle = ready_.front();
      ready_.pop_front();
      --surplus_;
      --fewest_ready_;
      ++chunks_in_transit_;
    }
    missing = goal - std::min<uint64_t>(goal, ready_.size());
  }
  if (!idle) return missing > 0 && refill(missing);
  vacate(*idle);
  return true;
}

Backing Arena::backing() const {
  const SpinGuard guard(lock_);
  const uint64_t budget = limits_.budget == 0 ? UINT64_MAX : limits_.budget;
  return {used_, resident_chunks_ * kChunkBytes, std::min<uint64_t>(budget, room_)};
}

}  // namespace tenure::device
