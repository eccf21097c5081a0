#include "device/memory/budget.h"

#include <unistd.h>

#include <algorithm>
#include <bit>

#include "core/base/cgroup.h"
#include "core/protocol/fair_records.h"
#include "device/memory/piece.h"

namespace tenure::device {
namespace {

constexpr uint64_t kMetadataPerBlock = 32;
constexpr uint64_t kMostOtherMetadata = 64 << 20;

// Half of it is still more than the blocks' indexes and the kernel's page tables take.
uint64_t slack_in(uint64_t room) { return std::max(room / 64, std::min<uint64_t>(room / 8, 256 << 20)); }

}  // namespace

uint64_t default_budget(BlockCount blocks, std::span<const BlockCount> neighbours,
                        const std::filesystem::path& root) {
  const uint64_t ram = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::vector<Sharer> others;
  for (const BlockCount size : neighbours) others.push_back({size * (kBlockBytes + kMetadataPerBlock)});
  const uint64_t share = fair_part(std::min(ram, memory_limit(MemoryLimit::kAny, root)) / 4 * 3, others);
  const uint64_t budget = share - std::min(blocks * kMetadataPerBlock, share / 8 * 7);
  return round_up(std::max<uint64_t>(budget, 1), kChunkBytes);
}

uint64_t most_file_bytes(BlockCount blocks, uint64_t budget) {
  const uint64_t data = std::min(blocks * kBlockBytes, budget);
  return data + slack_in(2 * data) + blocks * kMetadataPerBlock + kMostOtherMetadata;
}

uint64_t least_room_for(uint64_t granted) { return granted + slack_in(granted) / 2; }

// Indexes and page tables each take a 512th, and new heads a little.
uint64_t yet_to_take(const Backing& backing) {
  const uint64_t extra = std::max(backing.budget / 256, std::min<uint64_t>(backing.budget / 32, 8 << 20));
  return beyond(backing.budget + extra, backing.resident);
}

uint64_t fair_part(uint64_t total, const std::vector<Sharer>& others) {
  uint64_t part = 0;
  for (uint64_t step = std::bit_floor(total); step > 0; step /= 2) {
    uint64_t sum = part + step;
    for (const Sharer& other : others) sum += std::max(other.keeps, std::min(other.wants, part + step));
    if (sum <= total) part += step;
  }
  return part;
}

uint64_t SteadyRoom::follow(uint64_t room) {
  const uint64_t slack = slack_in(room);
  if (counted_ > room - slack / 2 || counted_ < room - slack * 3 / 2) counted_ = room - slack;
  return counted_;
}

}  // namespace tenure::device
