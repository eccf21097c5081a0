// Records as a few bytes each, told as differences from those before. docs/formats/log.md has the bits.
#pragma once

#include <vector>

#include "core/base/system.h"
#include "device/log/record.h"

namespace tenure::log {

// The most that one record takes. Coding it may touch that many bytes, however few it takes.
inline constexpr size_t kMaxRecordBytes = 64;

// One codec encodes a run of records, and another decodes the same run. Any Record comes back as it was.
class Codec {
 public:
  Codec();

  // Starts a run that depends on nothing earlier.
  void reset(DeviceTime stamp);

  // Encodes until fewer than kMaxRecordBytes of `room` are left, and drops what it took from `records`.
  // Returns the bytes used.
  size_t encode(std::span<const Record>& records, std::span<std::byte> room);

  // Returns false unless `bytes` holds exactly these records.
  // REQUIRES: kMaxRecordBytes past the end of `bytes` are readable.
  bool decode(ByteView bytes, std::span<Record> records);

 private:
  struct Who {
    Incarnation incarnation{};
    uint32_t epoch = 0;
    Head head{};
    Role role{};
    Slot slot{};
    bool operator==(const Who&) const = default;
  };
  struct Caller {
    Who who;
    std::array<uint64_t, 2> next{};  // the address expected of its next access, and of its next CAS
  };

  std::byte* put(const Record& record, std::byte* out);
  const std::byte* get(const std::byte* in, Record& record);
  Caller& use(uint16_t index);

  Mapping callers_;                 // Caller[], of which few are ever touched
  std::vector<uint8_t> rows_used_;  // so that a reset clears only the few rows of callers_ that need it
  DeviceTime stamp_{};
  uint16_t caller_ = 0;
  Owner other_;  // the last owner that was spelled out
};

}  // namespace tenure::log
