// For the parts of the library that dial or watch devices themselves, under a worker's credentials.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/protocol/drain_report.h"
#include "core/protocol/grant.h"
#include "tenure/tenure.h"

namespace tenure::agent {
class CountFile;
}

namespace tenure::library {

struct GrantReader {
  // Brings `grant` up to date, and says whether it has changed. Each ticket has its latest credential.
  static bool update(const Worker& worker, Grant& grant);

  struct Devices {
    bool all_up = false;
    bool all_read = false;
    bool lacks_one = false;              // the pool has more than this host knows of
    bool host_may_hold = false;          // all were read, and its quota is not zero
    std::optional<uint64_t> quota_left;  // in blocks, if all were read and it has a quota
    bool is_above_quota = false;
    bool quota_is_stuck = false;          // no manager is there to move its parts
    std::optional<bool> host_is_drained;  // by those that answer, once they were read
    std::map<uint64_t, bool> drains;      // by era, of those that were read
  };
  // What the devices have shown to readings that were sent since then. It sends for newer ones.
  static Devices survey(const Worker& worker, std::chrono::steady_clock::time_point since);
  // The same from new readings, once all devices that answer have given one, or after `patience`.
  static Devices await_survey(const Worker& worker, std::chrono::nanoseconds patience);
  // The worker's claims try the device of that era first, until the next call.
  static void favour(const Worker& worker, std::optional<uint64_t> era);
  // Waits until the device of that era answers promptly. False if it does not, or is being drained.
  static bool await_device(const Worker& worker, uint64_t era, std::chrono::nanoseconds patience);
  // Meanwhile nobody is asked to make room for the worker's claims.
  static void set_modest(const Worker& worker, bool modest);
  static void set_need(const Worker& worker, std::optional<BlockCount> blocks);  // see Demand
  // To every device that takes it. It does not wait.
  static void report_drains(const Worker& worker, const DrainReport& report);
  // The worker's accepts pass over the offers of other eras, until the next call.
  static void accept_only_in(const Worker& worker, const std::set<uint64_t>& eras);
  static std::shared_ptr<agent::CountFile> count_file(const Worker& worker);  // null once it is closed
};

}  // namespace tenure::library
