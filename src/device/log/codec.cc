#include "device/log/codec.h"

#include <algorithm>
#include <utility>

// Which fields a record needs is as good as random, so neither direction branches on it: each field is
// always stored or loaded whole, and the cursor then moves by as many bytes as count.

namespace tenure::log {
namespace {

constexpr size_t kCallers = 1 << 16;
constexpr size_t kRowCallers = 64;

// A record's first two bytes.
struct Form {
  uint16_t has_caller : 1;
  uint16_t has_who : 1;
  uint16_t has_outcome : 1;
  uint16_t in_words : 1;
  uint16_t before : 2;
  uint16_t after : 2;
  uint16_t stamp_width : 3;
  uint16_t address_width : 3;
  uint16_t length_width : 2;
};

enum OwnerCode : uint8_t { kNobody, kSelf, kOther, kSpelled };

struct CodedOutcome {
  Op op = Op::kCas;
  Status result = Status::kOk;
  FenceCause cause = FenceCause::kNone;
  uint8_t zero = 0;
};

// The last code of each width stands for the whole field.
constexpr size_t width_bytes(unsigned width, unsigned last) { return width + (width == last ? 1 : 0); }
unsigned width_of(uint64_t value, unsigned last) {
  const unsigned bytes = (std::bit_width(value | 1) + 7) / 8 - static_cast<unsigned>(value == 0);
  return std::min(bytes, last);
}

constexpr uint64_t zigzag(int64_t value) { return static_cast<uint64_t>(value) << 1 ^ (value >> 63); }
constexpr uint64_t unzigzag(uint64_t value) { return value >> 1 ^ -(value & 1); }

template <typename T>
void store(std::byte*& out, T value, size_t bytes) {
  std::memcpy(out, &value, sizeof value);
  out += bytes;
}

template <typename T>
T load(const std::byte*& in, size_t bytes = sizeof(T)) {
  const T value = read_as<T>({in, sizeof(T)});
  in += bytes;
  return value;
}

uint64_t load_number(const std::byte*& in, size_t bytes) {
  return load<uint64_t>(in, bytes) & ((uint64_t{1} << 4 * bytes << 4 * bytes) - 1);
}

// Two callers may share an index, which costs only bytes.
uint16_t index_of(const Record& record) {
  const unsigned row = record.role == Role::kWorker ? raw(record.slot) : kMaxSlots + raw(record.role);
  return row * kMaxHeads + raw(record.head);
}

Owner self_of(const Record& record) { return Owner::holder(record.head, record.incarnation, record.slot); }
uint64_t ticks(DeviceTime stamp) { return stamp.time_since_epoch().count(); }
uint64_t end_of(const Record& record) {
  return record.address + uint64_t{record.length} * (record.op == Op::kCas ? sizeof(Word) : 0);
}

}  // namespace

Codec::Codec() : callers_(kCallers * sizeof(Caller)), rows_used_(kCallers / kRowCallers) {}

void Codec::reset(DeviceTime stamp) {
  for (size_t row = 0; row < rows_used_.size(); ++row) {
    if (std::exchange(rows_used_[row], 0) != 0) {
      std::fill_n(&callers_.as<Caller>()[row * kRowCallers], kRowCallers, Caller{});
    }
  }
  stamp_ = stamp;
  caller_ = 0;
  other_ = {};
}

inline Codec::Caller& Codec::use(uint16_t index) {
  caller_ = index;
  rows_used_[index / kRowCallers] = 1;
  return callers_.as<Caller>()[index];
}

inline std::byte* Codec::put(const Record& record, std::byte* out) {
  std::byte* start = out;
  out += sizeof(Form);
  Form form{};

  const uint16_t index = index_of(record);
  form.has_caller = index != caller_;
  store(out, index, form.has_caller * sizeof index);
  Caller& caller = use(index);
  const Who who{record.incarnation, record.epoch, record.head, record.role, record.slot};
  if (who != caller.who) [[unlikely]] {
    form.has_who = 1;
    store(out, caller.who = who, sizeof who);
  }

  const auto outcome =
      std::bit_cast<uint32_t>(CodedOutcome{record.op, record.result, record.cause, record.zero});
  form.has_outcome = outcome != std::bit_cast<uint32_t>(CodedOutcome{});
  store(out, outcome, form.has_outcome * sizeof outcome);

  const auto put_owner = [&, self = self_of(record)](Owner owner) {
    const uint32_t unlike_either = std::min(owner.bits(), owner.bits() ^ self.bits());
    if (std::min(unlike_either, owner.bits() ^ other_.bits()) != 0) [[unlikely]] {
      store(out, other_ = owner, sizeof owner);
      return unsigned{kSpelled};
    }
    return static_cast<unsigned>(owner != Owner()) + static_cast<unsigned>(unlike_either != 0);
  };
  form.before = put_owner(record.before);
  form.after = put_owner(record.after);

  const uint64_t elapsed = ticks(record.stamp) - ticks(std::exchange(stamp_, record.stamp));
  form.stamp_width = width_of(elapsed, 7);
  store(out, elapsed, width_bytes(form.stamp_width, 7));

  const auto jump = static_cast<int64_t>(record.address -
                                         std::exchange(caller.next[record.op == Op::kCas], end_of(record)));
  form.in_words = jump % 8 == 0;
  const uint64_t address = zigzag(jump >> 3 * form.in_words);
  form.address_width = width_of(address, 7);
  store(out, address, width_bytes(form.address_width, 7));

  const uint32_t length = record.length - 1;
  form.length_width = width_of(length, 3);
  store(out, length, width_bytes(form.length_width, 3));

  store(start, form, sizeof form);
  return out;
}

inline const std::byte* Codec::get(const std::byte* in, Record& record) {
  const auto form = load<Form>(in);

  const auto index = load<uint16_t>(in, form.has_caller * sizeof(uint16_t));
  Caller& caller = use(form.has_caller ? index : caller_);
  if (form.has_who) [[unlikely]]
    caller.who = load<Who>(in);
  record.incarnation = caller.who.incarnation;
  record.epoch = caller.who.epoch;
  record.head = caller.who.head;
  record.role = caller.who.role;
  record.slot = caller.who.slot;

  const std::array outcomes{CodedOutcome{}, load<CodedOutcome>(in, form.has_outcome * sizeof(CodedOutcome))};
  const CodedOutcome& outcome = outcomes[form.has_outcome];
  record.op = outcome.op;
  record.result = outcome.result;
  record.cause = outcome.cause;
  record.zero = outcome.zero;

  const auto get_owner = [&, self = self_of(record)](unsigned code) {
    if (code == kSpelled) [[unlikely]]
      other_ = load<Owner>(in);
    return std::array{Owner(), self, other_, other_}[code];
  };
  record.before = get_owner(form.before);
  record.after = get_owner(form.after);

  stamp_ = DeviceTime(Duration(ticks(stamp_) + load_number(in, width_bytes(form.stamp_width, 7))));
  record.stamp = stamp_;
  uint64_t& next = caller.next[record.op == Op::kCas];
  record.address =
      next + (unzigzag(load_number(in, width_bytes(form.address_width, 7))) << 3 * form.in_words);
  record.length = load_number(in, width_bytes(form.length_width, 3)) + 1;
  next = end_of(record);
  return in;
}

size_t Codec::encode(std::span<const Record>& records, std::span<std::byte> room) {
  size_t used = 0;
  size_t taken = 0;
  for (; taken < records.size() && room.size() - used >= kMaxRecordBytes; ++taken) {
    used = put(records[taken], room.data() + used) - room.data();
  }
  records = records.subspan(taken);
  return used;
}

bool Codec::decode(ByteView bytes, std::span<Record> records) {
  size_t used = 0;
  for (Record& record : records) {
    if (used >= bytes.size()) return false;
    used = get(bytes.data() + used, record) - bytes.data();
  }
  return used == bytes.size();
}

}  // namespace tenure::log
