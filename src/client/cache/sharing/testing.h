// A keeper's store with shared values, whose blocks alternate between its devices.
#pragma once

#include "client/cache/names.h"
#include "client/cache/sharing/answer_writer.h"
#include "client/cache/sharing/answers.h"
#include "client/cache/testing.h"

namespace tenure::cache {

// Stands in for the devices, whose every block has these bytes. A pass for others has ended.
struct TestPasses {
  static PermitRun run_of(size_t device, const Range& range) {
    return {{0, range.expect.bits(), device + 1}, raw(range.address), range.length};
  }

  void operator()(std::span<Answers::Load> loads) const {
    for (Answers::Load& load : loads) {
      for (uint64_t position = 0; const auto& [permit, offset, length] : load.location->runs) {
        auto* const room = load.parts[0].subspan(std::exchange(position, position + length), length).data();
        if (permit == Permit() || load.outcome != Moved::kWhole) continue;
        if (offset > block.size() || length > block.size() - offset) {
          load.outcome = Moved::kRejected;
        } else {
          std::memcpy(room, block.data() + offset, length);
        }
      }
    }
  }

  std::string block;
};

struct TestHolder : TestCache {
  static HashedKey shared_name(std::string_view key) {
    return KeyNames(CacheOptions{.shared = true}).shared(key);
  }

  bool put(const HashedKey& name, uint64_t size) {
    const std::optional<EntryRef> reserved = store->reserve(name, size);
    if (!reserved) return false;
    if (const auto location = index->locate(*reserved)) index->note_digest(*location, 1);
    finish(*reserved);
    return true;
  }

  DraftAnswer answer(ByteView note, size_t via = 0) {
    const auto place_of = [this](const PermitRun& run) {
      const Address address{run.permit.block * kBlockBytes + run.offset};
      return std::optional(std::pair(size_t{run.permit.block % device_count},
                                     Range{address, run.length, Word(run.permit.word)}));
    };
    return write_answer(*index, store->loans(), place_of, via, note);
  }

  DraftAnswer answer(Errand errand, const HashedKey& name, uint64_t devices = 1, size_t via = 0) {
    Bytes note = copy_of(bytes_of(Ask{errand, devices}));
    append(note, bytes_of(AskedKey{name.hash, 0, UINT64_MAX}));
    return answer(note, via);
  }

  size_t device_count = 1;
};

}  // namespace tenure::cache
