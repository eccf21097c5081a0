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
  IndexMapping(const Fd& file, size_t size);
  IndexMapping(const IndexMapping&) = delete;
  ~IndexMapping();

  IndexFile& file() const { return *file_; }

 private:
  IndexFile* const file_;
  ListedIndex& listed_;
};

}  // namespace tenure::cache
