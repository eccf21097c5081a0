#include "device/server/move_news.h"

#include <sodium.h>

#include "core/protocol/roll.h"

namespace tenure::server {
namespace {

MoveNews::Seal seal_of(const MoveNews& news, const Key& root) {
  MoveNews::Seal seal;
  crypto_generichash(seal.data(), seal.size(), reinterpret_cast<const unsigned char*>(&news),
                     offsetof(MoveNews, seal), root.data(), root.size());
  return seal;
}

// The device's requests to itself, which are guarded and logged as an operator's.
class OwnSession : device::ReplyBuffer {
 public:
  OwnSession(device::Device& device, DeviceIndex index, device::Lane lane, DeviceTime now)
      : device_(device), lane_(lane), now_(now) {
    const Identity who{.device = device.info().id,
                       .head = kOperator,
                       .role = Role::kManager,
                       .purpose = Purpose::kBulk,
                       .device_index = index};
    session_ = device.admit(lane, who, now).session;
  }

  void send(Op op, const auto& request) {
    device_.execute(lane_, session_, op, bytes_of(request), *this, now_);
  }

  // Blank if it is refused.
  template <typename Value>
  Value load(Address address) {
    send(Op::kLoad, Range{address, sizeof(Value)});
    if (read_as<ReplyHeader>(frame_).status != Status::kOk) return {};
    return read_as<Value>(ByteView(frame_).subspan(sizeof(ReplyHeader)));
  }

 private:
  std::span<std::byte> prepare(size_t size) override {
    frame_.resize(size);
    return frame_;
  }
  void commit(size_t size) override { frame_.resize(size); }

  device::Device& device_;
  const device::Lane lane_;
  const DeviceTime now_;
  device::Session session_;
  Bytes frame_;
};

void fence_all_if_unnamed(OwnSession& own, const Layout& layout) {
  const auto header = own.load<ControlHeader>(layout.header.start);
  for (Head head{}; obstacle_in(header) == Status::kUnnamed && raw(head) < header.heads_seen;
       head = head + 1) {
    const Tenancy<Incarnation> tenancy = own.load<HeadRecord>(layout.heads.at(raw(head))).tenancy;
    if (!tenancy.in_use()) continue;
    own.send(Op::kFence,
             Fence{.incarnation = tenancy.number(), .head = head, .cause = FenceCause::kDeviceLost});
  }
}

}  // namespace

std::vector<MoveNews> MoveNewsDesk::exchange(device::Lane lane, ByteView brought, DeviceTime now) {
  OwnSession own(device_, index_, lane, now);
  const Layout layout(device_.info().blocks);
  const uint64_t founded = own.load<ControlHeader>(layout.header.start).managers[ControlHeader::kFounded];
  const auto servers = own.load<std::array<Setting, kMaxDevices>>(layout.servers.start);

  if (brought.size() == sizeof(MoveNews)) {
    const auto news = read_as<MoveNews>(brought);
    const bool is_sealed = std::ranges::any_of(roots_, [&](const Key& root) {
      return sodium_memcmp(seal_of(news, root).data(), news.seal.data(), news.seal.size()) == 0;
    });
    const Setting held = servers[raw(index_)];
    if (is_sealed && news.device == raw(index_) && news.founded == founded &&
        news.server.counter() > held.counter()) {
      own.send(Op::kCas, Cas{layout.servers.at(raw(index_)), held.bits(), news.server.bits()});
      fence_all_if_unnamed(own, layout);
    }
  }

  std::vector<MoveNews> known;
  for (size_t device = 0; device < kMaxDevices; ++device) {
    if (servers[device].counter() <= 1) continue;  // a first server names itself under that
    MoveNews& news = known.emplace_back(MoveNews{device, founded, servers[device]});
    news.seal = seal_of(news, roots_[0]);
  }
  return known;
}

}  // namespace tenure::server
