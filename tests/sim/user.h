// A worker process: the real library, under a program that makes calls at random and judges every answer.
#pragma once

#include "client/worker/worker_core.h"
#include "world.h"

namespace tenure::sim {

class User {
 public:
  User(World& world, Machine machine, Head of);
  ~User();

  void take(const Grant& grant);
  void ring(DeviceIndex device) { core_.extents().ring(raw(device)); }
  // Releases everything, and then calls `done`.
  void close(Runtime::Callback done);

  // For the checks that follow the storm. A call that is made surely must succeed.
  void claim_surely(BlockCount blocks, bool contiguous) { claim(blocks, contiguous, kPatient, true); }
  // Returns the tag, if it had a claim to give.
  std::optional<std::string> give_surely(Head to);
  void accept_hastily(const std::string& tag);
  void accept_surely(const std::string& tag) { accept(tag, kPatient, true); }
  void accept_all();
  void read_every_claim();
  // Claims `blocks` at a time until `end`. When it is refused, it tries again, or first evicts its oldest
  // claim.
  enum class Greed : uint8_t { kRetries, kEvicts };
  void hoard(BlockCount blocks, Greed greed, Time end);
  // From now on it answers every request for an amount.
  void give_way();
  void release_all();
  size_t calls_open() const { return calls_open_; }

  const Head head;
  Process process;
  const bool is_cache;

 private:
  static constexpr Duration kPatient = 5s;

  struct Claim {
    worker::Handle handle;
    Server* server = nullptr;
    std::shared_ptr<Stamps> stamps;
    std::vector<Win> wins;
    std::vector<bool> let_go;  // by block
    bool busy = false;

    bool fenced() const { return server->witness.is_shut_out(wins.front().identity); }
    PoolBlock pool_block(const Win& win) const { return server->site.first_block + raw(win.block); }
  };
  using ClaimRef = std::shared_ptr<Claim>;

  // user.cc
  void act();
  void call_at_random();
  void claim(BlockCount blocks, bool contiguous, Duration timeout, bool surely);
  void change_reserve();
  ClaimRef acquired(worker::Handle handle, Time since, std::shared_ptr<Stamps> stamps);
  void release(const ClaimRef& claim);
  void release_part(const ClaimRef& claim, const std::vector<PoolBlock>& blocks);
  // These return the blocks that it had until now.
  std::vector<Win> let_go(const ClaimRef& claim);
  static std::vector<Win> let_go_if(Claim& claim, const std::function<bool(const Win&)>& chosen);
  void judge_release(const Claim& claim, const std::vector<Win>& had, bool freed);
  Duration some_timeout() { return chance_.one_in(2) ? kPatient : chance_.spread(20us, 2s); }
  void perhaps_cancel(worker::Cancel call);
  // Wraps a callback, to check that it comes by its deadline.
  template <typename T = std::monostate, typename Then>
  worker::Done<T> answer(std::string_view call, Duration timeout, Then then, Duration grace = 0s);

  // user_data.cc
  void access(const ClaimRef& claim, bool writes, Duration timeout);
  void judge_read(const std::vector<uint64_t>& stamps, uint64_t value);
  void judge_error(const Claim& claim, const Error& error, bool was_let_go);
  void access_raw();

  // user_trade.cc
  void trade_at_random();
  std::string give(const ClaimRef& claim, Head to, Duration timeout, bool surely);
  void abandon(const ClaimRef& claim);
  worker::Cancel accept(const std::string& tag, Duration timeout, bool surely);
  void judge_accepted(const std::string& tag, BlockCount most, const Claim& claim);
  void comply(const ReleaseRequest& request);
  std::vector<std::string> tags_awaited() const;

  World& world_;
  Chance& chance_;
  const Duration pace_;
  const uint64_t appetite_;  // claims that it likes to hold
  std::vector<ClaimRef> held_;
  std::vector<ClaimRef> dead_;  // a few that it has let go, to misuse
  Time small_until_{};
  size_t calls_open_ = 0;
  bool closing_ = false;
  bool dying_ = false;
  worker::WorkerCore core_;
  const bool reserving_;
  std::optional<BlockCount> reserve_;  // its `most`, while it is open
};

template <typename T, typename Then>
worker::Done<T> User::answer(std::string_view call, Duration timeout, Then then, Duration grace) {
  ++calls_open_;
  return [this, call, grace, deadline = world_.now() + timeout,
          then = std::move(then)](Result<T> result) mutable {
    if (dying_) return;
    --calls_open_;
    world_.scheduler.trace("{} {}: {}", process.name, call, result.ok() ? "ok" : result.error().what());
    if (world_.now() > std::max(deadline, process.paused_until()) + grace + 1ms) {
      world_.scheduler.fail("{}'s {} outlasted its timeout", process.name, call);
    }
    if (!result.ok() && result.error().failure() == Failure::kUnavailable) {
      world_.scheduler.count("calls unavailable");
    }
    then(result);
  };
}

}  // namespace tenure::sim
