#include "client/cache/residue.h"

namespace tenure::cache {
namespace {

// Little enough that the keeper's probes are not held up, even on a thin link.
constexpr size_t kPiecesInRound = 256;
constexpr uint64_t kBytesInRound = 256 << 10;

uint64_t end_of(ValuePiece piece) { return piece.place() + piece.length(); }

}  // namespace

void Residue::remove(ValuePiece piece) {
  for (auto after = pieces_.lower_bound(end_of(piece)); after != pieces_.begin();
       after = pieces_.lower_bound(end_of(piece))) {
    const ValuePiece old = std::prev(after)->second;
    if (end_of(old) <= piece.place()) return;
    pieces_.erase(std::prev(after));
    if (old.place() < piece.place()) add({old.block(), old.offset(), piece.place() - old.place()});
    if (end_of(old) > end_of(piece))
      add({old.block(), piece.offset() + piece.length(), end_of(old) - end_of(piece)});
  }
}

std::vector<ValuePiece> Residue::take(absl::FunctionRef<bool(BlockId)> eligible) {
  std::vector<ValuePiece> taken;
  uint64_t left = kBytesInRound;
  for (auto next = pieces_.begin(); next != pieces_.end() && left > 0 && taken.size() < kPiecesInRound;) {
    const ValuePiece piece = next++->second;
    if (!eligible(piece.block())) {
      next = pieces_.lower_bound((raw(piece.block()) + uint64_t{1}) * kBlockBytes);
      continue;
    }
    // A set would pass over a sliver beside the wipe, and evict instead of waiting.
    if (piece.length() > left && !taken.empty()) break;
    const uint64_t length = piece.length() < 2 * kBytesInRound ? piece.length() : kBytesInRound;
    left -= std::min(left, length);
    if (!taken.empty() && end_of(taken.back()) == piece.place() && piece.offset() > 0) {
      taken.back() = {piece.block(), taken.back().offset(), taken.back().length() + length};
    } else {
      taken.emplace_back(piece.block(), piece.offset(), length);
    }
  }
  for (const ValuePiece piece : taken) remove(piece);
  return taken;
}

std::vector<ValuePiece> Residue::pieces() const {
  std::vector<ValuePiece> all;
  all.reserve(pieces_.size());
  for (const auto& [place, piece] : pieces_) all.push_back(piece);
  return all;
}

}  // namespace tenure::cache
