// One entry of a device's access log.
#pragma once

#include "core/protocol/identity.h"
#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure::log {

// kTraffic has every record. The others keep copies of the rare ones, for longer.
enum class Ring : uint8_t { kTraffic, kRejections, kEvents };

// Why what follows does not carry on from what came before.
enum class Break : uint8_t {
  kNone,
  kNewMemory,  // the device starts empty: its first life, or a wipe
  kDiskLost,   // the last second before a power loss, or a log that was wiped while the memory lived on
  kOverrun,    // the ring was reused before this reader got there
  kDamage,     // nothing explains it
};

// What the fields mean, by operation:
//   load, store         `address` and `length` are bytes
//   letter              `after` is the receiver, `length` the bytes enclosed. Its pieces' loads have that
//   `after` cas on the table    `address` is the first word, `length` counts adjacent words with the same
//   result,
//                       which went from `before` (as seen) to `after` (as asked)
//   cas elsewhere       `address` is the word, `length` is 1
//   attach, fence       `address` is the subject's incarnation, `after.head()` its head. A fence is logged
//                       when it is complete, with `cause`, and `length` is the blocks lost. An attach over a
//                       live incarnation logs that one's fence first
//   open and fence slot `address` is the epoch, `after` names the slot, `length` is the blocks lost
//   expire              `address` is the receiver's incarnation, `after.head()` its head, `length` the blocks
//   worker name         `after` and `epoch` are the worker's, `address` holds 8 bytes of its name, and
//   `length`
//                       is their place in it. These come before the slot's opening, and before a loss
//   worker loss         likewise, but `length` is the blocks that it held. These come before its host's fence
//   revoke              `address` is the head's latest incarnation, `after.head()` the head, `length` its key
//   floor
struct Record {
  // Rises strictly through a device's log. It orders the accesses to each block, and each incarnation's and
  // slot's accesses against its fence.
  DeviceTime stamp{};
  Incarnation incarnation{};  // the caller's, as are epoch, head, role and slot
  uint64_t address = 0;
  uint32_t length = 0;
  Owner before;
  Owner after;
  uint32_t epoch = 0;  // its low bits
  Head head{};
  Role role{};
  Slot slot{};
  Op op{};
  Status result{};
  FenceCause cause{};
  uint8_t zero = 0;

  bool operator==(const Record&) const = default;
};
static_assert(sizeof(Record) == 48);

// Of a load, a store or a CAS.
constexpr uint64_t bytes_in(const Record& record) {
  return uint64_t{record.length} * (record.op == Op::kCas ? sizeof(Word) : 1);
}

constexpr bool is_table_cas(const Record& record, const Layout& layout) {
  return record.op == Op::kCas && layout.table.contains(Address{record.address});
}

constexpr std::optional<Head> receiver_of(const Record& record) {
  const bool has_one = (record.op == Op::kLoad || record.op == Op::kLetter) && record.after != Owner();
  return has_one ? std::optional(record.after.head()) : std::nullopt;
}

// Neither a lost race nor a refusal for lack of room is one. A full cache meets those all day, and they would
// bury the rest. Nor is a request on a link that was replaced, as any stall of the device leaves behind.
constexpr bool is_rejection(const Record& record) {
  const Status result = record.result;
  return result != Status::kOk && result != Status::kMismatch && result != Status::kQuota &&
         result != Status::kDraining && result != Status::kNoMemory && result != Status::kReplaced;
}

// An incarnation or a slot's epoch began or ended, or an offer expired.
constexpr bool is_event(const Record& record) {
  const bool changes_tenancy = record.op >= Op::kAttach && record.op <= Op::kFenceSlot;
  return (changes_tenancy || record.op == Op::kExpire) && record.result == Status::kOk;
}

// No access, but a note for operators, which is kept with the events.
constexpr bool is_note(const Record& record) {
  return record.op == Op::kWorkerName || record.op == Op::kWorkerLoss || record.op == Op::kRevoke;
}

// Where a device's records go: the files of device/log/writer.h, or a test's vector. Called by one thread at
// a time.
class Sink {
 public:
  virtual ~Sink() = default;
  // The stamp through which it has every record, so that a restarted device sends none twice.
  virtual DeviceTime saved_through() const = 0;
  // Takes, in order, all the records after saved_through() and up to `through`; there may be none.
  // Once it returns they outlive the process. If it throws, it took none, and the device tries again.
  virtual void append(std::span<const Record> records, DeviceTime through) = 0;
  // For a device that has let go of records later than saved_through(): the disk lost them. Marks the gap,
  // and moves saved_through() up to `through`.
  virtual void lost_through(DeviceTime /*through*/) {}
  // The device had other memory before this one. It says so before it hands over the first attach.
  virtual void follows_lost_memory() {}
  // Whether what it takes fails to reach the disk. Any thread may ask.
  virtual bool cannot_sync() const { return false; }
};

}  // namespace tenure::log
