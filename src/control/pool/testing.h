// For unit tests: real devices behind a Runtime whose clock jumps, with no sockets and few faults.
#pragma once

#include <deque>

#include "control/pool/site.h"
#include "core/runtime/task.h"
#include "device/memory/testing.h"

namespace tenure::control {

class TestPool : public Runtime {
 public:
  static constexpr Duration kRoundTrip = 100us;

  // The device admits hosts from the start.
  device::Rig& add(BlockCount blocks) {
    sites.push_back({{std::to_string(rigs.size())}, 0, blocks});
    down.push_back(false);
    const auto call_sweepers = [this, index = rigs.size()] {
      if (has_lanes) sweeps_[index] = after(0s, [this, index] { sweep_overdue(index); });
    };
    const auto tell = [this, index = rigs.size()](std::optional<Head> head) { tell_news(index, head); };
    return rigs.emplace_back(
        device::DeviceOptions{.blocks = blocks, .tell = tell, .call_sweepers = call_sweepers});
  }

  // It then admits nobody, as a new device does.
  void wipe(size_t device) {
    device::Rig& rig = rigs[device];
    rig.device.reset();
    unlink(rig.options.memory.c_str());
    rig.open();
  }

  Instant now() const override { return now_; }
  uint64_t random() override { return random_ = random_ * 6364136223846793005 + 1442695040888963407; }
  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override {
    return std::make_unique<TestLink>(*this, std::stoul(endpoint.address), credential.identity, observer);
  }

  template <typename T>
  T run(Task<T> task) {
    while (task.running()) {
      now_ = next_timer().value_or(now_);
      run_due_timers();
    }
    return task.result();
  }
  void pass(Duration time) { run(idle(time)); }
  void reset_links() {
    while (!links_.empty()) links_.front()->reset();
  }

  std::deque<device::Rig> rigs;
  std::vector<Site> sites;
  std::vector<bool> down;  // its traffic is dropped
  Duration round_trip = kRoundTrip;
  std::array<Duration, kMaxDevices> lag{};  // on top of that
  std::bitset<kMaxDevices> crowded;         // their lag is time in their queue
  Duration spacing{};                       // the least time between two requests of one link
  Duration per_byte{};                      // of a request, on top of that
  Duration per_dial{};                      // dials take turns, those that were given up too
  bool has_lanes = false;                   // that finish overdue sweeps, as a server's do
  uint64_t dials = 0;
  std::array<Instant, kMaxDevices> paused_until{};
  std::array<Duration, kMaxDevices> clock_lead{};
  uint64_t bytes_loaded = 0;
  Features features = kOwnFeatures;  // of the links that open from now on
  // Asked after each request has run. True: its link passes nothing more.
  std::function<bool()> loses_reply = [] { return false; };

 protected:
  // That head's workers, or with none the managers, may have news there.
  virtual void tell_news(size_t device, std::optional<Head> /*head*/) {
    for (TestLink* link : links_) link->tell_news(device);
  }

 private:
  class TestLink : public Link {
   public:
    TestLink(TestPool& pool, size_t device, const Identity& identity, Observer& observer)
        : pool_(pool), device_(device), observer_(observer) {
      pool_.links_.push_back(this);
      ++pool_.dials;
      if (pool_.per_dial > 0s)
        last_due_ = pool_.line_ends_ = std::max(pool_.line_ends_, pool_.now()) + pool_.per_dial;
      later([this, identity](device::Rig& rig) {
        const device::Admission admission =
            rig.admit(identity, pool_.device_time() + pool_.clock_lead[device_]);
        if (admission.status != Status::kOk) return observer_.on_close(admission.status, admission.cause);
        session_ = admission.session;
        if (!pool_.features.has(Feature::kReplyNews)) session_.news = {};
        observer_.on_open(rig.device->info());
      });
    }

    ~TestLink() override { std::erase(pool_.links_, this); }

    void reset() { observer_.on_close(Status::kBroken, FenceCause::kNone); }
    void send(Op op, ByteView first, ByteView second) override {
      Bytes payload(first.begin(), first.end());
      payload.insert(payload.end(), second.begin(), second.end());
      sent_at_ = std::max(sent_at_, pool_.now()) + pool_.per_byte * std::ssize(payload);
      const Duration queued = pool_.crowded[device_] ? pool_.lag[device_] : 0s;
      later([this, op, payload, queued](device::Rig& rig) {
        const device::Client client{
            &*rig.device, session_, {}, pool_.device_time() + pool_.clock_lead[device_]};
        const device::Reply reply = client.send(op, payload);
        session_.news = client.session.news;
        rig.drain();
        rig.sink.records.clear();
        broken_ = pool_.loses_reply();
        if (broken_) return;
        pool_.bytes_loaded += reply.payload().size();
        ReplyView view = ReplyView::of(reply.header(), reply.payload());
        if (pool_.features.has(Feature::kReplyNews)) view.queued = queued;
        observer_.on_reply(view);
      });
    }
    void tell_news(size_t device) {
      if (device != device_ || telling_) return;
      telling_ = pool_.after(pool_.round_trip / 2, [this] {
        telling_.reset();
        if (broken_ || pool_.down[device_]) return;
        if (const News news = session_.news.for_event(); news.any())
          observer_.on_reply({.status = Status::kRung, .news = news});
      });
    }
    Features features() const override { return pool_.features; }
    bool is_in_line() const override { return !broken_ && !pool_.down[device_]; }
    uint64_t progress() const override {
      return pool_.now() < sent_at_ ? pool_.now().time_since_epoch().count() : 0;
    }

   private:
    void later(const std::function<void(device::Rig&)>& step) {
      // A link keeps its order.
      last_due_ =
          std::max(last_due_ + pool_.spacing, std::max({sent_at_, pool_.now(), pool_.paused_until[device_]}) +
                                                  pool_.round_trip + pool_.lag[device_]);
      timers_.push_back(pool_.at(last_due_, [this, step] {
        timers_.pop_front();
        broken_ = broken_ || pool_.down[device_];
        if (!broken_) step(pool_.rigs[device_]);
      }));
    }

    TestPool& pool_;
    const size_t device_;
    Observer& observer_;
    device::Session session_;
    bool broken_ = false;
    Instant sent_at_;  // the last byte so far
    Instant last_due_;
    std::deque<Timer> timers_;
    std::optional<Timer> telling_;
  };

  DeviceTime device_time() const { return device::kStart + now_.time_since_epoch(); }
  void sweep_overdue(size_t index) {
    while (rigs[index].device->sweep_overdue({}, device_time() + clock_lead[index])) rigs[index].drain();
  }
  Task<> idle(Duration time) { co_await sleep(*this, time); }

  std::vector<TestLink*> links_;
  std::array<Timer, kMaxDevices> sweeps_;
  Instant now_{};
  Instant line_ends_{};
  uint64_t random_ = 1;
};

}  // namespace tenure::control
