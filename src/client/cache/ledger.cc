#include "client/cache/ledger.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "core/config/keeper_file.h"

namespace tenure::cache {
namespace {

// The file is sparse. On a full file system, touching a hole would end a thread that blocks SIGBUS.
template <typename Part>
bool allocate(Part& part) {
  const size_t offset = reinterpret_cast<uintptr_t>(&part) % getpagesize();
  char* const start = reinterpret_cast<char*>(&part) - offset;
  // A kernel before 5.14 does not know the advice.
  return TEMP_FAILURE_RETRY(madvise(start, offset + sizeof part, MADV_POPULATE_WRITE)) == 0 ||
         errno == EINVAL;
}

}  // namespace

std::unique_ptr<Ledger> Ledger::open(const std::filesystem::path& agent_socket, bool makes) try {
  const std::filesystem::path path = keeper_file(agent_socket, "ledger");
  if (makes) create_shared(agent_socket, path);
  const Fd file = open_file(path, O_RDWR | O_NOFOLLOW);
  struct stat found {};
  if (fstat(file.get(), &found) != 0 || found.st_nlink != 1) return nullptr;
  if (makes && found.st_uid == geteuid()) share_like(agent_socket, path);  // its group may have changed
  const bool is_whole = found.st_size == sizeof(File) || (makes && ftruncate(file.get(), sizeof(File)) == 0);
  std::unique_ptr<Ledger> ledger(is_whole ? new Ledger(file) : nullptr);
  return ledger && allocate(ledger->file_.rows) ? std::move(ledger) : nullptr;
} catch (const std::system_error&) {
  return nullptr;
}

// No row becomes free again, so a namespace's own comes before every free one.
Ledger::Row* Ledger::row_of(NamespaceId space) const {
  for (size_t number = 0; number < kChoices; ++number) {
    Row& row = choice(space, number);
    NamespaceId found = row.space;
    if (found == NamespaceId{} && row.space.compare_exchange_strong(found, space)) return &row;
    if (found == space) return &row;
  }
  return nullptr;
}

Ledger::Row* Ledger::enter(const SpaceName& name, const Index& index) const {
  const NamespaceId space = name.id_in(index);
  Row* row = row_of(space);
  const Census stored = row == nullptr ? census(nullptr, index) : Census();
  for (size_t number = 0; number < kChoices && row == nullptr; ++number) {
    if (stored.contains(choice(space, number).space.load())) continue;
    row = &choice(space, number);
    row->hits = row->misses = row->evictions = 0;
    row->space = space;
  }
  if (row == nullptr) return nullptr;
  auto& text = file_.names[row - file_.rows.data()];
  if (!allocate(text)) return row;
  std::copy(name.text.begin(), name.text.end(), text.begin());
  row->name_bytes = name.text.size();
  return row;
}

Ledger::Census Ledger::census(const Ledger* ledger, const Index& index, std::optional<NamespaceId> only) {
  Census all;
  const Instant now = Instant::clock::now();
  index.for_each_entry([&](EntryId id, uint64_t word) {
    const NamespaceId space = index.entry(id).space;
    if (!state::is_visible(word) || only.value_or(space) != space || index.has_expired(id)) return;
    Figures& figures = all[space];
    ++figures.values;
    figures.bytes += index.entry(id).size;
    figures.coldest = std::max(figures.coldest, now - index.last_use(id));
  });
  for (size_t at = 0; ledger != nullptr && at < (only ? kChoices : kRows); ++at) {
    const Row& row = ledger->choice(only.value_or(NamespaceId{}), at);
    const NamespaceId space = row.space;
    if (space == NamespaceId{} || only.value_or(space) != space) continue;
    if (!all.contains(space) && (row.hits | row.misses | row.evictions) == 0) continue;
    const auto& text = ledger->file_.names[&row - ledger->file_.rows.data()];
    std::string name(text.begin(), text.begin() + std::min<size_t>(row.name_bytes, text.size()));
    const bool is_named = space == (is_shared(space) ? index.id_of(identity_of(name)) : index.id_of(name));
    if (!is_named && !is_shared(space) && !all.contains(space)) continue;  // its id is an earlier index's
    Figures& figures = all[space];
    figures.hits += row.hits;
    figures.misses += row.misses;
    figures.evictions += row.evictions;
    if (is_named) figures.name = std::move(name);
  }
  return all;
}

}  // namespace tenure::cache
