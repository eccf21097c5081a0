// Loads, stores and CASes above the data blocks: the control area, the offers' bodies, and loads of the
// table.
#pragma once

#include "device/memory/census.h"
#include "device/memory/data.h"
#include "device/memory/staging.h"

namespace tenure::device {

class ControlArea {
 public:
  ControlArea(Memory& memory, Staging& staging, Census& census, Data& bodies, NewsDesk& news)
      : memory_(memory), staging_(staging), census_(census), bodies_(bodies), news_(news) {}

  Status load(const Call& call, const Range& range, std::span<std::byte> out);
  Status store(const Call& call, const Range& range, ByteView bytes);
  void swap(const Call& call, const Cas& cas, uint32_t index, Answer& misses);

  // A load for the device itself, below the offers' bodies.
  void copy_out(Address address, std::span<std::byte> out) const;
  // The same within them.
  void load_bodies(Address address, std::span<std::byte> out) const;

  // Held by whoever writes the word at `address` for a caller.
  SpinLock& lock_of(Address address) const;
  // Whether a worker in that slot has beaten for its host since this server started.
  bool has_stood_in(Head head, Slot slot) const {
    return get(stood_in_[Layout::slot_index(head, slot)]) != 0;
  }

 private:
  struct alignas(kLineBytes) LineLock : SpinLock {};
  static constexpr size_t kLineLocks = 1021;  // a prime, so that no array's stride maps to a few of them

  Range unit_at(Address address) const;
  void load_whole_units(Address address, std::span<std::byte> out) const;
  void copy_backed(Address address, std::span<std::byte> out) const;
  void note_beat(const Call& call);
  bool copy_in(const Call& call, Address address, ByteView bytes);  // whether that changed anything
  bool put_word(const Call& call, Address at, Address address, ByteView bytes);
  Status store_body(const Call& call, const Range& range, ByteView bytes);
  Status judge(const Call& call, const Cas& cas, uint64_t seen);
  uint64_t word_at(Address address) const;
  Status log(const Call& call, Op op, Status result, const Range& range);

  Memory& memory_;
  Staging& staging_;
  Census& census_;
  Data& bodies_;
  NewsDesk& news_;
  SparseArray<LineLock> line_locks_{kLineLocks};
  // Apart from the others, because an access to an offer's body holds one for long.
  SparseArray<SpinLock> offer_locks_{size_t{kMaxHeads} * kOffersPerHead};
  SparseArray<uint8_t> stood_in_{size_t{kMaxHeads} * kMaxSlots};
};

}  // namespace tenure::device
