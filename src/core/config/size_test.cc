#include "core/config/size.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "core/config/testing.h"

namespace tenure::cluster {
namespace {

constexpr uint64_t kTiB = uint64_t{1} << 40;

TEST(Size, IsReadAsPeopleTypeIt) {
  for (const char* typed : {"8TiB", "8 tib", "8T", "8tb", "8Ti", " 8\tTIB\r\n", "8.0 TB", "8_192G", "08T",
                            "8796093022208", "8796093022208 bytes"}) {
    EXPECT_EQ(parse_size(typed), 8 * kTiB) << typed;
  }
  EXPECT_EQ(parse_size("1.5T"), kTiB * 3 / 2);
  EXPECT_EQ(parse_size(".5k"), 512);
  EXPECT_EQ(parse_size("18446744073709551615"), UINT64_MAX);
}

TEST(Size, ThatCouldMeanSomethingElseIsRefused) {
  for (const char* typed :
       {"", "TiB", "-8T", "8 XiB", "8TiBs", "1e3", "0x10", "1.2.3G", "8 T B", "1 024G", "1.5"}) {
    EXPECT_THAT([typed] { parse_size(typed); }, complains("is not a size")) << typed;
  }
  EXPECT_THAT([] { parse_size("1,5T"); }, complains("without a comma"));
  EXPECT_THAT([] { parse_size("512\u00a0MiB"); }, complains("no-break space"));
  EXPECT_THAT([] { parse_size("16EiB"); }, complains("too large"));
  EXPECT_THAT([] { parse_size(std::string(400, '9')); }, complains("too many digits"));
}

TEST(Size, SurvivesBeingTyped) {
  EXPECT_TRUE(rc::check([](uint32_t amount) {
    const unsigned power = *rc::gen::inRange(0U, 3U);
    RC_ASSERT(parse_size(std::to_string(amount) + "KMG"[power]) == uint64_t{amount} << (10 * (power + 1)));
  }));
}

TEST(Size, IsShownInItsLargestUnit) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(kTiB * 3 / 2), "1.5 TiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16 EiB");
}

TEST(Size, OfAPoolIsWholeBlocksWithinTheLimit) {
  EXPECT_EQ(whole_blocks(kBlockBytes), 1);
  EXPECT_EQ(whole_blocks(128 * kTiB), kMaxPoolBlocks);
  EXPECT_THAT([] { whole_blocks(128 * kTiB + kBlockBytes); }, complains("128 TiB"));
  EXPECT_THAT([] { whole_blocks(8); }, complains("less than one"));
  EXPECT_THAT([] { whole_blocks(5 << 20); }, complains("4MiB and 6MiB"));
}

}  // namespace
}  // namespace tenure::cluster
