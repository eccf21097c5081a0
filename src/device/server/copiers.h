// The threads that touch workers' memory, so that no lane has to.
//
// A page fault there lasts as long as the worker makes it last, for instance by punching a hole in its file.
// A lane that faulted would keep its blocks and its other connections waiting. Instead it gives the copy up.
#pragma once

#include <vector>

#include "core/net/leash.h"

namespace tenure::server {

struct Copy {
  struct Part {
    std::byte* to;
    ByteView from;
  };

  std::vector<Part> parts;
  std::shared_ptr<net::Board> board;
  size_t leash = 0;
  // See net::Leash. It may outlive the call, and must keep the worker's end of each part mapped.
  std::function<bool()> may_go_on;
};

// No thread touches either end once this has returned. After kFailed, the board must get no other copy.
// REQUIRES: net::can_copy_on_leash().
net::Copied run_copy(Copy copy);

}  // namespace tenure::server
