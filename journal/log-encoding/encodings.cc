// The encodings that journal/log-encoding.md compares, run over the records of a log or over made-up ones.
// Usage: encodings FOLDER|HOSTS. It leaves raw.bin and chosen.bin, for `lz4 -b1` and `zstd -b1`.
#include <fmt/core.h>

#include <ctime>

#include "log/testing.h"

using namespace tenure;
using namespace tenure::log;

namespace {

uint64_t zigzag(uint64_t value) { return value << 1 ^ (static_cast<int64_t>(value) >> 63); }
uint64_t unzigzag(uint64_t value) { return value >> 1 ^ -(value & 1); }

void put_varint(std::byte*& out, uint64_t value) {
  for (; value >= 128; value >>= 7) *out++ = static_cast<std::byte>(value | 128);
  *out++ = static_cast<std::byte>(value);
}

uint64_t get_varint(const std::byte*& in) {
  for (uint64_t value = 0, shift = 0;; shift += 7) {
    const auto byte = static_cast<uint64_t>(*in++);
    value |= (byte & 127) << shift;
    if (byte < 128) return value;
  }
}

// Gives a coder of single records the interface of Codec.
template <typename Coder>
struct Runs {
  void reset(DeviceTime) { coder = {}; }
  size_t encode(std::span<const Record>& records, std::span<std::byte> room) {
    std::byte* out = room.data();
    for (; !records.empty() && out + 128 <= room.data() + room.size(); records = records.subspan(1))
      coder.put(records[0], out);
    return out - room.data();
  }
  void decode(ByteView bytes, std::span<Record> records) {
    const std::byte* in = bytes.data();
    for (Record& record : records) record = coder.get(in);
  }
  Coder coder;
};

struct Raw {
  void put(const Record& record, std::byte*& out) { std::memcpy(std::exchange(out, out + 48), &record, 48); }
  Record get(const std::byte*& in) { return read_as<Record>({std::exchange(in, in + 48), 48}); }
};

// A mask of the fields that differ from the previous record's, and each difference as a varint.
struct Varints {
  static void fields(Record& r, auto visit) {
    visit(r.stamp), visit(r.address), visit(r.length), visit(r.before), visit(r.after), visit(r.head),
        visit(r.slot);
    visit(r.incarnation), visit(r.epoch), visit(r.role), visit(r.op), visit(r.result), visit(r.cause);
  }
  void put(Record record, std::byte*& out) {
    std::array<uint64_t, 13> now{};
    size_t index = 0;
    fields(record, [&](auto& field) { std::memcpy(&now[index++], &field, sizeof field); });
    uint64_t mask = 0;
    for (size_t i = 0; i < now.size(); ++i) mask |= uint64_t{now[i] != last[i]} << i;
    put_varint(out, mask);
    for (; mask != 0; mask &= mask - 1)
      put_varint(out, zigzag(now[std::countr_zero(mask)] - last[std::countr_zero(mask)]));
    last = now;
  }
  Record get(const std::byte*& in) {
    for (uint64_t mask = get_varint(in); mask != 0; mask &= mask - 1)
      last[std::countr_zero(mask)] += unzigzag(get_varint(in));
    Record record;
    size_t index = 0;
    fields(record,
           [&](auto& field) { std::memcpy(static_cast<void*>(&field), &last[index++], sizeof field); });
    return record;
  }
  std::array<uint64_t, 13> last{};
};

// A hashed dictionary of all that is not stamp, address or length. Each entry has its own last address.
struct Shapes {
  static constexpr uint16_t kEntries = 4096;
  void put(const Record& record, std::byte*& out) {
    const auto w = std::bit_cast<std::array<uint64_t, 6>>(record);
    const uint64_t mixed =
        (w[1] * 3 + (w[3] >> 32) * 5 + w[4] * 7) * 0x9E3779B97F4A7C15 + w[5] * 0xC2B2AE3D27D4EB4F;
    const auto index = static_cast<uint16_t>((mixed ^ mixed >> 29) * 0x9E3779B97F4A7C15 >> 52);
    Record& entry = entries[index];
    entry.stamp = record.stamp;
    entry.length = record.length;
    const uint64_t jump = record.address - std::exchange(entry.address, record.address);
    const bool known = entry == record;
    const uint16_t tag = index | (known ? 0 : 1 << 12) | (jump % 8 == 0 ? 1 << 13 : 0);
    std::memcpy(std::exchange(out, out + 2), &tag, 2);
    if (!known) {
      entry = record;
      std::memcpy(std::exchange(out, out + 8), &record.incarnation, 8);
      std::memcpy(std::exchange(out, out + 20), bytes_of(record).data() + 28, 20);
    }
    put_varint(out, (record.stamp - std::exchange(stamp, record.stamp)).count());
    put_varint(out, zigzag(jump % 8 == 0 ? static_cast<int64_t>(jump) / 8 : jump));
    put_varint(out, record.length);
  }
  Record get(const std::byte*& in) {
    const auto tag = read_as<uint16_t>({std::exchange(in, in + 2), 2});
    Record& entry = entries[tag % kEntries];
    if ((tag & 1 << 12) != 0) {
      std::memcpy(&entry.incarnation, std::exchange(in, in + 8), 8);
      std::memcpy(reinterpret_cast<std::byte*>(&entry) + 28, std::exchange(in, in + 20), 20);
    }
    entry.stamp = stamp += Duration(get_varint(in));
    entry.address += unzigzag(get_varint(in)) * ((tag & 1 << 13) != 0 ? 8 : 1);
    entry.length = get_varint(in);
    return entry;
  }
  std::array<Record, kEntries> entries{};
  DeviceTime stamp{};
};

// Page by page, as the writer does. The best of five passes.
template <typename Coder>
void measure(const char* name, std::span<const Record> records, const char* dump = nullptr) {
  const auto coder = std::make_unique<Coder>();
  Bytes page(kPageBytes + 128);
  std::vector<Record> decoded(kPageBytes);
  std::ofstream file(dump != nullptr ? dump : "/dev/null");
  double bytes = 0, best_encoding = 1e18, best_decoding = 1e18;
  for (int pass = 0; pass < 5; ++pass) {
    double encoding = 0, decoding = 0;
    for (auto rest = records; !rest.empty();) {
      const auto all = rest;
      const std::clock_t start = std::clock();
      coder->reset({});
      const size_t used = coder->encode(rest, std::span(page).first(kPageBytes));
      const std::clock_t middle = std::clock();
      const auto out = std::span(decoded).first(all.size() - rest.size());
      coder->reset({});
      coder->decode(ByteView(page).first(used), out);
      decoding += std::clock() - middle;
      encoding += middle - start;
      if (pass != 0) continue;
      if (!std::ranges::equal(out, all.first(out.size()))) throw std::logic_error(name);
      bytes += used;
      file.write(reinterpret_cast<const char*>(page.data()), used);
    }
    best_encoding = std::min(best_encoding, encoding);
    best_decoding = std::min(best_decoding, decoding);
  }
  const double ns = 1e9 / CLOCKS_PER_SEC / records.size();
  fmt::print("{:<8} {:5.1f} bytes, encode {:5.1f} ns, decode {:5.1f} ns\n", name, bytes / records.size(),
             best_encoding * ns, best_decoding * ns);
}

}  // namespace

int main(int argc, char** argv) {
  constexpr size_t kRecords = 4'000'000;
  if (argc != 2) return 2;
  const unsigned heads = std::atoi(argv[1]);
  const auto records = heads == 0 ? recent(argv[1], Ring::kTraffic, kRecords)
                                  : testing::Traffic({.blocks = 1 << 22}, heads).take(kRecords);
  fmt::print("{} records over {} ms\n", records.size(), (records.back().stamp - records.front().stamp) / 1ms);
  measure<Runs<Raw>>("raw", records, "raw.bin");
  measure<Runs<Varints>>("varints", records);
  measure<Runs<Shapes>>("shapes", records);
  measure<Codec>("chosen", records, "chosen.bin");
}
