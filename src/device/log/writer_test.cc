#include "device/log/writer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "device/log/testing.h"

namespace tenure::log {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::kDawn;
using testing::kDevice;
using testing::kSmallLog;
using testing::read_log;
using ::testing::ThrowsMessage;
using enum Break;

constexpr uint64_t kTrafficOffset = 3 * 4096;
constexpr size_t kSeveralLaps = 1'000'000;

class Log : public ::testing::Test {
 protected:
  void reopen(const DeviceInfo& device = kDevice, uint64_t bytes = kSmallLog) {
    sink_.reset();
    sink_ = open_writer(folder_.path(), device, bytes);
  }
  void append(const std::vector<Record>& records) {
    sink_->append(records, records.back().stamp);
    written_.insert(written_.end(), records.begin(), records.end());
  }
  void write(size_t count) { append(traffic_.take(count)); }
  Record write_one(Op op, Status result) {
    Record record = traffic_.take(1).front();
    record.op = op;
    record.result = result;
    append({record});
    return record;
  }
  bool ends_what_was_written(const std::vector<Record>& records) const {
    return !records.empty() && std::ranges::equal(records, std::span(written_).last(records.size()));
  }
  // As a kill leaves it: the writer never closed it.
  void abandon(std::optional<Reach> synced = {}) {
    sink_.reset();
    const File file(folder_.path(), O_RDWR);
    Tip tip = file.read_tip();
    tip.closed = 0;
    if (synced) tip.synced = *synced;
    file.commit(tip);
  }
  Tip tip() const { return File(folder_.path(), O_RDONLY).read_tip(); }
  Reach extent() const { return {tip().through, tip().ends}; }

  testing::Folder folder_;
  testing::Traffic traffic_;
  std::vector<Record> written_;
  std::unique_ptr<Sink> sink_ = open_writer(folder_.path(), kDevice, kSmallLog);
};

constexpr DeviceInfo kWiped{.id = DeviceId{8}, .first_block = kDevice.first_block, .blocks = kDevice.blocks};

TEST_F(Log, ReadsBackAppendsOfEverySize) {
  for (const size_t count : {1, 2, 3999, 4000, 4001, 50'000, 1}) write(count);
  const auto contents = read_log(folder_);
  EXPECT_EQ(contents.records, written_);
  EXPECT_THAT(contents.gaps, ElementsAre(kNewMemory));
  EXPECT_EQ(Reader(folder_.path()).device(), kDevice);
}

TEST_F(Log, CarriesOnAfterARestart) {
  write(1000);
  abandon();
  reopen();
  EXPECT_EQ(sink_->saved_through(), traffic_.now());
  write(1000);
  EXPECT_EQ(read_log(folder_).records, written_);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory));
}

TEST_F(Log, IdleAppendsTakeNoSpaceButReachReaders) {
  write(10);
  const Tip before = File(folder_.path(), O_RDONLY).read_tip();
  for (int i = 1; i <= 100; ++i) sink_->append({}, traffic_.now() + i * 1ms);
  EXPECT_EQ(File(folder_.path(), O_RDONLY).read_tip().ends, before.ends);
  EXPECT_EQ(Reader(folder_.path()).through(), traffic_.now() + 100ms);
}

TEST_F(Log, ReusesItsSpace) {
  const auto size = std::filesystem::file_size(folder_.path() / kFileName);
  write(kSeveralLaps);
  const auto contents = read_log(folder_);
  EXPECT_TRUE(ends_what_was_written(contents.records));
  EXPECT_GT(contents.records.size(), 150'000);
  EXPECT_THAT(contents.gaps, ElementsAre());
  EXPECT_EQ(std::filesystem::file_size(folder_.path() / kFileName), size);
  EXPECT_EQ(retained(folder_.path()), traffic_.now() - contents.records.front().stamp);
}

TEST_F(Log, TrafficCannotPushOutRejectionsOrFences) {
  write(100);
  const Record rejected = write_one(Op::kStore, Status::kFenced);
  const Record fence = write_one(Op::kFence, Status::kOk);
  write_one(Op::kCas, Status::kMismatch);
  write(kSeveralLaps);
  EXPECT_THAT(read_log(folder_, Ring::kRejections).records, ElementsAre(rejected));
  EXPECT_THAT(read_log(folder_, Ring::kEvents).records.back(), fence);
}

TEST_F(Log, RefusalsForLackOfRoomCannotPushOutARejection) {
  const Record rejected = write_one(Op::kStore, Status::kNotOwner);
  write_one(Op::kCas, Status::kQuota);
  write_one(Op::kStore, Status::kNoMemory);
  EXPECT_THAT(read_log(folder_, Ring::kRejections).records, ElementsAre(rejected));
}

TEST_F(Log, SeeksToJustBeforeATime) {
  write(kSeveralLaps);
  for (const size_t wanted : {1, 1000, 50'000, 150'000}) {
    const auto records = read_log(folder_, Ring::kTraffic, written_[written_.size() - wanted].stamp).records;
    EXPECT_TRUE(ends_what_was_written(records));
    EXPECT_GE(records.size(), wanted);
    EXPECT_LT(records.size(), wanted + 50'000);
  }
}

TEST_F(Log, AFollowerSeesEveryRecordThroughLapsAndRestarts) {
  Reader reader(folder_.path());
  for (int round = 0; round < 40; ++round) {
    if (round % 7 == 0) reopen();
    written_.clear();
    write(20'001);
    reader.refresh();
    ASSERT_EQ(testing::read_on(reader).records, written_);
  }
}

TEST_F(Log, AnOvertakenReaderIsToldSo) {
  write(100);
  Reader reader(folder_.path());
  testing::read_on(reader);
  write(kSeveralLaps);
  reader.refresh();
  const auto contents = testing::read_on(reader);
  EXPECT_THAT(contents.gaps, ElementsAre(kOverrun));
  EXPECT_TRUE(ends_what_was_written(contents.records));
}

TEST_F(Log, CatchingUpWaitsForALiveDeviceOnly) {
  Reader reader(folder_.path());
  std::jthread device([this] {
    std::this_thread::sleep_for(20ms);
    sink_->append({}, kDawn);
  });
  EXPECT_TRUE(reader.catch_up(kDawn));
  EXPECT_EQ(reader.through(), kDawn);
  device.join();
  EXPECT_FALSE(reader.catch_up(kDawn + 1s));
  sink_.reset();
  EXPECT_TRUE(reader.catch_up(kDawn + 1s));
}

TEST_F(Log, KillsAtAnyMomentLoseAndDoubleNothing) {
  reopen(kDevice, 16 << 20);
  sink_.reset();
  written_ = traffic_.take(600'000);
  const auto write_the_rest = [this] {
    reopen(kDevice, 16 << 20);
    auto next = std::ranges::upper_bound(written_, sink_->saved_through(), {}, &Record::stamp);
    for (; next != written_.end(); next += 1000) sink_->append({next, 1000}, next[999].stamp);
  };
  for (int round = 0; round < 30; ++round) {
    const DeviceTime before = Reader(folder_.path()).through();
    if (before == traffic_.now()) break;
    const pid_t child = checked(fork(), "fork");
    if (child == 0) {
      write_the_rest();
      _exit(0);
    }
    for (Reader reader(folder_.path()); reader.through() == before;) reader.refresh();
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  write_the_rest();
  const auto contents = read_log(folder_);
  EXPECT_TRUE(contents.records == written_);
  EXPECT_THAT(contents.gaps, ElementsAre(kNewMemory));
}

TEST_F(Log, RecordsPastATornTipAreAskedForAgain) {
  write(100);
  const DeviceTime committed = traffic_.now();
  const auto last = traffic_.take(100);
  append(last);
  folder_.spoil((1 + File(folder_.path(), O_RDONLY).read_tip().serial % 2) * 4096);
  const testing::Folder copy;
  std::filesystem::copy(folder_.path(), copy.path());

  const auto successor = open_writer(copy.path(), kDevice, kSmallLog);
  EXPECT_EQ(successor->saved_through(), committed);
  successor->append(last, traffic_.now());
  EXPECT_EQ(read_log(copy).records, written_);
}

// Makes writes past `bytes` fail, as on a disk that is full.
class SizeLimit {
 public:
  explicit SizeLimit(rlim_t bytes) : handler_(signal(SIGXFSZ, SIG_IGN)) {
    getrlimit(RLIMIT_FSIZE, &old_);
    const rlimit lower{bytes, old_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &lower);
  }
  ~SizeLimit() {
    setrlimit(RLIMIT_FSIZE, &old_);
    signal(SIGXFSZ, handler_);
  }

 private:
  sighandler_t handler_;
  rlimit old_{};
};

TEST_F(Log, AFailedAppendCanBeRepeated) {
  const auto records = traffic_.take(50'000);
  {
    const SizeLimit limit(200'000);
    EXPECT_THROW(sink_->append(records, traffic_.now()), std::system_error);
  }
  append(records);
  EXPECT_EQ(read_log(folder_).records, records);
}

TEST_F(Log, TooSmallADiskIsRefusedAtOnceAndLeftEmpty) {
  const testing::Folder other;
  {
    const SizeLimit limit(1 << 20);
    EXPECT_THAT([&] { open_writer(other.path(), kDevice, 0); },
                ThrowsMessage<std::system_error>(HasSubstr("cannot reserve 64 MiB")));
  }
  EXPECT_TRUE(std::filesystem::is_empty(other.path()));
  EXPECT_THROW(open_writer(other.path(), kDevice, 4096), std::invalid_argument);
}

TEST_F(Log, HasOneWriterAtATime) {
  write(10);
  for (const uint64_t bytes : {kSmallLog, 2 * kSmallLog}) {
    EXPECT_THAT([&] { open_writer(folder_.path(), kDevice, bytes); },
                ThrowsMessage<std::system_error>(HasSubstr("another device")));
  }
  EXPECT_EQ(read_log(folder_).records, written_);
}

TEST_F(Log, NewMemoryStartsOverBehindABreak) {
  write(100);
  abandon();
  reopen(kWiped);
  EXPECT_EQ(sink_->saved_through(), DeviceTime{});
  write(100);
  EXPECT_EQ(read_log(folder_).records, written_);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kNewMemory));
}

TEST_F(Log, AChangedByteIsDamageAndCostsOnlyItsPage) {
  write(100'000);
  folder_.spoil(kTrafficOffset + kPageBytes + 5000);
  reopen(kWiped);  // an orderly wipe excuses nothing
  write(1);
  const auto contents = read_log(folder_);
  EXPECT_THAT(contents.gaps, ElementsAre(kNewMemory, kDamage, kNewMemory));
  EXPECT_GT(contents.records.size(), 60'000);
  EXPECT_EQ(contents.records.back(), written_.back());
}

TEST_F(Log, IsSyncedWhileItRuns) {
  write(1000);
  const Reach wanted = extent();
  for (DeviceTime now = traffic_.now(); tip().synced.ends != wanted.ends; std::this_thread::sleep_for(1ms)) {
    now = std::min(now + 100ms, wanted.through + kMostLost / 2);
    sink_->append({}, now);
  }
  EXPECT_GE(tip().synced.through, wanted.through);
}

TEST_F(Log, PowerLossExplainsATornTailAndNothingBeforeIt) {
  write(1000);
  const Reach synced = extent();
  const std::vector<Record> kept = written_;
  write(1000);
  abandon(synced);
  folder_.spoil(kTrafficOffset + synced.ends[0] + 500);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDiskLost));

  reopen(kWiped);
  written_ = kept;
  write(100);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDiskLost, kNewMemory));
  EXPECT_EQ(read_log(folder_).records, written_);

  folder_.spoil(kTrafficOffset + 500);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDamage, kNewMemory));
}

TEST_F(Log, ACrashAndAWipeExcuseNothingThatWasSynced) {
  write(1000);
  abandon();
  folder_.spoil(kTrafficOffset + 500);
  reopen(kWiped);
  write(100);
  EXPECT_THAT(read_log(folder_).gaps, Contains(kDamage));
}

TEST_F(Log, MoreThanASecondLostIsDamage) {
  write(100);
  const Reach synced = extent();
  append(testing::Traffic(kDevice, 8, kDawn + 2s).take(100));
  abandon(synced);
  folder_.spoil(kTrafficOffset + synced.ends[0] + 100);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDamage));
  reopen();
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDamage));
}

TEST_F(Log, AnOlderCopyOfItIsDamage) {
  write(100);
  sink_->lost_through(traffic_.now() + 2s);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDamage));
}

// The disk may get any of the pages that were written after the last sync, and keep the tip from before them.
TEST_F(Log, WritesThatOutranTheSyncedTipSpoilNothingThatItPromises) {
  reopen(kDevice, 16 << 20);
  write(3 * kSeveralLaps);
  const File file(folder_.path(), O_RDONLY);
  for (int round = 0; round < 100; ++round) {
    write(kMaxChunkRecords);
    Tip on_disk = tip();
    const Position end = std::exchange(on_disk.ends, on_disk.synced.ends)[0];
    ASSERT_LE(end, file.start(Ring::kTraffic, on_disk) + file.header().pages[0] * kPageBytes);
  }
}

TEST_F(Log, TimesFollowAStepOfTheWallClock) {
  const DeviceClock clock = DeviceClock::behind_wall(1h);
  sink_.reset();
  sink_ = open_writer(folder_.path(), kDevice, kSmallLog, clock);
  write(100);
  for (Record& record : written_) record.stamp += 1h;
  EXPECT_EQ(read_log(folder_).records, written_);
  EXPECT_EQ(last_writer(folder_.path(), kDevice.first_block, kDevice.blocks)->clock.origin, clock.origin);
}

TEST_F(Log, ADiskThatLostRecordsSaysSo) {
  write(100);
  traffic_.take(100);
  sink_->lost_through(traffic_.now());
  EXPECT_EQ(sink_->saved_through(), traffic_.now());
  write(100);
  EXPECT_EQ(read_log(folder_).records, written_);
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kNewMemory, kDiskLost));
}

TEST_F(Log, ComesBackWhenItsFolderIsRemoved) {
  write(100);
  Reader follower(folder_.path());
  testing::read_on(follower);
  std::filesystem::remove_all(folder_.path());
  written_.clear();
  append(testing::Traffic(kDevice, 8, kDawn + 2s).take(100));
  follower.refresh();
  for (const auto& contents : {read_log(folder_), testing::read_on(follower)}) {
    EXPECT_EQ(contents.records, written_);
    EXPECT_THAT(contents.gaps, ElementsAre(kDiskLost));
  }
}

TEST_F(Log, EachThatIsSetAsideIsKept) {
  write(100);
  reopen(kDevice, 2 * kSmallLog);
  reopen(kDevice, 3 * kSmallLog);
  EXPECT_THAT(logs_set_aside(folder_.path()),
              ElementsAre(folder_.path() / "previous", folder_.path() / "previous-2"));
  Reader first(folder_.path() / "previous");
  EXPECT_EQ(testing::read_on(first).records, written_);
}

TEST_F(Log, OneThatCannotBeCarriedOnIsSetAside) {
  write(100);
  reopen(kDevice, 2 * kSmallLog);
  Reader previous(folder_.path() / "previous");
  EXPECT_EQ(testing::read_on(previous).records, written_);

  folder_.spoil(40);
  EXPECT_THAT([&] { read_log(folder_); }, ThrowsMessage<std::runtime_error>(HasSubstr("damaged header")));
  reopen();
  sink_->lost_through(traffic_.now());
  EXPECT_THAT(read_log(folder_).gaps, ElementsAre(kDiskLost));
}

TEST_F(Log, OtherVersionsAndShortFilesAreNamed) {
  folder_.spoil(20);
  EXPECT_THAT([&] { read_log(folder_); }, ThrowsMessage<std::runtime_error>(HasSubstr("has format 254")));
  folder_.spoil(20);
  std::filesystem::resize_file(folder_.path() / kFileName, 1 << 20);
  EXPECT_THAT([&] { read_log(folder_); }, ThrowsMessage<std::runtime_error>(HasSubstr("cut short")));
}

}  // namespace
}  // namespace tenure::log
