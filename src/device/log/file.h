// The log's one file: a header, and three rings of pages. docs/formats/log.md describes it.
//
// What always holds:
//  1. A position counts the bytes ever written to a ring, and keys the checksum of the chunk there. So a
//     chunk that is stale, moved or from another log is as bad as a damaged one.
//  2. The tip is the only commit point. What lies past its ends does not exist, so a kill tears nothing.
//  3. A few pages ahead of each end are given up beforehand, and the writer goes no further than that past
//     the newest tip that is synced. So nothing that a tip promises is overwritten while a reader, or a power
//     loss, can still find that tip the newest.
//  4. A power loss can tear only what lies between the tip's synced extent and its ends.
#pragma once

#include <array>

#include "core/base/system.h"
#include "device/log/clock.h"
#include "device/log/codec.h"
#include "device/log/place.h"
#include "device/log/record.h"

namespace tenure::log {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr std::string_view kFileName = "access.log";
inline constexpr uint64_t kPageBytes = 256 << 10;
inline constexpr uint32_t kFewestPages = 4;  // of a ring
inline constexpr std::array kRings = {Ring::kTraffic, Ring::kRejections, Ring::kEvents};

inline constexpr Duration kMostLost = 1s;  // to a power loss

using Position = uint64_t;

// How far a log reaches.
struct Reach {
  DeviceTime through{};
  std::array<Position, kRings.size()> ends{};
};

// Written once.
struct Header {
  uint64_t checksum = 0;
  std::array<char, 12> magic = {"tenure log\n"};
  uint32_t version = kFormatVersion;
  uint64_t salt = 0;  // random
  PoolBlock first_block = 0;
  BlockCount blocks = 0;
  std::array<uint32_t, kRings.size()> pages{};
  uint32_t zero = 0;

  uint64_t file_bytes() const;
};

// Two copies, written in turn, so that a reader always finds one whole.
struct Tip {
  uint64_t checksum = 0;
  uint64_t serial = 0;
  DeviceId device{};
  DeviceTime through{};
  uint32_t boot = 0;    // a hash of the id of the boot that wrote it
  uint32_t closed = 0;  // not 0: its writer ended in good order
  std::array<Position, kRings.size()> ends{};
  // Version 0.1 never synced, and lost power with this much written.
  std::array<Position, kRings.size()> unsure_before{};

  // Version 0.1 neither wrote nor reads the rest.
  uint64_t second_checksum = 0;  // read as 0 if the rest is missing
  DeviceClock clock;
  Duration wall_lead{};
  Reach synced;

  bool is_extended() const { return second_checksum != 0; }
};

// Whether a power loss explains that the records between two stamps are missing.
constexpr Break loss_between(DeviceTime kept, DeviceTime lost) {
  return lost - kept <= kMostLost ? Break::kDiskLost : Break::kDamage;
}

// Precedes a chunk's records. A chunk lies within one page.
struct Chunk {
  uint64_t checksum = 0;  // of the rest, and of the records
  DeviceTime stamp{};     // of its first record, or of its break
  uint32_t bytes = 0;
  uint16_t records = 0;
  Break gap = Break::kNone;  // a break has no records
  uint8_t fresh = 0;         // the codec is reset here, as it is at the start of every page
};

static_assert(sizeof(Header) == 64 && sizeof(Tip) == 144 && sizeof(Chunk) == 24);

inline constexpr size_t kMaxChunkRecords = 4000;
static_assert(2 * sizeof(Chunk) + (kMaxChunkRecords + 2) * kMaxRecordBytes <= kPageBytes);

constexpr Position page_of(Position position) { return position - position % kPageBytes; }

// With neither records nor a break, a chunk says that the rest of its page is unused.
inline constexpr Chunk kRestUnused;

constexpr Position position_after(Position position, const Chunk& chunk) {
  const Position end = position + sizeof chunk + chunk.bytes;
  const Position next_page = page_of(position) + kPageBytes;
  const bool unused = chunk.records == 0 && chunk.gap == Break::kNone;
  return unused || next_page - end < sizeof chunk + kMaxRecordBytes ? next_page : end;
}

class File {
 public:
  // Throws std::system_error if it cannot open the log, and std::runtime_error if that is not one it knows.
  File(const std::filesystem::path& folder, int flags);
  explicit File(const Place& place);  // for reading
  // Makes a log in place of any other, with all of its space.
  static File create(const std::filesystem::path& folder, Header header);

  const Header& header() const { return header_; }
  const Fd& fd() const { return fd_; }
  // Its name now leads to another file, or to none.
  bool is_displaced() const;
  // It has been cut short or its header overwritten, so that no reader would open it.
  bool is_spoilt() const;
  // Whether a device has it open.
  bool has_writer() const;

  Tip read_tip() const;
  void commit(Tip& tip) const;
  // These wait until the disk has the file's contents, and its name.
  void sync() const;
  void sync_name() const;

  // How far past the page of a ring's synced end the writer may go, in bytes of whole pages.
  uint64_t headroom(Ring ring) const;
  // The oldest page that `tip` promises.
  Position start(Ring ring, const Tip& tip) const;
  // Of a whole chunk, apart from its first field.
  uint64_t checksum(Ring ring, Position position, ByteView chunk) const;
  // The chunk at the start of `bytes`, if it is the one that was written at `position`.
  std::optional<Chunk> verify(Ring ring, Position position, ByteView bytes) const;
  std::optional<Chunk> chunk_at(Ring ring, Position position) const;
  // REQUIRES: the bytes lie within one page. Those that the file lacks read as zeros.
  void read(Ring ring, Position position, std::span<std::byte> bytes) const;
  void write(Ring ring, Position position, ByteView bytes) const;

 private:
  File(std::filesystem::path path, Fd fd, const Header& header);
  void read_header();
  uint64_t offset_of(Ring ring, Position position) const;
  void read_at(uint64_t offset, std::span<std::byte> bytes) const;
  void write_at(uint64_t offset, ByteView bytes) const;

  std::filesystem::path path_;
  Fd fd_;
  std::shared_ptr<RemoteFile> remote_;  // in place of fd_
  Header header_;
};

// What a tip's `boot` is until the machine next starts.
uint32_t this_boot();

// SipHash-2-4.
uint64_t hash(ByteView bytes, std::array<uint64_t, 2> key = {});

}  // namespace tenure::log
