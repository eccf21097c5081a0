// The file on tmpfs or hugetlbfs that is the device: everything that must outlive the server. See
// docs/formats/memory.md.
//
// Touching a hole through a mapping kills the process when the file system is full. So everything is
// allocated before it is touched.
#pragma once

#include <bitset>
#include <mutex>

#include "device/memory/call.h"
#include "device/memory/piece.h"

namespace tenure::device {

inline constexpr uint32_t kMemoryVersion = 4;

// What ties memory to one file and one boot. A copy has another.
struct Birth {
  std::array<char, 40> boot_id{};
  uint64_t filesystem = 0;
  uint64_t inode = 0;
  int64_t nanoseconds = 0;
  bool operator==(const Birth&) const = default;
};

struct Format {
  std::array<char, 8> magic{'T', 'E', 'N', 'U', 'R', 'E', 'M', '\n'};
  uint32_t version = kMemoryVersion;
  uint16_t incarnation_bits = kIncarnationBits;
  uint16_t generation_bits = kGenerationBits;
  bool operator==(const Format&) const = default;
};

// No server ran between these two times.
struct Pause {
  DeviceTime after{};
  DeviceTime before{};
};

// See rotation.h.
struct Rotation {
  uint64_t new_root = 0;  // its fingerprint; 0 if no rotation is under way
  Key old_root{};
  std::array<uint8_t, kMaxHeads> has_switched{};  // its agent's latest connection was under the new root
};

struct Superblock {
  Format format;
  DeviceInfo info;  // its id is 0 until the memory is whole
  Birth birth;
  uint64_t heads_backed = 0;  // the heads below this have memory behind their slots, labels and inboxes
  uint64_t lanes_backed = 0;  // likewise, lanes and their rings
  DeviceTime saved{};         // the sink has taken every record up to this stamp
  DeviceTime floor{};         // every later record has a higher stamp
  DeviceTime clock_origin{};
  uint64_t upgrade_next = 0;    // not 0: layout 1 still has the contents from root `upgrade_next` - 1 on
  uint64_t arena_extent = 0;    // no chunk of the blocks' arena from this one on has memory; 0: unknown
  DeviceTime last_milestone{};  // see progress.h
  uint64_t has_beat_milestones = 0;
  uint64_t starts = 0;
  std::array<Pause, 64> pauses{};  // the latest, by the number of the start that ended each
  uint64_t unused = 0;
  DeviceTime moved_at{};  // not 0: no manager has connected since
  Rotation rotation;
  ServerName started_as{};  // see move.h
  ServerName served_as{};   // when it last caught up
  Cgroups cgroups{};
  uint64_t promised = 0;  // one more than Census::promised(), or 0 if no server has kept it
  uint64_t wanted = 0;    // see Appetite
  BlockCount held = 0;
  uint64_t dialled_as = 0;  // see move.h
};

// What only the device knows of a head.
struct HeadNotes {
  Incarnation clear_through{};  // no word names this incarnation or an earlier one
  Caller fencer;                // of the fence that is under way,
  Lane lane{};                  // whose ring has room for its record
};

// What a head's agent and workers must show to carry on. No host can load it.
struct alignas(kPageBytes) HeadTokens {
  struct Seat {
    Incarnation incarnation{};  // whose the rest is
    Epoch epoch{};
    LastLink latest;    // with the requests that the device has run
    LastLink previous;  // what was shown to get `latest`
  };
  std::array<std::array<Seat, 2>, kMaxSlots> workers;  // for claims, and for bulk
  Seat agent;
  std::array<std::array<uint32_t, 2>, kMaxSlots> answers;  // that those workers' seats have been given
  std::array<uint64_t, 64> leases;                         // see leases.h
  uint32_t first_key;            // the generation of the key with which `keyed` began
  uint32_t slots_that_may_live;  // a bit for each, from its last fence
  uint64_t slots_lease;          // as one of `leases`, for those slots
  Incarnation keyed;             // not the live one, if a server of an earlier version let that attach
  Incarnation testified;         // its agent testifies, so its workers wait for that after a start
  Caller keeper;                 // the worker that last listened at the keeper's box: see cache_area.h
};

// The counts of one stripe of a worker's link for bulk. They are its trunk's seat's.
struct alignas(32) StripeSeat {
  LastLink link;  // with no token
  uint32_t answers = 0;
};
using StripeSeats = std::array<StripeSeat, kMaxStripes>;

// Counts of a lane's records since the memory was made. The records follow on the next page.
struct StagingRing {
  using Parities = std::bitset<kSegmentBlocks>;

  uint64_t written;
  uint64_t settled;  // whose effect is complete: `written`, or one less
  DeviceTime last_stamp;
  uint64_t rejections;
  alignas(kLineBytes) uint64_t drained;
  alignas(kLineBytes) Parities parities;  // of the generations that the last run of renewals found
};

static_assert(sizeof(Superblock) == 2392 && sizeof(HeadNotes) == 40 && sizeof(HeadTokens) == kPageBytes);

// Throws std::invalid_argument if the options are out of range.
Layout checked_layout(const DeviceOptions& options);

struct FileRange {
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint64_t end() const { return offset + bytes; }
};

// From 1 TiB up, all that a CAS touches has its memory from the start, on huge pages if the kernel has them.
// A small device gets memory as it goes, and so opens quickly.
inline bool is_large(const Layout& layout) { return layout.segments() >= kMaxHeads; }

// Where each part lies in the file. All that layout 1 had is where it was, so that an upgrade moves little.
struct FilePlan {
  static constexpr uint64_t kWindowBytes = 256 << 20;  // an arena is a whole number of these

  explicit FilePlan(const Layout& layout);
  uint64_t file_bytes(uint32_t version = kMemoryVersion) const;

  BlockCount blocks;
  uint64_t ring_records;  // a power of two
  uint64_t ring_bytes;
  uint64_t notes = kPageBytes;
  uint64_t old_contents;
  uint64_t control;  // the address space, from the control header to the end of the table
  uint64_t rings;
  FileRange old_bodies;  // the first mapping ends before these
  FileRange block_arena;
  FileRange body_arena;
  FileRange roots;  // the second mapping begins here
  FileRange tokens;
  FileRange annex;  // the address space from Layout::annex
  FileRange stripes;
  FileRange cache_area;  // the address space from Layout::clear_epochs
};

class Memory {
 public:
  // Locks the file for life. Throws, and leaves it untouched, if it is another layout's or another size's.
  explicit Memory(const DeviceOptions& options);

  const Layout& layout() const { return layout_; }
  const FilePlan& plan() const { return plan_; }
  bool is_new() const { return is_new_; }

  Superblock& superblock() const { return *map_.as<Superblock>(); }
  HeadNotes& notes(Head head) const { return map_.as<HeadNotes>(plan_.notes)[raw(head)]; }
  // REQUIRES: a backed head.
  HeadTokens& tokens(Head head) const { return in_tail<HeadTokens>(plan_.tokens.offset)[raw(head)]; }
  StripeSeats& stripes(const Identity& worker) const {
    return in_tail<StripeSeats>(plan_.stripes.offset)[Layout::slot_index(worker.head, worker.slot)];
  }
  StagingRing& ring(Lane lane) const { return *rings_[raw(lane)]; }
  log::Record& record(Lane lane, uint64_t number) const { return record(ring(lane), number); }
  log::Record& record(StagingRing& ring, uint64_t number) const {
    auto* records = reinterpret_cast<log::Record*>(reinterpret_cast<std::byte*>(&ring) + kPageBytes);
    return records[number & (plan_.ring_records - 1)];
  }

  // REQUIRES: backed metadata.
  template <typename T>
  T& at(Address address) const {
    const uint64_t offset = control_offset(address);
    return address < layout_.annex() ? *map_.as<T>(offset) : *in_tail<T>(offset);
  }
  template <typename Record>
  Record& at(const Region<Record>& region, uint64_t index) const {
    return at<Record>(region.at(index));
  }
  ControlHeader& header() const { return at(layout_.header, 0); }
  HeadRecord& head(Head head) const { return at(layout_.heads, raw(head)); }
  PolicyRecord& policy(Head head) const { return at(layout_.policy, raw(head)); }
  SlotRecord& slot(Head head, Slot slot) const { return at(layout_.slots, Layout::slot_index(head, slot)); }
  Word& word(Block block) const { return table_[raw(block)]; }

  // A stretch of metadata that is all backed, or all zeros that must not be touched.
  struct Stretch {
    Address end;
    bool backed;
  };
  Stretch stretch_at(Address address) const;
  // These return false if there is no memory.
  [[nodiscard]] bool back(Head head);
  [[nodiscard]] bool back(Address address, uint64_t length);
  [[nodiscard]] bool allocate_file(uint64_t offset, uint64_t length) const;

  // A word for each data block, and then for each offer's body.
  std::span<Piece> roots() const { return {tail_.as<Piece>(), layout_.blocks + layout_.offer_bodies.count}; }
  // Without the roots at the end that cannot have been set, since touching those would take time.
  std::span<Piece> written_part_of(std::span<Piece> roots) const;

  Mapping map(FileRange range) const { return {file_, range.bytes, range.offset}; }
  void discard(FileRange range) const;
  // What the file system has left for blocks' data. A part is kept back for everything else, but not from
  // data that was promised its memory: that part may be in use, as it is meant to be.
  uint64_t room_for_data(bool promised = false) const;
  // The most that an arena which holds so many bytes could hold, with what the file system has left.
  uint64_t room(uint64_t held, bool promised) const;

  // Offers' bodies and hints grow at their users' will, so they get only memory that no block was promised.
  void set_spare(uint64_t bytes) { spare_ = static_cast<int64_t>(std::min<uint64_t>(bytes, INT64_MAX)); }
  [[nodiscard]] bool take_spare(int64_t bytes) const { return spare_ >= bytes && (spare_ -= bytes) >= 0; }
  void read(uint64_t offset, std::span<std::byte> out) const;  // which gives a hole no memory

  // For an upgrade from layout 1.
  uint8_t old_contents(Block block) const { return map_.as<uint8_t>(plan_.old_contents)[raw(block)]; }
  std::vector<FileRange> resident_parts_of(FileRange range) const;

 private:
  // A region that is an array with an element for each head.
  struct HeadArray {
    Address start;
    uint64_t stride;
    Address at(uint64_t head) const { return start + head * stride; }
  };

  // A mapping that starts on a huge page, as it must to use any.
  class Metadata {
   public:
    Metadata() = default;
    Metadata(const Fd& file, FileRange range);
    template <typename T>
    T* as(uint64_t offset = 0) const {
      return reinterpret_cast<T*>(start_ + offset);
    }
    void warm(uint64_t offset, uint64_t bytes) const;

   private:
    Mapping room_;
    std::byte* start_ = nullptr;
  };

  uint64_t control_offset(Address address) const {
    return address < layout_.annex() ? plan_.control + (raw(address) - raw(layout_.header.start))
                                     : plan_.annex.offset + (raw(address) - raw(layout_.annex()));
  }
  template <typename T>
  T* in_tail(uint64_t offset) const {
    return tail_.as<T>(offset - plan_.roots.offset);
  }
  std::array<HeadArray, 7> head_arrays() const;
  bool allocate_heads(uint64_t first, uint64_t end) const;
  void need(bool allocated) const;
  void extend();
  void prepare(const DeviceOptions& options);

  Layout layout_;
  FilePlan plan_;
  std::filesystem::path path_;
  Fd lock_;  // never mapped, since a mapping would keep the lock until the last of it was taken down
  Fd file_;
  bool is_new_ = false;
  Metadata map_;
  Metadata tail_;
  Word* table_ = nullptr;
  std::array<StagingRing*, kMaxLanes> rings_{};
  std::mutex backing_;
  mutable std::atomic<int64_t> spare_ = INT64_MAX;
};

// The id of the memory in that file, or 0 if there is none.
DeviceId kept_id(const std::filesystem::path& memory);

}  // namespace tenure::device
