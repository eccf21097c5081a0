// Sends what the library would, over the same links, to a server that only replies: the transport's floor.
#include "bench/client.h"
#include "control/pool/site.h"
#include "core/net/loop.h"
#include "core/runtime/channel.h"

namespace tenure::bench {
namespace {

class EchoClient : public TargetClient {
 public:
  EchoClient(const WorkerJob& job, const cluster::Config& config)
      : reserves_(job.reserve > 0),
        claims_(open(job, config, Purpose::kClaims)),
        bulk_(open(job, config, Purpose::kBulk)) {
    const Reply reply = loop_.run(greet());
    if (!reply.ok()) {
      throw Unavailable(
          Error(Failure::kUnavailable, "the echo server: " + std::string(explain(reply.status))));
    }
  }

  void claim(ClaimId id, ClaimRequest request) override {
    reserves_ && !request.contiguous ? grant_at_once(id) : send_cases(id, request.blocks);
  }

  void release(ClaimId id, BlockCount blocks) override {
    reserves_ ? answer(id, false, Outcome::kDone) : send_cases(id, blocks);
  }

  void write(ClaimId /*id*/, AccessId access, uint64_t /*offset*/, ByteView data,
             Duration /*timeout*/) override {
    for (; data.size() > kBlockBytes; data = data.subspan(kBlockBytes)) {
      bulk_->send(Op::kStore, bytes_of(Range{.length = kBlockBytes}), data.first(kBlockBytes), [](auto) {});
    }
    bulk_->send(Op::kStore, bytes_of(Range{.length = data.size()}), data, on_reply<true>(access));
  }

  void read(ClaimId /*id*/, AccessId access, uint64_t /*offset*/, std::span<std::byte> into,
            Duration /*timeout*/) override {
    for (; into.size() > kBlockBytes; into = into.subspan(kBlockBytes)) {
      bulk_->send(Op::kLoad, bytes_of(Range{.length = kBlockBytes}), {}, [](auto) {});
    }
    bulk_->send(Op::kLoad, bytes_of(Range{.length = into.size()}), {}, on_reply<true>(access));
  }

  void poll(Instant until) override { loop_.turn(answers().empty() ? until : Instant()); }

  Counters counters() const override { return {claims_->requests_sent(), counters_.table_cases}; }

 private:
  // Replies come in order, so the last batch's stands for them all.
  void send_cases(ClaimId id, BlockCount blocks) {
    counters_.table_cases += blocks;
    for (; blocks > kMaxBatch; blocks -= kMaxBatch) {
      claims_->send(Op::kCas, bytes_of_all(batch_), {}, [](auto) {});
    }
    claims_->send(Op::kCas, bytes_of_all(std::span(batch_).first(blocks)), {}, on_reply<false>(id));
  }

  std::unique_ptr<Channel> open(const WorkerJob& job, const cluster::Config& config, Purpose purpose) {
    const size_t index = job.worker % config.devices.size();
    const Head head = job.workload.head_of(job.worker);
    const cluster::HeadKey key = config.head_key(head);
    const Identity identity{.device = DeviceId{1},
                            .incarnation = Incarnation{1},
                            .epoch = Epoch{1},
                            .key_generation = key.generation,
                            .head = head,
                            .role = Role::kWorker,
                            .slot = job.workload.slot_of(job.worker),
                            .purpose = purpose,
                            .device_index = static_cast<DeviceIndex>(index)};
    const Endpoint endpoint = control::sites_of(config)[index].endpoint;
    return std::make_unique<Channel>(loop_, endpoint, Credential{identity, slot_key(key.key, identity)},
                                     kDefaultTimeout);
  }

  Task<Reply> greet() {
    Reply reply = co_await claims_->cas(Address{}, 0, 0);
    co_return reply;
  }

  template <bool kIsAccess>
  Channel::Handler on_reply(uint32_t id) {
    return [this, id](const ReplyView& reply) {
      answer(id, kIsAccess, reply.status == Status::kOk ? Outcome::kDone : Outcome::kUnanswered);
    };
  }

  const bool reserves_;  // as if it had one that never runs dry: only data travels
  net::Loop loop_;
  std::unique_ptr<Channel> claims_;
  std::unique_ptr<Channel> bulk_;
  std::vector<Cas> batch_{kMaxBatch};
  Counters counters_;
};

}  // namespace

std::unique_ptr<TargetClient> connect_echo(const WorkerJob& job) {
  return std::make_unique<EchoClient>(job, cluster::load_config(job.dir));
}

}  // namespace tenure::bench
