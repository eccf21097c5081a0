#include "daemons/monitor/removed_devices.h"

#include <nlohmann/json.hpp>

#include "core/net/off_loop.h"

namespace tenure::monitor {
namespace {

// Without the file, the page marks its count as partial.
std::map<size_t, uint64_t> load(const std::filesystem::path& file) try {
  return nlohmann::json::parse(read_file(file)).at("rejections");
} catch (const std::exception&) {
  return {};
}

bool save(const std::filesystem::path& file, const std::map<size_t, uint64_t>& rejections) try {
  replace_file(file, nlohmann::json{{"version", 1}, {"rejections", rejections}}.dump() + "\n");
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

RemovedDevices::RemovedDevices(net::Loop& loop, const std::filesystem::path& folder)
    : loop_(loop), file_(folder / "removed.json"), rejections_(load(file_)) {}

void RemovedDevices::exchange(History& history) {
  bool has_news = false;
  for (size_t index = 0; index < history.devices.size() && !saving_.running(); ++index) {
    History::Device& device = history.devices[index];
    if (device.status != Status::kRemoved) continue;
    if (!device.rejections && rejections_.contains(index)) device.rejections = rejections_[index];
    if (!device.rejections) continue;
    has_news |= !rejections_.contains(index) || rejections_[index] != *device.rejections;
    rejections_[index] = *device.rejections;
  }
  if (has_news) saving_ = net::off_loop(loop_, std::bind_front(save, file_, rejections_));
}

}  // namespace tenure::monitor
