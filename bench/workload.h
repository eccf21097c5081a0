// What a workload file says. workloads/README.md describes the format.
#pragma once

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/units.h"

namespace tenure::bench {

enum class Victim : uint8_t { kOldest, kNewest, kRandom };
enum class WhenRefused : uint8_t { kGiveUp, kRetry, kEvict, kWait, kReplace };

struct Kind {
  std::string name;
  double calls = 1;
  double space = 1;
  uint32_t min_blocks = 1;
  uint32_t max_blocks = 1;
  bool contiguous = false;
  Victim release = Victim::kRandom;
  double pinned = 0;
  uint32_t touch = 64;  // bytes
  double touch_share = 0;
  bool touches_all = false;  // every block, and not only the first and the last
  bool read_back = true;
  WhenRefused when_refused = WhenRefused::kGiveUp;
  bool answers_requests = false;
  double median_blocks = 0;  // not 0: sizes are log-normal, and cut to the least and the most
  double p99_blocks = 0;
  uint32_t reads = 0;  // of whole claims, for each insert
  bool light = false;  // only light hosts claim it, and they claim no other

  bool replaces() const { return when_refused == WhenRefused::kReplace; }
};

inline constexpr double kClosedLoop = -1;

// A whole insert or read is good if it ends so soon after it was due. That is its timeout too.
inline constexpr Duration kGoodWithin = 500ms;

struct Phase {
  std::string name;
  double seconds = 0;
  double rate = kClosedLoop;
  uint32_t depth = 1;
  double fill = 0;
  double swing = 0;
  uint32_t burst = 1;
  bool reshuffle = false;
  uint32_t streaming_hosts = 0;  // the last heads, which also store whole blocks without pause
  uint32_t absent_hosts = 0;     // the last heads, which make no calls and want no blocks
};

enum class Action : uint8_t { kKill, kPause, kCut, kFence, kWipe };
enum class Party : uint8_t { kHost, kAgent, kWorker, kManager, kDevice };

struct Fault {
  double at = 0;
  Action action{};
  Party target{};
  uint32_t count = 1;
  bool busiest = false;
  double seconds = 0;
  double every = 0;
  bool in_turn = false;  // each repeat takes the next targets by number
};

struct TraceRequest {
  double at = 0;  // seconds from the start
  std::vector<uint64_t> ids;
};

// A trace is a workload of one kind and one phase, whose calls come from `requests`.
struct Workload {
  std::string name;
  uint64_t seed = 1;
  BlockCount blocks = 0;
  uint32_t devices = 1;
  uint32_t managers = 2;
  std::string latency = "switched";
  uint32_t hosts = 1;
  uint32_t workers_per_host = 1;
  double skew = 0;
  bool refill = false;       // a worker that restarts claims up to its targets as fast as it can
  uint32_t light_hosts = 0;  // the first heads
  double light_rate = 0;     // of them all, in every phase
  uint64_t under_way = uint64_t{8} << 30;  // bytes, of all workers' whole reads, and of their writes
  std::vector<Kind> kinds;
  std::vector<Phase> phases;
  std::vector<Fault> faults;
  bool replays = false;
  std::vector<std::vector<TraceRequest>> requests;  // by worker, each in order of time

  uint32_t workers() const { return hosts * workers_per_host; }
  Head head_of(uint32_t worker) const { return static_cast<Head>(worker / workers_per_host); }
  // For a target with no agent to give it one.
  Slot slot_of(uint32_t worker) const { return static_cast<Slot>(worker % workers_per_host); }
  uint32_t count_of(Party party) const;
  double seconds() const;
  BlockCount most_whole_blocks() const;  // in one claim that is written whole
  bool is_light(Head head) const { return raw(head) < light_hosts; }
  bool uses(Head head, const Kind& kind) const { return kind.light == is_light(head); }
  // Of all the hosts that are light, or of all the others.
  double rate_of(const Phase& phase, Head head) const { return is_light(head) ? light_rate : phase.rate; }
  bool streams(const Phase& phase, Head head) const { return raw(head) + phase.streaming_hosts >= hosts; }
};

// Errors name the file and the line.
Workload load_workload(const std::filesystem::path& file);

// Of a trace: how many ids each worker may cache.
size_t ids_per_worker(const Workload& workload);

std::string_view name_of(Action action);
std::string_view name_of(Party party);

inline Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }
inline Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace tenure::bench
