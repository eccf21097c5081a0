#include "agent/agent.h"

#include "agent/tenant.h"

namespace tenure::agent {
namespace {

constexpr Duration kWorkerPoll = 100ms;
constexpr Duration kStopPoll = 5ms;
constexpr Duration kLongestStop = 2s;

}  // namespace

Agent::Agent(Runtime& runtime, Options options, Environment& environment, State saved)
    : shared_(new Shared{runtime, std::move(options), environment, std::move(saved)}) {
  extend(std::exchange(shared_->options.devices, {}), shared_->options.hosts);
  watch_task_ = watch_workers().in_background();
  grant_task_ = send_grants().in_background();
}

Agent::~Agent() = default;

const State& Agent::state() const { return shared_->state; }

std::vector<Status> Agent::standings() const {
  std::vector<Status> standings;
  for (const auto& tenant : tenants_) {
    const bool heard = tenant->term() != nullptr && tenant->term()->is_heard();
    standings.push_back(!heard && tenant->obstacle() == Status::kOk ? Status::kBroken : tenant->obstacle());
  }
  return standings;
}

void Agent::extend(std::span<const control::Site> devices, uint32_t hosts) {
  shared_->options.hosts = hosts;
  while (tenants_.size() < devices.size()) {
    const size_t index = tenants_.size();
    tenants_.push_back(std::make_unique<Tenant>(*shared_, static_cast<DeviceIndex>(index), devices[index]));
  }
  shared_->grants_due.notify();
}

Agent::Admission Agent::join(const Member& member) {
  const auto same = [&member](const auto& entry) { return entry.second.use == member.use; };
  if (std::ranges::none_of(state().members, same)) {
    check_workers();
    const std::optional<Slot> slot = vacant_slot();
    if (!slot) return Admission::kFull;
    State next = state();
    next.members.emplace(*slot, member);
    if (!shared_->commit(std::move(next))) return Admission::kUnsaved;
    members_changed();
  }
  sent_.erase(member.use);
  shared_->grants_due.notify();
  return Admission::kJoined;
}

// A slot that is still being swept will do if there is no other. Its worker waits for the credentials.
std::optional<Slot> Agent::vacant_slot() const {
  std::optional<Slot> fallback;
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    if (state().members.contains(slot)) continue;
    const auto clean = [slot](const auto& tenant) {
      return !tenant->term() || tenant->term()->slots().is_clean(slot);
    };
    if (std::ranges::all_of(tenants_, clean)) return slot;
    if (!fallback) fallback = slot;
  }
  return fallback;
}

// A death needs no saving: a restarted agent would find it out again.
void Agent::check_workers() {
  const size_t died = std::erase_if(shared_->state.members, [this](const auto& entry) {
    const auto& [slot, member] = entry;
    if (shared_->environment.lives(member.use)) return false;
    shared_->environment.forget(member.use);
    sent_.erase(member.use);
    return true;
  });
  if (died != 0) members_changed();
}

void Agent::members_changed() {
  for (const auto& tenant : tenants_) {
    if (tenant->term() != nullptr) tenant->term()->slots().members_changed();
  }
}

Task<> Agent::watch_workers() {
  for (;;) {
    check_workers();
    co_await sleep(shared_->runtime, kWorkerPoll);
  }
}

Task<> Agent::send_grants() {
  co_await sleep(shared_->runtime, 0s);  // never from inside the constructor
  for (;;) {
    co_await shared_->grants_due.wait(1h);
    for (const auto& [slot, member] : state().members) {
      Grant grant{shared_->options.head, slot, shared_->options.hosts};
      for (const auto& tenant : tenants_) grant.devices.push_back(tenant->ticket(slot, member.use));
      if (std::exchange(sent_[member.use], grant) != grant) shared_->environment.grant(member.use, grant);
    }
  }
}

// A term may begin or end meanwhile, as when the agent is stopped just after it started.
Task<> Agent::stop() {
  check_workers();
  const auto in_grace = [](const auto& tenant) {
    if (tenant->term() == nullptr) return tenant->obstacle() != Status::kOk;
    return tenant->term()->seek_grace();
  };
  const Instant deadline = shared_->runtime.now() + kLongestStop;
  while (!state().members.empty() && shared_->runtime.now() < deadline &&
         std::ranges::count_if(tenants_, in_grace) != std::ssize(tenants_)) {
    co_await sleep(shared_->runtime, kStopPoll);
  }
}

}  // namespace tenure::agent
