// A worker process: the real library, under a program that makes calls at random and judges every answer.
#pragma once

#include "client/worker/evicting/insert.h"
#include "world.h"

namespace tenure::sim {

class User {
 public:
  User(World& world, Machine machine, Head of);
  ~User();

  void take(const Grant& grant);
  const Grant& grant() const { return core_.router().grant(); }
  void ring(DeviceIndex device) { core_.extents().ring(raw(device)); }
  // Releases everything, and then calls `done`.
  void close(Runtime::Callback done);

  // For the checks that follow the storm. A call that is made surely must succeed.
  void claim_surely(BlockCount blocks, bool contiguous) {
    claim({.request = {blocks, contiguous}, .surely = true});
  }
  void insert_one(BlockCount blocks, bool surely) {
    claim({.request = {blocks}, .surely = surely, .evicts = true});
  }
  void await_room_surely(BlockCount blocks, Duration timeout, bool contiguous = false) {
    claim({.request = {blocks, contiguous, true}, .timeout = timeout, .surely = true});
  }
  // Returns the tag, if it had a claim to give.
  std::optional<std::string> give_surely(Head to);
  void accept_hastily(const std::string& tag);
  void accept_surely(const std::string& tag) { accept(tag, kPatient, true); }
  void accept_all();
  void read_every_claim();
  // When it is refused, it tries again, or first releases its oldest claim. Or it waits for room, or it
  // passes `evict` to each claim or take.
  enum class Greed : uint8_t { kRetries, kEvicts, kWaits, kReplaces, kTakes };
  struct Habit {
    BlockCount blocks = 1;  // of each claim
    Greed greed{};
    Time end{};
    Duration pace{};                     // from each answer to the next claim
    BlockCount enough = kMaxPoolBlocks;  // it claims only while it holds less
  };
  void hoard(const Habit& habit);
  // From now on it answers every request.
  void give_way();
  void release_all();
  void release_one();
  void close_reserve();
  size_t calls_open() const { return calls_open_; }

  bool has_evicted() const { return has_evicted_; }
  bool answers_requests() const { return gives_way_; }
  BlockCount blocks_held() const;
  BlockCount blocks_reserved() { return core_.stock().size(~worker::DeviceSet()); }
  struct Tally {
    BlockCount asked = 0;
    BlockCount let_go = 0;  // not to `evict`, nor to a request
    uint64_t evictions = 0;
  };
  const Tally& tally() const { return tally_; }
  std::function<void(size_t device, BlockCount blocks)> on_victim;

  const Head head;
  Process process;
  const bool is_cache;
  const Time born;

 private:
  static constexpr Duration kPatient = 5s;

  struct Claim {
    worker::Handle handle;
    Server* server = nullptr;
    std::shared_ptr<Stamps> stamps;
    std::vector<Win> wins;
    std::vector<bool> let_go;  // by block
    bool busy = false;
    std::vector<std::shared_ptr<Claim>> parts;  // that were busy when it was joined from them

    bool is_busy() const { return busy || std::ranges::any_of(parts, &Claim::is_busy); }
    void use_stamps(const std::shared_ptr<Stamps>& shared) {
      stamps = shared;
      for (const auto& part : parts) part->use_stamps(shared);
    }
    bool fenced() const { return server->witness.is_shut_out(wins.front().identity); }
    PoolBlock pool_block(const Win& win) const { return server->site.first_block + raw(win.block); }
  };
  using ClaimRef = std::shared_ptr<Claim>;
  struct Wish {
    ClaimRequest request;
    Duration timeout = kPatient;
    bool surely = false;
    bool takes = false;
    bool evicts = false;
    std::function<void(bool granted)> then;  // must not call the worker
  };
  struct Asking {
    BlockCount blocks = 0;
    Time began{};
    Time ended = Time::max();
  };

  // For any call but a take or a drop.
  worker::WorkerCore& core() {
    core_.attend();
    return core_;
  }

  // user.cc
  void act();
  void call_at_random();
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
  worker::Done<T> answer(std::string_view call, Duration timeout, Then then);

  // user_claims.cc
  ClaimRequest some_request();
  void claim_at_random();
  void claim(const Wish& wish);
  bool take(const Wish& wish);
  void order(const Wish& wish);
  // `refused_since`: when the latest step that was refused began.
  void insert(const Wish& wish, Time began, const std::shared_ptr<worker::Insert>& insert,
              std::optional<Time> refused_since = {});
  void judge_order(const Wish& wish, Asking& asked, Time began, Result<worker::Handle>& result);
  void claim_many(size_t count);
  void end_asking(const ClaimRequest& request, Asking& asked, std::optional<Failure> refusal);
  void judge_answer(const ClaimRequest& request, Asking& asked, Time began, Result<worker::Handle>& result);
  ClaimRef granted(const ClaimRequest& request, worker::Handle handle, Time since);
  void note_asked(const ClaimRequest& request);
  std::shared_ptr<Asking> begin_asking(const ClaimRequest& request);
  // The most free blocks that its own claims and refills may have had their eye on.
  BlockCount own_blocks_since(Time since) const;
  void evict(BlockCount blocks, const ClaimRequest& request, worker::Victims& victims);
  void drop(const ClaimRef& claim, bool evicted);
  void wake_middle();
  void change_reserve();
  void open_reserve(Duration timeout);
  void join();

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
  std::vector<ClaimRef> dead_;                  // a few that it has let go, to misuse
  std::map<std::string, Time> failed_accepts_;  // by tag: when the earliest began
  Time small_until_{};
  size_t calls_open_ = 0;
  std::vector<std::shared_ptr<Asking>> asking_;  // recent claims
  Tally tally_;
  bool has_been_refused_ = false;  // a single block
  bool has_evicted_ = false;
  bool gives_way_ = false;
  bool closing_ = false;
  bool dying_ = false;
  worker::WorkerCore core_;
  const bool reserving_;
  const bool evicting_;
  BlockCount largest_reserve_ = 0;
  std::optional<BlockCount> reserve_;  // its `most`, while it is open
};

template <typename T, typename Then>
worker::Done<T> User::answer(std::string_view call, Duration timeout, Then then) {
  ++calls_open_;
  return [this, call, deadline = world_.now() + timeout, then = std::move(then)](Result<T> result) mutable {
    if (dying_) return;
    --calls_open_;
    world_.scheduler.trace("{} {}: {}", process.name, call, result.ok() ? "ok" : result.error().what());
    if (world_.now() > std::max(deadline, process.paused_until()) + 1ms) {
      world_.scheduler.fail("{}'s {} outlasted its timeout", process.name, call);
    }
    if (!result.ok() && result.error().failure() == Failure::kUnavailable) {
      world_.scheduler.count("calls unavailable");
    }
    then(result);
  };
}

}  // namespace tenure::sim
