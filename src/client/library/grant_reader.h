// For the parts of the library that dial or watch devices themselves, under a worker's credentials.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/protocol/ages.h"
#include "core/protocol/drain_report.h"
#include "core/protocol/fair_records.h"
#include "core/protocol/grant.h"
#include "core/protocol/namespace_rules.h"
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
    bool lacks_one = false;               // the pool has a device that this worker has yet to join
    std::optional<uint64_t> quota_left;   // in blocks, if all were read and it has a quota
    std::optional<bool> host_is_drained;  // by those that answer, once they were read
    std::map<uint64_t, bool> drains;      // by era, of those that were read
    std::optional<BlockCount>
        share;  // the worker's, if the managers have counted every device that may grant
    std::optional<DrainReport> report;
  };
  // What the devices have shown to readings that were sent since then. It sends for newer ones, to
  // all, or `only` to the device of that era.
  static Devices survey(const Worker& worker, std::chrono::steady_clock::time_point since,
                        std::optional<uint64_t> only = {});
  // The same from new readings, once all devices that answer have given one, or after `patience`.
  static Devices await_survey(const Worker& worker, std::chrono::nanoseconds patience,
                              std::optional<uint64_t> only = {});
  // The worker's claims try the device of that era first, until the next call.
  static void favour(const Worker& worker, std::optional<uint64_t> era);
  // Its next access to that device takes the link that large ones do.
  static void use_trunk(const Worker& worker, uint64_t era);
  // Waits until the device of that era answers promptly. False if it does not, or is being drained.
  static bool await_device(const Worker& worker, uint64_t era, std::chrono::nanoseconds patience);
  // The reverse of Worker::join: a claim for each block that it holds.
  static std::vector<Claim> split(const Worker& worker, Claim& claim);
  static void set_need(const Worker& worker, BlockCount lacks, BlockCount whole);  // see Demand
  static void set_moves(const Worker& worker, bool moves);                         // see WorkerRecord::kMoves
  static void set_floor_terms(const Worker& worker, const FloorTerms& terms);
  // To so many of the devices that take it, counting from its head's home. It does not wait.
  static void report_drains(const Worker& worker, const DrainReport& report, size_t devices);
  // Stores a keeper's report, which `lasts` so long, on the first device of these eras that answers. If that
  // goes on answering, the library's thread then calls `done` with the other members' reports.
  static void exchange_ages(const Worker& worker, const std::set<uint64_t>& eras, const AgeReport& own,
                            Duration lasts, const std::function<void(std::vector<AgeReport>)>& done);
  // As exchange_ages(), for namespaces. If that device has other rules than the keeper's, it only loads
  // those.
  struct Staking {
    std::set<uint64_t> eras;
    uint64_t era = 0;  // this and the next are of the rules that it has
    uint64_t version = 0;
    Duration lasts{};
    bool has_stakes = false;    // which lapse once the device no longer shows it the roll
    std::vector<Stake> stakes;  // or none, if the last ones stand
    size_t first = kMaxRuled;   // of the places that it loads
    size_t end = 0;
  };
  struct Rulings {
    struct Row {
      Head head{};
      Duration since{};  // it was stored
      bool is_live = false;
      std::vector<Stake> stakes;
    };

    bool has_failed = false;
    uint64_t era = 0;
    uint64_t version = 0;
    size_t first = 0;
    std::optional<std::vector<RulesRecord>> records;
    std::vector<Row> rows;  // the keeper's own first
  };
  static void exchange_stakes(const Worker& worker, const Staking& own,
                              const std::function<void(Rulings)>& done);
  // The worker's accepts pass over the offers of other eras, until the next call.
  static void accept_only_in(const Worker& worker, const std::set<uint64_t>& eras);
  static std::shared_ptr<agent::CountFile> count_file(const Worker& worker);  // null once it is closed
};

}  // namespace tenure::library
