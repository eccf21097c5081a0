#include "device/log/writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "device/log/reader.h"
#include "device/log/syncer.h"

namespace tenure::log {
namespace {

constexpr uint64_t kSmallestLog = 4 << 20;
constexpr uint64_t kLargestLog = uint64_t{1} << 44;
constexpr std::string_view kAside = "previous";

Header header_for(const DeviceInfo& device, uint64_t bytes) {
  if (bytes == 0) bytes = std::clamp<uint64_t>(device.blocks * 1024, 64 << 20, uint64_t{4} << 30);
  if (bytes < kSmallestLog || bytes > kLargestLog) {
    throw std::invalid_argument(fmt::format("a log of {} bytes is not between 4 MiB and 16 TiB", bytes));
  }
  const auto pages = static_cast<uint32_t>(bytes / kPageBytes);
  const uint32_t rare = std::max(pages / 32, kFewestPages);
  return {
      .first_block = device.first_block, .blocks = device.blocks, .pages = {pages - 2 * rare, rare, rare}};
}

// Readers look for this lock, to know whether more is coming.
File locked(File file, const std::filesystem::path& folder) {
  struct flock whole = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  checked(fcntl(file.fd().get(), F_OFD_SETLK, &whole),
          "another device is writing the log in " + folder.string());
  return file;
}

void set_aside(const std::filesystem::path& folder, std::string_view why) {
  std::filesystem::path aside = folder / kAside;
  for (unsigned n = 2; exists(aside / kFileName); ++n) aside = folder / fmt::format("{}-{}", kAside, n);
  std::filesystem::create_directory(aside);
  std::filesystem::rename(folder / kFileName, aside / kFileName);
  spdlog::warn("{}; starting a new log, and keeping the old one in {}", why, aside.string());
}

// Whoever removes a log may want its room, which stays taken for as long as the device has it open.
File create_in_place_of(const File& old, const std::filesystem::path& folder) {
  try {
    return File::create(folder, old.header());
  } catch (const std::system_error& error) {
    struct stat status {};
    const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
    if (!is_full || fstat(old.fd().get(), &status) != 0 || status.st_nlink != 0) throw;
  }
  checked(ftruncate(old.fd().get(), 0), "cannot free the removed log");
  return File::create(folder, old.header());
}

// A log that cannot be carried on must not keep the device down, and is still evidence: it is set aside.
File open_or_create(const std::filesystem::path& folder, const Header& wanted) {
  if (!std::filesystem::exists(folder / kFileName)) return locked(File::create(folder, wanted), folder);
  std::string obstacle = "the size of the log or of the device has changed";
  try {
    File file = locked(File(folder, O_RDWR), folder);
    file.read_tip();
    const Header& found = file.header();
    if (found.first_block == wanted.first_block && found.blocks == wanted.blocks &&
        found.pages == wanted.pages) {
      return file;
    }
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    obstacle = error.what();
  }
  set_aside(folder, obstacle);
  return locked(File::create(folder, wanted), folder);
}

// When the log began, if it began with new memory, and has had neither a break nor a host since.
std::optional<DeviceTime> start_if_unused(const std::filesystem::path& folder) try {
  Reader events(folder, Ring::kEvents);
  const std::optional<Batch> first = events.next();
  if (!first || first->gap != Break::kNewMemory || !first->begins_log) return std::nullopt;
  while (const auto batch = events.next()) {
    if (batch->gap != Break::kNone || std::ranges::any_of(batch->records, is_event)) return std::nullopt;
  }
  return first->gap_at - events.wall_lead();
} catch (const std::runtime_error&) {
  return std::nullopt;  // it is gone, and its successor will begin with a gap
}

class Writer final : public FileSink {
 public:
  Writer(std::filesystem::path folder, const DeviceInfo& device, uint64_t bytes, DeviceClock clock,
         std::function<void()> check_folder)
      : folder_(std::move(folder)),
        check_folder_(std::move(check_folder)),
        device_(device.id),
        file_(open_or_create(folder_, header_for(device, bytes))),
        tip_(file_.read_tip()),
        syncer_(std::in_place, file_, tip_, cannot_sync_) {
    for (const Ring ring : kRings) mark_torn_chunks(ring);
    if (!tip_.is_extended() && tip_.boot != this_boot()) distrust_the_past();
    tip_.boot = this_boot();
    tip_.closed = 0;
    tip_.clock = clock;
    commit(tip_);
  }

  ~Writer() override {
    try {
      syncer_->sync();
      tip_.closed = 1;
      commit(tip_);
    } catch (const std::system_error& error) {
      spdlog::warn("{}", error.what());
    }
  }

  DeviceTime saved_through() const override { return is_new_device() ? DeviceTime{} : tip_.through; }

  void append(std::span<const Record> records, DeviceTime through) override {
    // Not before now: memory that is new to this log may yet say that it has had another.
    if (is_new_device()) {
      mark(Break::kNewMemory, DeviceTime{}, records.empty() ? through : records.front().stamp);
    }
    if (follows_lost_memory_) mark_loss_before_log();
    maybe_replace_file(through);
    // An append that threw may have committed its first slices.
    records = {std::ranges::upper_bound(records, tip_.through, {}, &Record::stamp), records.end()};
    do {
      const auto slice = records.first(std::min(records.size(), kMaxChunkRecords));
      records = records.subspan(slice.size());
      keep_within_headroom();
      Tip next = tip_;
      next.through = std::max(tip_.through, records.empty() ? through : slice.back().stamp);
      put(Ring::kTraffic, slice, next);
      put(Ring::kRejections, select(slice, is_rejection), next);
      put(Ring::kEvents,
          select(slice, [](const Record& record) { return is_event(record) || is_note(record); }), next);
      commit(next);
    } while (!records.empty());
  }

  void lost_through(DeviceTime through) override {
    // If the log has never had this memory's records, the earlier log must have been wiped.
    mark(is_new_device() ? Break::kDiskLost : loss_between(tip_.through, through), through);
  }

  void follows_lost_memory() override { follows_lost_memory_ = true; }

  bool cannot_sync() const override { return cannot_sync_; }
  bool is_unreadable() const override { return is_unreadable_; }

 private:
  struct Stream {
    Codec codec;
    std::optional<Position> resumes_at;  // where the codec's run can go on; elsewhere it starts afresh
  };

  bool is_new_device() const { return tip_.device != device_; }

  std::span<const Record> select(std::span<const Record> records, auto wanted) {
    selected_.clear();
    std::ranges::copy_if(records, std::back_inserter(selected_), wanted);
    return selected_;
  }

  void put(Ring ring, std::span<const Record> records, Tip& tip) {
    Stream& stream = streams_[raw(ring)];
    Position& end = tip.ends[raw(ring)];
    while (!records.empty()) {
      Chunk chunk{.stamp = records.front().stamp};
      chunk.fresh = std::exchange(stream.resumes_at, std::nullopt) != end || end % kPageBytes == 0;
      if (chunk.fresh != 0) stream.codec.reset(chunk.stamp);
      const size_t before = records.size();
      const auto room = std::span(page_).first(kPageBytes - end % kPageBytes);
      chunk.bytes = stream.codec.encode(records, room.subspan(sizeof chunk));
      chunk.records = before - records.size();
      write(ring, chunk, end);
      stream.resumes_at = end;
    }
  }

  // REQUIRES: the chunk's records lie in page_, after room for `chunk`.
  void write(Ring ring, Chunk chunk, Position& end) {
    const auto whole = std::span(page_).first(sizeof chunk + chunk.bytes);
    std::ranges::copy(bytes_of(chunk), whole.begin());
    std::ranges::copy(bytes_of(file_.checksum(ring, end, whole)), whole.begin());
    file_.write(ring, end, whole);
    end = position_after(end, chunk);
  }

  // Puts a break in place of whatever a power loss tore, so that any bad chunk found later is damage.
  void mark_torn_chunks(Ring ring) {
    Position& end = tip_.ends[raw(ring)];
    Position position = std::max(tip_.synced.ends[raw(ring)], file_.start(ring, tip_));
    const Chunk torn{
        .stamp = tip_.through, .gap = loss_between(tip_.synced.through, tip_.through), .fresh = 1};
    while (position < end) {
      if (const auto chunk = file_.chunk_at(ring, position)) {
        position = position_after(position, *chunk);
        continue;
      }
      write(ring, torn, position);
      if (position % kPageBytes != 0) write(ring, kRestUnused, position);
      end = std::max(end, position);
    }
  }

  // One commit moves an end by at most a page. This waits only if the log is small or its disk is far behind.
  void keep_within_headroom() {
    const Reach synced = syncer_->synced();
    const auto is_spent = [&](Ring ring) {
      return page_of(tip_.ends[raw(ring)]) - page_of(synced.ends[raw(ring)]) >= file_.headroom(ring);
    };
    if (std::ranges::any_of(kRings, is_spent)) syncer_->sync();
  }

  // Version 0.1 synced nothing, so after power loss any page may be torn. What follows starts on a page of
  // its own, where a reader that skips a torn one finds it.
  void distrust_the_past() {
    for (const Ring ring : kRings) {
      Position& end = tip_.ends[raw(ring)];
      if (end % kPageBytes != 0) write(ring, kRestUnused, end);
    }
    tip_.unsure_before = tip_.ends;
  }

  // `ended` is when the break did, if that is later than `through`.
  void mark(Break gap, DeviceTime through, DeviceTime ended = {}) {
    keep_within_headroom();
    Tip next = tip_;
    next.device = device_;
    next.through = through;
    for (const Ring ring : kRings) {
      streams_[raw(ring)].resumes_at.reset();
      write(ring, {.stamp = std::max({tip_.through, through, ended}), .gap = gap, .fresh = 1},
            next.ends[raw(ring)]);
    }
    commit(next);
  }

  // A log's first break passes for the device's first life, so the events get it a second time. The other
  // rings have later records by now, and their stamps must rise.
  void mark_loss_before_log() {
    if (const std::optional<DeviceTime> start = start_if_unused(folder_)) {
      keep_within_headroom();
      Tip next = tip_;
      streams_[raw(Ring::kEvents)].resumes_at.reset();
      write(Ring::kEvents, {.stamp = *start, .gap = Break::kNewMemory, .fresh = 1},
            next.ends[raw(Ring::kEvents)]);
      commit(next);
    }
    follows_lost_memory_ = false;
  }

  void commit(Tip& next) {
    next.synced = syncer_->synced();
    next.wall_lead = next.clock.wall_lead(next.wall_lead);
    file_.commit(next);
    tip_ = next;
    syncer_->committed(tip_);
  }

  // If the log is removed or emptied under a running device, nobody could read what it goes on to write.
  void maybe_replace_file(DeviceTime now) {
    if (now < next_look_) return;
    next_look_ = now + 1s;
    const bool displaced = file_.is_displaced();
    if (!displaced && !file_.is_spoilt()) {
      is_unreadable_ = false;
      return;
    }
    try {
      check_folder_();
      if (!displaced) set_aside(folder_, "the log has been cut short or overwritten");
      File replacement = locked(create_in_place_of(file_, folder_), folder_);
      syncer_.reset();
      file_ = std::move(replacement);
    } catch (const std::system_error& error) {
      if (!is_unreadable_.exchange(true)) spdlog::error("cannot start a new log: {}", error.what());
      return;
    }
    is_unreadable_ = false;
    tip_.ends = tip_.unsure_before = tip_.synced.ends = {};
    syncer_.emplace(file_, tip_, cannot_sync_);
    mark(Break::kDiskLost, tip_.through);
  }

  std::filesystem::path folder_;
  std::function<void()> check_folder_;
  DeviceId device_;
  File file_;
  Tip tip_;
  std::atomic<bool> cannot_sync_ = false;
  std::atomic<bool> is_unreadable_ = false;
  std::optional<Syncer> syncer_;  // of file_
  std::array<Stream, kRings.size()> streams_;
  Bytes page_ = Bytes(kPageBytes);
  std::vector<Record> selected_;
  DeviceTime next_look_{};
  bool follows_lost_memory_ = false;  // and the log may not show that yet
};

}  // namespace

std::unique_ptr<FileSink> open_writer(const std::filesystem::path& folder, const DeviceInfo& device,
                                      uint64_t bytes, DeviceClock clock, std::function<void()> check_folder) {
  check_folder();
  return std::make_unique<Writer>(folder, device, bytes, clock, std::move(check_folder));
}

std::optional<LastWriter> last_writer(const std::filesystem::path& folder, PoolBlock first_block,
                                      BlockCount blocks) try {
  const File file(folder, O_RDONLY);
  if (file.header().first_block != first_block || file.header().blocks != blocks) return std::nullopt;
  const Tip tip = file.read_tip();
  const bool same_boot = tip.boot == this_boot();
  return LastWriter{tip.through, same_boot,
                    same_boot && tip.is_extended() ? tip.clock : DeviceClock::behind_wall(tip.wall_lead)};
} catch (const std::runtime_error&) {
  return std::nullopt;  // the writer, which opens it next, says what is wrong with it
}

std::vector<std::string> logs_set_aside(const std::filesystem::path& folder) {
  std::vector<std::string> found;
  std::error_code unreadable;
  for (const std::filesystem::path& entry : std::filesystem::directory_iterator(folder, unreadable)) {
    if (entry.filename().string().starts_with(kAside) && exists(entry / kFileName, unreadable)) {
      found.push_back(entry);
    }
  }
  std::ranges::sort(found);
  return found;
}

}  // namespace tenure::log
