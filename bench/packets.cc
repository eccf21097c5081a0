#include "bench/packets.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <filesystem>

namespace tenure::bench {

uint64_t PacketCounter::take() {
  uint64_t packets = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    tcp_info info{};
    socklen_t size = sizeof info;
    struct stat status {};
    if (getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || fstat(fd, &status) != 0) continue;
    uint32_t& sent = sent_[status.st_ino];
    packets += info.tcpi_data_segs_out - sent;
    sent = info.tcpi_data_segs_out;
  }
  return packets;
}

}  // namespace tenure::bench
