#include "device/memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

namespace tenure::device {
namespace {

constexpr uint64_t round_up(uint64_t bytes, uint64_t unit) { return (bytes + unit - 1) / unit * unit; }

Fd lock_file(const std::filesystem::path& path) {
  Fd file = open_file(path, O_RDWR | O_CREAT);
  if (!lock_within(2s, file, LOCK_EX, path)) {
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

// Allocates a page past the file's end, and returns whether it was missing. Nothing copies that page, and
// truncation drops it, so it gives away a backup that was written back into the very file it came from.
bool seal(const Fd& file, const FilePlan& plan) {
  const auto allocated = [&] {
    struct stat status {};
    checked(fstat(file.get(), &status), "cannot examine memory");
    return status.st_blocks;
  };
  const blkcnt_t before = allocated();
  checked(TEMP_FAILURE_RETRY(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, plan.size, kPageBytes)),
          "cannot allocate memory");
  return allocated() != before;
}

// Whether the file holds a device that may carry on. Throws if it holds something that must not be wiped.
bool can_resume(const Fd& file, const Options& options, const FilePlan& plan) {
  Superblock found;
  const ssize_t size = checked(pread(file.get(), &found, sizeof found, 0), "cannot read memory");
  if (size == 0) return false;
  if (size != sizeof found || found.format != Format{}) {
    throw std::runtime_error(fmt::format(
        "{} is not device memory in layout {}; run the version that made it, or remove it to start empty",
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
  return found.birth == birth_of(file) && found.floor >= options.logged_through && !seal(file, plan);
}

// Repeats pread or pwrite until all the bytes have moved.
template <typename Transfer, typename Byte>
void transfer_all(Transfer transfer, const Fd& file, std::span<Byte> bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t moved = TEMP_FAILURE_RETRY(transfer(file.get(), bytes.data(), bytes.size(), offset));
    if (checked(moved, "cannot access memory") == 0) throw std::runtime_error("the memory was truncated");
    bytes = bytes.subspan(moved);
    offset += moved;
  }
}

}  // namespace

KeptClock kept_clock(const std::filesystem::path& memory) {
  const Fd file(open(memory.c_str(), O_RDONLY | O_CLOEXEC));
  Superblock found;
  if (!file || pread(file.get(), &found, sizeof found, 0) != sizeof found || found.format != Format{} ||
      found.birth != birth_of(file)) {
    return {};
  }
  return {found.clock_origin, found.floor};
}

Layout checked_layout(const Options& options) {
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
    : ring_records(std::clamp<uint64_t>(std::bit_floor(layout.blocks / 4), 2 * kMaxBatch, 1 << 16)),
      ring_bytes(kPageBytes + ring_records * sizeof(log::Record)),
      contents(notes + kMaxHeads * sizeof(HeadNotes)),
      control(round_up(contents + layout.blocks, kPageBytes)),
      rings(control + (raw(layout.offer_bodies.start) - raw(layout.header.start))),
      bodies(round_up(rings + kMaxLanes * ring_bytes, kBlockBytes)),
      data(bodies + layout.offer_bodies.count * kOfferBodyBytes),
      size(data + layout.blocks * kBlockBytes) {}

Memory::Memory(const Options& options)
    : layout_(checked_layout(options)),
      plan_(layout_),
      file_(lock_file(options.memory)),
      is_new_(!can_resume(file_, options, plan_)),
      map_(file_, plan_.bodies) {
  if (is_new_) {
    const Superblock fresh{.info = {{}, options.first_block, options.blocks},
                           .birth = birth_of(file_),
                           .floor = options.logged_through};
    checked(ftruncate(file_.get(), 0), "cannot wipe memory");
    transfer_all(pwrite, file_, bytes_of(fresh), 0);
    checked(ftruncate(file_.get(), static_cast<off_t>(plan_.size)), "cannot size memory");
    seal(file_, plan_);
  }
  prepare(options);
  superblock().clock_origin = options.clock_origin;
  if (is_new_) put(superblock().info.id, options.id_if_new);
}

void Memory::prepare(const Options& options) {
  const auto need = [&](bool found) {
    if (found) return;
    throw std::runtime_error(fmt::format("no room for the metadata in {}; free some memory on its tmpfs",
                                         options.memory.string()));
  };
  const uint64_t lanes = std::max<uint64_t>(superblock().lanes_backed, options.lanes);
  const uint64_t hot = control_offset(layout_.homes.start);
  const uint64_t hot_end = plan_.rings + lanes * plan_.ring_bytes;
  need(allocate_file(0, control_offset(layout_.slots.start)) && allocate_file(hot, hot_end - hot));
  superblock().lanes_backed = lanes;
  // From 1 TiB up that is every head. A small device backs the rest when they turn up, and so opens quickly.
  need(back(static_cast<Head>(std::min(layout_.segments(), kMaxHeads) - 1)));
  // Only saves claims their first page faults, so failure is harmless.
  if (layout_.segments() >= kMaxHeads) madvise(map_.as<std::byte>(hot), hot_end - hot, MADV_POPULATE_WRITE);
}

std::array<Memory::HeadArray, 4> Memory::head_arrays() const {
  const auto of = [](const auto& region) {
    return HeadArray{region.start, (raw(region.end()) - raw(region.start)) / kMaxHeads};
  };
  return {of(layout_.slots), of(layout_.labels), of(layout_.requests), of(layout_.offers)};
}

Memory::Stretch Memory::stretch_at(Address address) const {
  const uint64_t backed = get(superblock().heads_backed);
  for (const HeadArray& array : head_arrays()) {
    if (address < array.at(backed)) return {array.at(backed), true};
    if (address < array.at(kMaxHeads)) return {array.at(kMaxHeads), false};
  }
  return {layout_.offer_bodies.start, true};
}

bool Memory::back(Head head) {
  uint64_t& backed = superblock().heads_backed;
  if (raw(head) < get(backed)) return true;
  const std::lock_guard lock(backing_);
  if (raw(head) < backed) return true;
  for (const HeadArray& array : head_arrays()) {
    if (!allocate_file(control_offset(array.at(backed)), (raw(head) + 1 - backed) * array.stride)) {
      return false;
    }
  }
  put(backed, raw(head) + 1);
  return true;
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

uint64_t Memory::sparse_offset(Address address) const {
  if (address < layout_.header.start) return plan_.data + raw(address);
  return plan_.bodies + (raw(address) - raw(layout_.offer_bodies.start));
}

bool Memory::allocate_file(uint64_t offset, uint64_t length) const {
  if (TEMP_FAILURE_RETRY(fallocate(file_.get(), 0, offset, length)) == 0) return true;
  if (errno != ENOSPC && errno != ENOMEM && errno != EDQUOT) throw_errno("cannot allocate memory");
  return false;
}

bool Memory::allocate(Address address, uint64_t length) const {
  return allocate_file(sparse_offset(address), length);
}

void Memory::discard(Address address, uint64_t length) const {
  constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  checked(TEMP_FAILURE_RETRY(fallocate(file_.get(), kPunch, sparse_offset(address), length)),
          "cannot discard memory");
}

void Memory::read(Address address, std::span<std::byte> out) const {
  transfer_all(pread, file_, out, sparse_offset(address));
}

void Memory::write(Address address, ByteView bytes) const {
  transfer_all(pwrite, file_, bytes, sparse_offset(address));
}

void Memory::for_each_resident_range(const std::function<void(Address, uint64_t)>& visit) const {
  auto end = static_cast<off_t>(plan_.data);
  for (off_t start = 0; (start = lseek(file_.get(), end, SEEK_DATA)) >= 0;) {
    end = checked(lseek(file_.get(), start, SEEK_HOLE), "cannot examine memory");
    visit(Address{start - plan_.data}, end - start);
  }
}

}  // namespace tenure::device
