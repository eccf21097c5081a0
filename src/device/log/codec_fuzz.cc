// Any bytes decode without harm, and whatever they decode to survives another trip through the codec.
#include <algorithm>
#include <cstdlib>

#include "device/log/codec.h"

using namespace tenure;  // NOLINT(google-build-using-namespace)

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  static log::Codec codec;
  const ByteView input = std::as_bytes(std::span(data, size)).subspan(1);
  Bytes bytes(input.size() + log::kMaxRecordBytes);
  std::ranges::copy(input, bytes.begin());
  std::vector<log::Record> records(data[0]);
  codec.reset({});
  codec.decode(ByteView(bytes).first(input.size()), records);

  Bytes again((records.size() + 1) * log::kMaxRecordBytes);
  std::span<const log::Record> rest = records;
  codec.reset({});
  const size_t used = codec.encode(rest, again);
  std::vector<log::Record> decoded(records.size());
  codec.reset({});
  if (!codec.decode(ByteView(again).first(used), decoded) || decoded != records) std::abort();
  return 0;
}
