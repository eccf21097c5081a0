#include "device/log/line.h"

#include <fmt/compile.h>

#include "device/log/text.h"

// A log has hundreds of millions of records, so all of a line but its names is written straight out, with
// formats that are compiled.
#define APPEND(format, ...) (out = fmt::format_to(out, FMT_COMPILE(format) __VA_OPT__(, ) __VA_ARGS__))

#include "core/protocol/clearing.h"

namespace tenure::log {
namespace {

struct AreaOffset {
  std::string_view area;
  uint64_t offset = 0;  // in the area, or for data in the block
};

AreaOffset place_of(const Record& record, const Layout& layout) {
  const Address address{record.address};
  if (address < layout.header.start) return {"data", record.address % kBlockBytes};
  if (const auto more = more_clearings(layout); more.contains(address))
    return {"clearings", record.address - raw(more.start)};
  AreaOffset place{"nowhere", record.address};
  layout.with_region_at(address, [&](std::string_view area, const auto& region) {
    place = {area, record.address - raw(region.start)};
  });
  return place;
}

bool is_access(const Record& record) { return record.op >= Op::kLoad && record.op <= Op::kCas; }
bool is_slot_command(const Record& record) {
  return record.op == Op::kOpenSlot || record.op == Op::kFenceSlot;
}
bool is_fence(const Record& record) {
  return is_event(record) && (record.op == Op::kFence || record.op == Op::kFenceSlot);
}

void append_owner(char*& out, std::string_view key, Owner owner) {
  if (owner.state() == BlockState::kFree) {
    APPEND(R"(,"{}":{{"state":"free"}})", key);
  } else if (owner.state() == BlockState::kOffered) {
    APPEND(R"(,"{}":{{"state":"offered","head":{},"incarnation":{}}})", key, raw(owner.head()),
           owner.incarnation_bits());
  } else {
    APPEND(R"(,"{}":{{"state":"{}","head":{},"incarnation":{},"slot":{}}})", key,
           owner.state() == BlockState::kOwned ? "owned" : "invalid", raw(owner.head()),
           owner.incarnation_bits(), raw(owner.slot()));
  }
}

// fmt would measure the text's width in Unicode, which takes longer than all the rest of a line.
void append_column(char*& out, std::string_view text, size_t width) {
  APPEND(" {}", text);
  out = std::fill_n(out, width - std::min(width, text.size()), ' ');
}

void append_access(char*& out, const Record& record, const Source& source) {
  const Blocks blocks = blocks_of(record, source);
  const AreaOffset place = place_of(record, source.layout);
  if (blocks.count == 1) APPEND(" block {}", blocks.first);
  if (blocks.count > 1) APPEND(" blocks {}-{}", blocks.first, blocks.first + blocks.count - 1);
  if (is_table_cas(record, source.layout)) {
    APPEND(": {} -> {}", format_owner(record.before), format_owner(record.after));
  } else {
    APPEND(" {}+{}, {} bytes", place.area, place.offset, bytes_in(record));
  }
}

void put_text(char*& out, const Record& record, const Source& source) {
  APPEND("{} device {:<2}", format_time(record.stamp), raw(source.index));
  append_column(out, format_caller(record), 22);
  append_column(out, name_of(record.op), 10);
  append_column(out, name_of(record.result), 9);
  if (is_access(record)) {
    append_access(out, record, source);
  } else if (is_slot_command(record)) {
    APPEND(" head {} slot {} epoch {}", raw(record.after.head()), raw(record.after.slot()), record.address);
  } else if (const auto party = party_of(record);
             party && record.op != Op::kRing && record.op < Op::kListen) {
    APPEND(" head {} inc {}", raw(party->head), raw(party->incarnation));
  }
  if (const auto to = receiver_of(record)) APPEND(" to head {}", raw(*to));
  if (is_fence(record)) APPEND(", cause: {}, blocks lost: {}", name_of(record.cause), record.length);
  if (record.op == Op::kExpire) APPEND(", an offer of {} blocks that nobody accepted in time", record.length);
}

void put_json(char*& out, const Record& record, const Source& source) {
  APPEND(R"({{"time":"{}","device":{},"actor":"{}","role":"{}",)", format_time(record.stamp),
         raw(source.index), format_caller(record), name_of(record.role));
  if (const auto party = party_of(record)) {
    APPEND(R"("head":{},"incarnation":{})", raw(party->head), raw(party->incarnation));
  } else {
    APPEND(R"("head":null,"incarnation":null)");
  }
  if (is_slot_command(record)) {
    APPEND(R"(,"slot":{},"epoch":{})", raw(record.after.slot()), record.address);
  } else if (record.role == Role::kWorker) {
    APPEND(R"(,"slot":{},"epoch":{})", raw(record.slot), record.epoch);
  }
  APPEND(R"(,"op":"{}","result":"{}")", name_of(record.op), name_of(record.result));

  if (is_access(record)) {
    const AreaOffset place = place_of(record, source.layout);
    APPEND(R"(,"area":"{}")", place.area);
    if (const Blocks blocks = blocks_of(record, source); blocks.count != 0) {
      APPEND(R"(,"block":{},"blocks":{})", blocks.first, blocks.count);
    }
    if (is_table_cas(record, source.layout)) {
      append_owner(out, "before", record.before);
      append_owner(out, "after", record.after);
    } else {
      APPEND(R"(,"offset":{},"bytes":{})", place.offset, bytes_in(record));
    }
  }
  if (const auto to = receiver_of(record)) APPEND(R"(,"to_head":{})", raw(*to));
  if (is_fence(record)) APPEND(R"(,"cause":"{}","blocks_lost":{})", name_of(record.cause), record.length);
  if (record.op == Op::kExpire) APPEND(R"(,"cause":"deadline","blocks_lost":{})", record.length);
}

// Numbers and fixed names bound a line, at about 500 characters.
void append(fmt::memory_buffer& lines, auto put, const Record& record, const Source& source) {
  std::array<char, 1024> line;
  char* end = line.data();
  put(end, record, source);
  lines.append(line.data(), end);
}

std::string quoted_or_null(const std::string* name) { return name == nullptr ? "null" : log::quoted(*name); }

// The host and the worker that a record is about. Each is null if there is none, or its name is unknown.
struct Names {
  Names(const Record& record, const Source& source) : host(source.host_of(record)) {
    if (is_slot_command(record)) {
      worker = source.workers.name_of(record.after, record.stamp, static_cast<uint32_t>(record.address));
    } else if (record.role == Role::kWorker) {
      worker = source.workers.name_of(Owner::holder(record.head, record.incarnation, record.slot),
                                      record.stamp, record.epoch);
    }
  }

  const std::string* host = nullptr;
  const std::string* worker = nullptr;
};

bool is_fence_of_host(const Record& record) { return is_event(record) && record.op == Op::kFence; }

}  // namespace

void append_text(fmt::memory_buffer& out, const Record& record, const Source& source) {
  append(out, put_text, record, source);
  const auto end = std::back_inserter(out);
  const Names names(record, source);
  if (names.host != nullptr) fmt::format_to(end, FMT_COMPILE("; host {}"), *names.host);
  if (names.worker != nullptr) fmt::format_to(end, FMT_COMPILE("; worker {}"), quoted_or_null(names.worker));
  if (is_fence_of_host(record)) {
    for (const WorkerDirectory::Loss& loss : source.workers.losses_in(record)) {
      const std::string* name = source.workers.name_of(loss.worker, loss.stamp, loss.epoch);
      fmt::format_to(end, "; worker {} in slot {} lost {}", quoted_or_null(name), raw(loss.worker.slot()),
                     loss.blocks);
    }
  }
  out.push_back('\n');
}

void append_json(fmt::memory_buffer& out, const Record& record, const Source& source) {
  append(out, put_json, record, source);
  const auto end = std::back_inserter(out);
  const Names names(record, source);
  if (names.host != nullptr) fmt::format_to(end, FMT_COMPILE(R"(,"host":"{}")"), *names.host);
  if (names.worker != nullptr)
    fmt::format_to(end, FMT_COMPILE(R"(,"worker":{})"), quoted_or_null(names.worker));
  if (is_fence_of_host(record)) {
    std::vector<std::string> workers;
    for (const WorkerDirectory::Loss& loss : source.workers.losses_in(record)) {
      const std::string* name = source.workers.name_of(loss.worker, loss.stamp, loss.epoch);
      workers.push_back(fmt::format(R"({{"slot":{},"name":{},"blocks_lost":{}}})", raw(loss.worker.slot()),
                                    quoted_or_null(name), loss.blocks));
    }
    fmt::format_to(end, R"(,"workers":[{}])", fmt::join(workers, ","));
  }
  out.append(std::string_view("}\n"));
}

void append_memory_loss(fmt::memory_buffer& out, DeviceTime at, DeviceIndex device, bool as_json) {
  if (as_json) {
    fmt::format_to(std::back_inserter(out),
                   R"({{"time":"{}","device":{},"actor":"the device","role":"device","head":null,)"
                   R"("incarnation":null,"op":"memory-lost","result":"ok","cause":"device-lost"}})"
                   "\n",
                   format_time(at), raw(device));
  } else {
    fmt::format_to(std::back_inserter(out),
                   "{} device {:<2} memory-lost: it came back empty, so every claim on it was lost\n",
                   format_time(at), raw(device));
  }
}

}  // namespace tenure::log
