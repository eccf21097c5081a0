#include "core/protocol/stored_figures.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

Figures figures_of(size_t devices) {
  const uint64_t last = uint64_t{1} << (devices - 1);
  Figures figures{DeviceTime(1ns),       2, 3, 4, 5, 6, 7, 1, last, last | 1, DeviceIndex{} + (devices - 1),
                  Figures::Cause::kQuota};
  figures.shares.back() = 8;
  figures.free[devices - 1] = 9;
  return figures;
}

TEST(StoredFigures, ComeBackWholeInAPoolOfAnySize) {
  for (size_t devices = 1; devices <= kMaxDevices; ++devices) {
    const Bytes stored = encode_figures(figures_of(devices), devices);
    EXPECT_EQ(stored.size(), figures_range(Layout(512), Head{}, devices).length);
    EXPECT_EQ(copy_of(bytes_of(decode_figures(stored))), copy_of(bytes_of(figures_of(devices)))) << devices;
  }
}

TEST(StoredFigures, LieWhereThePreviousReleaseLooksInAPoolOfSixteen) {
  const Layout layout(512);
  EXPECT_EQ(figures_range(layout, Head{1}, 16).address, layout.annex() + ((1 << 20) + 232));
  const Bytes stored = encode_figures(figures_of(16), 16);
  EXPECT_EQ(read_as<uint32_t>(stored, 7), 7);
  EXPECT_EQ(read_as<uint64_t>(stored, 4), 0x01'0f'8001'8000'0001);
  EXPECT_EQ(read_as<uint32_t>(stored, 25), 9);
  EXPECT_EQ(read_as<uint32_t>(stored, 57), 8);
}

}  // namespace
}  // namespace tenure
