// Any manifest that an heir accepts must fit its store, leave its own value alone, and read back the same.
#include "client/cache/sharing/testing.h"

namespace tenure::cache {
namespace {

constexpr size_t kMostBlocks = 4;

void insist(bool condition) {
  if (!condition) std::abort();
}

void adopt(const Manifest& manifest) {
  static TestHolder heir;
  insist(heir.find("private") || heir.set("private", 1));
  std::vector<BlockId> ids;
  const auto hold = [](BlockId id) { return Permit{.block = raw(id), .era = 1}; };
  while (ids.size() < std::min(manifest.blocks.size(), kMostBlocks))
    ids.push_back(heir.store->add_block(hold).value_or(BlockId{}));
  for (const Heirloom& value : manifest.values) {
    heir.store->adopt(value, [&](BlockId place) {
      return raw(place) < ids.size() ? std::optional(ids[raw(place)]) : std::nullopt;
    });
  }
  heir.store->lose(ids);
  heir.store->tend();
  insist(heir.find("private") && heir.store->values() == 1 && heir.store->block_count() == 1);
}

}  // namespace
}  // namespace tenure::cache

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tenure::cache::Manifest;
  const tenure::Instant now = tenure::Instant::clock::now();
  const auto manifest = Manifest::read(std::as_bytes(std::span(data, size)), now);
  if (!manifest) return 0;
  const tenure::Bytes written = manifest->write(now);
  tenure::cache::insist(Manifest::read(written, now).value_or(Manifest()).write(now) == written);
  tenure::cache::adopt(*manifest);
  return 0;
}
