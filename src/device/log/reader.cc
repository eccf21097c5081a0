#include "device/log/reader.h"

#include <algorithm>
#include <thread>

#include "device/log/file.h"

namespace tenure::log {

class Reader::Cursor {
 public:
  Cursor(Place place, Ring ring) : place_(std::move(place)), ring_(ring), file_(place_) {
    read_tip();
    wall_lead_ = has_running_clock() ? tip_.clock.wall_lead(tip_.wall_lead) : tip_.wall_lead;
    position_ = start();
  }

  const DeviceInfo& device() const { return device_; }
  DeviceTime through() const { return tip_.through + wall_lead_; }
  DeviceTime now() const {
    if (place_.remote) return place_.remote->device_now() + wall_lead_;
    return has_running_clock() ? tip_.clock.now() + wall_lead_ : std::chrono::system_clock::now();
  }
  Position start() const { return file_.start(ring_, tip_); }
  Position end() const { return tip_.ends[raw(ring_)]; }

  void seek(Position page) {
    position_ = page;
    loaded_until_ = 0;
  }

  // Goes to the last page that begins before `since`. A page that cannot be read says nothing of its time,
  // so the search errs towards reading too much.
  void seek(DeviceTime since) {
    Position low = start();
    for (Position high = page_of(end()); low < high;) {
      const Position middle = page_of(low + (high - low) / 2 + kPageBytes / 2);
      const auto stamp = stamp_of(middle);
      if (stamp && *stamp < since) {
        low = middle;
      } else {
        high = middle - kPageBytes;
      }
    }
    seek(low);
  }

  DeviceTime retained_from() const {
    for (Position page = start(); page < end(); page += kPageBytes) {
      if (const auto stamp = stamp_of(page)) return *stamp;
    }
    return through();
  }

  std::optional<Batch> next() {
    if (std::exchange(began_again_, false)) return Batch{.gap = Break::kDiskLost};
    while (position_ < end()) {
      if (auto batch = read_chunk()) {
        begun_ = true;
        in_gap_ = false;
        return batch;
      }
      const Break gap = skip_unreadable();
      // Trimming before the first record only moves the start.
      if (gap == Break::kOverrun && !begun_) continue;
      if (std::exchange(in_gap_, true) && gap == last_gap_) continue;
      last_gap_ = gap;
      return Batch{.gap = gap};
    }
    return std::nullopt;
  }

  void refresh() {
    const Position reached = end();
    read_tip();
    loaded_until_ = 0;
    if (end() < reached) {  // an older copy has been written over the file
      seek(start());
      began_again_ = true;
    }
    if (position_ < end() || !file_.is_displaced() || !std::filesystem::exists(place_.folder / kFileName))
      return;
    file_ = File(place_);
    read_tip();
    position_ = 0;
  }

  bool has_writer() const { return file_.has_writer(); }
  Duration wall_lead() const { return wall_lead_; }

 private:
  void read_tip() {
    tip_ = file_.read_tip();
    device_ = {tip_.device, file_.header().first_block, file_.header().blocks};
  }

  bool has_running_clock() const { return !place_.remote && tip_.is_extended() && tip_.boot == this_boot(); }

  std::optional<DeviceTime> stamp_of(Position page) const {
    const auto chunk = page < end() ? file_.chunk_at(ring_, page) : std::nullopt;
    return chunk ? std::optional(chunk->stamp + wall_lead_) : std::nullopt;
  }

  std::optional<Batch> read_chunk() {
    const Position until = std::min(end(), page_of(position_) + kPageBytes);
    const auto rest = std::span(page_).subspan(position_ % kPageBytes, until - position_);
    if (std::exchange(loaded_until_, until) != until) file_.read(ring_, position_, rest);

    const auto chunk = file_.verify(ring_, position_, rest);
    if (!chunk) return std::nullopt;
    if (chunk->fresh != 0) codec_.reset(chunk->stamp);
    if (records_.size() < chunk->records) records_.resize(chunk->records);
    const auto records = std::span(records_).first(chunk->records);
    if (!codec_.decode(rest.subspan(sizeof(Chunk), chunk->bytes), records)) return std::nullopt;
    for (Record& record : records) record.stamp += wall_lead_;
    const bool first = std::exchange(position_, position_after(position_, *chunk)) == 0;
    if (chunk->gap == Break::kNone) return Batch{records};
    return Batch{records, chunk->gap, chunk->stamp == DeviceTime() ? DeviceTime() : chunk->stamp + wall_lead_,
                 first};
  }

  // Moves to the next place where reading can start, and says why this one could not be read.
  Break skip_unreadable() {
    const Tip latest = file_.read_tip();
    if (const Position oldest = file_.start(ring_, latest); position_ < oldest) {
      // The oldest page is the next to go, so leave the writer some room.
      seek(oldest + page_of((latest.ends[raw(ring_)] - oldest) / 16));
      return Break::kOverrun;
    }
    const Position bad = position_;
    seek(page_of(bad) + kPageBytes);
    if (bad < latest.unsure_before[raw(ring_)]) return Break::kDiskLost;
    // A writer marks what a power loss tore as soon as it starts.
    const bool may_be_torn = bad >= latest.synced.ends[raw(ring_)] && !has_writer();
    return may_be_torn ? loss_between(latest.synced.through, latest.through) : Break::kDamage;
  }

  Place place_;
  Ring ring_;
  File file_;
  Tip tip_;
  DeviceInfo device_;
  Duration wall_lead_{};  // fixed, so that the stamps that one reader gives always rise
  Position position_ = 0;
  Position loaded_until_ = 0;  // page_ has the bytes from position_ to here
  Bytes page_ = Bytes(kPageBytes + kMaxRecordBytes);
  Codec codec_;
  std::vector<Record> records_;
  bool begun_ = false;
  bool began_again_ = false;
  bool in_gap_ = false;
  Break last_gap_ = Break::kNone;
};

Reader::Reader(const Place& place, Ring ring, DeviceTime since)
    : cursor_(std::make_unique<Cursor>(place, ring)) {
  if (since != DeviceTime{}) cursor_->seek(since);
}
Reader::~Reader() = default;

const DeviceInfo& Reader::device() const { return cursor_->device(); }
std::optional<Batch> Reader::next() { return cursor_->next(); }
DeviceTime Reader::through() const { return cursor_->through(); }
DeviceTime Reader::now() const { return cursor_->now(); }
DeviceTime Reader::retained_from() const { return cursor_->retained_from(); }
bool Reader::has_wrapped() const { return cursor_->start() != 0; }
bool Reader::has_writer() const { return cursor_->has_writer(); }
Duration Reader::wall_lead() const { return cursor_->wall_lead(); }
void Reader::refresh() { cursor_->refresh(); }

bool Reader::catch_up(DeviceTime moment) {
  const Instant deadline = std::chrono::steady_clock::now() + 3s;
  for (;; std::this_thread::sleep_for(1ms)) {
    const bool written_to = cursor_->has_writer();
    refresh();
    if (through() >= moment || !written_to) return true;
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
}

Duration retained(const std::filesystem::path& folder) {
  Reader reader(folder);
  while (const auto batch = reader.next()) {
    if (!batch->records.empty()) return std::max(reader.through() - batch->records.front().stamp, Duration{});
  }
  return {};
}

std::string_view name_of(Break kind) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"none", "new-memory", "disk-lost", "overrun", "damage"});
  return kNames.at(raw(kind));
}

}  // namespace tenure::log
