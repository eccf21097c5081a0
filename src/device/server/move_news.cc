#include "device/server/move_news.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include "core/base/system.h"
#include "core/protocol/roll.h"

namespace tenure::server {
namespace {

MoveNews::Seal seal_of(const MoveNews& news, const Key& root) {
  MoveNews::Seal seal;
  crypto_generichash(seal.data(), seal.size(), reinterpret_cast<const unsigned char*>(&news),
                     offsetof(MoveNews, seal), root.data(), root.size());
  return seal;
}

bool is_genuine(const MoveNews& news, DeviceIndex device, std::span<const Key> roots) {
  return news.device == raw(device) && std::ranges::any_of(roots, [&](const Key& root) {
           return sodium_memcmp(seal_of(news, root).data(), news.seal.data(), news.seal.size()) == 0;
         });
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
    const Setting held = servers[raw(index_)];
    if (is_genuine(news, index_, roots_) && news.founded == founded &&
        news.server.counter() > held.counter()) {
      own.send(Op::kCas, Cas{layout.servers.at(raw(index_)), held.bits(), news.server.bits()});
      fence_all_if_unnamed(own, layout);
    }
  }

  std::vector<MoveNews> known;
  for (size_t device = 0; device < kMaxDevices; ++device) {
    if (!is_of_a_move(servers[device])) continue;
    MoveNews& news = known.emplace_back(MoveNews{device, founded, servers[device]});
    news.seal = seal_of(news, roots_[0]);
  }
  return known;
}

DisplacementFile::DisplacementFile(const std::filesystem::path& folder, DeviceIndex index, const Key& root,
                                   const std::optional<Key>& next_root, std::function<void()> check_folder)
    : path_(folder / "moved"),
      index_(index),
      newest_root_(next_root.value_or(root)),
      check_folder_(std::move(check_folder)) {
  if (std::error_code missing; file_size(path_, missing) != sizeof(MoveNews)) return;
  const auto news = read_as<MoveNews>(bytes_of_all(read_file(path_)));
  if (is_genuine(news, index, std::array{root, newest_root_})) kept_ = {news.founded, news.server};
}

void DisplacementFile::keep(device::Displacement displacement, DeviceTime now) try {
  if (displacement == kept_ || now < next_try_) return;
  check_folder_();
  if (displacement.server == Setting()) {
    remove(path_);
  } else {
    MoveNews news{raw(index_), displacement.founded, displacement.server};
    news.seal = seal_of(news, newest_root_);
    replace_file(path_, text_of(bytes_of(news)));
  }
  kept_ = displacement;
} catch (const std::runtime_error& error) {
  if (std::exchange(next_try_, now + 1s) == DeviceTime()) spdlog::error("{}; trying again", error.what());
}

}  // namespace tenure::server
