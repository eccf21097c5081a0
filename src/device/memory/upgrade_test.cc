#include "device/memory/upgrade.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>

#include "device/memory/testing.h"
#include "device/memory/testing_image.h"

namespace tenure::device {
namespace {

// The sample of layout 1, in which a worker holds block 1 and block 2 is blank, with more kinds of contents.
class UpgradeTest : public testing::Test, public Rig {
 protected:
  UpgradeTest() : Rig({.blocks = 4}) {
    Image old = sample_image(1);
    const auto add = [&](uint64_t offset, uint64_t length, char letter) {
      old.pieces[plan.block_arena.offset + kBlockBytes + offset] = Bytes(length, std::byte(letter));
      contents.replace(offset, length, length, letter);
    };
    contents.replace(0, 8, "sample\n\n");
    add(kChunkBytes - 10, kChunkBytes + 20, 'c');
    add(kBlockBytes - 1, 1, 'z');
    old.pieces[plan.old_bodies.offset + 3 * kOfferBodyBytes + 5] = Bytes(4, std::byte{'o'});
    device.reset();
    old.pass_off_as(options.memory);
  }

  void SetUp() override {
#ifdef TENURE_NARROW
    GTEST_SKIP() << "the sample's words are wider than ours";
#endif
  }

  void expect_whole(Rig& rig) const {
    rig.open();
    ASSERT_EQ(rig.device->info().id, DeviceId{0x1d});
    const Client holder = rig.connect({.incarnation = Incarnation{1},
                                       .epoch = Epoch{1},
                                       .head = Head{1},
                                       .role = Role::kWorker,
                                       .slot = Slot{2}});
    EXPECT_TRUE(holder.load(block(1), 2 * kBlockBytes).text() == contents);
    EXPECT_EQ(holder.load(layout.offer_bodies.at(3) + 4, 6).text(), std::string("\0oooo\0", 6));
    EXPECT_EQ(holder.read<Backing>(layout.backing.start).used,
              kChunkBytes + 5 * kPageBytes);  // one is the index
  }

  const FilePlan plan{layout};
  std::string contents = std::string(2 * kBlockBytes, '\0');
};

TEST_F(UpgradeTest, KeepsEveryByteAndLeavesWholeChunksWhereTheyAre) {
  expect_whole(*this);
  const Image image(options.memory);
  const auto first_data = image.pieces.lower_bound(plan.old_bodies.offset);
  EXPECT_EQ(first_data->first, plan.block_arena.offset + kBlockBytes + kChunkBytes);
  EXPECT_EQ(first_data->second.size(), kChunkBytes);
  EXPECT_GE(std::next(first_data)->first, plan.block_arena.offset + 4 * kBlockBytes);
}

// All that comes before the change of version is that the file grows.
TEST_F(UpgradeTest, Layout2SurvivesAKillAfterItsFileHasGrown) {
  sample_image(2).pass_off_as(options.memory);
  std::filesystem::resize_file(options.memory, plan.file_bytes());
  for (int start = 0; start < 2; ++start) {
    open();
    EXPECT_EQ(device->info().id, DeviceId{0x1d});
  }
  EXPECT_EQ(read_as<Format>(Image(options.memory).pieces.at(0)).version, 4);
}

// The upgrade is stepped an instruction at a time. Whenever the superblock, a root or the file's allocation
// has changed, a copy is upgraded the rest of the way.
TEST_F(UpgradeTest, SurvivesAKillAtEveryStep) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "stepping through a sanitizer takes minutes";
#endif
  const pid_t server = checked(fork(), "cannot fork");
  if (server == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    ptrace(PTRACE_TRACEME);
    raise(SIGSTOP);
    finish_upgrade(Memory(options));
    raise(SIGKILL);
  }
  const Fd file = open_file(options.memory, O_RDONLY);
  const auto state = [&] {
    std::array<uint64_t, 32> words{};
    struct stat status {};
    fstat(file.get(), &status);
    words[30] = status.st_size;
    words[31] = status.st_blocks;
    checked(pread(file.get(), words.data(), 20 * sizeof(uint64_t), 0), "cannot read");
    checked(pread(file.get(), &words[20], 8 * sizeof(Piece), plan.roots.offset), "cannot read");
    return words;
  };
  Rig after({.blocks = 4});
  std::array<uint64_t, 32> last{};
  unsigned kills = 0;
  for (int status = 0; waitpid(server, &status, WUNTRACED) == server && WIFSTOPPED(status);) {
    if (const auto now = state(); now != std::exchange(last, now)) {
      ++kills;
      after.device.reset();
      Image image(options.memory);
      const bool is_old = read_as<Format>(image.pieces.at(0)).version == 1;
      if (is_old) image.size = sample_image(1).size;  // which puts the copy's seal where the original's is
      image.pass_off_as(after.options.memory);
      expect_whole(after);
    }
    if (ptrace(PTRACE_SINGLESTEP, server, nullptr, nullptr) != 0) kill(server, SIGKILL);
  }
  EXPECT_GT(kills, 20);
  expect_whole(*this);
}

}  // namespace
}  // namespace tenure::device
