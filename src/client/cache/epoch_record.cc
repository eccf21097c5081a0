#include "client/cache/epoch_record.h"

#include "client/cache/digest.h"

namespace tenure::cache {
namespace {

struct ValueEpoch {
  EntryRef value;
  ClearEpoch epoch{};
};

uint64_t seal(ByteView values, const Index& index) {
  return digest_of<const std::byte>({&values, 1}, values.size()) ^ index.header().id;
}

}  // namespace

Bytes record_epochs(const Index& index, const Store& store) {
  Bytes record;
  index.for_each_entry([&](EntryId id, uint64_t word) {
    if (state::is_visible(word) && is_shared(index.entry(id).space))
      append(record, bytes_of(ValueEpoch{{id, word}, store.epoch_of(id)}));
  });
  append(record, bytes_of(seal(record, index)));
  return record;
}

void restore_epochs(ByteView record, const Index& index, Store& store) {
  if (record.size() % sizeof(ValueEpoch) != sizeof(uint64_t)) return;
  const ByteView values = record.first(record.size() - sizeof(uint64_t));
  if (read_as<uint64_t>(record.subspan(values.size())) != seal(values, index)) return;
  for (const auto& [value, epoch] : read_all<ValueEpoch>(values)) {
    if (raw(value.id()) < index.entries_used() && value.is_current(index.entry(value.id()).state))
      store.note_epoch(value, epoch);
  }
}

}  // namespace tenure::cache
