#include "device/memory/memory.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "device/memory/testing.h"
#include "device/memory/testing_image.h"

namespace tenure::device {
namespace {

using enum Status;
using testing::HasSubstr;

class MemoryTest : public testing::Test, public Rig {
 protected:
  MemoryTest() {
    claim(alice, 7);
    alice.store(block(7), "kept");
  }

  void patch(size_t offset, ByteView bytes) const { write_into(options.memory, offset, bytes); }

  std::string refusal() {
    device.reset();
    const auto before = Image(options.memory);
    try {
      open();
    } catch (const std::exception& error) {
      EXPECT_TRUE(Image(options.memory) == before);
      return error.what();
    }
    return "opened";
  }
  void expect_new_and_empty() {
    open();
    EXPECT_EQ(device->info().id, options.id_if_new);
    EXPECT_EQ(admit(alice.identity()).status, kWrongDevice);
    EXPECT_EQ(header().free, layout.blocks);
    start_admitting();
    const Client next = worker(0);
    ASSERT_EQ(claim(next, 7), kOk);
    EXPECT_EQ(next.read<uint32_t>(block(7)), 0);
  }

  Client alice = worker(0);
};

TEST_F(MemoryTest, RestartKeepsIdentityClaimsAndData) {
  open();
  EXPECT_EQ(device->info().id, alice.identity().device);
  EXPECT_EQ(connect(alice.identity()).load(block(7), 4).text(), "kept");
}

TEST_F(MemoryTest, CopyIsANewEmptyDevice) {
  device.reset();
  const Image image(options.memory);
  unlink(options.memory.c_str());
  image.write_to(options.memory);
  // Even one with the original's page past the end.
  checked(fallocate(open_file(options.memory, O_WRONLY).get(), FALLOC_FL_KEEP_SIZE, image.size, kPageBytes),
          "cannot seal");
  expect_new_and_empty();
}

TEST_F(MemoryTest, BackupWrittenBackIntoItsOwnFileIsANewEmptyDevice) {
  const Image backup(options.memory);
  ASSERT_EQ(claim(alice, 8), kOk);
  device.reset();
  backup.write_to(options.memory);
  expect_new_and_empty();
}

TEST_F(MemoryTest, MemoryThatIsOlderThanItsLogIsANewEmptyDevice) {
  const Image backup(options.memory);
  ASSERT_EQ(claim(alice, 8), kOk);
  drain();
  options.logged_through = sink.through;
  open();
  ASSERT_EQ(device->info().id, alice.identity().device);
  device.reset();
  backup.write_pieces(options.memory);
  expect_new_and_empty();
}

TEST_F(MemoryTest, ServerWhoseMemoryIsOverwrittenStopsAndLeavesANewDevice) {
  const Image backup(options.memory);
  const std::vector<Cas> again = passing(alice.holder(), 8);
  ASSERT_EQ(alice.swap(again), kOk);
  drain();
  backup.write_pieces(options.memory);
  EXPECT_EXIT(alice.swap(again), testing::ExitedWithCode(1), "memory was overwritten");
  expect_new_and_empty();
}

TEST_F(MemoryTest, MemoryFromAnotherBootIsANewEmptyDevice) {
  patch(offsetof(Superblock, birth), bytes_of('!'));
  expect_new_and_empty();
}

TEST_F(MemoryTest, HalfMadeMemoryIsMadeAgain) {
  patch(offsetof(Superblock, info), bytes_of(DeviceId{}));
  expect_new_and_empty();
}

TEST_F(MemoryTest, MemoryThatOnlyGotItsSizeIsMadeAgain) {
  patch(0, Bytes(sizeof(Superblock)));
  expect_new_and_empty();
}

TEST_F(MemoryTest, TruncatedMemoryIsANewEmptyDevice) {
  device.reset();
  std::filesystem::resize_file(options.memory, kPageBytes);
  expect_new_and_empty();
}

TEST_F(MemoryTest, UnknownLayoutIsRefusedUntouched) {
  patch(offsetof(Format, version), bytes_of(kMemoryVersion + 1));
  EXPECT_THAT(refusal(), HasSubstr("is not device memory in layout 1 to 4"));
}

TEST_F(MemoryTest, SomeOtherFileIsRefusedUntouched) {
  device.reset();
  std::ofstream(options.memory) << "somebody's notes";
  EXPECT_THAT(refusal(), HasSubstr("is not device memory"));
}

TEST_F(MemoryTest, AnotherSizeOrPlaceIsRefusedUntouched) {
  ++options.blocks;
  EXPECT_THAT(refusal(), HasSubstr("holds 1100 blocks from block 0, not 1101 from 0"));
  --options.blocks;
  options.first_block = 512;
  EXPECT_THAT(refusal(), HasSubstr("not 1100 from 512"));
}

TEST_F(MemoryTest, SecondServerIsRefused) {
  EXPECT_THAT([&] { Device(options, kStart); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("another server")));
}

TEST_F(MemoryTest, SuccessorWaitsForADyingServer) {
  auto successor = std::async(std::launch::async, [&] { return Device(options, kStart).info().id; });
  EXPECT_EQ(successor.wait_for(20ms), std::future_status::timeout);
  device.reset();
  EXPECT_EQ(successor.get(), alice.identity().device);
}

TEST(Memory, BadOptionsMakeNoFile) {
  for (DeviceOptions options :
       {DeviceOptions{.blocks = 0}, DeviceOptions{.blocks = kMaxPoolBlocks + 1},
        DeviceOptions{.blocks = 1, .lanes = 0}, DeviceOptions{.blocks = 1, .lanes = kMaxLanes + 1},
        DeviceOptions{.blocks = 1, .latency = "fast"}}) {
    options.memory = fmt::format("/dev/shm/tenure-never-{}", getpid());
    options.id_if_new = DeviceId{1};
    EXPECT_THROW(Device(options, kStart), std::invalid_argument);
    EXPECT_FALSE(std::filesystem::remove(options.memory));
  }
}

TEST(Memory, SmallestAndRackSizedDevicesWorkToTheirLastByte) {
  for (const uint32_t blocks : {1, 1 << 22}) {
    Rig rig({.blocks = blocks, .lanes = kMaxLanes});
    const Client last = rig.join(rig.attach(kMaxHeads - 1), kMaxSlots - 1).on(kMaxLanes - 1);
    ASSERT_EQ(rig.claim(last, blocks - 1), kOk);
    ASSERT_EQ(last.store(block(blocks - 1) + (kBlockBytes - 1), "z"), kOk);
    EXPECT_EQ(last.load(block(blocks - 1) + (kBlockBytes - 1), 1).text(), "z");
    EXPECT_EQ(rig.header().free, blocks - 1);
  }
}

class Sample : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Layout, Sample, testing::Values(1, 2, 3, 4));

TEST_P(Sample, Opens) {
  Rig rig({.blocks = 4});
  rig.device.reset();
  sample_image(GetParam()).pass_off_as(rig.options.memory);
#ifdef TENURE_NARROW
  EXPECT_THROW(rig.open(), std::runtime_error);  // its words are wider than ours
#else
  rig.open();
  EXPECT_EQ(rig.device->info(), (DeviceInfo{DeviceId{0x1d}, 0, 4}));
  const Client holder = rig.connect({.incarnation = Incarnation{1},
                                     .epoch = Epoch{1},
                                     .head = Head{1},
                                     .role = Role::kWorker,
                                     .slot = Slot{2}});
  EXPECT_EQ(holder.load(block(1), 8).text(), "sample\n\n");
  EXPECT_EQ(holder.read<uint64_t>(block(1) + 64), 0);
  if (GetParam() >= 2) {
    EXPECT_EQ(holder.load(block(1) + kChunkBytes, 5).text(), "chunk");
  }
  EXPECT_EQ(holder.read<uint64_t>(block(2)), 0);
  EXPECT_EQ(rig.slot_record(1, 2).owned, 2);
  EXPECT_EQ(rig.manager.read<PolicyRecord>(rig.layout.policy.at(3)).banned.value(), 1);

  // The sample's server was killed between the two words of a run.
  EXPECT_EQ(rig.word(2), Word(holder.holder(), 3));
  const log::Record run = rig.drain().front();
  EXPECT_EQ(run, (log::Record{kStart, Incarnation{1}, raw(rig.layout.table.at(1)), 2, Owner(),
                              holder.holder(), 1, Head{1}, Role::kWorker, Slot{2}, Op::kCas}));
  rig.open();
  EXPECT_EQ(rig.device->info().id, DeviceId{0x1d});
#endif
}

}  // namespace
}  // namespace tenure::device
