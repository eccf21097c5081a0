#include "device/data.h"

namespace tenure::device {
namespace {

// A full block takes about 0.4 ms to discard.
constexpr unsigned kBlocksPerScrub = 8;

// Calls visit(block, address, length) for the part of a range that lies in each block.
template <typename Visit>
void for_each_piece(Address address, uint64_t length, Visit visit) {
  for (const Address end = address + length; address < end;) {
    const Block block = block_at(address);
    const Address next = std::min(end, address_of(block + 1));
    visit(block, address, raw(next) - raw(address));
    address = next;
  }
}

// The pages of its block that a piece touches.
template <typename Pages>
Pages pages_of(Address address, uint64_t length) {
  const uint64_t first = raw(address) % kBlockBytes / kPageBytes;
  const uint64_t last = (raw(address) % kBlockBytes + length - 1) / kPageBytes;
  Pages all = ~Pages();
  return all >> (all.size() - (last - first + 1)) << first;
}

}  // namespace

Data::Data(Memory& memory, uint64_t budget)
    : memory_(memory),
      budget_pages_(budget == 0 ? UINT64_MAX : budget / kPageBytes),
      pages_(memory.layout().blocks),
      queued_(memory.layout().segments()) {
  queue_.reserve(memory.layout().segments());
  if (memory.is_new()) return;
  for (Block block{}; raw(block) < memory.layout().blocks; block = block + 1) {
    if (memory.contents(block) >= Contents::kBlank) mark_blank(block);
  }
  if (budget == 0) return;
  memory.for_each_resident_range([this](Address address, uint64_t length) {
    set_resident(address, length);
    resident_pages_ += length / kPageBytes;
  });
}

void Data::mark_blank(Block block) {
  put(memory_.contents(block), Contents::kBlank);
  queue(segment_of(block));
}

void Data::queue(Segment segment) {
  if (std::atomic_ref(queued_[raw(segment)]).exchange(true)) return;
  const std::lock_guard lock(queue_lock_);
  queue_.push_back(segment);
}

void Data::read(Address address, std::span<std::byte> out) const {
  for_each_piece(address, out.size(), [&](Block block, Address start, uint64_t length) {
    const std::span piece = out.subspan(raw(start) - raw(address), length);
    if (get(memory_.contents(block)) == Contents::kOwners) {
      memory_.read(start, piece);
    } else {
      std::memset(piece.data(), 0, piece.size());
    }
  });
}

bool Data::discard_if_blank(Block block) {
  Contents& contents = memory_.contents(block);
  Contents blank = Contents::kBlank;
  if (get(contents) != blank ||
      !std::atomic_ref(contents).compare_exchange_strong(blank, Contents::kDiscarding)) {
    return false;
  }
  memory_.discard(address_of(block), kBlockBytes);
  resident_pages_ -= std::exchange(pages_[raw(block)], {}).count();
  put(contents, Contents::kNone);
  return true;
}

bool Data::make_room(Address address, uint64_t length) {
  for_each_piece(address, length, [this](Block block, Address, uint64_t) {
    discard_if_blank(block);
    wait_until([&] { return get(memory_.contents(block)) != Contents::kDiscarding; });
    put(memory_.contents(block), Contents::kOwners);
  });
  // Memory that only waits to be scrubbed is no reason to refuse a store.
  for (bool more = true; !allocate(address, length); more = scrub()) {
    if (!more) return false;
  }
  return true;
}

bool Data::allocate(Address address, uint64_t length) {
  uint64_t missing = 0;
  for_each_piece(address, length, [&](Block block, Address start, uint64_t size) {
    missing += (pages_of<Pages>(start, size) & ~pages_[raw(block)]).count();
  });
  if (missing == 0) return true;
  const uint64_t resident = resident_pages_ += missing;
  if (resident > budget_pages_ || !memory_.allocate(address, length)) {
    resident_pages_ -= missing;
    return false;
  }
  set_resident(address, length);
  return true;
}

void Data::set_resident(Address address, uint64_t length) {
  for_each_piece(address, length, [this](Block block, Address start, uint64_t size) {
    pages_[raw(block)] |= pages_of<Pages>(start, size);
  });
}

bool Data::scrub() {
  std::unique_lock lock(queue_lock_);
  if (queue_.empty()) return false;
  const Segment segment = queue_.back();
  queue_.pop_back();
  lock.unlock();

  // It reads too, to see the marks of those who queued it.
  std::atomic_ref(queued_[raw(segment)]).exchange(false);
  unsigned discarded = 0;
  for (uint32_t i = 0; i < memory_.layout().blocks_in(segment) && discarded < kBlocksPerScrub; ++i) {
    discarded += discard_if_blank(first_block_of(segment) + i) ? 1 : 0;
  }
  if (discarded == kBlocksPerScrub) queue(segment);

  lock.lock();
  return !queue_.empty();
}

}  // namespace tenure::device
