#include "bench/contents.h"

#include "bench/random.h"

namespace tenure::bench {
namespace {

constexpr size_t kAlignment = 64;
constexpr size_t kLeastSpread = 4 << 20;
constexpr size_t kMostSpread = 256 << 20;  // far more than a core's caches
// Word n is n + 1 times this. It is odd, so no word is zero and no two are equal.
constexpr uint64_t kStep = 0x9e3779b97f4a7c15;

}  // namespace

Contents::Contents(const Workload& workload, const std::string& path)
    : spread_(std::clamp<size_t>(workload.blocks * kBlockBytes / 64, kLeastSpread, kMostSpread)),
      size_(workload.most_whole_blocks() == 0 ? kAlignment
                                              : spread_ + workload.most_whole_blocks() * kBlockBytes),
      memory_(size_, path) {
  if (path.empty()) {
    uint64_t last = 0;
    for (uint64_t& word : memory_.array<uint64_t>(0, size_ / sizeof last)) word = last += kStep;
  }
  SharedMemory::populate(memory_.array<std::byte>(0, size_));
}

size_t Contents::start_of(uint64_t stamp) const {
  return Random::mix(stamp) % spread_ / kAlignment * kAlignment;
}

ByteView Contents::of(uint64_t stamp, uint64_t offset, size_t size) const {
  return memory_.array<std::byte>(start_of(stamp) + offset, size);
}

// It computes the pattern, since reading that too would double the traffic to memory.
bool Contents::matches(uint64_t stamp, uint64_t offset, ByteView bytes) const {
  uint64_t expected = (start_of(stamp) + offset) / sizeof expected * kStep;
  uint64_t differences = 0;
  for (size_t index = 0; index < bytes.size() / sizeof expected; ++index) {
    differences |= read_as<uint64_t>(bytes, index) ^ (expected += kStep);
  }
  return differences == 0;
}

}  // namespace tenure::bench
