// The free bytes that still hold parts of deleted values.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "client/cache/layout.h"

namespace tenure::cache {

class Residue {
 public:
  void add(ValuePiece piece) { pieces_[piece.place()] = piece; }
  // Whatever it has of those bytes.
  void remove(ValuePiece piece);
  // Removes and returns a round's worth, from the blocks that pass `eligible`.
  std::vector<ValuePiece> take(absl::FunctionRef<bool(BlockId)> eligible);
  std::vector<ValuePiece> pieces() const;

 private:
  absl::btree_map<uint64_t, ValuePiece> pieces_;  // by place
};

}  // namespace tenure::cache
