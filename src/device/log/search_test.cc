#include "device/log/search.h"

#include <gmock/gmock.h>

#include <random>

#include "device/log/testing.h"
#include "device/log/writer.h"

namespace tenure::log {
namespace {

using ::testing::ElementsAre;
using testing::kDevice;

constexpr Layout kLayout(kDevice.blocks);

void save(const testing::Folder& folder, const std::vector<Record>& records) {
  open_writer(folder.path(), kDevice, testing::kSmallLog)->append(records, records.back().stamp);
}

std::vector<Record> find(const Query& query, std::initializer_list<const testing::Folder*> folders) {
  Search search(query);
  for (const auto* folder : folders) search.add(DeviceIndex{}, folder->path());
  std::vector<Record> found;
  while (const auto hit = search.next()) {
    if (hit->record != nullptr) found.push_back(*hit->record);
  }
  return found;
}

TEST(Search, MergesDevicesByTime) {
  const auto records = testing::Traffic().take(20'000);
  std::array<std::vector<Record>, 2> parts;
  for (const Record& record : records) parts[record.length % 2].push_back(record);
  const std::array<testing::Folder, 2> folders;
  save(folders[0], parts[0]);
  save(folders[1], parts[1]);
  EXPECT_EQ(find({}, {&folders.front(), &folders.back()}), records);
  EXPECT_THAT(find({.since = records.back().stamp}, {&folders.front(), &folders.back()}),
              ElementsAre(records.back()));
}

TEST(Search, NamesNoHostWhoseRevocationMayHaveBeenOverwritten) {
  const testing::Folder folder;
  std::vector<Record> records;
  const auto add = [&records](Record record) {
    record.stamp = testing::kDawn + 1ms * records.size();
    records.push_back(record);
  };
  Record rejection{.head = Head{0}, .role = Role::kWorker};
  rejection.op = Op::kLoad;
  rejection.result = Status::kNotOwner;
  Record event{.head = Head{1}, .role = Role::kAgent};
  event.op = Op::kAttach;
  add(rejection);
  for (std::mt19937_64 random(1); records.size() < 100'000; event.address = random()) add(event);
  add(rejection);
  const auto writer = open_writer(folder.path(), kDevice, testing::kSmallLog);
  writer->append(records, std::chrono::system_clock::now() + 24h);
  ASSERT_TRUE(Reader(folder.path(), Ring::kEvents).has_wrapped());

  Search search({.ring = Ring::kRejections}, {"new"}, [] { return std::map<Head, uint32_t>{{Head{0}, 1}}; });
  search.add(DeviceIndex{}, folder.path());
  std::vector<bool> named;
  while (const auto hit = search.next()) {
    if (hit->record != nullptr) named.push_back(hit->source->host_of(*hit->record) != nullptr);
  }
  EXPECT_THAT(named, ElementsAre(false, true));
}

TEST(Search, ByBlockAndByHead) {
  const Record worker{.head = Head{0}, .role = Role::kWorker};
  const Record manager{.head = Head{0}, .role = Role::kManager};
  std::vector<Record> records;
  const auto add = [&records](Record record, Op op, uint64_t address, uint32_t length) {
    record.stamp = testing::kDawn + Duration(records.size());
    record.op = op;
    record.address = address;
    record.length = length;
    return records.emplace_back(record);
  };
  const Record claim = add(worker, Op::kCas, raw(kLayout.table.at(3)), 3);
  const Record straddling = add(worker, Op::kStore, 5 * kBlockBytes - 1, 2);
  const Record before = add(worker, Op::kStore, 5 * kBlockBytes - 1, 1);
  add(manager, Op::kLoad, raw(kLayout.table.at(0)), 4096);
  const Record fence = add(manager, Op::kFence, 5 * kBlockBytes, 1);
  const testing::Folder folder;
  save(folder, records);
  EXPECT_THAT(find({.block = kDevice.first_block + 5}, {&folder}), ElementsAre(claim, straddling));
  EXPECT_THAT(find({.head = Head{0}}, {&folder}), ElementsAre(claim, straddling, before, fence));
}

TEST(Search, ShowsRareRecordsThatTheTrafficHasLostAndNoneTwice) {
  auto records = testing::Traffic().take(1'000'000);
  records[100].result = records[999'000].result = Status::kFenced;
  const testing::Folder folder;
  save(folder, records);
  const auto found = find({}, {&folder});
  const size_t opening = 8 * size_t{3};
  EXPECT_EQ(found[opening], records[100]);
  EXPECT_TRUE(std::ranges::equal(std::span(found).subspan(opening + 1),
                                 std::span(records).last(found.size() - opening - 1)));
  EXPECT_THAT(find({.ring = Ring::kRejections}, {&folder}), ElementsAre(records[100], records[999'000]));
}

TEST(Search, AFloodOfRejectionsIsFoundInTheTraffic) {
  auto records = testing::Traffic().take(100'000);
  for (Record& record : records) record.result = Status::kFenced;
  const testing::Folder folder;
  save(folder, records);
  ASSERT_LT(testing::read_log(folder, Ring::kRejections).records.size(), records.size());
  EXPECT_EQ(find({.ring = Ring::kRejections}, {&folder}).size(), records.size());
}

TEST(SearchByAge, CountsBackOnTheDevicesClock) {
  const testing::Folder folder;
  testing::Traffic traffic;
  const auto records = traffic.take(100);
  open_writer(folder.path(), testing::kDevice, testing::kSmallLog)->append(records, traffic.now() + 1h);
  const auto served = std::make_shared<testing::Served>();
  served->file = read_file(folder.path() / "access.log");
  for (const Duration age : {1min, 30min}) {
    served->now = traffic.now() + age;
    Search search({.since = std::chrono::system_clock::now() - 10min, .is_age = true});
    search.add({}, {"there", served});
    size_t found = 0;
    while (const auto hit = search.next()) found += hit->record != nullptr ? 1 : 0;
    EXPECT_EQ(found, age < 10min ? records.size() : 0);
  }
}

}  // namespace
}  // namespace tenure::log
