#include "daemons/manager/former_servers.h"

#include <gtest/gtest.h>

#include "core/base/system.h"

namespace tenure::manager {
namespace {

constexpr const char* kCluster = "/dev/shm/tenure-1f2e3d4c";

TEST(KnownServers, ReadsAndWritesTheSample) {
  const std::string sample = read_file(TENURE_FORMATS "/servers.json");
  const KnownServers servers{{DeviceIndex{0}, "pool-a:7400", 1 << 22}};
  EXPECT_EQ(parse_servers(sample, kCluster), servers);
  EXPECT_EQ(parse_servers(read_file(TENURE_FORMATS "/servers-1.json"), kCluster), servers);
  EXPECT_EQ(format_servers(servers, kCluster), sample);
  EXPECT_TRUE(parse_servers(sample, "/dev/shm/tenure-of-a-copy").empty());
}

TEST(KnownServers, RefusesWhatItWouldMisread) {
  for (
      const char* text :
      {"", R"({"version": 3, "cluster": "", "servers": []})",
       R"({"version": 1, "cluster": "", "servers": [{"device": 0}]})",
       R"({"version": 1, "cluster": "", "servers": [{"device": 0, "address": "a:1", "blocks": 0, "rank": 1}]})",
       R"({"version": 1, "cluster": "", "servers": [{"device": 0, "address": "a", "blocks": 1, "rank": 1}]})"}) {
    EXPECT_ANY_THROW(parse_servers(text, "")) << text;
  }
}

}  // namespace
}  // namespace tenure::manager
