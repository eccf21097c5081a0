#include "tests/placement/network.h"

namespace tenure::placement {

class Network::QueuedLink : public Link {
 public:
  QueuedLink(Network& network, size_t device, const Identity& identity, Observer& observer)
      : network_(network),
        device_(device),
        is_workers_(identity.role == Role::kWorker),
        head_(identity.head),
        observer_(observer),
        place_(network.listeners_.emplace(
            std::pair(device, is_workers_ ? std::optional(identity.head) : std::nullopt), this)) {
    opening_ = network_.after(2 * network_.round_trip, [this, identity] {
      device::Rig& rig = network_.rigs[device_];
      session_ = rig.admit(identity).session;
      observer_.on_open(rig.device->info());
    });
  }

  ~QueuedLink() override { network_.listeners_.erase(place_); }

  void send(Op op, ByteView first, ByteView second) override {
    if (packets_.empty() || packets_.back().sent != network_.now()) {
      ++network_.packets;
      Packet& packet = packets_.emplace_back(*this);
      packet.set(network_, in_order(arrives_, wait_for_a_core()));
    }
    append(packets_.back().requests.emplace_back(op, copy_of(first)).second, second);
  }
  uint64_t progress() const override { return 0; }

  // An event costs a packet, but does not queue.
  void tell_news() {
    if (telling_) return;
    telling_ = network_.after(network_.round_trip / 2 + ailment().lag, [this] {
      telling_.reset();
      const News news = session_.news.for_event();
      if (!news.any()) return;
      ++network_.packets;
      observer_.on_reply({.status = Status::kRung, .news = news});
    });
  }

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
    Duration queue_time{};
    std::vector<std::pair<Op, Bytes>> requests;
    std::vector<device::Reply> replies;
  };

  bool queues() const { return device_ < network_.packet_times.size(); }

  Ailment ailment() const { return network_.ailment.devices[device_] ? network_.ailment : Ailment(); }
  double unit() { return network_.unit(); }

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
    Instant& busy_until = network_.busy_until_[network_.devices_share_a_core ? 0 : device_];
    // A device that stands still does not see the request arrive.
    Instant seen = network_.when_running(network_.devices_[device_]);
    seen += std::max<Duration>(ailment().pause - seen.time_since_epoch() % 100ms, 0s);
    busy_until = std::max(busy_until, seen);
    packet.queue_time = busy_until - seen;
    if (queues()) busy_until += network_.packet_times[device_] * ailment().slowdown * thousandths / 1000;
    packet.set(network_, busy_until);
  }

  void serve(Packet& packet) {
    device::Rig& rig = network_.rigs[device_];
    const device::Client client{
        &*rig.device, session_, {}, device::kStart + network_.now().time_since_epoch()};
    for (const auto& [op, payload] : packet.requests) {
      packet.replies.push_back(client.send(op, payload));
      if (op == Op::kRing) network_.on_ring(read_as<Head>(payload), device_);
      rig.drain();
      rig.sink.records.clear();
    }
    session_.news = client.session.news;
    const Instant heard = is_workers_ ? network_.when_running(network_.hosts_[head_]) : network_.now();
    packet.set(network_, in_order(returns_, ailment().lag + (heard - network_.now())));
  }

  void deliver() {
    const std::vector<device::Reply> replies = std::move(packets_.front().replies);
    const Duration queue_time = packets_.front().queue_time;
    packets_.pop_front();
    for (const device::Reply& reply : replies) {
      ReplyView view = ReplyView::of(reply.header(), reply.payload());
      view.queued = queue_time;
      observer_.on_reply(view);
    }
  }

  Network& network_;
  const size_t device_;
  const bool is_workers_;
  const Head head_;
  Observer& observer_;
  const decltype(listeners_)::iterator place_;
  device::Session session_;
  std::optional<Timer> telling_;
  Timer opening_;
  std::deque<Packet> packets_;
  Instant arrives_, returns_;
};

Instant Network::when_running(Machine& machine) {
  while (stalls.part > 0 && machine.runs_at <= now()) {
    const double between = (1 - stalls.part) / stalls.part / 2 * -std::log(1 - unit());
    machine.stalls_at = machine.runs_at + std::chrono::duration_cast<Duration>(stalls.longest * between);
    machine.runs_at = machine.stalls_at + std::chrono::duration_cast<Duration>(stalls.longest * unit());
  }
  return machine.stalls_at <= now() ? std::max(machine.runs_at, now()) : now();
}

void Network::tell_news(size_t device, std::optional<Head> head) {
  const auto [first, end] = listeners_.equal_range({device, head});
  for (auto each = first; each != end; ++each) each->second->tell_news();
}

std::unique_ptr<Link> Network::dial(const Endpoint& endpoint, const Credential& credential,
                                    Link::Observer& observer) {
  return std::make_unique<QueuedLink>(*this, std::stoul(endpoint.address), credential.identity, observer);
}

}  // namespace tenure::placement
