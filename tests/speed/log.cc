// Times writing, reading and auditing a log: that in FOLDER, or else one of made-up claims and releases.
// Usage: log_speed [FOLDER]
#include <fcntl.h>
#include <fmt/core.h>

#include <ctime>

#include "device/log/testing.h"
#include "device/log/writer.h"
#include "tools/audit/audit.h"

namespace tenure::log {
namespace {

constexpr size_t kRecords = 20'000'000;

void time(std::string_view what, size_t records, const auto& work) {
  const std::clock_t start = std::clock();
  work();
  const double nanoseconds =
      1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / static_cast<double>(records);
  fmt::print("{:<26} {:6.1f} ns of CPU a record, {:5.0f} million/s\n", what, nanoseconds, 1e3 / nanoseconds);
}

void measure(const DeviceInfo& device, std::span<const Record> records) {
  for (const size_t step : {400, 40'000}) {
    const testing::Folder folder;
    auto sink = open_writer(folder.path(), device, 1 << 30);
    Duration longest{};
    time(fmt::format("append, {} at a time", step), records.size(), [&] {
      for (auto rest = records; !rest.empty(); rest = rest.subspan(std::min(step, rest.size()))) {
        const auto some = rest.first(std::min(step, rest.size()));
        const Instant start = std::chrono::steady_clock::now();
        sink->append(some, some.back().stamp);
        longest = std::max(longest, std::chrono::steady_clock::now() - start);
      }
    });
    sink.reset();
    fmt::print("  the longest took {} us\n", longest / 1us);
    const auto bytes = static_cast<double>(File(folder.path(), O_RDONLY).read_tip().ends[0]);
    fmt::print("  on disk {:22.2f} bytes a record\n", bytes / static_cast<double>(records.size()));
    time("  read", records.size(), [&] {
      for (Reader reader(folder.path()); reader.next();) continue;
    });
    time("  read and audit", records.size(), [&] { audit::audit_log(folder.path()); });
  }
}

}  // namespace
}  // namespace tenure::log

int main(int argc, char** argv) try {
  using namespace tenure::log;  // NOLINT(google-build-using-namespace)
  if (argc > 1) {
    Reader reader{std::filesystem::path(argv[1])};
    std::vector<Record> records;
    for (auto batch = reader.next(); batch && records.size() < kRecords; batch = reader.next()) {
      records.insert(records.end(), batch->records.begin(), batch->records.end());
    }
    measure(reader.device(), records);
  } else {
    const tenure::DeviceInfo device{.id = testing::kDevice.id, .blocks = 1 << 22};
    measure(device, testing::Traffic(device, 64).take(kRecords));
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "log_speed: %s\n", error.what());
  return 1;
}
