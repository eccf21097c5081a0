// A fixture for tests of a whole device.
#pragma once

#include "core/protocol/layout.h"
#include "device/server/pool.h"
#include "device/server/testing.h"

namespace tenure::server {

inline constexpr Layout kLayout(1024);
inline constexpr Head kHead{3};

// A real device, on which a manager, an agent and a worker that owns block 0 are connected.
class PoolTest : public testing::TestWithParam<Via> {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(options_.log);
    options_.server.listen = pool_.emplace(options_).server().endpoint().address;
    connect(manager_, {.role = Role::kManager, .purpose = Purpose::kWatch});
    ASSERT_TRUE(
        won(call(*manager_, Op::kCas, Cas{kLayout.header.start + offsetof(ControlHeader, admitting), 0, 1})));

    worker_id_ = {.head = kHead, .role = Role::kAgent};
    ASSERT_TRUE(call(connect(agent_, worker_id_), Op::kAttach, Attach{.nonce = 1}).ok());
    worker_id_.device = pool_->info().id;
    worker_id_.incarnation = Incarnation{1};
    ASSERT_TRUE(call(connect(agent_, worker_id_), Op::kOpenSlot, SlotCommand{Epoch{1}}).ok());
    worker_id_.role = Role::kWorker;
    worker_id_.epoch = Epoch{1};
    const Word owned = Word().passed_to(Owner::holder(kHead, Incarnation{1}, Slot{}));
    ASSERT_TRUE(won(call(connect(worker_, worker_id_), Op::kCas, Cas{kLayout.table.at(0), 0, owned.bits()})));
  }

  Credential credential(const Identity& who) const { return {who, key_of(options_.server.root_key, who)}; }
  Channel& connect(std::optional<Channel>& channel, const Identity& who) {
    return channel.emplace(loop_, pool_->server().endpoint(), credential(who), kPatience);
  }
  Reply call(Channel& channel, Op op, const auto& payload, ByteView more = {}) {
    return await(loop_, ask(channel, op, bytes_of(payload), more));
  }
  Status fence() {
    return call(*manager_, Op::kFence, Fence{Incarnation{1}, 0, kHead, FenceCause::kOperator}).status;
  }

  TempFolder scratch_{"/dev/shm"};
  PoolOptions options_{.server = options_for(GetParam(), scratch_),
                       .device = {.memory = scratch_ / "memory", .blocks = kLayout.blocks},
                       .log = scratch_ / "log"};
  std::optional<Pool> pool_;
  net::Loop loop_;
  Identity worker_id_;
  std::optional<Channel> manager_;
  std::optional<Channel> agent_;
  std::optional<Channel> worker_;
};

}  // namespace tenure::server
