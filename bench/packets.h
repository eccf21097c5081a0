// Counts the packets that this process sends, by asking the kernel, so that it serves every target alike.
#pragma once

#include <cstdint>
#include <map>

namespace tenure::bench {

class PacketCounter {
 public:
  // TCP segments with data since the last call. What a socket sent between that call and its end is missed.
  uint64_t take();

 private:
  std::map<uint64_t, uint32_t> sent_;  // by the socket's inode
};

}  // namespace tenure::bench
