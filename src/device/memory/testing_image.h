// For tests: the bytes of a memory file at one instant, without its holes.
#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <sstream>

#include "device/memory/memory.h"

namespace tenure::device {

inline void write_into(const std::filesystem::path& path, uint64_t offset, ByteView bytes) {
  checked(pwrite(open_file(path, O_WRONLY).get(), bytes.data(), bytes.size(), offset), "cannot write");
}

struct Image {
  Image() = default;
  explicit Image(const std::filesystem::path& path) { read(path); }

  // It uses its buffers again, since fresh ones are very slow under AddressSanitizer.
  void read(const std::filesystem::path& path) {
    size = std::filesystem::file_size(path);
    std::map<off_t, Bytes> before = std::exchange(pieces, {});
    const Fd file = open_file(path, O_RDONLY);
    for (off_t start = 0, end = 0; (start = lseek(file.get(), end, SEEK_DATA)) >= 0;) {
      end = lseek(file.get(), start, SEEK_HOLE);
      Bytes& piece = pieces[start] = std::move(before[start]);
      piece.resize(end - start);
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
    write_to(path);
    checked(fallocate(open_file(path, O_WRONLY).get(), FALLOC_FL_KEEP_SIZE, size, kPageBytes), "cannot seal");
    write_into(path, offsetof(Superblock, birth), bytes_of(own));
  }

  void write_pieces(const std::filesystem::path& path) const {
    for (const auto& [offset, bytes] : pieces) write_into(path, offset, bytes);
  }

  bool operator==(const Image& other) const {
    return size == other.size && std::ranges::equal(pieces, other.pieces, [](const auto& a, const auto& b) {
             return a.first == b.first && a.second.size() == b.second.size() &&
                    std::memcmp(a.second.data(), b.second.data(), a.second.size()) == 0;
           });
  }

  uint64_t size = 0;
  std::map<off_t, Bytes> pieces;
};

// The sample of a layout in docs/formats: a device of 4 blocks.
inline Image sample_image(int layout) {
  const FilePlan plan(Layout(4));
  Image image;
  image.size = plan.file_bytes(layout);
  std::ifstream sample(fmt::format(TENURE_FORMATS "/memory-{}.hex", layout));
  for (std::string line; std::getline(sample, line);) {
    std::istringstream fields(line.substr(0, line.find('#')));
    off_t offset = 0;
    fields >> std::hex >> offset;
    fields.ignore();
    for (uint64_t word = 0; fields >> word;) {
      std::ranges::copy(bytes_of(word), std::back_inserter(image.pieces[offset]));
    }
  }
  return image;
}

}  // namespace tenure::device
