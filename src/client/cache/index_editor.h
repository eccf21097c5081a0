// The changes to the index that only the keeper makes. See index.h for the rules.
#pragma once

#include <span>
#include <vector>

#include "client/cache/index.h"

namespace tenure::cache {

class IndexEditor {
 public:
  explicit IndexEditor(const Index& index) : index_(index) {}

  // Links an entry that is valid and being written. Nothing if the index, or its file system, is full.
  std::optional<EntryRef> add(const HashedKey& name, uint64_t size, std::span<const ValuePiece> pieces);
  // Makes a reservation's writer fail. False if the writer has finished.
  bool revoke(EntryRef ref);
  // Unlinks the entry, and makes its readers fail. Its bytes may be reused afterwards.
  void remove(EntryId id);

  // A new place in the table of blocks, or nothing if there is no room.
  std::optional<BlockId> add_block();
  void set_permit(BlockId id, const Permit& permit);

  // Throws as expect_sound() does if the file has been cut, retired or written over.
  void check_file() const;

  // The chunks of entries in which users have erased some since the last call.
  std::vector<uint32_t> take_erased_chunks();

 private:
  // Makes sure that `table[used]` has memory behind it.
  template <typename Table>
  bool has_room(const Table& table, uint32_t used) const;
  std::optional<LinkId> add_link(ValuePiece piece, LinkId next);
  void remove_links(LinkId first);

  const Index& index_;
};

}  // namespace tenure::cache
