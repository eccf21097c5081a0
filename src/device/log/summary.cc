// What the metrics and the live page ask of a log.
#include <deque>

#include "device/log/reader.h"

namespace tenure::log {

Duration retained(const std::filesystem::path& folder) {
  Reader reader(folder);
  while (const auto batch = reader.next()) {
    if (!batch->records.empty()) return std::max(reader.through() - batch->records.front().stamp, Duration{});
  }
  return {};
}

std::vector<Record> recent(const std::filesystem::path& folder, Ring ring, size_t most) {
  Reader reader(folder, ring);
  for (uint64_t pages = 1;; pages *= 4) {
    const bool from_start = reader.seek_back(pages);
    std::deque<Record> newest;
    while (const auto batch = reader.next()) {
      newest.insert(newest.end(), batch->records.begin(), batch->records.end());
      if (newest.size() > most) newest.erase(newest.begin(), newest.end() - static_cast<ptrdiff_t>(most));
    }
    if (newest.size() == most || from_start) return {newest.begin(), newest.end()};
  }
}

}  // namespace tenure::log
