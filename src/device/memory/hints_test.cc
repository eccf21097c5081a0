// What hosts and managers tell each other through a device.
#include <gtest/gtest.h>

#include <thread>

#include "core/protocol/clearing.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

TEST(Wish, BearsTheNameOfItsSender) {
  Rig rig;
  const Client worker = rig.worker(3);
  const Address wanted = rig.layout.header.start + offsetof(ControlHeader, wanted);
  const auto forged = std::bit_cast<uint64_t>(RunWish{64, Head{1}, 1});
  EXPECT_EQ(worker.swap(wanted, 0, forged), Status::kDenied);
  ASSERT_EQ(worker.store(wanted, forged), Status::kOk);
  EXPECT_EQ(rig.manager.read<RunWish>(wanted), (RunWish{64, Head{3}, 1}));
}

// Stores all zeros and all ones in turn, while another lane loads. Returns how many loads had some of each.
unsigned count_torn(Rig& rig, const Client& writer, Range range) {
  std::atomic<bool> done = false;
  const std::jthread storing([&] {
    for (uint8_t byte = 0; !done; byte = ~byte) {
      EXPECT_EQ(writer.on(1).send_store(range.address, Bytes(range.length, std::byte{byte})).status(),
                Status::kOk);
      rig.drain();
      rig.sink.records.clear();
    }
  });
  unsigned torn = 0;
  for (int count = 0; count < 20000; ++count) {
    const std::string seen = rig.manager.load(range.address, range.length).text();
    torn += seen.find_first_not_of(seen[0]) == std::string::npos ? 0 : 1;
  }
  done = true;
  return torn;
}

TEST(Records, AreNeverSeenHalfStored) {
  Rig rig({.lanes = 2});
  const Client worker = rig.worker(0);
  const Layout& layout = rig.layout;
  constexpr size_t kOwn = offsetof(WorkerRecord, held);
  EXPECT_EQ(count_torn(rig, rig.manager, {layout.figures.at(0), sizeof(NarrowFigures)}), 0);
  EXPECT_EQ(count_torn(rig, rig.manager, {layout.wide_figures.at(0), sizeof(Figures)}), 0);
  EXPECT_EQ(count_torn(rig, worker, {layout.records.at(0) + kOwn, sizeof(WorkerRecord) - kOwn}), 0);
  EXPECT_EQ(count_torn(rig, worker, {layout.drain_reports.at(0), sizeof(DrainReport)}), 0);
}

}  // namespace
}  // namespace tenure::device
