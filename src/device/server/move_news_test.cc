#include "device/server/move_news.h"

#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::server {
namespace {

class NewsOfAMove : public testing::Test {
 protected:
  static constexpr Setting kMove{7, raw(kOperator), 3};

  // From another device, which has that setting for that one.
  static MoveNews told(size_t device, Setting server, const Key& root = {}, uint64_t founded = 0) {
    device::Rig other({.blocks = 64});
    const Address board = other.layout.header.start + offsetof(ControlHeader, managers);
    other.manager.swap({{other.layout.servers.at(device), 0, server.bits()},
                        {board + ControlHeader::kFounded * sizeof founded, 0, founded}});
    return MoveNewsDesk(*other.device, {}, root, {}).exchange({}, {}, device::kStart).at(0);
  }
  Setting after(const MoveNews& news) {
    MoveNewsDesk(*rig.device, {}, {}, Key{1}).exchange({}, bytes_of(news), device::kStart);
    return rig.manager.read<Setting>(rig.layout.servers.start);
  }

  device::Rig rig{{.blocks = 64}};
};

TEST_F(NewsOfAMove, CountsUnderEitherRootAndNeverGoesBack) {
  const Setting later(9, raw(kOperator), 5);
  EXPECT_EQ(after(told(0, kMove)), kMove);
  EXPECT_EQ(after(told(0, later, Key{1})), later);
  EXPECT_EQ(after(told(0, kMove)), later);
}

TEST_F(NewsOfAMove, OfAnotherDevicePoolOrFoundingIsIgnored) {
  for (const MoveNews& news : {told(1, kMove), told(0, kMove, Key{2}), told(0, kMove, {}, 5)})
    EXPECT_EQ(after(news), Setting());
}

TEST_F(NewsOfAMove, ThatAHostHasChangedIsIgnored) {
  for (const MoveNews& news : {told(0, kMove), told(1, kMove), told(0, kMove, {}, 1)}) {
    for (size_t at = 0; at < sizeof news; ++at) {
      Bytes forged = copy_of(bytes_of(news));
      forged[at] ^= std::byte{1};
      EXPECT_EQ(after(read_as<MoveNews>(forged)), Setting()) << at;
    }
  }
}

}  // namespace
}  // namespace tenure::server
