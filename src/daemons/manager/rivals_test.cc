#include "daemons/manager/rivals.h"

#include <gtest/gtest.h>

#include "core/base/system.h"

namespace tenure::manager {
namespace {

TEST(KnownServers, ReadsAndWritesTheSample) {
  const std::string sample = read_file(TENURE_FORMATS "/servers.json");
  const KnownServers servers{{DeviceIndex{0}, "pool-a:7400", 1 << 22, DeviceId{11400714819323198485U}}};
  EXPECT_EQ(parse_servers(sample), servers);
  EXPECT_EQ(format_servers(servers), sample);
}

TEST(KnownServers, RefusesWhatItWouldMisread) {
  for (const char* text :
       {"", R"({"version": 2, "servers": []})", R"({"version": 1, "servers": [{"device": 0}]})",
        R"({"version": 1, "servers": [{"device": 0, "address": "a:1", "blocks": 0, "memory": 1}]})",
        R"({"version": 1, "servers": [{"device": 0, "address": "a", "blocks": 1, "memory": 1}]})"}) {
    EXPECT_ANY_THROW(parse_servers(text)) << text;
  }
}

}  // namespace
}  // namespace tenure::manager
