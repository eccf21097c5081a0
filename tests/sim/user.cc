#include "user.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr size_t kMostCallsOpen = 6;

}  // namespace

User::User(World& world, Machine machine, Head of)
    : head(of),
      process(world.network, machine, fmt::format("worker{}", raw(of))),
      is_cache(world.chance.one_in(4)),
      born(world.now()),
      world_(world),
      chance_(world.chance),
      pace_(chance_.spread(200ms, 2s)),
      appetite_(chance_.spread(1, std::clamp<uint64_t>(world.blocks / 8, 1, 16))),
      core_(process, is_cache),
      reserving_(chance_.one_in(3) || world.caching),
      evicting_(chance_.one_in(3) || world.caching) {
  process.post(chance_.up_to(1ms), [this] { act(); });
  if (!world.trading || chance_.one_in(2)) return;
  core_.extents().on_release_request(
      [this](const ReleaseRequest& request) { process.post(0s, [this, request] { comply(request); }); });
}

User::~User() {
  dying_ = true;
  world_.alibis.died(process.pid);
  world_.pressure.died(process.pid);
  while (!held_.empty()) let_go(ClaimRef(held_.back()));
}

void User::take(const Grant& grant) {
  for (const Ticket& ticket : grant.devices) {
    if (ticket.credential) world_.alibis.seated(ticket.credential->identity, process.pid);
  }
  core_.update(grant);
}

void User::close(Runtime::Callback done) {
  if (std::exchange(closing_, true)) return;
  while (!held_.empty()) let_go(ClaimRef(held_.back()));
  core().close(some_timeout(), [this, done = std::move(done)](const Result<>&) {
    if (!dying_) done();
  });
}

// Calls come in bursts, so that they race each other.
void User::act() {
  if (world_.calm() || closing_) return;
  if (calls_open_ < kMostCallsOpen) call_at_random();
  process.post(chance_.one_in(12) ? chance_.up_to(pace_) : chance_.spread(1us, 1ms), [this] { act(); });
}

void User::call_at_random() {
  const uint64_t roll = chance_.below(world_.trading ? 20 : 16);
  if (roll >= 16) return trade_at_random();
  if (roll == 0 && core_.router().devices() > 0) return access_raw();
  if (reserving_ && chance_.one_in(reserve_ ? 64 : 4)) return change_reserve();
  if (roll == 1 && !dead_.empty()) {
    const ClaimRef claim = chance_.pick(dead_);
    return chance_.one_in(2) ? release(claim) : access(claim, true, some_timeout());
  }
  if (roll < 7 && !held_.empty()) return access(chance_.pick(held_), chance_.one_in(2), some_timeout());
  if (!held_.empty() && chance_.one_in(24)) return join();
  // One that evicts lets go of little else, so that it fills the pool.
  if (world_.caching ? !held_.empty() && chance_.one_in(8)
                     : chance_.below((evicting_ ? 16 : 2) * appetite_) < held_.size()) {
    const ClaimRef claim = chance_.pick(held_);
    if (chance_.one_in(3)) return drop(claim, false);
    return chance_.one_in(8) ? release_part(claim, {claim->pool_block(chance_.pick(claim->wins))})
                             : release(claim);
  }
  claim_at_random();
}

void User::perhaps_cancel(worker::Cancel call) {
  if (world_.calm() || !chance_.one_in(16)) return;
  process.post(chance_.spread(1us, 1ms), [call = std::move(call)] {
    if (const auto open = call.lock()) open->cancel();
  });
}

User::ClaimRef User::acquired(worker::Handle handle, Time since, std::shared_ptr<Stamps> stamps) {
  Server& server = world_.server_of(handle->tenancy->session.pool_block(handle->entries.front().block));
  const auto claim = std::make_shared<Claim>(Claim{std::move(handle), &server, std::move(stamps)});
  for (const worker::TableEntry& entry : claim->handle->entries) {
    claim->let_go.push_back(!claim->handle->holds(claim->wins.size()));
    if (claim->let_go.back()) {
      claim->wins.push_back({claim->handle->tenancy->session.identity(), entry.block});
      continue;
    }
    const std::optional<Win> win =
        server.witness.acknowledge({claim->handle->tenancy->session.identity(), process.pid}, entry.block);
    if (!win || win->when < since || win->word != entry.word) {
      world_.scheduler.fail("promise 1: {} was granted block {} of d{}, which no CAS of this call won",
                            process.name, raw(entry.block), raw(server.index));
      return nullptr;
    }
    claim->wins.push_back(*win);
  }
  return held_.emplace_back(claim);
}

std::vector<Win> User::let_go_if(Claim& claim, const std::function<bool(const Win&)>& chosen) {
  std::vector<Win> had;
  for (size_t index = 0; index < claim.wins.size(); ++index) {
    if (claim.let_go[index] || !chosen(claim.wins[index])) continue;
    claim.let_go[index] = true;
    claim.server->witness.disown(had.emplace_back(claim.wins[index]));
  }
  return had;
}

std::vector<Win> User::let_go(const ClaimRef& claim) {
  if (std::erase(held_, claim) > 0) dead_.push_back(claim);
  if (dead_.size() > 2) dead_.erase(dead_.begin());
  return let_go_if(*claim, [](const Win&) { return true; });
}

void User::release(const ClaimRef& claim) {
  world_.scheduler.trace("{} releases claim {}", process.name, claim->handle->id);
  const std::vector<Win> had = let_go(claim);
  tally_.let_go += had.size();
  const auto judge = [this, claim, had](Result<bool>& result) {
    if (result.ok()) judge_release(*claim, had, result.value());
  };
  const Duration timeout = some_timeout();
  core().release(claim->handle, timeout, answer<bool>("release", timeout, judge));
}

void User::release_part(const ClaimRef& claim, const std::vector<PoolBlock>& blocks) {
  world_.scheduler.trace("{} releases part of claim {}", process.name, claim->handle->id);
  const auto named = [&](const Win& win) { return std::ranges::count(blocks, claim->pool_block(win)) > 0; };
  const auto judge = [this, claim, had = let_go_if(*claim, named)](Result<BlockCount>& result) {
    if (result.ok()) judge_release(*claim, had, result.value() > 0);
  };
  const Duration timeout = some_timeout();
  core().release_part(claim->handle, blocks, timeout, answer<BlockCount>("release", timeout, judge));
  if (std::ranges::count(claim->let_go, false) == 0) release(claim);
}

void User::judge_release(const Claim& claim, const std::vector<Win>& had, bool freed) {
  const bool kept =
      std::ranges::any_of(had, [&](const Win& win) { return claim.server->witness.stands(win); });
  if (freed && (had.empty() || kept)) {
    world_.scheduler.fail("promise 3: {}'s release said that it freed what it did not", process.name);
  } else if (!freed && !had.empty() && !claim.fenced() && !closing_) {
    world_.scheduler.fail("promise 2: {}'s release said that a live claim was lost", process.name);
  }
}

}  // namespace tenure::sim
