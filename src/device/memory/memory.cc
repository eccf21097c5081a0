#include "device/memory/memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

namespace tenure::device {
namespace {

// An upgrade needs room beside the old contents, and indexes need some too. What is never used costs nothing.
constexpr uint64_t arena_bytes_for(uint64_t data) {
  return round_up(2 * data + data / 64, FilePlan::kWindowBytes);
}

uint64_t allocated_bytes(const Fd& file) {
  struct stat status {};
  checked(fstat(file.get(), &status), "cannot examine memory");
  return status.st_blocks * 512;
}

// A server that dies with its unmapper keeps its lock while the kernel unmaps its data: 0.2 s for each GiB.
Fd lock_file(const std::filesystem::path& path) {
  if (madvise(nullptr, 0, MADV_POPULATE_WRITE) != 0) {
    throw std::runtime_error(
        "a device needs Linux 5.14 or later to get memory for stores; upgrade the kernel");
  }
  // In /dev, a name that is absent is meant as a device's too.
  if (exists(path) ? !is_regular_file(path) : path.parent_path() == "/dev") {
    throw std::runtime_error(fmt::format(
        "{} cannot be a device's memory; name a plain file on tmpfs or hugetlbfs, such as one in /dev/shm",
        path.string()));
  }
  Fd file = open_file(path, O_RDWR | O_CREAT);
  if (!lock_within(2s + static_cast<int64_t>(allocated_bytes(file) >> 30) * 500ms, file, LOCK_EX, path)) {
    throw std::runtime_error(fmt::format("another server is using {}; stop it first", path.string()));
  }
  return file;
}

Birth birth_of(const Fd& file) {
  struct statx status {};
  checked(statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "cannot examine memory");
  Birth birth{.filesystem = makedev(status.stx_dev_major, status.stx_dev_minor),
              .inode = status.stx_ino,
              .nanoseconds = status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec};
  boot_id().copy(birth.boot_id.data(), birth.boot_id.size());
  return birth;
}

// Allocates a page past the file's end, and returns whether it was missing. No copy includes that page, and
// truncation drops it, so its absence shows that a backup was written back into the original file.
bool seal(const Fd& file, uint64_t end) {
  const uint64_t before = allocated_bytes(file);
  checked(TEMP_FAILURE_RETRY(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, end, kPageBytes)),
          "cannot allocate memory");
  return allocated_bytes(file) != before;
}

bool is_known(const Format& format) {
  return format.version >= 1 && format.version <= kMemoryVersion &&
         format == Format{.version = format.version};
}

// Whether the file holds a device that may carry on. Throws if it holds something that must not be wiped.
bool can_resume(const Fd& file, const DeviceOptions& options, const FilePlan& plan) {
  Superblock found;
  const ssize_t size = checked(pread(file.get(), &found, sizeof found, 0), "cannot read memory");
  if (size == 0) return false;
  // hugetlbfs has no write(2), so a new file gets its size before it gets its magic.
  const bool only_sized = found.format.magic == decltype(Format::magic){} &&
                          lseek(file.get(), 0, SEEK_END) == static_cast<off_t>(plan.file_bytes());
  if (only_sized) return false;
  if (size != sizeof found || !is_known(found.format)) {
    throw std::runtime_error(
        fmt::format("{} is not device memory in layout 1 to {}; run the version that made it, or remove it "
                    "to start empty",
                    options.memory.string(), kMemoryVersion));
  }
  if (found.info.id == DeviceId{}) return false;
  if (found.info.blocks != options.blocks || found.info.first_block != options.first_block) {
    throw std::runtime_error(
        fmt::format("{} holds {} blocks from block {}, not {} from {}; restore those settings, or remove it "
                    "to start empty",
                    options.memory.string(), found.info.blocks, found.info.first_block, options.blocks,
                    options.first_block));
  }
  return found.birth == birth_of(file) && found.floor >= options.logged_through &&
         !seal(file, plan.file_bytes(found.format.version));
}

// The file will hold every host's data, and someone else may have made it, as `touch` does for a mount.
void keep_private(const Fd& file, const std::filesystem::path& path, bool is_new) {
  struct stat status {};
  checked(fstat(file.get(), &status), "cannot examine memory");
  const bool anothers = is_new && status.st_uid != geteuid() && status.st_uid != 0;
  if (!anothers && (fchmod(file.get(), S_IRUSR | S_IWUSR) == 0 || (status.st_mode & S_IRWXO) == 0)) return;
  throw std::runtime_error(fmt::format(
      "another user could read the pool's data in {}; give it with chown to the user that runs the device",
      path.string()));
}

std::optional<Superblock> kept_superblock(const std::filesystem::path& memory) {
  const Fd file(open(memory.c_str(), O_RDONLY | O_CLOEXEC));
  Superblock found;
  if (!file || pread(file.get(), &found, sizeof found, 0) != sizeof found || !is_known(found.format) ||
      found.birth != birth_of(file)) {
    return std::nullopt;
  }
  return found;
}

}  // namespace

KeptClock kept_clock(const std::filesystem::path& memory) {
  const std::optional<Superblock> found = kept_superblock(memory);
  return found ? KeptClock{found->clock_origin, found->floor} : KeptClock{};
}

Backing kept_promise(const std::filesystem::path& memory) {
  const std::optional<Superblock> found = kept_superblock(memory);
  if (!found || found->info.blocks == 0 || found->info.blocks > kMaxPoolBlocks) return {};
  const Layout layout(found->info.blocks);
  struct {
    Backing backing;
    Capacity capacity;
  } shown{};
  const Fd file(open(memory.c_str(), O_RDONLY | O_CLOEXEC));
  const auto offset =
      static_cast<off_t>(FilePlan(layout).control + raw(layout.backing.start) - raw(layout.header.start));
  if (pread(file.get(), &shown, sizeof shown, offset) != sizeof shown) return {};
  uint64_t& budget = shown.backing.budget;
  budget = std::min(budget, layout.blocks * kBlockBytes);
  if (budget < shown.capacity.of(layout.blocks) * kBlockBytes) budget = 0;
  return shown.backing;
}

Cgroups kept_cgroups(const std::filesystem::path& memory) {
  const std::optional<Superblock> found = kept_superblock(memory);
  return found ? found->cgroups : Cgroups{};
}

Appetite kept_appetite(const std::filesystem::path& memory) {
  const std::optional<Superblock> found = kept_superblock(memory);
  if (!found || found->wanted == 0) return {};
  const Fd file(open(memory.c_str(), O_RDONLY | O_CLOEXEC));
  return {found->wanted, found->held, flock(file.get(), LOCK_SH | LOCK_NB) != 0};
}

DeviceId kept_id(const std::filesystem::path& memory) {
  const std::optional<Superblock> found = kept_superblock(memory);
  return found ? found->info.id : DeviceId{};
}

Layout checked_layout(const DeviceOptions& options) {
  if (options.blocks == 0 || options.blocks > kMaxPoolBlocks) {
    throw std::invalid_argument(
        fmt::format("a device has 1 to {} blocks, not {}", kMaxPoolBlocks, options.blocks));
  }
  if (options.lanes == 0 || options.lanes > kMaxLanes) {
    throw std::invalid_argument(fmt::format("a device has 1 to {} lanes, not {}", kMaxLanes, options.lanes));
  }
  if (options.id_if_new == DeviceId{}) throw std::invalid_argument("a device's id cannot be 0");
  return Layout(options.blocks);
}

FilePlan::FilePlan(const Layout& layout)
    : blocks(layout.blocks),
      ring_records(std::clamp<uint64_t>(std::bit_floor(layout.blocks / 4), 2 * kMaxBatch, 1 << 16)),
      ring_bytes(kPageBytes + ring_records * sizeof(log::Record)),
      old_contents(notes + kMaxHeads * sizeof(HeadNotes)),
      control(round_up(old_contents + layout.blocks, kPageBytes)),
      rings(control + (raw(layout.offer_bodies.start) - raw(layout.header.start))),
      old_bodies{round_up(rings + kMaxLanes * ring_bytes, kHugePageBytes),
                 layout.offer_bodies.count * kOfferBodyBytes},
      block_arena{old_bodies.end(), arena_bytes_for(layout.blocks * kBlockBytes)},
      body_arena{block_arena.end(), arena_bytes_for(old_bodies.bytes)},
      roots{body_arena.end(),
            round_up((layout.blocks + layout.offer_bodies.count) * sizeof(Piece), kHugePageBytes)},
      tokens{roots.end(), kMaxHeads * sizeof(HeadTokens)},
      annex{tokens.end(), Layout::kAnnexBytes},
      stripes{annex.end(), kMaxHeads * kMaxSlots * sizeof(StripeSeats)},
      cache_area{stripes.end(),
                 round_up(raw(layout.cache_hints.end()) - raw(layout.clear_epochs.start), kHugePageBytes)} {}

uint64_t FilePlan::file_bytes(uint32_t version) const {
  if (version >= 4) return cache_area.end();
  return version == 1 ? block_arena.offset + blocks * kBlockBytes : version == 2 ? roots.end() : annex.end();
}

Memory::Memory(const DeviceOptions& options)
    : layout_(checked_layout(options)),
      plan_(layout_),
      path_(options.memory),
      lock_(lock_file(options.memory)),
      file_(open_file(path_of(lock_.get()), O_RDWR)),
      is_new_(!can_resume(file_, options, plan_)) {
  keep_private(file_, path_, is_new_);
  if (is_new_) {
    checked(ftruncate(file_.get(), 0), "cannot wipe memory");
    extend();
  }
  map_ = {file_, {0, plan_.old_bodies.offset}};
  if (is_new_) {
    superblock() = {.info = {{}, options.first_block, options.blocks},
                    .birth = birth_of(file_),
                    .floor = options.logged_through};
  }
  if (plan_.file_bytes(superblock().format.version) != plan_.file_bytes()) {
    // Until the version changes, a server of the older layout can still use the file.
    extend();
    need(allocate_heads(0, superblock().heads_backed));
    if (superblock().format.version == 1) put(superblock().upgrade_next, 1);
  }
  need(allocate_file(control_offset(layout_.servers.start),
                     raw(layout_.stakes.at(superblock().heads_backed)) - raw(layout_.servers.start)));
  put(superblock().format.version, kMemoryVersion);
  prepare(options);
  tail_ = {file_, {plan_.roots.offset, plan_.stripes.end() - plan_.roots.offset}};
  if (is_large(layout_)) tail_.warm(0, layout_.blocks * sizeof(Piece));
  table_ = &at(layout_.table, 0);
  for (size_t i = 0; i < kMaxLanes; ++i) rings_[i] = map_.as<StagingRing>(plan_.rings + i * plan_.ring_bytes);
  superblock().clock_origin = options.clock_origin;
  if (is_new_) put(superblock().info.id, options.id_if_new);
}

void Memory::need(bool allocated) const {
  if (allocated) return;
  throw std::runtime_error(
      fmt::format("no room for the metadata in {}; free some memory on its file system", path_.string()));
}

// Gives the file its size, its seal, and memory for the superblock and the roots.
void Memory::extend() {
  checked(ftruncate(file_.get(), static_cast<off_t>(plan_.file_bytes())), "cannot size memory");
  need(allocate_file(0, plan_.old_contents) && allocate_file(plan_.roots.offset, roots().size_bytes()));
  seal(file_, plan_.file_bytes());
}

void Memory::prepare(const DeviceOptions& options) {
  const uint64_t lanes = std::max<uint64_t>(superblock().lanes_backed, options.lanes);
  const uint64_t hot = control_offset(layout_.homes.start);
  const uint64_t hot_end = plan_.rings + lanes * plan_.ring_bytes;
  need(allocate_file(plan_.control, control_offset(layout_.slots.start) - plan_.control) &&
       allocate_file(hot, hot_end - hot));
  superblock().lanes_backed = lanes;
  need(back(static_cast<Head>(std::min(layout_.segments(), kMaxHeads) - 1)));
  if (is_large(layout_)) map_.warm(hot, hot_end - hot);
}

Memory::Metadata::Metadata(const Fd& file, FileRange range)
    : room_(range.bytes + kHugePageBytes),
      start_(room_.as<std::byte>(-reinterpret_cast<uintptr_t>(room_.bytes().data()) % kHugePageBytes)) {
  if (mmap(start_, range.bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE | MAP_FIXED, file.get(),
           static_cast<off_t>(range.offset)) == MAP_FAILED) {
    throw_errno("cannot map memory");
  }
}

// It only saves claims their page faults and their walks of the page table, so failure is harmless.
void Memory::Metadata::warm(uint64_t offset, uint64_t bytes) const {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1
  madvise(start_ + offset, bytes, MADV_POPULATE_WRITE);
  madvise(start_ + offset, bytes, kCollapse);
}

std::array<Memory::HeadArray, 7> Memory::head_arrays() const {
  const auto of = [](const auto& region) {
    return HeadArray{region.start, (raw(region.end()) - raw(region.start)) / kMaxHeads};
  };
  return {of(layout_.slots),   of(layout_.labels),  of(layout_.requests), of(layout_.offers),
          of(layout_.records), of(layout_.figures), of(layout_.stakes)};
}

Memory::Stretch Memory::stretch_at(Address address) const {
  const uint64_t backed = get(superblock().heads_backed);
  for (const HeadArray& array : head_arrays()) {
    if (address < array.start) return {array.start, true};
    if (address < array.at(backed)) return {array.at(backed), true};
    if (address < array.at(kMaxHeads)) return {array.at(kMaxHeads), false};
  }
  return {layout_.annex_end(), true};
}

bool Memory::back(Head head) {
  uint64_t& backed = superblock().heads_backed;
  if (raw(head) < get(backed)) return true;
  const std::lock_guard lock(backing_);
  if (raw(head) < backed) return true;
  if (!allocate_heads(backed, raw(head) + 1)) return false;
  put(backed, raw(head) + 1);
  return true;
}

bool Memory::allocate_heads(uint64_t first, uint64_t end) const {
  const auto allocate = [&](uint64_t offset, uint64_t stride) {
    return first == end || allocate_file(offset + first * stride, (end - first) * stride);
  };
  return allocate(plan_.tokens.offset, sizeof(HeadTokens)) &&
         allocate(plan_.stripes.offset, kMaxSlots * sizeof(StripeSeats)) &&
         std::ranges::all_of(head_arrays(), [&](const HeadArray& array) {
           return allocate(control_offset(array.start), array.stride);
         });
}

// REQUIRES: the range lies in one region.
bool Memory::back(Address address, uint64_t length) {
  const Address last = address + (length - 1);
  for (const HeadArray& array : head_arrays()) {
    if (last >= array.start && last < array.at(kMaxHeads)) {
      return back(static_cast<Head>((raw(last) - raw(array.start)) / array.stride));
    }
  }
  return true;
}

bool Memory::allocate_file(uint64_t offset, uint64_t length) const {
  if (TEMP_FAILURE_RETRY(fallocate(file_.get(), 0, offset, length)) == 0) return true;
  if (errno != ENOSPC && errno != ENOMEM && errno != EDQUOT) throw_errno("cannot allocate memory");
  return false;
}

std::span<Piece> Memory::written_part_of(std::span<Piece> roots) const {
  const Piece* end =
      this->roots().data() + (is_new_ ? 0 : layout_.blocks + superblock().heads_backed * kOffersPerHead);
  return roots.first(std::clamp<ptrdiff_t>(end - roots.data(), 0, std::ssize(roots)));
}

void Memory::discard(FileRange range) const {
  constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  checked(TEMP_FAILURE_RETRY(fallocate(file_.get(), kPunch, range.offset, range.bytes)),
          "cannot discard memory");
}

uint64_t Memory::room_for_data(bool promised) const {
  constexpr uint64_t kMostKeptBack = 256 << 20;  // for offers, more heads and lanes, and agents' files
  struct statvfs status {};
  checked(fstatvfs(file_.get(), &status), "cannot examine memory");
  // A file system that was mounted without a size reports none.
  if (status.f_blocks == 0) return INT64_MAX;
  const uint64_t left = status.f_bavail * status.f_frsize;
  return promised ? left : left - std::min({left, status.f_blocks * status.f_frsize / 8, kMostKeptBack});
}

uint64_t Memory::room(uint64_t held, bool promised) const {
  return std::min(layout_.blocks * kBlockBytes, held + room_for_data(promised));
}

std::vector<FileRange> Memory::resident_parts_of(FileRange range) const {
  std::vector<FileRange> parts;
  for (uint64_t end = range.offset; end < range.end();) {
    const off_t start = lseek(file_.get(), static_cast<off_t>(end), SEEK_DATA);
    if (start < 0 && errno == ENXIO) break;
    if (static_cast<uint64_t>(checked(start, "cannot examine memory")) >= range.end()) break;
    end = std::min<uint64_t>(range.end(),
                             checked(lseek(file_.get(), start, SEEK_HOLE), "cannot examine memory"));
    parts.push_back({static_cast<uint64_t>(start), end - start});
  }
  return parts;
}

void Memory::read(uint64_t offset, std::span<std::byte> out) const {
  const ssize_t got = TEMP_FAILURE_RETRY(pread(file_.get(), out.data(), out.size(), offset));
  if (checked(got, "cannot read memory") != std::ssize(out))
    throw std::runtime_error("the memory was truncated");
}

}  // namespace tenure::device
