#include "client/cache/index_editor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <bit>

#include "core/protocol/fair_records.h"

namespace tenure::cache {
namespace {

constexpr uint32_t kStep = 4096;  // a table's places are allocated so many at a time

int64_t offset_in(const IndexFile& file, const void* place) {
  return static_cast<const std::byte*>(place) - reinterpret_cast<const std::byte*>(&file);
}

}  // namespace

template <typename Table>
bool IndexEditor::has_room(const Table& table, uint32_t used) const {
  expect_sound(used <= table.size());
  if (used % kStep != 0) return true;
  if (used == table.size()) return false;
  const bool grew = fallocate(index_.descriptor_.get(), 0, offset_in(index_.file_, &table[used]),
                              kStep * sizeof table[0]) == 0;
  if (!grew && !std::exchange(has_warned_, true)) {
    spdlog::warn(
        "the index cannot grow ({}), so sets evict though the pool may have room; enlarge its file system",
        std::generic_category().message(errno));
  }
  return grew;
}

template <typename Table>
void IndexEditor::trim(const Table& table, uint32_t used) const {
  const size_t kept = (size_t{used} + kStep - 1) / kStep * kStep;
  if (kept >= table.size()) return;
  fallocate(index_.descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            offset_in(index_.file_, &table[kept]),
            static_cast<int64_t>((table.size() - kept) * sizeof table[0]));
}

void IndexEditor::trim_file() {
  struct stat file {};
  if (fstat(index_.descriptor_.get(), &file) != 0 ||
      std::exchange(allocated_, file.st_blocks) == file.st_blocks)
    return;
  const IndexHeader& header = index_.header();
  trim(index_.file_.entries, header.entries_used);
  trim(index_.file_.links, std::max(header.links_used.load(), header.entries_used.load()));
  trim(index_.file_.blocks, header.blocks_used);
}

std::optional<LinkId> IndexEditor::add_link(ValuePiece piece, LinkId next) {
  IndexHeader& header = index_.header();
  LinkId id = header.unused_links;
  expect_sound(raw(id) <= header.links_used);
  if (id != LinkId{}) {
    header.unused_links = index_.link(id).next;
    --unused_.links;
  }
  while (id == LinkId{}) {
    if (!has_room(index_.file_.links, header.links_used)) return std::nullopt;
    id = LinkId{header.links_used++};
  }
  index_.link(id).piece = piece;
  index_.link(id).next = next;
  return id;
}

void IndexEditor::remove_links(LinkId first) {
  uint32_t left = std::min(index_.header().links_used.load(), kMaxLinks);
  for (LinkId id = first; id != LinkId{};) {
    expect_sound(left-- > 0);
    ++unused_.links;
    id = index_.link(id).next.exchange(std::exchange(index_.header().unused_links, id));
  }
}

bool IndexEditor::find_unused_entry() {
  IndexHeader& header = index_.header();
  while (header.unused_entries == EntryId{}) {
    // The entries' checksums lie in the table of links.
    if (!has_room(index_.file_.entries, header.entries_used) ||
        !has_room(index_.file_.links, header.entries_used))
      return false;
    header.unused_entries = EntryId{header.entries_used++};
    unused_.entries = 1;
  }
  return true;
}

void IndexEditor::seal(EntryId id) { index_.stored_checksum(id) = index_.checksum(id); }

void IndexEditor::seal_once() {
  if (index_.header().sealed != 0) return;
  index_.for_each_entry([this](EntryId id, uint64_t word) {
    if ((word & state::kStored) != 0) seal(id);
  });
  index_.header().sealed = 1;
}

std::optional<EntryRef> IndexEditor::add(const HashedKey& name, uint64_t size,
                                         std::span<const ValuePiece> pieces) {
  IndexHeader& header = index_.header();
  const std::optional<LinkId> date =
      is_shared(name.space) ? add_link(std::bit_cast<ValuePiece>(Dating()), LinkId{}) : LinkId{};
  const std::optional<LinkId> digest = date ? add_link({}, *date) : std::nullopt;
  if (!digest) {
    remove_links(date.value_or(LinkId{}));
    return std::nullopt;
  }
  LinkId more = *digest;
  for (size_t index = pieces.size(); index-- > 1;) {
    const std::optional<LinkId> link = add_link(pieces[index], more);
    if (!link) {
      remove_links(more);
      return std::nullopt;
    }
    more = *link;
  }
  const EntryId id = header.unused_entries;
  IndexEntry& entry = index_.entry(id);
  expect_sound(raw(id) < index_.entries_used() && (entry.state & (state::kReader - 1)) == 0);
  header.unused_entries = entry.next;
  --unused_.entries;
  entry.hash[0] = name.hash[0];
  entry.hash[1] = name.hash[1];
  entry.space = name.space;
  entry.used = kUnfinished;
  entry.size = size;
  entry.piece = pieces.empty() ? ValuePiece() : pieces[0];
  entry.more = more;
  seal(id);
  entry.next = index_.bucket_of(name).load();
  // A new version, since a user may have taken a reference to the unused entry.
  const uint64_t word = state::version(entry.state) + state::kVersionStep + state::kValid + state::kWriting;
  index_.link(*digest).piece = no_digest(EntryRef(id, word));
  entry.state = word;
  index_.bucket_of(name) = id;
  return EntryRef(id, word);
}

void IndexEditor::add_owner(NamespaceId space, const SpaceIdentity& identity, SpaceOwner::Notes notes) {
  const EntryId id = index_.header().unused_entries;
  IndexEntry& entry = index_.entry(id);
  expect_sound(raw(id) < index_.entries_used() && (entry.state & (state::kReader - 1)) == 0);
  index_.header().unused_entries = entry.next;
  --unused_.entries;
  entry.space = identity.id;
  entry.size = identity.tag;
  entry.piece = std::bit_cast<ValuePiece>(raw(identity.id) ^ identity.tag);
  entry.used = std::bit_cast<uint64_t>(notes);
  entry.more = LinkId{};
  entry.hash[0] = raw(space);
  entry.hash[1] = kOwnerMark;
  entry.next = index_.bucket_of(index_.name_in(id)).load();
  entry.state = state::version(entry.state) + state::kVersionStep;
  index_.bucket_of(index_.name_in(id)) = id;
}

void IndexEditor::remove_owner(EntryId id) {
  remove(id);
  index_.entry(id).hash[1] = 0;
}

EntryRef IndexEditor::newest_like(EntryRef ref) const {
  const Index::SeenEntries found = index_.walk(index_.name_in(ref.id()));
  return found.empty() ? EntryRef() : found.front().ref;
}

bool IndexEditor::is_being_set(const HashedKey& name, EntryRef own) const {
  return std::ranges::any_of(index_.walk(name), [&](const Index::SeenEntry& seen) {
    const uint64_t word = index_.entry(seen.ref.id()).state;
    return seen.ref != own && (word & state::kValid) != 0 && (word & state::kWriting) != 0;
  });
}

uint64_t IndexEditor::spare_links() {
  const IndexHeader& header = index_.header();
  if (!unused_.are_counted) {
    unused_ = {.are_counted = true};
    for (EntryId id = header.unused_entries; id != EntryId{}; id = index_.entry(id).next)
      expect_sound(++unused_.entries <= kMaxEntries);
    for (LinkId id = header.unused_links; id != LinkId{}; id = index_.link(id).next)
      expect_sound(++unused_.links <= kMaxLinks);
  }
  struct statvfs folder {};
  const bool has_limit = fstatvfs(index_.descriptor_.get(), &folder) == 0 && folder.f_blocks > 0;
  const uint64_t values =
      has_limit ? folder.f_bavail * folder.f_frsize / (sizeof(IndexEntry) + 2 * sizeof(PieceLink))
                : kMaxEntries;
  // Each table has memory up to the end of its step.
  const auto growth = [steps = values / kStep](uint64_t used, uint64_t most, uint64_t for_each_value) {
    return beyond(std::min(((used + kStep - 1) / kStep + steps * for_each_value) * kStep, most), used);
  };
  return std::min(2 * (unused_.entries + growth(header.entries_used, kMaxEntries, 1)),
                  unused_.links + growth(header.links_used, kMaxLinks, 2));
}

bool IndexEditor::revoke(EntryRef ref) {
  std::atomic<uint64_t>& shared = index_.entry(ref.id()).state;
  for (uint64_t word = shared; (word & state::kWriting) != 0;) {
    if (shared.compare_exchange_weak(word, state::version(word) + state::kVersionStep)) return true;
  }
  return false;
}

void IndexEditor::remove(EntryId id) {
  IndexEntry& entry = index_.entry(id);
  const HashedKey name = index_.name_in(id);
  entry.state = state::version(entry.state) + state::kVersionStep;
  std::atomic<EntryId>* before = &index_.bucket_of(name);
  for (uint32_t steps = 0; *before != id; before = &index_.entry(*before).next) {
    expect_sound(*before != EntryId{} && ++steps < index_.entries_used());
  }
  *before = entry.next.load();
  ++index_.removals_of(name);
  remove_links(entry.more);
  entry.next = std::exchange(index_.header().unused_entries, id);
  ++unused_.entries;
}

std::optional<BlockId> IndexEditor::add_block() {
  if (!has_room(index_.file_.blocks, index_.header().blocks_used)) return std::nullopt;
  return BlockId{index_.header().blocks_used++};
}

void IndexEditor::set_permit(BlockId id, const Permit& permit) {
  SharedPermit& shared = index_.permit(id);
  if (shared.block() != permit.block) shared.numbers = permit.block;  // a hand-over keeps both
  shared.word = permit.word;
  shared.era = Era{permit.era};
}

void IndexEditor::move_block(BlockId id, const Permit& copy) {
  SharedPermit& shared = index_.permit(id);
  shared.numbers = (shared.first_block() ^ copy.block) << 32 | copy.block;
  set_permit(id, copy);
}

void IndexEditor::check_file() const {
  expect_sound(lseek(index_.descriptor_.get(), 0, SEEK_END) == sizeof(IndexFile) && !index_.is_retired() &&
               index_.header().offers == 0 && index_.header().sealed != 0 &&
               index_.header().entries_used <= kMaxEntries);
}

std::vector<uint32_t> IndexEditor::take_erased_chunks() {
  IndexHeader& header = index_.header();
  std::vector<uint32_t> chunks;
  if (header.any_erased.exchange(0) == 0) return chunks;
  for (uint32_t word = 0; word * 64 * kChunkEntries < index_.entries_used(); ++word) {
    if (header.erased[word] == 0) continue;
    for (uint64_t bits = header.erased[word].exchange(0); bits != 0; bits &= bits - 1) {
      chunks.push_back(word * 64 + std::countr_zero(bits));
    }
  }
  return chunks;
}

}  // namespace tenure::cache
