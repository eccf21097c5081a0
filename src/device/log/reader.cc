#include "device/log/reader.h"

#include <algorithm>

namespace tenure::log {

Reader::Reader(Place place, Ring ring, DeviceTime since)
    : place_(std::move(place)), ring_(ring), file_(place_) {
  read_tip();
  wall_lead_ = has_running_clock() ? tip_.clock.wall_lead(tip_.wall_lead) : tip_.wall_lead;
  position_ = start();
  if (since != DeviceTime{}) seek(since);
}

DeviceTime Reader::now() const {
  if (place_.remote) return place_.remote->device_now() + wall_lead_;
  return has_running_clock() ? tip_.clock.now() + wall_lead_ : std::chrono::system_clock::now();
}

void Reader::seek(Position page) {
  position_ = page;
  loaded_until_ = 0;
}

// Goes to the last page that begins before `since`. A page that cannot be read says nothing of its time,
// so the search errs towards reading too much.
void Reader::seek(DeviceTime since) {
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

DeviceTime Reader::retained_from() const {
  for (Position page = start(); page < end(); page += kPageBytes) {
    if (const auto stamp = stamp_of(page)) return *stamp;
  }
  return through();
}

std::optional<Batch> Reader::next() {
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

void Reader::refresh() {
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

void Reader::read_tip() {
  tip_ = file_.read_tip();
  device_ = {tip_.device, file_.header().first_block, file_.header().blocks};
}

std::optional<DeviceTime> Reader::stamp_of(Position page) const {
  const auto chunk = page < end() ? file_.chunk_at(ring_, page) : std::nullopt;
  return chunk ? std::optional(chunk->stamp + wall_lead_) : std::nullopt;
}

std::optional<Batch> Reader::read_chunk() {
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
Break Reader::skip_unreadable() {
  const Tip latest = file_.read_tip();
  if (const Position oldest = file_.start(ring_, latest); position_ < oldest) {
    // The oldest page is the next to go, so leave the writer some room.
    seek(oldest + page_of((latest.ends[raw(ring_)] - oldest) / 16));
    return Break::kOverrun;
  }
  const Position bad = position_;
  seek(page_of(bad) + kPageBytes);
  // A copy of a live log has its tip from before the pages that were reused while it was made.
  const uint64_t lap = file_.header().pages[raw(ring_)] * kPageBytes;
  if (!has_writer() && file_.chunk_at(ring_, page_of(bad) + lap)) return Break::kOverrun;
  if (bad < latest.unsure_before[raw(ring_)]) return Break::kDiskLost;
  // A writer marks what a power loss tore as soon as it starts.
  const bool may_be_torn = bad >= latest.synced.ends[raw(ring_)] && !has_writer();
  return may_be_torn ? loss_between(latest.synced.through, latest.through) : Break::kDamage;
}

bool Reader::catch_up(DeviceTime moment) {
  return poll_until(3s, 1ms, [&] {
    const bool written_to = has_writer();
    refresh();
    return through() >= moment || !written_to;
  });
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
