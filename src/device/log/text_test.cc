#include "device/log/text.h"

#include <gtest/gtest.h>

namespace tenure::log {
namespace {

constexpr DeviceTime kNow{1'800'000'000s};  // 2027-01-15T08:00:00Z

TEST(Time, AgesAsPeopleTypeThem) {
  for (const char* text :
       {"90m", "1.5h", "1h30m", " 1 H 30 MIN ", "90 minutes ago", "5400s", "-90m", "5400000ms"}) {
    EXPECT_EQ(parse_time(text, kNow), kNow - 90min) << text;
  }
  EXPECT_EQ(parse_time("2 days", kNow), kNow - 48h);
  EXPECT_EQ(parse_time("99999999999999999999w", kNow), DeviceTime{});
}

TEST(Time, Moments) {
  for (const char* text : {"2027-01-15T06:30:00Z", "2027-01-15 06:30 UTC", "2027-01-15t08:30:00+02:00",
                           "06:30z", "6:30:00 utc", "@1799994600"}) {
    EXPECT_EQ(parse_time(text, kNow), kNow - 90min) << text;
  }
  EXPECT_LT(abs(parse_time("2027-01-15", kNow) - kNow), 24h);
}

// NOLINTBEGIN(concurrency-mt-unsafe): the test has one thread.
TEST(Time, FollowsAnyZoneThatTheCLibraryKnows) {
  setenv("TZ", "WEST10", 1);  // where it is 22:00 on the day before
  for (const char* text : {"06:30z", "20:30", "2027-01-14 20:30"}) {
    EXPECT_EQ(parse_time(text, kNow), kNow - 90min) << text;
  }
  EXPECT_EQ(parse_time("today", kNow), kNow - 22h);
  unsetenv("TZ");
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(Time, WhatIsPrintedCanBeTypedBack) {
  EXPECT_EQ(format_time(kNow + 5ns), "2027-01-15T08:00:00.000000005Z");
  EXPECT_EQ(parse_time(format_time(kNow - 5ns), kNow), kNow - 5ns);
}

TEST(Time, AnythingElseIsRefused) {
  for (const char* text : {"", "10", "m", "10 months", "10m later", "2027-13-01", "25:00", "soon",
                           "@1799994600000", "@1799994600000000000", "2027-01-16T08:00Z", "2072-01-15"}) {
    EXPECT_THROW(parse_time(text, kNow), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace tenure::log
