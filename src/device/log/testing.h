// For the tests of the log and of the audit: a scratch folder, and traffic such as a pool's.
#pragma once

#include <deque>
#include <fstream>
#include <random>

#include "core/base/temp_folder.h"
#include "core/protocol/layout.h"
#include "device/log/file.h"
#include "device/log/place.h"
#include "device/log/reader.h"

namespace tenure::log::testing {

inline constexpr DeviceInfo kDevice{.id = DeviceId{7}, .first_block = 1000, .blocks = 1 << 16};
inline constexpr uint64_t kSmallLog = 4 << 20;
inline constexpr DeviceTime kDawn{1'800'000'000s};

class Folder : public TempFolder {
 public:
  void spoil(uint64_t offset) const {
    std::fstream file(path() / kFileName, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(~byte));
  }
};

// Two workers on each head claim and release runs of blocks, by the rules, each in a part of its own.
class Traffic {
 public:
  explicit Traffic(const DeviceInfo& device = kDevice, unsigned heads = 8, DeviceTime start = kDawn)
      : layout_(device.blocks), workers_(2 * heads), now_(start) {
    for (unsigned head = 0; head < heads; ++head) {
      const Record agent{
          .incarnation = Incarnation{1}, .address = 1, .head = Head(head), .role = Role::kAgent};
      const auto command = [&](Op op, Slot slot) {
        Record& record = opening_.emplace_back(agent);
        record.op = op;
        record.after = Owner::holder(agent.head, agent.incarnation, slot);
      };
      command(Op::kAttach, Slot{0});
      command(Op::kOpenSlot, Slot{0});
      command(Op::kOpenSlot, Slot{1});
    }
  }

  std::vector<Record> take(size_t count) {
    std::vector<Record> records(count);
    for (Record& record : records) {
      record = opened_ < opening_.size() ? opening_[opened_++] : step();
      record.stamp = now_ += Duration(1 + random_() % 10'000);
    }
    return records;
  }
  DeviceTime now() const { return now_; }

 private:
  static constexpr uint32_t kLongestRun = 8;
  struct Run {
    uint64_t first;
    uint32_t length;
  };
  struct Worker {
    std::deque<Run> held;
    uint64_t claims = 0;
  };

  Record step() {
    const size_t index = random_() % workers_.size();
    Worker& worker = workers_[index];
    Record record{.incarnation = Incarnation{1},
                  .epoch = 1,
                  .head = Head(index / 2),
                  .role = Role::kWorker,
                  .slot = Slot(index % 2),
                  .op = Op::kCas};
    const uint64_t places = layout_.blocks / workers_.size() / kLongestRun;
    const bool claims = worker.held.empty() || (worker.held.size() < places && random_() % 2 == 0);
    if (claims) {
      worker.held.push_back({(index * places + worker.claims++ % places) * kLongestRun,
                             static_cast<uint32_t>(1 + random_() % kLongestRun)});
    }
    const Run run = claims ? worker.held.back() : worker.held.front();
    if (!claims) worker.held.pop_front();
    record.address = raw(layout_.table.at(run.first));
    record.length = run.length;
    (claims ? record.after : record.before) = Owner::holder(record.head, record.incarnation, record.slot);
    return record;
  }

  Layout layout_;
  std::vector<Worker> workers_;
  std::vector<Record> opening_;
  size_t opened_ = 0;
  DeviceTime now_;
  std::mt19937_64 random_{1};
};

struct Contents {
  std::vector<Record> records;
  std::vector<Break> gaps;
};

inline Contents read_on(Reader& reader) {
  Contents contents;
  while (const auto batch = reader.next()) {
    contents.records.insert(contents.records.end(), batch->records.begin(), batch->records.end());
    if (batch->gap != Break::kNone) contents.gaps.push_back(batch->gap);
  }
  return contents;
}

inline Contents read_log(const Folder& folder, Ring ring = Ring::kTraffic, DeviceTime since = {}) {
  Reader reader(folder.path(), ring, since);
  return read_on(reader);
}

// A log on another machine, which is out of reach while `file` is empty.
struct Served : RemoteFile {
  void read(uint64_t offset, std::span<std::byte> bytes) override {
    if (file.empty()) throw std::runtime_error("gone");
    std::ranges::copy(bytes_of_all(file).subspan(offset, bytes.size()), bytes.begin());
  }
  uint64_t size() override { return file.size(); }
  DeviceTime device_now() override { return now; }
  std::string file;
  DeviceTime now{};
};

}  // namespace tenure::log::testing
