#include "tests/placement/network.h"

namespace tenure::placement {

class Network::QueuedLink : public Link {
 public:
  QueuedLink(Network& network, size_t device, const Identity& identity, Observer& observer)
      : network_(network), device_(device), is_workers_(identity.role == Role::kWorker), observer_(observer) {
    opening_ = network_.after(2 * network_.round_trip, [this, identity] {
      device::Rig& rig = network_.rigs[device_];
      session_ = rig.admit(identity).session;
      observer_.on_open(rig.device->info());
    });
  }

  void send(Op op, ByteView first, ByteView second) override {
    if (packets_.empty() || packets_.back().sent != network_.now()) {
      ++network_.packets;
      Packet& packet = packets_.emplace_back(*this);
      packet.set(network_, in_order(arrives_, wait_for_a_core()));
    }
    append(packets_.back().requests.emplace_back(op, copy_of(first)).second, second);
  }
  uint64_t progress() const override { return 0; }

 private:
  // It rings as it arrives, as it is served, and as its replies arrive.
  struct Packet : Alarm {
    explicit Packet(QueuedLink& on) : link(on), sent(on.network_.now()) {}
    void ring() override {
      !std::exchange(queued, true) ? link.queue(*this) : replies.empty() ? link.serve(*this) : link.deliver();
    }

    QueuedLink& link;
    Instant sent;
    bool queued = false;
    std::vector<std::pair<Op, Bytes>> requests;
    std::vector<device::Reply> replies;
  };

  bool queues() const { return device_ < network_.packet_times.size(); }

  Ailment ailment() const { return device_ == 0 ? network_.ailment : Ailment(); }
  double unit() { return static_cast<double>(network_.random() >> 11) * 0x1p-53; }

  Duration wait_for_a_core() {
    if (!is_workers_ || network_.shared_packet_time == 0s) return 0s;
    Instant& until = network_.all_busy_until_;
    until = std::max(until, network_.now()) + network_.shared_packet_time;
    return std::chrono::duration_cast<Duration>((until - network_.now()) * -std::log(1 - unit()));
  }

  Instant in_order(Instant& latest, Duration delay) {
    for (Duration timeout = 200ms; ailment().loss > 0 && unit() < ailment().loss; timeout *= 2)
      delay += timeout;
    const Duration half = network_.round_trip / 2;
    const Duration one_way =
        queues() ? half * 3 / 4 + Duration(network_.random() % (half / 2).count()) : half;
    return latest = std::max(latest, network_.now() + one_way + delay);
  }

  // A request costs a twentieth of a packet, and a CAS or 16 loaded bytes a thousandth.
  void queue(Packet& packet) {
    uint64_t thousandths = 1000;
    for (const auto& [op, payload] : packet.requests) {
      thousandths += 50 + (op == Op::kCas ? payload.size() / sizeof(Cas) : 0);
      for (size_t index = 0; op == Op::kLoad && index < payload.size() / sizeof(Range); ++index) {
        thousandths += read_as<Range>(payload, index).length / 16;
      }
    }
    Instant& busy_until = network_.busy_until_[device_];
    busy_until = std::max(busy_until, network_.now());
    if (queues()) busy_until += network_.packet_times[device_] * ailment().slowdown * thousandths / 1000;
    packet.set(network_, busy_until);
  }

  void serve(Packet& packet) {
    device::Rig& rig = network_.rigs[device_];
    const device::Client client{
        &*rig.device, session_, {}, device::kStart + network_.now().time_since_epoch()};
    for (const auto& [op, payload] : packet.requests) {
      packet.replies.push_back(client.send(op, payload));
      rig.drain();
      rig.sink.records.clear();
    }
    packet.set(network_, in_order(returns_, ailment().lag));
  }

  void deliver() {
    const std::vector<device::Reply> replies = std::move(packets_.front().replies);
    packets_.pop_front();
    for (const device::Reply& reply : replies) {
      observer_.on_reply({reply.status(), reply.header().cause, reply.header().now, reply.payload()});
    }
  }

  Network& network_;
  const size_t device_;
  const bool is_workers_;
  Observer& observer_;
  device::Session session_;
  Timer opening_;
  std::deque<Packet> packets_;
  Instant arrives_, returns_;
};

std::unique_ptr<Link> Network::dial(const Endpoint& endpoint, const Credential& credential,
                                    Link::Observer& observer) {
  return std::make_unique<QueuedLink>(*this, std::stoul(endpoint.address), credential.identity, observer);
}

}  // namespace tenure::placement
