// A user's hand-overs and extents. A receiver gets the whole parcel, in order and with its contents, or
// nothing.
#include <algorithm>

#include "user.h"

namespace tenure::sim {
namespace {

bool stays(const Error& error) {
  return error.failure() == Failure::kQuota ||
         std::string_view(error.what()).find("stays with") != std::string::npos;
}

}  // namespace

void User::trade_at_random() {
  const std::vector<std::string> tags = tags_awaited();
  if (chance_.one_in(3) && !held_.empty()) {
    const ClaimRef claim = chance_.pick(held_);
    const Head to = world_.any_head();
    give(claim, to, some_timeout(), false);
  } else if (!tags.empty()) {
    const std::string& tag = chance_.pick(tags);
    if (chance_.one_in(4)) return accept_hastily(tag);
    perhaps_cancel(accept(tag, chance_.one_in(4) ? kPatient : chance_.spread(20us, 500ms), false));
  }
}

std::vector<std::string> User::tags_awaited() const {
  std::vector<std::string> tags;
  for (const auto& [tag, parcel] : world_.parcels) {
    if (parcel.to == head && parcel.awaited) tags.push_back(tag);
  }
  return tags;
}

std::optional<std::string> User::give_surely(Head to) {
  const auto live = std::ranges::find_if(held_, [](const ClaimRef& claim) { return !claim->fenced(); });
  if (live == held_.end()) return std::nullopt;
  return give(ClaimRef(*live), to, kPatient, true);
}

std::string User::give(const ClaimRef& claim, Head to, Duration timeout, bool surely) {
  Parcel parcel{.to = to, .gaps = claim->let_go, .stamps = claim->stamps, .is_gift = true};
  std::erase(held_, claim);
  const std::vector<Win> had = let_go_if(*claim, [](const Win&) { return true; });
  parcel.size = had.size();
  for (const Win& win : claim->wins) parcel.blocks.push_back(claim->pool_block(win));
  std::string tag = world_.post(std::move(parcel));
  world_.scheduler.trace("{} gives claim {} to head {} as {}", process.name, claim->handle->id, raw(to), tag);

  const Duration lifetime = surely || chance_.one_in(2) ? offers::kDefaultLifetime : chance_.spread(1ms, 10s);
  const bool abandons = !surely && chance_.one_in(8);
  const auto judge = [=, this, since = world_.now()](Result<>& result) {
    if (result.ok()) {
      for (const Win& win : had) claim->server->witness.promise(win, since, lifetime);
      let_go(claim);
      return;
    }
    if (surely) world_.scheduler.fail("promise 11: {} was told: {}", process.name, result.error().what());
    if (result.error().failure() != Failure::kUnavailable) world_.parcels.at(tag).awaited = chance_.one_in(8);
    if (abandons) return;  // a claim is dropped only once
    if (closing_ || !stays(result.error())) return abandon(claim);
    // Nothing was offered, so the claim must work as it did before.
    world_.scheduler.count("claims that stayed with their giver");
    world_.parcels.at(tag).awaited = false;
    for (const Win& win : had) claim->server->witness.keep(win);
    claim->let_go = world_.parcels.at(tag).gaps;
    held_.push_back(claim);
  };
  core().extents().give(claim->handle, raw(to), tag, lifetime, timeout, answer("give", timeout, judge));
  if (abandons) abandon(claim);
  return tag;
}

// As dropping a claim does, whatever becomes of its give.
void User::abandon(const ClaimRef& claim) {
  process.post(0s, [this, claim] { core().release(claim->handle, kPatient, [](const Result<bool>&) {}); });
}

void User::accept_all() {
  for (const auto& [tag, parcel] : world_.parcels) {
    if (parcel.to == head) accept(tag, 10ms, false);
  }
}

void User::accept_hastily(const std::string& tag) {
  const worker::Cancel call = accept(tag, chance_.up_to(1500us), false);
  process.post(chance_.up_to(1500us), [call] {
    if (const auto open = call.lock()) open->cancel();
  });
}

worker::Cancel User::accept(const std::string& tag, Duration timeout, bool surely) {
  const BlockCount size = world_.parcels.at(tag).size;
  const BlockCount most = chance_.one_in(4) ? chance_.between(1, size) : kMaxClaimBlocks;
  world_.scheduler.trace("{} accepts up to {} of {}", process.name, most, tag);
  const auto judge = [=, this, since = world_.now()](Result<worker::Handle>& result) {
    Parcel& parcel = world_.parcels.at(tag);
    if (result.ok() || chance_.one_in(4)) parcel.awaited = false;
    // What a failed accept won may go straight to a later one, if it cannot be put back on offer.
    const auto failed = failed_accepts_.find(tag);
    const Time first = failed == failed_accepts_.end() ? since : std::min(since, failed->second);
    if (!result.ok()) failed_accepts_[tag] = first;
    if (result.ok()) {
      if (const ClaimRef claim =
              acquired(result.value(), first, parcel.is_gift ? parcel.stamps : std::make_shared<Stamps>())) {
        const std::optional<Witness::End> end = claim->server->witness.end_of(claim->wins.front().identity);
        if (end && end->when < since)
          world_.scheduler.fail("promise 1: {} accepted {} after its fence", process.name, tag);
        judge_accepted(tag, most, *claim);
      }
    } else if (surely && parcel.is_gift && most < size) {
      // A hand-over is taken whole or not at all, so it must still stand.
      ++calls_open_;
      process.post(0s, [=, this] {
        --calls_open_;
        accept(tag, timeout, true);
      });
    } else if (surely) {
      world_.scheduler.fail("promise 11: {} was told: {}", process.name, result.error().what());
    }
  };
  const Duration promised = timeout == 0s ? worker::kOneLook : timeout;
  return core().extents().accept(tag, most, timeout, answer<worker::Handle>("accept", promised, judge));
}

void User::judge_accepted(const std::string& tag, BlockCount most, const Claim& claim) {
  Parcel& parcel = world_.parcels.at(tag);
  world_.scheduler.count(parcel.is_gift ? "hand-overs accepted" : "extents accepted");
  bool whole = parcel.is_gift ? claim.let_go == parcel.gaps && parcel.size <= most
                              : claim.wins.size() == std::min(most, parcel.size);
  for (size_t index = 0; whole && index < std::min(claim.wins.size(), parcel.blocks.size()); ++index) {
    whole = claim.pool_block(claim.wins[index]) == parcel.blocks[index];
  }
  if (!whole) {
    world_.scheduler.fail("promise 11: {} got other blocks than were offered as {}", process.name, tag);
  }

  // An add tries again if the host that it had served is fenced.
  const std::optional<Identity> earlier = std::exchange(parcel.acceptor, claim.wins.front().identity);
  if (!earlier) return;
  const bool either_fenced =
      claim.fenced() || world_.servers[raw(earlier->device_index)].witness.is_fenced(*earlier);
  if (parcel.is_gift || !either_fenced) world_.scheduler.fail("promise 11: {} was accepted twice", tag);
}

void User::comply(const ReleaseRequest& request) {
  if (world_.calm() || closing_) return;
  world_.scheduler.count("release requests heard");
  for (const ClaimRef& claim : std::vector(held_)) {
    if (std::ranges::count(request.claims, claim->handle->id) > 0) release_part(claim, request.blocks);
  }
}

}  // namespace tenure::sim
