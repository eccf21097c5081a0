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
constexpr uint64_t kChunksPerLook = 32;

constexpr uint64_t kLeastForBodies = 1 << 20;  // so that hand-overs go on when no memory is spare

constexpr size_t kPagesPerBatch = 64;
// Serving while counting needs all of the last server's memory mapped at once.
constexpr uint64_t kMostMapped = uint64_t{32} << 40;

uint64_t pages_of(Piece piece) {
  return piece.kind() == Kind::kChunk ? kAllPages : uint64_t{1} << raw(piece.page()) % kChunkPages;
}

int64_t bytes_in(uint64_t pages) { return std::popcount(pages) * int64_t{kPageBytes}; }

uint64_t with_indexes(uint64_t budget) { return budget + round_up(budget / kBlockPages, kPageBytes); }

bool can_count_later(FileRange range, const Arena::Limits& limits) {
  const uint64_t reach = limits.extent == nullptr ? 0 : *limits.extent * kChunkBytes;
  return reach > limits.count_first && reach <= std::min(range.bytes / 4 * 3, kMostMapped);
}

}  // namespace

Arena::Arena(const Memory& memory, FileRange range, Limits limits)
    : memory_(memory),
      range_(range),
      limits_(limits),
      serves_while_counting_(can_count_later(range, limits)),
      counted_end_(serves_while_counting_ ? Chunk{round_up(*limits.extent, kWindowChunks)} : end()),
      windows_(range.bytes / FilePlan::kWindowBytes),
      counted_(raw(counted_end_)),
      swept_(Chunk{limits.spared / kChunkBytes}),
      room_(find_room(limits.last.resident)),
      used_(static_cast<int64_t>(limits.last.used)),
      resident_chunks_(static_cast<int64_t>(limits.last.resident / kChunkBytes)) {
  const MutexLock vacancy(vacancy_lock_);
  if (limits.extent != nullptr) put(*limits.extent, raw(counted_end_));
  if (counted_end_ < end()) vacant_[counted_end_] = end();
  if (serves_while_counting_) map(0, raw(counted_end_) / kWindowChunks);
}

Arena::~Arena() {
  if (!limits_.unmaps) std::construct_at(&mappings_);
}

FileRange Arena::range_of(Chunk first, Chunk end) const {
  return {range_.offset + raw(first) * kChunkBytes, (raw(end) - raw(first)) * kChunkBytes};
}

void Arena::map(uint64_t window, uint64_t windows) {
  if (windows_[window] != nullptr) return;
  const FileRange range = range_of(Chunk{window * kWindowChunks}, Chunk{(window + windows) * kWindowChunks});
  const Mapping& mapping = mappings_.emplace_back(memory_.map(range));
  for (uint64_t i = 0; i < windows; ++i)
    windows_[window + i] = mapping.as<std::byte>(i * FilePlan::kWindowBytes);
}

void Arena::keep(Piece piece) {
  if (const uint64_t window = raw(piece.page()) / kWindowPages; windows_[window] == nullptr) {
    const MutexLock vacancy(vacancy_lock_);
    map(window);
  }
  const Chunk chunk = chunk_of(piece.page());
  if (chunk < counted_end_) std::atomic_ref(counted_[raw(chunk)]) |= pages_of(piece);
}

void Arena::end_count() {
  int64_t used = 0;
  int64_t chunks = 0;
  for (uint64_t window = 0; window < raw(counted_end_) / kWindowChunks; ++window) {
    for (uint64_t i = 0; windows_[window] != nullptr && i < kWindowChunks; ++i) {
      const uint64_t pages = get(counted_[window * kWindowChunks + i]);
      used += bytes_in(pages);
      chunks += pages != 0 ? 1 : 0;
    }
  }
  counting_ = false;
  const SpinGuard guard(lock_);
  used_ += used - static_cast<int64_t>(limits_.last.used);
  resident_chunks_ += chunks - static_cast<int64_t>(limits_.last.resident / kChunkBytes);
}

// Takes one window, or all the following ones that are not mapped and so have nothing in use.
bool Arena::sweep() {
  if (counting_ || !is_recounting()) return false;
  const MutexLock sweeping(sweeping_);
  const Chunk first = swept_;
  if (first == counted_end_) return true;  // another thread has just made room
  const auto is_mapped = [this](Chunk chunk) { return windows_[raw(chunk) / kWindowChunks] != nullptr; };
  Chunk last{round_up(raw(first) + 1, kWindowChunks)};
  Chunk unused = first;
  for (Chunk chunk = first; is_mapped(first) && chunk < last; chunk = chunk + 1) {
    const uint64_t pages = get(counted_[raw(chunk)]);
    if (pages == 0) continue;
    vacate(std::exchange(unused, chunk + 1), chunk);
    const SpinGuard guard(lock_);
    if (pages != kAllPages) free(chunk, ~pages);
  }
  while (last < counted_end_ && !is_mapped(last)) last = last + kWindowChunks;
  vacate(unused, last);
  swept_ = last;
  if (last == counted_end_) room_ = find_room(backing().resident);
  return true;
}

uint64_t Arena::pages_left() const {
  if (budget_ == 0) return UINT64_MAX;
  return std::max<int64_t>(static_cast<int64_t>(with_indexes(budget_)) - used_, 0) / kPageBytes;
}

// What the last server had free is out of reach until it is swept. Stores get a little more in its place,
// which they cannot use up before that, and so never wait for the count.
bool Arena::may_grow() const {
  const uint64_t extra = swept_ < counted_end_ ? std::max<uint64_t>(budget_ / 16, 64 << 20) : 0;
  return budget_ == 0 || std::cmp_less_equal(resident_chunks_, (with_indexes(budget_) + extra) / kChunkBytes);
}

std::optional<Arena::Chunk> Arena::pop_ready() {
  if (ready_.empty()) return std::nullopt;
  const Chunk chunk = ready_.back();
  ready_.pop_back();
  fewest_ready_ = std::min<uint64_t>(fewest_ready_, ready_.size());
  return chunk;
}

Piece Arena::take(Lane lane, Kind kind, uint64_t start) {
  if (kind == Kind::kChunk) {
    const SpinGuard guard(lock_);
    const std::optional<Chunk> chunk = pages_left() >= kChunkPages ? pop_ready() : std::nullopt;
    if (!chunk) return {};
    used_ += kChunkBytes;
    return {kind, ArenaPage{raw(*chunk) * kChunkPages}, start};
  }
  Stock& stock = stocks_[raw(lane)];
  const SpinGuard guard(stock.lock);
  if (stock.pages.empty()) restock(stock.pages);
  if (stock.pages.empty()) return {};
  const Piece piece(kind, stock.pages.back(), start);
  stock.pages.pop_back();
  return piece;
}

void Arena::restock(std::vector<ArenaPage>& pages) {
  const SpinGuard guard(lock_);
  if (!passing_.empty()) {
    pages.assign(passing_.end() - kPagesPerBatch, passing_.end());
    return passing_.resize(passing_.size() - kPagesPerBatch);
  }
  if (pages_left() == 0) return;
  if (free_pages_.empty()) {
    const std::optional<Chunk> chunk = pop_ready();
    if (!chunk) return;
    free_pages_[*chunk] = kAllPages;
  }
  // Always from the lowest, so that the other chunks can empty and be used whole again. Near the budget it
  // takes few, so as to leave some for other lanes.
  auto& [chunk, free] = *free_pages_.begin();
  for (uint64_t wanted = 1 + pages_left() / kPagesPerBatch; wanted > 0 && free != 0;
       --wanted, free &= free - 1) {
    pages.push_back(ArenaPage{raw(chunk) * kChunkPages + std::countr_zero(free)});
    used_ += kPageBytes;
  }
  std::ranges::reverse(pages);
  if (free == 0) free_pages_.erase(free_pages_.begin());
}

void Arena::give_back(Lane lane, Piece page) {
  if (counting_) keep(page);
  Stock& stock = stocks_[raw(lane)];
  const SpinGuard own(stock.lock);
  stock.pages.push_back(page.page());
  if (stock.pages.size() < 2 * kPagesPerBatch) return;
  const SpinGuard guard(lock_);
  passing_.insert(passing_.end(), stock.pages.begin() + kPagesPerBatch, stock.pages.end());
  stock.pages.resize(kPagesPerBatch);
}

void Arena::give_back(std::span<const Piece> pieces) {
  for (const Piece piece : pieces) {
    if (piece && counting_) keep(piece);
  }
  const SpinGuard guard(lock_);
  for (const Piece piece : pieces) {
    if (!piece) continue;
    used_ -= bytes_in(pages_of(piece));
    free(chunk_of(piece.page()), pages_of(piece));
  }
}

void Arena::free(Chunk chunk, uint64_t pages) {
  if (pages != kAllPages) {
    const auto entry = free_pages_.try_emplace(chunk).first;
    entry->second |= pages;
    if (entry->second != kAllPages) return;
    free_pages_.erase(entry);
  }
  ready_.push_back(chunk);
}

void Arena::gather() {
  const MutexLock gathering(gathering_);  // so that no page is on its way when this returns
  std::vector<ArenaPage> pages;
  {
    const SpinGuard guard(lock_);
    pages.swap(passing_);
  }
  for (Stock& stock : stocks_) {
    const SpinGuard own(stock.lock);
    pages.insert(pages.end(), stock.pages.begin(), stock.pages.end());
    stock.pages.clear();
  }
  std::ranges::sort(pages);
  for (auto page = pages.begin(); page != pages.end();) {
    const Chunk chunk = chunk_of(*page);
    uint64_t bits = 0;
    for (; page != pages.end() && chunk_of(*page) == chunk; ++page) bits |= pages_of({Kind::kPage, *page});
    const SpinGuard guard(lock_);
    used_ -= bytes_in(bits);
    free(chunk, bits);
  }
}

bool Arena::grow_for(Kind kind) {
  {
    const SpinGuard guard(lock_);
    if (pages_left() < Piece::bytes_of(kind) / kPageBytes) return false;
  }
  return grow();
}

uint64_t Arena::memory_left(uint64_t resident) const {
  return limits_.memory_left ? limits_.memory_left(resident) : INT64_MAX;
}

uint64_t Arena::find_room(uint64_t resident) const {
  return std::min(memory_.room(resident, promised_), resident + memory_left(resident));
}

// One look serves for several chunks, but for only a small part of what is left, which other devices take
// too.
bool Arena::may_take_a_chunk() {
  if (limits_.is_for_data && memory_.room_for_data(promised_) < kChunkBytes) return false;
  if (!limits_.is_for_data && backing().resident >= kLeastForBodies && !memory_.take_spare(kChunkBytes))
    return false;
  if (safe_chunks_-- > 0) return true;
  const uint64_t chunks = memory_left(backing().resident) / kChunkBytes;
  safe_chunks_ = static_cast<int64_t>(std::min(chunks / kChunksPerLook, kChunksPerLook));
  return chunks > 0;
}

bool Arena::grow() {
  if (!may_take_a_chunk()) return false;
  Chunk chunk{};
  {
    const MutexLock vacancy(vacancy_lock_);
    if (vacant_.empty()) return false;
    chunk = vacant_.begin()->first;
    try {
      map(raw(chunk) / kWindowChunks);
    } catch (const std::system_error&) {
      return false;  // the address space is used up, which is one more way to have no memory
    }
    const SpinGuard guard(lock_);
    if (!may_grow()) return chunks_in_transit_ > 0;  // the budget's last chunks may be on their way
    ++resident_chunks_;
    ++chunks_in_transit_;
    auto run = vacant_.extract(vacant_.begin());
    run.key() = chunk + 1;
    if (run.key() < run.mapped()) vacant_.insert(std::move(run));
    if (limits_.extent != nullptr) raise_to(*limits_.extent, raw(chunk) + 1);
  }
  // Unlike fallocate, this takes no lock on the file. Unlike a touch, it fails without a signal.
  std::byte* bytes = bytes_of({Kind::kChunk, ArenaPage{raw(chunk) * kChunkPages}});
  if (TEMP_FAILURE_RETRY(madvise(bytes, kChunkBytes, MADV_POPULATE_WRITE)) != 0) {
    give_up(chunk);
    return false;
  }
  const SpinGuard guard(lock_);
  ready_.push_back(chunk);
  --chunks_in_transit_;
  return true;
}

// One caller writes several times faster than one thread gets memory, so a large shortfall takes several.
// They yield after each chunk, or a lane on the same core would wait for milliseconds.
bool Arena::refill(uint64_t missing) {
  const auto grow_some = [this](uint64_t chunks) {
    for (; chunks > 0 && grow(); --chunks) std::this_thread::yield();
    return chunks == 0;
  };
  const uint64_t most = std::clamp(limits_.cores / 2, 1U, 8U);
  std::vector<std::jthread> helpers(std::clamp<uint64_t>(missing / kChunksPerRefill, 1, most) - 1);
  for (std::jthread& helper : helpers) helper = std::jthread(grow_some, kChunksPerRefill);
  return grow_some(std::min(missing, kChunksPerRefill));
}

void Arena::vacate(Chunk first, Chunk last) {
  if (first == last) return;
  memory_.discard(range_of(first, last));
  const MutexLock vacancy(vacancy_lock_);
  auto run = vacant_.emplace(first, last).first;
  if (run != vacant_.begin() && std::prev(run)->second == first) run = std::prev(vacant_.erase(run));
  auto following = vacant_.extract(last);
  run->second = following ? following.mapped() : last;

  // hugetlbfs takes back only whole huge pages, so the last of a huge page's chunks discards them all.
  constexpr uint64_t kHuge = kHugePageBytes / kChunkBytes;
  for (const Chunk edge : {first, last}) {
    const Chunk huge{raw(edge) / kHuge * kHuge};
    if (huge != edge && run->first <= huge && huge + kHuge <= run->second) {
      memory_.discard(range_of(huge, huge + kHuge));
    }
  }
  if (limits_.extent != nullptr && run->second == end()) put(*limits_.extent, raw(run->first));
}

// REQUIRES: the chunk is in transit.
void Arena::give_up(Chunk chunk) {
  vacate(chunk, chunk + 1);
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
    room_ = find_room(backing().resident);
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
  give_up(*idle);
  return true;
}

void Arena::set_budget(uint64_t bytes) {
  const SpinGuard guard(lock_);
  budget_ = bytes;
}

void Arena::set_promised(bool promised) {
  if (promised_.exchange(promised) != promised) room_ = find_room(backing().resident);
}

Backing Arena::backing() const {
  const SpinGuard guard(lock_);
  const uint64_t budget = budget_ == 0 ? UINT64_MAX : budget_;
  return {static_cast<uint64_t>(std::max<int64_t>(used_, 0)), resident_chunks_ * kChunkBytes,
          std::min<uint64_t>(budget, room_)};
}

}  // namespace tenure::device
