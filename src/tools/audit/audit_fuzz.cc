// The input becomes a log with good checksums, so that it gets past them: to the reader, the search, the
// printer and the checker. None may crash or hang.
#include <nlohmann/json.hpp>

#include "device/log/line.h"
#include "device/log/testing.h"
#include "tools/audit/audit.h"

namespace tenure::log {
namespace {

constexpr BlockCount kBlocks = 600;

template <typename T>
T take(ByteView& input) {
  std::array<std::byte, sizeof(T)> bytes{};
  const size_t size = std::min(input.size(), sizeof(T));
  std::copy_n(input.begin(), size, bytes.begin());
  input = input.subspan(size);
  return read_as<T>(bytes);
}

// Arbitrary bytes seldom make a record that the checker looks into, so these are drawn from a small world.
Record plausible_record(ByteView& input, DeviceTime& now) {
  constexpr Layout kLayout(kBlocks);
  const auto b = take<std::array<uint8_t, 8>>(input);
  const auto owner = [](unsigned bits) {
    return Owner::from_bits((bits & 15) | (bits >> 4 & 1) << 12 | bits >> 5 << 17);
  };
  const std::array<uint64_t, 4> addresses = {b[5] % 8U, b[5] * 3 * kBlockBytes,
                                             raw(kLayout.table.at(b[5] * 3)), raw(kLayout.heads.at(b[5]))};
  return {.stamp = now += b[0] * 10ms,
          .incarnation = Incarnation(b[1] >> 5),
          .address = addresses[b[2] >> 6],
          .length = b[3] % 8U,
          .before = owner(b[6]),
          .after = owner(b[7]),
          .epoch = b[3] / 64U,
          .head = Head(b[1] >> 2 & 3),
          .role = Role(b[1] & 3),
          .slot = Slot(b[1] >> 4 & 1),
          .op = Op(b[2] & 15),
          .result = Status(b[4] % 4)};
}

void build(const File& file, ByteView input) {
  Tip tip = file.read_tip();
  Position& end = tip.ends[0];
  end = take<uint8_t>(input) * kPageBytes;
  tip.unsure_before[0] = take<uint32_t>(input);
  static Codec codec;
  static Bytes page(kPageBytes);
  for (DeviceTime now{}; !input.empty();) {
    const auto choice = take<uint8_t>(input);
    const auto room = std::span(page).first(kPageBytes - end % kPageBytes).subspan(sizeof(Chunk));
    Chunk chunk{.stamp = now, .fresh = 1};
    if (choice % 4 == 0) {
      chunk = take<Chunk>(input);
      chunk.bytes = std::min({size_t{chunk.bytes}, input.size(), room.size()});
      std::generate_n(room.begin(), chunk.bytes, [&input] { return take<std::byte>(input); });
    } else {
      std::vector<Record> records(choice / 4);
      std::ranges::generate(records, [&] { return plausible_record(input, now); });
      std::span<const Record> rest = records;
      codec.reset(chunk.stamp);
      chunk.bytes = codec.encode(rest, room);
      chunk.records = records.size() - rest.size();
    }
    const auto whole = std::span(page).first(sizeof chunk + chunk.bytes);
    std::ranges::copy(bytes_of(chunk), whole.begin());
    if (choice != 0) std::ranges::copy(bytes_of(file.checksum(Ring::kTraffic, end, whole)), whole.begin());
    file.write(Ring::kTraffic, end, whole);
    end = position_after(end, chunk);
  }
  file.commit(tip);
}

void fuzz(ByteView input) {
  static const testing::Folder folder;
  build(File::create(folder.path(), {.blocks = kBlocks, .pages = {kFewestPages, kFewestPages, kFewestPages}}),
        input);
  audit::audit_log(folder.path());
  Search search({.since = DeviceTime(Duration(input.size() % 2))});
  search.add(DeviceIndex{}, folder.path());
  while (const auto hit = search.next()) {
    if (hit->record == nullptr) continue;
    fmt::memory_buffer line;
    append_json(line, *hit->record, *hit->source);
    if (!nlohmann::json::accept(line.begin(), line.end())) std::abort();
    append_text(line, *hit->record, *hit->source);
  }
}

}  // namespace
}  // namespace tenure::log

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tenure::log::fuzz(std::as_bytes(std::span(data, size)));
  return 0;
}
