// The changes to the index that only the keeper makes. See index.h for the rules.
#pragma once

#include <span>
#include <vector>

#include "client/cache/index.h"

namespace tenure::cache {

class IndexEditor {
 public:
  explicit IndexEditor(const Index& index) : index_(index) {}

  // False if every entry is in use, or the file system is full.
  bool find_unused_entry();
  // Links an entry that is valid and being written. Nothing if there are too few links for its pieces.
  // REQUIRES: find_unused_entry().
  std::optional<EntryRef> add(const HashedKey& name, uint64_t size, std::span<const ValuePiece> pieces);
  // Links an entry that says whose the values with that id are. REQUIRES: find_unused_entry().
  void add_owner(NamespaceId space, const SpaceIdentity& identity, SpaceOwner::Notes notes);
  void remove_owner(EntryId id);
  // Gives every value a checksum, if an earlier release left the index.
  void seal_once();
  EntryRef newest_like(EntryRef ref) const;  // of its key's entries
  // Whether a writer other than that of `own` has yet to finish a value of that key.
  bool is_being_set(const HashedKey& name, EntryRef own) const;
  // About how many more links shared values could take, each with an entry for every two.
  uint64_t spare_links();
  // Makes a reservation's writer fail. False if the writer has finished.
  bool revoke(EntryRef ref);
  // Unlinks the entry, and makes its readers fail. Its bytes may be reused afterwards.
  void remove(EntryId id);

  // A new place in the table of blocks, or nothing if there is no room.
  std::optional<BlockId> add_block();
  void set_permit(BlockId id, const Permit& permit);
  // A user that reads some of each permit is rejected, and looks again.
  void move_block(BlockId id, const Permit& copy);

  // Throws as expect_sound() does if the file has been cut, retired or written over.
  void check_file() const;

  // Gives back the memory of the tables' unused parts, which a user fills if it locks its memory.
  void trim_file();

  // The chunks of entries in which users have erased some since the last call.
  std::vector<uint32_t> take_erased_chunks();

 private:
  // Makes sure that `table[used]` has memory behind it.
  template <typename Table>
  bool has_room(const Table& table, uint32_t used) const;
  template <typename Table>
  void trim(const Table& table, uint32_t used) const;
  void seal(EntryId id);
  std::optional<LinkId> add_link(ValuePiece piece, LinkId next);
  void remove_links(LinkId first);

  const Index& index_;
  // The lengths of the two lists of unused places, once somebody has asked.
  struct Unused {
    int64_t entries = 0;
    int64_t links = 0;
    bool are_counted = false;
  } unused_;
  int64_t allocated_ = 0;  // of the file, at the last trim
  mutable bool has_warned_ = false;
};

}  // namespace tenure::cache
