// For tests: the bytes of a memory file at one instant, without its holes.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "device/memory.h"

namespace tenure::device {

inline void write_into(const std::filesystem::path& path, uint64_t offset, ByteView bytes) {
  checked(pwrite(open_file(path, O_WRONLY).get(), bytes.data(), bytes.size(), offset), "cannot write");
}

struct Image {
  explicit Image(const std::filesystem::path& path) : size(std::filesystem::file_size(path)) {
    const Fd file = open_file(path, O_RDONLY);
    for (off_t start = 0, end = 0; (start = lseek(file.get(), end, SEEK_DATA)) >= 0;) {
      end = lseek(file.get(), start, SEEK_HOLE);
      Bytes& piece = pieces[start] = Bytes(end - start);
      checked(pread(file.get(), piece.data(), piece.size(), start), "cannot read");
    }
  }

  void write_to(const std::filesystem::path& path) const {
    checked(ftruncate(open_file(path, O_WRONLY | O_CREAT | O_TRUNC).get(), size), "cannot size");
    write_pieces(path);
  }
  // Overwrites another device's memory, so that it does not count as a copy.
  void pass_off_as(const std::filesystem::path& path) const {
    const Birth own = read_as<Superblock>(Image(path).pieces.at(0)).birth;
    checked(fallocate(open_file(path, O_WRONLY).get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size),
            "cannot wipe");
    write_pieces(path);
    write_into(path, offsetof(Superblock, birth), bytes_of(own));
  }

  void write_pieces(const std::filesystem::path& path) const {
    for (const auto& [offset, bytes] : pieces) write_into(path, offset, bytes);
  }

  bool operator==(const Image&) const = default;

  uint64_t size;
  std::map<off_t, Bytes> pieces;
};

}  // namespace tenure::device
