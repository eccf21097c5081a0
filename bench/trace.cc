#include "bench/trace.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/random.h"

namespace tenure::bench {
namespace {

constexpr double kTickMs = 3000;

// Its time is in milliseconds.
std::optional<TraceRequest> parse_request(const std::string& line) {
  nlohmann::json json = nlohmann::json::parse(line, nullptr, false);
  if (!json.is_object()) return std::nullopt;
  const nlohmann::json time = json["timestamp"];
  const nlohmann::json ids = json["hash_ids"];
  if (!time.is_number() || time < 0 || !ids.is_array()) return std::nullopt;
  if (!std::ranges::all_of(ids, &nlohmann::json::is_number_integer)) return std::nullopt;
  return TraceRequest{time.get<double>(), ids.get<std::vector<uint64_t>>()};
}

}  // namespace

std::vector<std::vector<TraceRequest>> load_trace(const std::filesystem::path& file, double speedup,
                                                  uint32_t workers, uint64_t seed) {
  std::ifstream in(file);
  if (!in) {
    throw std::invalid_argument(
        fmt::format("cannot read {}; workloads/README.md says where to get a trace", file.string()));
  }
  std::vector<TraceRequest> all;
  std::string line;
  for (size_t number = 1; std::getline(in, line); ++number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    std::optional<TraceRequest> request = parse_request(line);
    if (!request) {
      throw std::invalid_argument(
          fmt::format(R"({}:{}: expected a line like {{"timestamp": 3000, "hash_ids": [0, 14]}})",
                      file.string(), number));
    }
    if (!request->ids.empty()) all.push_back(std::move(*request));
  }
  if (all.empty()) throw std::invalid_argument(file.string() + " has no requests");

  const double first = std::ranges::min(all, {}, &TraceRequest::at).at;
  Random random(seed, Stream::kTrace);
  std::vector<std::vector<TraceRequest>> by_worker(workers);
  for (TraceRequest& request : all) {
    request.at = (request.at - first + random.unit() * kTickMs) / 1000 / speedup;
    const uint64_t key = request.ids[std::min<size_t>(1, request.ids.size() - 1)];
    by_worker[Random::mix(key + 1) % workers].push_back(std::move(request));
  }
  for (std::vector<TraceRequest>& requests : by_worker)
    std::ranges::stable_sort(requests, {}, &TraceRequest::at);
  return by_worker;
}

}  // namespace tenure::bench
