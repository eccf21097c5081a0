#include "device/log/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <system_error>

namespace tenure::log {
namespace {

// The header and each tip have a disk block of their own, so that a torn write spoils only one.
constexpr uint64_t kDiskBlockBytes = 4096;
constexpr uint64_t kRingsOffset = 3 * kDiskBlockBytes;
constexpr uint64_t tip_offset(uint64_t serial) { return (1 + serial % 2) * kDiskBlockBytes; }

uint64_t sum_of(ByteView sealed, std::array<uint64_t, 2> key) { return hash(sealed.subspan(8), key); }

constexpr size_t kFirstPartBytes = offsetof(Tip, second_checksum);

uint64_t first_sum_of(const Tip& tip, uint64_t salt) {
  return sum_of(bytes_of(tip).first(kFirstPartBytes), {salt, 0});
}
uint64_t second_sum_of(const Tip& tip, uint64_t salt) {
  return sum_of(bytes_of(tip).subspan(kFirstPartBytes), {salt, tip.checksum});
}

bool is_sound(const Header& header) {
  return header.checksum == sum_of(bytes_of(header), {}) && header.blocks > 0 &&
         header.blocks <= kMaxPoolBlocks && std::ranges::min(header.pages) >= kFewestPages;
}

}  // namespace

uint64_t hash(ByteView bytes, std::array<uint64_t, 2> key) {
  uint64_t sum = 0;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&sum),
                             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                             reinterpret_cast<const unsigned char*>(key.data()));
  return sum;
}

uint32_t this_boot() { return hash(bytes_of_all(boot_id())); }

uint64_t Header::file_bytes() const {
  return kRingsOffset + std::accumulate(pages.begin(), pages.end(), uint64_t{0}) * kPageBytes;
}

File::File(std::filesystem::path path, Fd fd, const Header& header)
    : path_(std::move(path)), fd_(std::move(fd)), header_(header) {}

File::File(const std::filesystem::path& folder, int flags)
    : path_(folder / kFileName), fd_(open_file(path_, flags)) {
  read_header();
}

File::File(const Place& place)
    : path_(place.folder / kFileName),
      fd_(place.remote ? Fd() : open_file(path_, O_RDONLY)),
      remote_(place.remote) {
  read_header();
}

void File::read_header() {
  read_at(0, room_of(header_));
  const auto refuse = [this](std::string_view why) {
    throw std::runtime_error(fmt::format("{} {}", path_.string(), why));
  };
  if (header_.magic != Header().magic) refuse("is not a Tenure log, or its header is damaged");
  if (header_.version != kFormatVersion) {
    refuse(fmt::format("has format {}, and this program reads format {}; use the version that wrote it",
                       header_.version, kFormatVersion));
  }
  if (!is_sound(header_)) refuse("has a damaged header");
  const uint64_t size = remote_ ? remote_->size() : checked(lseek(fd_.get(), 0, SEEK_END), path_.native());
  if (size < header_.file_bytes()) {
    refuse("has been cut short");
  }
}

File File::create(const std::filesystem::path& folder, Header header) {
  std::filesystem::create_directories(folder);
  const std::filesystem::path draft = (folder / kFileName) += ".new";
  randombytes_buf(&header.salt, sizeof header.salt);
  header.checksum = sum_of(bytes_of(header), {});
  File file(folder / kFileName, open_file(draft, O_RDWR | O_CREAT | O_TRUNC), header);
  if (const int error = posix_fallocate(file.fd_.get(), 0, static_cast<off_t>(header.file_bytes()))) {
    std::filesystem::remove(draft);
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot reserve {} MiB for the log in {} (make room there, or give "
                                        "the device a smaller log in cluster.toml)",
                                        header.file_bytes() >> 20, folder.string()));
  }
  file.write_at(0, bytes_of(header));
  Tip tip;
  file.commit(tip);
  std::filesystem::rename(draft, file.path_);
  return file;
}

bool File::has_writer() const {
  if (remote_) return true;
  struct flock whole = {.l_type = F_RDLCK, .l_whence = SEEK_SET};
  checked(fcntl(fd_.get(), F_OFD_GETLK, &whole), path_.native());
  return whole.l_type != F_UNLCK;
}

bool File::is_displaced() const {
  if (remote_) return false;  // a read would have failed
  struct stat mine {};
  struct stat named {};
  checked(fstat(fd_.get(), &mine), path_.native());
  // Moved along with the cluster's folder, it is still where readers look.
  std::error_code unreadable;
  if (mine.st_nlink != 0 && !exists(path_.parent_path().parent_path(), unreadable)) return false;
  return stat(path_.c_str(), &named) != 0 || named.st_ino != mine.st_ino || named.st_dev != mine.st_dev;
}

bool File::is_spoilt() const {
  Header found;
  read_at(0, room_of(found));
  const uint64_t size = checked(lseek(fd_.get(), 0, SEEK_END), path_.native());
  return !std::ranges::equal(bytes_of(found), bytes_of(header_)) || size < header_.file_bytes();
}

Tip File::read_tip() const {
  // A reader that is held up between the copies can catch both being written.
  for (int attempt = 0; attempt < 3; ++attempt) {
    std::optional<Tip> newest;
    for (uint64_t copy = 0; copy < 2; ++copy) {
      Tip tip;
      read_at(tip_offset(copy), room_of(tip));
      const bool sound =
          tip.checksum == first_sum_of(tip, header_.salt) && std::ranges::max(tip.ends) < Position{1} << 60;
      if (sound && (!newest || tip.serial > newest->serial)) newest = tip;
    }
    if (!newest) continue;
    if (newest->second_checksum != second_sum_of(*newest, header_.salt)) {
      std::ranges::fill(room_of(*newest).subspan(kFirstPartBytes), std::byte{});
      newest->synced = {newest->through, newest->ends};
    }
    return *newest;
  }
  throw std::runtime_error(path_.string() + " is damaged where it says how much it holds");
}

void File::commit(Tip& tip) const {
  ++tip.serial;
  tip.checksum = first_sum_of(tip, header_.salt);
  tip.second_checksum = second_sum_of(tip, header_.salt);
  write_at(tip_offset(tip.serial), bytes_of(tip));
}

void File::sync() const { checked(fdatasync(fd_.get()), "cannot sync " + path_.string()); }

void File::sync_name() const {
  const std::filesystem::path folder = std::filesystem::absolute(path_).parent_path();
  for (const std::filesystem::path& parent : {folder, folder.parent_path()}) {
    // A folder that cannot be opened has been moved or removed, or is not one that the device made.
    const Fd opened(open(parent.c_str(), O_RDONLY | O_CLOEXEC));
    if (opened) checked(fsync(opened.get()), "cannot sync " + parent.string());
  }
}

uint64_t File::headroom(Ring ring) const { return std::max(header_.pages[raw(ring)] / 16, 1U) * kPageBytes; }

Position File::start(Ring ring, const Tip& tip) const {
  const uint64_t given_up = tip.is_extended() ? headroom(ring) : kPageBytes;
  const uint64_t kept = (header_.pages[raw(ring)] - 1) * kPageBytes - given_up;
  return std::max(page_of(tip.ends[raw(ring)]), kept) - kept;
}

uint64_t File::checksum(Ring ring, Position position, ByteView chunk) const {
  return sum_of(chunk, {header_.salt + 1 + raw(ring), position});
}

std::optional<Chunk> File::verify(Ring ring, Position position, ByteView bytes) const {
  if (bytes.size() < sizeof(Chunk)) return std::nullopt;
  const auto chunk = read_as<Chunk>(bytes);
  const bool sound = chunk.bytes <= bytes.size() - sizeof chunk && chunk.gap <= Break::kDamage &&
                     chunk.checksum == checksum(ring, position, bytes.first(sizeof chunk + chunk.bytes));
  return sound ? std::optional(chunk) : std::nullopt;
}

std::optional<Chunk> File::chunk_at(Ring ring, Position position) const {
  Bytes bytes(sizeof(Chunk));
  read(ring, position, bytes);
  bytes.resize(std::min(sizeof(Chunk) + read_as<Chunk>(bytes).bytes, kPageBytes - position % kPageBytes));
  read(ring, position, bytes);
  return verify(ring, position, bytes);
}

void File::read(Ring ring, Position position, std::span<std::byte> bytes) const {
  read_at(offset_of(ring, position), bytes);
}

void File::write(Ring ring, Position position, ByteView bytes) const {
  write_at(offset_of(ring, position), bytes);
}

uint64_t File::offset_of(Ring ring, Position position) const {
  const auto* mine = &header_.pages[raw(ring)];
  return kRingsOffset + std::accumulate(header_.pages.data(), mine, uint64_t{0}) * kPageBytes +
         position % (*mine * kPageBytes);
}

void File::read_at(uint64_t offset, std::span<std::byte> bytes) const {
  if (remote_) return remote_->read(offset, bytes);
  const ssize_t got = pread(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  if (got < 0) throw_errno("cannot read " + path_.string());
  std::ranges::fill(bytes.subspan(got), std::byte{});
}

void File::write_at(uint64_t offset, ByteView bytes) const {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t put =
        pwrite(fd_.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (put < 0) throw_errno("cannot write " + path_.string());
    done += put;
  }
}

}  // namespace tenure::log
