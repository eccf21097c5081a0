// A mapping of the index that survives its file being truncated. Touching a page that is gone would end the
// process with SIGBUS. Instead the whole mapping turns into private zeros, which read as a retired index.
#pragma once

#include "client/cache/layout.h"
#include "core/base/system.h"

namespace tenure::cache {

struct ListedIndex;

class IndexMapping {
 public:
  // The first one installs a handler of SIGBUS, which passes every other fault on to the one before it.
  // A narrow one takes next to no address space, and is for one thread. It has the file's start, and a window
  // each on the buckets, the entries and the links.
  IndexMapping(const Fd& file, bool is_narrow);
  IndexMapping(const Fd& file, size_t bytes);  // of another of the cache's files
  IndexMapping(const IndexMapping&) = delete;
  ~IndexMapping();

  bool is_narrow() const { return is_narrow_; }
  IndexFile& file() const { return *file_; }
  template <typename File>
  File& as() const {
    return *reinterpret_cast<File*>(file_);
  }
  // For a bucket, an entry or a link of file(). Through a window, the result lasts until the next of its
  // kind.
  template <typename Part>
  Part& reach(Part& part) const {
    return is_narrow_ ? *static_cast<Part*>(move_window_to(&part)) : part;
  }

 private:
  void* move_window_to(void* part) const;

  bool is_narrow_ = false;
  IndexFile* const file_;
  ListedIndex& listed_;
  mutable std::array<size_t, 3> shown_{SIZE_MAX, SIZE_MAX, SIZE_MAX};  // the windows' offsets in the file
};

}  // namespace tenure::cache
