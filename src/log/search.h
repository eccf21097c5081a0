// Finds records in the logs of a pool's devices, in order of time.
#pragma once

#include <list>

#include "log/reader.h"
#include "protocol/layout.h"

namespace tenure::log {

struct Query {
  Ring ring = Ring::kTraffic;  // which kind of record
  std::optional<Head> head;
  std::optional<PoolBlock> block;
  DeviceTime since{};
};

// Where a record was made.
struct Source {
  DeviceIndex index{};
  PoolBlock first_block = 0;
  Layout layout;
};

// The host that a record is about: the subject of an attach or a fence, or else a caller that is no manager.
struct Party {
  Head head{};
  Incarnation incarnation{};
};
std::optional<Party> party_of(const Record& record);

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
  };

  explicit Search(const Query& query) : query_(query) {}

  // Returns whether the log had, or soon got, all that came before. Throws if it cannot be read.
  bool add(DeviceIndex index, const std::filesystem::path& folder);

  // Valid until the next call.
  std::optional<Hit> next();

 private:
  struct Stream {
    Stream(DeviceIndex index, const std::filesystem::path& folder, Ring ring, DeviceTime since);

    Reader reader;
    Source source;
    DeviceTime until = DeviceTime::max();
    Batch batch;
  };

  bool wants(const Record& record, const Source& source) const;
  bool advance(Stream& stream) const;

  Query query_;
  DeviceTime began_ = std::chrono::system_clock::now();
  std::list<Stream> streams_;
};

}  // namespace tenure::log
