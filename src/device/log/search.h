// Finds records in the logs of a pool's devices, in order of time.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "core/protocol/layout.h"
#include "device/log/reader.h"
#include "device/log/workers.h"

namespace tenure::log {

struct Query {
  Ring ring = Ring::kTraffic;  // which kind of record
  std::optional<Head> head;
  std::optional<PoolBlock> block;
  DeviceTime since{};
  bool is_age = false;  // `since` was counted back on this machine's clock, and a device's may differ
};

// The host that a record is about: the subject of an attach or a fence, or else a caller that is no manager.
struct Party {
  Head head{};
  Incarnation incarnation{};
};
std::optional<Party> party_of(const Record& record);

// Where a record was made.
struct Source {
  DeviceIndex index{};
  PoolBlock first_block = 0;
  Layout layout;
  WorkerDirectory workers;
  std::vector<std::string> hosts;      // their names, by head; empty where there is none
  Duration wall_lead{};                // what was added to the stamps of the device's clock
  std::map<Head, Record> revocations;  // the last sign that each head passed to another machine
  DeviceTime since{};                  // the query's, by its clock

  // Null if it has none, or if the head has since gone to another machine.
  const std::string* host_of(const Record& record) const;
  const std::string* host_of(Head head, DeviceTime at) const;
};

// The blocks whose data a record touches, or whose words it tries to change.
struct Blocks {
  PoolBlock first = 0;
  BlockCount count = 0;
};
Blocks blocks_of(const Record& record, const Source& source);

class Search {
 public:
  // A record, or a break.
  struct Hit {
    const Source* source = nullptr;
    const Record* record = nullptr;
    Break gap = Break::kNone;
    DeviceTime gap_at;        // where the log says
    bool begins_log = false;  // nothing came before this break
  };

  // How much of what the query asks for a log can give.
  struct Coverage {
    bool caught_up = false;                  // it had, or soon got, all that came before this moment
    std::optional<DeviceTime> kept_from;     // earlier records that the query wants have been overwritten
    DeviceTime ends_at = DeviceTime::max();  // unless a device is still writing it
  };

  // Gives the generation of each head's present key. It is called only for a device that has stopped or is
  // removed.
  using Generations = std::function<std::map<Head, uint32_t>()>;

  explicit Search(const Query& query, std::vector<std::string> hosts = {}, Generations generations = {})
      : query_(query), hosts_(std::move(hosts)), generations_(std::move(generations)) {}

  // Throws if the log cannot be read.
  Coverage add(DeviceIndex index, const Place& place, bool is_removed = false);

  // Valid until the next call.
  std::optional<Hit> next();

 private:
  struct Stream {
    Stream(const Source& source, const Place& place, Ring ring, DeviceTime since)
        : reader(place, ring, since), source(source) {}

    Reader reader;
    const Source& source;
    DeviceTime until = DeviceTime::max();
    Batch batch;
  };

  bool wants(const Record& record, const Source& source) const;
  bool advance(Stream& stream) const;

  Query query_;
  std::vector<std::string> hosts_;
  Generations generations_;
  std::list<Source> sources_;
  std::list<Stream> streams_;
};

}  // namespace tenure::log
