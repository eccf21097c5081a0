#include "client/cache/sharing/manifest.h"

#include <fmt/core.h>

#include "core/protocol/fair_records.h"
#include "core/protocol/namespace_rules.h"

namespace tenure::cache {
namespace {

struct Front {
  uint32_t offers = 0;
  uint32_t blocks = 0;
};

// Its pieces follow.
struct Item {
  HashedKey name;
  uint64_t size = 0;
  uint64_t digest = 0;
  Duration idle{};
  uint32_t is_erased : 1 = 0;
  uint32_t has_tag : 1 = 0;  // which comes before them
  uint32_t life : 30 = 0;    // in NamespaceRules::kAgeUnit
  uint32_t pieces = 0;
  Duration age{};
};
static_assert(sizeof(Item) == 64);

ByteView take(ByteView& bytes, uint64_t count) {
  const ByteView taken = bytes.first(std::min<uint64_t>(count, bytes.size()));
  bytes = bytes.subspan(taken.size());
  return taken;
}

bool overlap(std::vector<ValuePiece> pieces) {
  std::ranges::sort(pieces, {}, &ValuePiece::place);
  return std::ranges::adjacent_find(pieces, [](ValuePiece first, ValuePiece second) {
           return first.place() + first.length() > second.place();
         }) != pieces.end();
}

}  // namespace

Bytes Terms::write() const {
  Bid front = bid;
  front.eras = eras.size();
  front.fates = fates.size();
  Bytes note = copy_of(bytes_of(front));
  append(note, bytes_of_all(eras));
  append(note, bytes_of_all(fates));
  append(note, bytes_of_all(capacities));
  if (links) append(note, bytes_of(*links));
  return note;
}

Terms Terms::read(ByteView note) {
  if (note.size() < sizeof(Bid)) return {};
  const auto bid = read_as<Bid>(note);
  note = note.subspan(sizeof bid);
  return {bid, read_all<HeirsEra>(take(note, bid.eras * sizeof(HeirsEra))),
          read_all<Fate>(take(note, bid.fates)), read_all<HeirsCapacity>(note),
          number_after(note, sizeof(HeirsCapacity))};
}

BlockCount Terms::takes(BlockCount blocks, const BytesBySpace& spaces, uint64_t needed_links) const {
  BlockCount fitting = std::min<BlockCount>(blocks, bid.room);
  const auto fit = [&](uint64_t needed, uint64_t left) {
    if (needed > left)
      fitting = std::min(fitting, left / ((needed - 1) / std::max<BlockCount>(blocks, 1) + 1));
  };
  for (const HeirsCapacity& capacity : capacities) {
    if (spaces.contains(capacity.space)) fit(spaces.at(capacity.space), capacity.left);
  }
  if (links) fit(needed_links, *links);
  return fitting;
}

Duration Terms::victims_idle(NamespaceId space, uint64_t bytes, size_t copies) const {
  const auto capacity = std::ranges::find(capacities, space, &HeirsCapacity::space);
  if (capacity != capacities.end() && bytes > capacity->left)
    return bytes > capacity->bytes ? 0s : capacity->idle;
  return bytes > bid.spare || copies * links_for(1) > links.value_or(UINT64_MAX) ? bid.idle : kLongestIdle;
}

Bytes Manifest::write(Instant now) const {
  Bytes bytes = copy_of(bytes_of(Front{offers, static_cast<uint32_t>(blocks.size())}));
  append(bytes, bytes_of_all(blocks));
  for (const Heirloom& value : values) {
    append(bytes,
           bytes_of(Item{value.name, value.size, value.digest, std::max<Duration>(now - value.used, 0s),
                         value.is_erased ? 1U : 0U, value.tag != 0 ? 1U : 0U,
                         static_cast<uint32_t>(value.life / NamespaceRules::kAgeUnit),
                         static_cast<uint32_t>(value.pieces.size()), now - value.set_at}));
    if (value.tag != 0) append(bytes, bytes_of(value.tag));
    append(bytes, bytes_of_all(value.pieces));
  }
  return bytes;
}

std::optional<Manifest> Manifest::read(ByteView bytes, Instant now, Duration doubt) {
  if (bytes.size() < sizeof(Front)) return std::nullopt;
  const auto front = read_as<Front>(take(bytes, sizeof(Front)));
  Manifest manifest{front.offers, read_all<uint64_t>(take(bytes, front.blocks * sizeof(uint64_t)))};
  if (manifest.blocks.size() != front.blocks || front.offers > front.blocks) return std::nullopt;
  if (std::set(manifest.blocks.begin(), manifest.blocks.end()).size() != front.blocks) return std::nullopt;
  std::vector<ValuePiece> all;
  while (bytes.size() >= sizeof(Item)) {
    const auto item = read_as<Item>(take(bytes, sizeof(Item)));
    if (!is_shared(item.name.space) || item.idle < 0s || item.idle > kLongestIdle) return std::nullopt;
    Heirloom& value = manifest.values.emplace_back(
        Heirloom{item.name, item.size, item.digest, now - item.idle, item.is_erased != 0});
    value.set_at = now - doubt - std::clamp<Duration>(item.age, 0s, kLongestIdle);
    value.life = int64_t{item.life} * NamespaceRules::kAgeUnit;
    for (const uint64_t tag : read_all<uint64_t>(take(bytes, item.has_tag * sizeof value.tag)))
      value.tag = tag;
    uint64_t room = 0;
    for (const ValuePiece piece : read_all<ValuePiece>(take(bytes, item.pieces * sizeof(ValuePiece)))) {
      if (raw(piece.block()) >= front.blocks || piece.offset() + piece.length() > kBlockBytes)
        return std::nullopt;
      value.pieces.push_back(all.emplace_back(piece));
      room += piece.length();
    }
    if (room != room_of(item.name.space, item.size)) return std::nullopt;
  }
  if (front.offers == 0 && manifest.values.size() > kMostCopies) return std::nullopt;
  return bytes.empty() && !overlap(std::move(all)) ? std::optional(std::move(manifest)) : std::nullopt;
}

std::vector<ValuePiece> gaps_between(std::span<const ValuePiece> pieces, std::span<const BlockId> blocks) {
  std::vector<ValuePiece> gaps;
  auto next = pieces.begin();
  for (const BlockId block : blocks) {
    uint64_t end = 0;
    for (; next != pieces.end() && next->block() == block; ++next) {
      if (next->offset() > end) gaps.emplace_back(block, end, next->offset() - end);
      end = next->offset() + next->length();
    }
    if (end < kBlockBytes) gaps.emplace_back(block, end, kBlockBytes - end);
  }
  return gaps;
}

std::optional<uint64_t> number_after(ByteView list, size_t record_bytes) {
  if (list.size() % record_bytes < sizeof(uint64_t)) return std::nullopt;
  return read_as<uint64_t>(list.last(list.size() % record_bytes));
}

std::string tag_of_parcel(uint64_t ticket) { return fmt::format("tenure-parcel-{:016x}", ticket); }

}  // namespace tenure::cache
