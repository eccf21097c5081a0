#include "tools/audit/audit.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "device/log/testing.h"
#include "device/log/writer.h"

namespace tenure::audit {
namespace {

using log::Break;
using log::testing::kDevice;
using ::testing::ElementsAre;
using ::testing::Field;

class AuditOfALog : public ::testing::Test {
 protected:
  void write(size_t count) {
    const auto records = traffic_.take(count);
    sink_->append(records, traffic_.now());
  }
  Report close_and_audit() {
    sink_.reset();
    return audit_log(folder_.path());
  }

  log::testing::Folder folder_;
  log::testing::Traffic traffic_;
  std::unique_ptr<log::Sink> sink_ = log::open_writer(folder_.path(), kDevice, log::testing::kSmallLog);
};

TEST_F(AuditOfALog, CoversAllOfAnUntrimmedOne) {
  write(50'000);
  const Report report = close_and_audit();
  EXPECT_TRUE(report.held() && report.from_start && report.caught_up && report.gaps.empty());
  EXPECT_EQ(report.findings.records, 50'000);
  EXPECT_EQ(report.findings.last, traffic_.now());
}

TEST_F(AuditOfALog, StartsWhereTrimmingLeftOff) {
  write(1'000'000);
  const Report report = close_and_audit();
  EXPECT_TRUE(report.held() && !report.from_start && !report.fell_behind && report.gaps.empty());
  EXPECT_GT(report.findings.first, log::testing::kDawn + 1s);
}

TEST_F(AuditOfALog, FindsAPlantedDoubleGrantAfterTrimming) {
  write(1'000'000);
  auto records = traffic_.take(1000);
  log::Record second = *std::ranges::find(records.rbegin(), records.rend(), Owner(), &log::Record::before);
  second.head = Head((raw(second.head) + 1) % 8);
  second.after = Owner::holder(second.head, second.incarnation, second.slot);
  second.stamp = traffic_.now() + 1ns;
  records.push_back(second);
  sink_->append(records, second.stamp);
  EXPECT_THAT(close_and_audit().findings.violations, ElementsAre(Field(&Violation::rule, Rule::kOneOwner)));
}

TEST_F(AuditOfALog, DamageFailsIt) {
  write(100'000);
  folder_.spoil(300'000);
  EXPECT_THAT(close_and_audit().findings.violations, ElementsAre(Field(&Violation::rule, Rule::kLogIntact)));
}

TEST_F(AuditOfALog, RecordsThatVanishWithoutAReasonFailIt) {
  write(1000);
  traffic_.take(100);
  write(1000);
  EXPECT_FALSE(close_and_audit().held());
}

// Its memory and its disk are put back together, and it then starts again as a new device.
TEST_F(AuditOfALog, FollowsADeviceThatIsRolledBack) {
  write(1000);
  const std::filesystem::path file = folder_.path() / log::kFileName;
  const std::string older = read_file(file);
  write(2000);
  std::stop_source done;
  const Report report = follow_log(folder_.path(), done.get_token(), [&](const Report& so_far) {
    if (so_far.findings.records < 3000) return;
    sink_.reset();
    std::ofstream(file, std::ios::in | std::ios::binary) << older;
    traffic_ = log::testing::Traffic(kDevice, 8, traffic_.now() + 1s);
    sink_ = log::open_writer(folder_.path(), {DeviceId{8}, kDevice.first_block, kDevice.blocks},
                             log::testing::kSmallLog);
    write(500);
    sink_.reset();
    done.request_stop();
  });
  EXPECT_TRUE(report.held());
  EXPECT_EQ(report.findings.last, traffic_.now());
  EXPECT_EQ(report.gaps.back().kind, Break::kNewMemory);
  EXPECT_TRUE(close_and_audit().held());
}

TEST_F(AuditOfALog, ALostDiskAndAWipeAreExplained) {
  write(1000);
  traffic_.take(100);
  sink_->lost_through(traffic_.now());
  write(1000);
  sink_.reset();
  DeviceInfo wiped = kDevice;
  wiped.id = DeviceId{8};
  sink_ = log::open_writer(folder_.path(), wiped, log::testing::kSmallLog);
  traffic_ = log::testing::Traffic();  // its clock is back, too
  write(1000);
  const Report report = close_and_audit();
  EXPECT_TRUE(report.held());
  EXPECT_THAT(report.gaps,
              ElementsAre(Field(&LogGap::kind, Break::kDiskLost), Field(&LogGap::kind, Break::kNewMemory)));
}

TEST_F(AuditOfALog, FollowingSeesMoreThanTheRingHolds) {
  Report report;
  std::atomic<uint64_t> seen = 0;
  std::jthread follower([&](const std::stop_token& stop) {
    report = follow_log(folder_.path(), stop, [&](const Report& so_far) { seen = so_far.findings.records; });
  });
  for (uint64_t written = 0; written < 600'000; written += 100'000) {
    while (seen != written) std::this_thread::sleep_for(1ms);
    write(100'000);
  }
  sink_.reset();
  follower = {};
  EXPECT_TRUE(report.held() && report.from_start && report.caught_up && !report.fell_behind);
  EXPECT_EQ(report.findings.records, 600'000);
}

TEST_F(AuditOfALog, AFollowerReportsWhatItReadBeforeTheLogWentOutOfReach) {
  write(100);
  sink_.reset();
  const auto served = std::make_shared<log::testing::Served>();
  served->file = read_file(folder_.path() / "access.log");
  const Report report = follow_log({"there", served}, {}, [&](const Report& so_far) {
    if (so_far.findings.records == 100) served->file.clear();
  });
  EXPECT_EQ(report.findings.records, 100);
  EXPECT_FALSE(report.caught_up || report.cut_short.empty());
}

TEST_F(AuditOfALog, AFollowerThatIsOvertakenSaysSo) {
  write(100);
  std::stop_source source;
  const Report report = follow_log(folder_.path(), source.get_token(), [&](const Report&) {
    write(1'000'000);
    sink_.reset();
    source.request_stop();
  });
  EXPECT_TRUE(report.held() && report.fell_behind);
  EXPECT_EQ(report.findings.last, traffic_.now());
}

}  // namespace
}  // namespace tenure::audit
