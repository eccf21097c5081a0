// A user's claims, takes, drops and evictions. It drives the worker's front as client/library does.
#include <algorithm>

#include "user.h"

namespace tenure::sim {
namespace {

constexpr Duration kSlowestWake = 300us;
constexpr Duration kLongestTrust = 1s;

bool is_refusal(const Error& error) { return error.failure() < Failure::kFenced; }

}  // namespace

ClaimRequest User::some_request() {
  if (world_.caching && !chance_.one_in(8)) return {chance_.spread(1, 3)};
  const BlockCount most =
      chance_.one_in(16) ? world_.blocks : std::clamp<BlockCount>(world_.blocks / 4, 2, 8);
  return {chance_.spread(1, most), chance_.one_in(4), chance_.one_in(8)};
}

void User::claim_at_random() {
  if (chance_.one_in(12)) return claim_many(chance_.between(1, 5));
  // A cache grows by leaps at first, or the storm would be over before the pool is full.
  if (world_.caching && !has_been_refused_ && chance_.one_in(2)) return claim_many(world_.blocks / 16);
  Wish wish{.request = some_request(), .timeout = some_timeout(), .evicts = evicting_ && !chance_.one_in(4)};
  wish.takes = reserve_ && !wish.request.contiguous && !chance_.one_in(4);
  claim(wish);
}

void User::claim(const Wish& wish) {
  world_.scheduler.trace("{} {} {}{}{}{}", process.name, wish.takes ? "takes" : "claims", wish.request.blocks,
                         wish.request.contiguous ? " in a run" : "", wish.request.wait ? ", waiting" : "",
                         wish.evicts ? ", evicting" : "");
  note_asked(wish.request);
  if (wish.takes && take(wish)) return;
  wish.evicts ? insert(wish, world_.now(), std::make_shared<worker::Insert>(std::span(&wish.request, 1)))
              : order(wish);
}

bool User::take(const Wish& wish) {
  const worker::Stock::Taken taken = core_.stock().take(wish.request.blocks, process.uptime(), wish.evicts);
  worker::Victims victims(worker::Victims::kLateForStock);
  if (wish.evicts) evict(taken.lack, wish.request, victims);
  if (taken.wake) wake_middle();
  if (taken.holding == nullptr) return false;
  world_.scheduler.count("claims taken from a reserve");
  // Only a take may be granted blocks that were won before it began.
  if (const ClaimRef claim = granted(wish.request, worker::Handle::adopt(taken.holding), Time())) {
    const std::optional<Witness::End> end = claim->server->witness.end_of(claim->wins.front().identity);
    if (end && (end->cause == FenceCause::kSilence || world_.now() > end->when + kLongestTrust)) {
      world_.scheduler.fail("promise 1: {} had a take {} ms after its fence for {}", process.name,
                            (world_.now() - end->when) / 1ms, name_of(end->cause));
    }
    const Witness& witness = claim->server->witness;
    for (const Win& win : claim->wins) {
      if (!end || !witness.has_memory_of(win) || witness.stands(win)) continue;
      world_.scheduler.fail("promise 1: {} took block {}, which had been swept", process.name,
                            raw(win.block));
    }
    world_.on_take(*claim->server);
  }
  if (wish.then) wish.then(true);
  return true;
}

void User::order(const Wish& wish) {
  const auto judge = [=, this, began = world_.now(), asked = begin_asking(wish.request)](
                         Result<worker::Handle>& result) { judge_order(wish, *asked, began, result); };
  perhaps_cancel(
      core().claim(wish.request, wish.timeout, answer<worker::Handle>("claim", wish.timeout, judge)));
}

// One step.
void User::insert(const Wish& wish, Time began, const std::shared_ptr<worker::Insert>& insert,
                  std::optional<Time> refused_since) {
  has_evicted_ = true;
  const Duration left = std::max<Duration>(began + wish.timeout - world_.now(), 0s);
  while (const BlockCount lack = insert->lack(core(), left)) evict(lack, wish.request, insert->victims());
  const auto judge = [=, this, asked = begin_asking(wish.request)](Result<worker::Insert::Answers>& answers) {
    // One that waits ends with its latest refusal, which may be that step's.
    if (insert->stalled() && refused_since) asked->began = *refused_since;
    if (!answers.ok() || insert->done()) {
      Result<worker::Handle> result =
          answers.ok() ? std::move(answers.value().at(0).second) : answers.error();
      return judge_order(wish, *asked, began, result);
    }
    end_asking(wish.request, *asked, insert->refusal());
    ++calls_open_;
    process.post(0s, [=, this] {
      --calls_open_;
      this->insert(wish, began, insert, insert->refusal() ? asked->began : refused_since);
    });
  };
  perhaps_cancel(insert->step(core(), left, answer<worker::Insert::Answers>("insert", left, judge)));
}

void User::judge_order(const Wish& wish, Asking& asked, Time began, Result<worker::Handle>& result) {
  judge_answer(wish.request, asked, began, result);
  if (wish.surely && world_.now() > began + wish.timeout * 3 / 4)
    world_.scheduler.count("claims that had to be granted, and took most of their time");
  if (wish.surely && !result.ok()) {
    world_.scheduler.fail("promise 9: {} was told: {}", process.name, result.error().what());
  }
  if (wish.then) wish.then(result.ok());
}

void User::claim_many(size_t count) {
  std::vector<ClaimRequest> requests(count);
  std::vector<std::shared_ptr<Asking>> asked;
  for (ClaimRequest& request : requests) {
    note_asked(request = some_request());
    asked.push_back(begin_asking(request));
    world_.scheduler.trace("{} claims {} among many", process.name, request.blocks);
  }
  const auto judge = [=, this, began = world_.now()](Result<worker::Outcomes>& result) {
    if (!result.ok() || result.value().size() != requests.size()) {
      return world_.scheduler.fail("{}'s claims did not each get an answer", process.name);
    }
    world_.scheduler.count("batches of claims");
    for (size_t index = 0; index < requests.size(); ++index) {
      judge_answer(requests[index], *asked[index], began, result.value()[index]);
    }
  };
  const Duration timeout = some_timeout();
  perhaps_cancel(core().claim_many(requests, timeout, answer<worker::Outcomes>("claims", timeout, judge)));
}

void User::judge_answer(const ClaimRequest& request, Asking& asked, Time began,
                        Result<worker::Handle>& result) {
  const bool refused = !result.ok() && is_refusal(result.error());
  end_asking(request, asked, refused ? std::optional(result.error().failure()) : std::nullopt);
  if (closing_) return;  // which also releases what a batch had been granted
  if (result.ok()) {
    world_.scheduler.count(request.wait && world_.now() > began + 10ms ? "claims granted after a wait"
                                                                       : "claims granted");
    granted(request, result.value(), began);
    return;
  }
  world_.scheduler.count("claims not granted");
}

void User::end_asking(const ClaimRequest& request, Asking& asked, std::optional<Failure> refusal) {
  const BlockCount own = own_blocks_since(asked.began) - request.blocks;
  asked.ended = world_.now();
  if (request.wait) world_.pressure.end_wait(process.pid);
  if (closing_ || !refusal) return;
  has_been_refused_ |= request.blocks == 1;
  world_.on_refusal({*this, request, *refusal, asked.began, own});
  world_.pressure.press(process.pid);
}

User::ClaimRef User::granted(const ClaimRequest& request, worker::Handle handle, Time since) {
  const worker::Entries& entries = handle->entries;
  const auto apart = [](auto& one, auto& next) { return next.block != one.block + 1; };
  if (entries.size() != request.blocks ||
      (request.contiguous && std::ranges::adjacent_find(entries, apart) != entries.end())) {
    world_.scheduler.fail("{} was granted other blocks than it asked for", process.name);
  }
  return acquired(std::move(handle), since, std::make_shared<Stamps>());
}

void User::note_asked(const ClaimRequest& request) {
  tally_.asked += request.blocks;
  world_.pressure.keep_up(process.pid);
}

std::shared_ptr<User::Asking> User::begin_asking(const ClaimRequest& request) {
  if (request.wait) world_.pressure.begin_wait(process.pid);
  std::erase_if(asking_, [this](const auto& each) { return each->ended < world_.now() - 2 * kPatient; });
  return asking_.emplace_back(std::make_shared<Asking>(Asking{request.blocks, world_.now()}));
}

// A claim that has ended may take a moment to let go of its candidates.
BlockCount User::own_blocks_since(Time since) const {
  BlockCount blocks = largest_reserve_;
  for (const auto& each : asking_) blocks += each->ended >= since - 10ms ? each->blocks : 0;
  return blocks;
}

// Oldest first, and mostly those that are not late.
void User::evict(BlockCount blocks, const ClaimRequest& request, worker::Victims& victims) {
  has_evicted_ = true;
  if (blocks == 0) return;
  world_.on_eviction(*this, request, own_blocks_since(world_.now() - kLongestTrust));
  world_.pressure.press(process.pid);
  const auto is_late = [](const ClaimRef& claim) { return claim->handle->tenancy->session.late(); };
  for (BlockCount given = 0; given < blocks && victims.may_go_on();) {
    if (held_.empty()) return void(victims.count(nullptr));
    const auto prompt = std::ranges::find_if_not(held_, is_late);
    const ClaimRef victim = prompt == held_.end() || chance_.one_in(8) ? held_.front() : *prompt;
    given += victims.count(victim->handle.get());
    drop(victim, true);
  }
}

void User::drop(const ClaimRef& claim, bool evicted) {
  world_.scheduler.trace("{} {} claim {}", process.name, evicted ? "evicts" : "drops", claim->handle->id);
  world_.scheduler.count(evicted ? "claims evicted" : "claims dropped");
  const BlockCount blocks = let_go(claim).size();
  if (evicted && on_victim) on_victim(claim->handle->tenancy->device, blocks);
  evicted ? ++tally_.evictions : tally_.let_go += blocks;
  if (core_.stock().drop({.holding = worker::Handle(claim->handle).detach(), .evicted = evicted}).wake)
    wake_middle();
}

void User::wake_middle() {
  process.post(chance_.up_to(kSlowestWake), [this] { core_.attend(); });
}

// A reserve that is open when the storm ends must empty by itself, or the census finds its blocks.
void User::change_reserve() {
  world_.scheduler.trace("{} changes its reserve", process.name);
  const Duration timeout = some_timeout();
  if (!reserve_) return open_reserve(timeout);
  if (chance_.one_in(2)) {
    core().refill().close(*reserve_, timeout, answer("close", timeout, [](Result<>&) {}));
  } else {
    core().refill().close(*reserve_, 0s, [](const Result<>&) {});
  }
  reserve_.reset();
}

void User::open_reserve(Duration timeout) {
  const bool sizes_itself = chance_.one_in(2);
  reserve_ = sizes_itself ? kMaxClaimBlocks : chance_.spread(1, std::max<BlockCount>(2, world_.blocks / 4));
  largest_reserve_ = std::max(largest_reserve_, *reserve_);
  core().refill().open(*reserve_, !sizes_itself, timeout, answer("reserve", timeout, [](Result<>&) {}));
}

// The parts end, and the new claim has their blocks and their contents.
void User::join() {
  std::vector<ClaimRef> parts{chance_.pick(held_)};
  for (const ClaimRef& claim : held_) {
    const bool beside = claim != parts[0] && claim->handle->tenancy == parts[0]->handle->tenancy;
    if (beside && parts.size() < 3 && chance_.one_in(2)) parts.push_back(claim);
  }
  std::vector<worker::Holding*> holdings;
  for (const ClaimRef& part : parts) {
    world_.scheduler.trace("{} joins claim {}", process.name, part->handle->id);
    holdings.push_back(part->handle.get());
  }
  Result<worker::Handle> result = core().join(holdings);
  if (!result.ok()) return judge_error(*parts[0], result.error(), false);

  world_.scheduler.count("claims joined");
  const auto joined =
      std::make_shared<Claim>(Claim{result.value(), parts[0]->server, std::make_shared<Stamps>()});
  std::map<Block, const Claim*> part_with;  // a read may still be under way on a block that a part has let go
  for (const ClaimRef& part : parts) {
    for (size_t index = 0; index < part->wins.size(); ++index) {
      part_with.try_emplace(part->wins[index].block, part.get());
      if (part->let_go[index]) continue;
      part_with[joined->wins.emplace_back(part->wins[index]).block] = part.get();
      part->let_go[index] = true;
    }
  }
  std::vector<ClaimRef> earlier = parts;
  for (size_t at = 0; at < earlier.size(); ++at) {
    const ClaimRef part = earlier[at];
    for (const Win& win : part->wins) part_with.try_emplace(win.block, part.get());
    earlier.insert(earlier.end(), part->parts.begin(), part->parts.end());
  }
  for (const auto& [block, part] : part_with) {
    const Address start = address_of(block);
    joined->stamps->insert(part->stamps->lower_bound(start), part->stamps->lower_bound(start + kBlockBytes));
  }
  for (const ClaimRef& part : parts) {
    part->use_stamps(joined->stamps);
    if (part->is_busy()) joined->parts.push_back(part);
    let_go(part);
  }
  joined->let_go.resize(joined->wins.size());
  if (!std::ranges::equal(joined->handle->entries, joined->wins, {}, &worker::TableEntry::block,
                          &Win::block)) {
    world_.scheduler.fail("{}'s joined claim has other blocks than its parts had", process.name);
  }
  held_.push_back(joined);
}

}  // namespace tenure::sim
