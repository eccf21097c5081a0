#include "daemons/agent/agent.h"

#include "core/protocol/home_devices.h"
#include "core/runtime/every.h"
#include "daemons/agent/device_agent.h"

namespace tenure::agent {
namespace {

constexpr Duration kStopPoll = 5ms;
constexpr Duration kRollCall = 1s;  // a worker that is silent for this long is taken to be paused
constexpr Duration kQuickStop = 1s;
constexpr Duration kGrantRepeat = 1s;
constexpr Duration kGrantGap = 10ms;  // so that many devices' answers make one grant, and not one each
constexpr Duration kTokenGrace = 1ms;

}  // namespace

Agent::Agent(Runtime& runtime, AgentOptions options, AgentEnvironment& environment, State saved)
    : context_(new AgentContext{runtime, std::move(options), environment, std::move(saved)}) {
  const std::vector<control::Site> listed = std::exchange(context_->options.devices, {});
  extend(with_seated(listed), context_->options.hosts);
  listed_ = listed.size();
  for (const auto& [index, attachment] : state().attachments) {
    if (raw(index) >= devices_.size() && attachment.served && attachment.site && !attachment.site->removed)
      unlisted_[raw(index)] = std::make_unique<DeviceAgent>(*context_, index);
  }
  watch_task_ = watch_workers().in_background();
  grant_task_ = send_grants().in_background();
}

Agent::~Agent() = default;

const State& Agent::state() const { return context_->state; }

std::vector<Status> Agent::standings() const {
  std::vector<Status> standings;
  for (const auto& device : devices_) {
    standings.push_back(!device->is_heard() && device->obstacle() == Status::kOk ? Status::kBroken
                                                                                 : device->obstacle());
  }
  return standings;
}

std::vector<Foothold> Agent::footholds() const {
  std::vector<Foothold> footholds;
  for (const IncarnationKeeper* keeper : keepers())
    footholds.push_back({keeper->site(), {keeper->identity(), context_->options.key}, keeper->rest()});
  return footholds;
}

std::vector<IncarnationKeeper*> Agent::keepers() const {
  std::vector<IncarnationKeeper*> keepers;
  keepers.reserve(devices_.size() + unlisted_.size());
  for (const auto& device : devices_) keepers.push_back(device->keeper());
  for (const auto& [index, device] : unlisted_) keepers.push_back(device->keeper());
  std::erase(keepers, nullptr);
  return keepers;
}

std::optional<DeviceIndex> Agent::mislisted() const {
  for (size_t index = 0; index < devices_.size(); ++index) {
    if (devices_[index]->is_astray() || (index >= listed_ && !devices_[index]->site().removed))
      return static_cast<DeviceIndex>(index);
  }
  return std::nullopt;
}

// An older cluster.toml may lack devices on which living workers hold claims.
std::vector<control::Site> Agent::with_seated(std::vector<control::Site> devices) const {
  const auto lives = [this](const auto& seat) { return context_->environment.lives(seat.second.use); };
  size_t needed = devices.size();
  for (const auto& [index, attachment] : state().attachments) {
    if (raw(index) != devices.size() || !attachment.site) continue;
    devices.push_back(*attachment.site);
    if (!attachment.site->removed && std::ranges::any_of(attachment.seats, lives)) needed = devices.size();
  }
  devices.resize(needed);
  return devices;
}

// Others can give blocks to the host wherever its incarnation lives, so its workers must be told of the
// device.
void Agent::take_on_unlisted() {
  size_t needed = 0;
  for (const auto& [index, device] : unlisted_) {
    if (device->keeper() != nullptr) needed = index + 1;
  }
  for (size_t index = devices_.size(); index < needed; ++index) {
    const std::optional<control::Site> site = context_->state.attachments[DeviceIndex{} + index].site;
    if (!site) return;
    devices_.emplace_back();
    follow(index, *site);
  }
}

std::vector<control::Site> Agent::sites() const {
  std::vector<control::Site> sites;
  for (const auto& device : devices_) {
    const std::optional<control::Site>& last = state().attachments.at(DeviceIndex{} + sites.size()).site;
    sites.push_back(device->is_astray() && last ? *last : device->site());
  }
  return sites;
}

void Agent::extend(std::span<const control::Site> devices, uint32_t hosts) {
  listed_ = devices.size();
  context_->options.hosts = hosts;
  // Nothing is on one to which it never sent an Attach, as when an addition is undone.
  while (devices_.size() > devices.size() &&
         state().attachments.at(DeviceIndex{} + (devices_.size() - 1)).nonce == 0) {
    devices_.pop_back();
    context_->state.attachments.erase(DeviceIndex{} + devices_.size());
  }
  devices_.resize(std::max(devices_.size(), devices.size()));
  for (size_t index = 0; index < devices.size(); ++index) follow(index, believed(devices, index));
  context_->grants_due.notify();
}

// An edit can put a removed entry in a live one's place. So a removal counts only if it is plainly of the
// device that is known here. The policy tells of any other that is true.
control::Site Agent::believed(std::span<const control::Site> devices, size_t index) const {
  const control::Site& listed = devices[index];
  const auto last = state().attachments.find(DeviceIndex{} + index);
  if (!listed.removed || last == state().attachments.end()) return listed;
  const control::Site known = last->second.site.value_or(listed);
  const bool is_listed_live = std::ranges::any_of(devices, [&known](const control::Site& each) {
    return !each.removed && each.endpoint.address == known.endpoint.address;
  });
  return known.endpoint == listed.endpoint && !is_listed_live ? listed : known;
}

void Agent::follow(size_t index, control::Site site) {
  site.removed |= context_->removed[index];
  std::unique_ptr<DeviceAgent>& device = devices_[index];
  if (device && device->site().removed) {
    // Once workers have been told that their claims are lost, it is final. Before, the list may have erred.
    if (site.removed || state().attachments.at(DeviceIndex{} + index).nonce != 0) return;
  } else if (device && !site.removed && device->site().endpoint == site.endpoint) {
    return;
  }
  if (auto unlisted = unlisted_.extract(index)) device = std::move(unlisted.mapped());
  std::unique_ptr<IncarnationKeeper> keeper = device ? device->retire() : nullptr;
  device.reset();
  device = std::make_unique<DeviceAgent>(*context_, static_cast<DeviceIndex>(index), std::move(site),
                                         std::move(keeper));
  context_->grants_due.notify();
}

Agent::Admission Agent::join(const AgentMember& member) {
  const auto known =
      std::ranges::find(state().members, member.use, [](const auto& entry) { return entry.second.use; });
  std::optional<Slot> slot;
  if (known == state().members.end()) {
    check_workers();
    slot = vacant_slot();
  } else {
    slot = known->first;
  }
  if (!slot) return Admission::kFull;

  State next = state();
  next.members[*slot] = member;
  // Or the whole state would be saved again for each device.
  for (IncarnationKeeper* keeper : keepers()) keeper->slots().seat_newcomers(next);
  if (!context_->commit(std::move(next))) return Admission::kUnsaved;
  members_changed();
  running_.insert(member.use);
  sent_.erase(member.use);
  context_->grants_due.notify();
  return Admission::kJoined;
}

void Agent::hear_from(Use use) {
  if (std::ranges::count(state().members, use, [](const auto& entry) { return entry.second.use; }) != 0)
    running_.insert(use);
}

// A slot that has no seat is fenced, and opened again once it is swept. This needs no saving, since a
// restarted agent hears of it again.
void Agent::end_tenancy(Use use, const Identity& tenancy) {
  const auto attached = context_->state.attachments.find(tenancy.device_index);
  if (attached == state().attachments.end()) return;
  Attachment& attachment = attached->second;
  if (attachment.device != tenancy.device || attachment.incarnation != tenancy.incarnation) return;
  const auto is_named = [&](const auto& seat) { return seat.second == SlotUse{use, tenancy.epoch}; };
  if (std::erase_if(attachment.seats, is_named) != 0) members_changed();
}

bool Agent::is_clean(Slot slot) const {
  return std::ranges::all_of(keepers(),
                             [slot](IncarnationKeeper* keeper) { return keeper->slots().is_clean(slot); });
}

bool Agent::is_cleaning_up() const {
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    if (!state().members.contains(slot) && !is_clean(slot)) return true;
  }
  return false;
}

// A slot that is still being swept will do if there is no other. Its worker waits for the credentials.
std::optional<Slot> Agent::vacant_slot() const {
  std::optional<Slot> fallback;
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    if (state().members.contains(slot)) continue;
    if (is_clean(slot)) return slot;
    if (!fallback) fallback = slot;
  }
  return fallback;
}

// A death needs no saving: a restarted agent would find it out again.
void Agent::check_workers() {
  const size_t died = std::erase_if(context_->state.members, [this](const auto& entry) {
    const auto& [slot, member] = entry;
    if (context_->environment.lives(member.use)) return false;
    context_->environment.forget(member.use);
    sent_.erase(member.use);
    running_.erase(member.use);
    return true;
  });
  if (died != 0) members_changed();
}

Duration Agent::until_tick(Duration period) const { return context_->until_tick(period); }

void Agent::members_changed() {
  for (IncarnationKeeper* keeper : keepers()) keeper->slots().members_changed();
}

Task<> Agent::watch_workers() {
  for (;;) {
    check_workers();
    for (size_t index = 0; index < devices_.size(); ++index) {
      if (context_->removed[index]) follow(index, devices_[index]->site());
    }
    std::erase_if(unlisted_, [this](const auto& entry) -> bool { return context_->removed[entry.first]; });
    take_on_unlisted();
    co_await sleep(context_->runtime, until_tick(kBeatInterval));
  }
}

Task<> Agent::send_grants() {
  co_await sleep(context_->runtime, 0s);  // never from inside the constructor
  for (;;) {
    co_await context_->grants_due.wait(1h);
    std::bitset<kMaxDevices> serving;
    for (size_t index = 0; index < devices_.size(); ++index)
      serving[index] = !devices_[index]->site().removed;
    context_->homes =
        home_devices(context_->options.head, context_->options.hosts, serving);  // as workers will
    const bool relieved = stopping_ && can_all_stand_in();
    for (const auto& [slot, member] : state().members) {
      Grant grant{context_->options.head, slot, context_->options.hosts, {}, relieved};
      for (const auto& device : devices_) grant.devices.push_back(device->ticket(slot, member.use));
      if (std::exchange(sent_[member.use], grant) != grant) context_->environment.grant(member.use, grant);
    }
    if (devices_.size() > kFirstDevices) co_await sleep(context_->runtime, kGrantGap);
  }
}

// An incarnation may begin or end meanwhile, as when the agent is stopped just after it started. If a device
// on which it has attached is away, the agent keeps running until it reaches that device, for at most the
// length of the grace. A hand-over may be waiting there, and the workers may end before they can ask for
// grace.
Task<> Agent::stop() {
  Runtime& runtime = context_->runtime;
  const Instant began = runtime.now();
  check_workers();
  for (const Use use : std::exchange(running_, {})) context_->environment.ping(use);
  while (!can_all_stand_in() && runtime.now() < began + kRollCall) co_await sleep(runtime, kStopPoll);
  stopping_ = true;
  const Instant called = runtime.now();
  // Workers count their time to stand in from the last grant, and this wait must not use it up.
  const Task<> renewing = every(runtime, kGrantRepeat, [this] {
    if (can_all_stand_in()) sent_.clear();
  });
  for (bool waits = true; waits;) {
    const Duration grace = state().members.empty() ? kTokenGrace : can_all_stand_in() ? kGraceStep : kGrace;
    waits = false;
    for (size_t index = 0; index < devices_.size(); ++index) {
      const bool told = devices_[index]->seek_grace(grace);
      const bool matters = !can_all_stand_in() || state().attachments.at(DeviceIndex{} + index).served;
      waits |= !told && runtime.now() < called + (matters ? kGrace : kQuickStop);
    }
    for (const auto& [index, device] : unlisted_) {
      const bool told = device->keeper() == nullptr || device->keeper()->seek_grace(grace);
      waits |= !told && runtime.now() < called + kQuickStop;
    }
    context_->grants_due.notify();
    co_await sleep(runtime, kStopPoll);
  }
  // The workers will clean up only after those that it leaves behind as members.
  for (const Instant end = runtime.now() + kQuickStop; is_cleaning_up() && runtime.now() < end;)
    co_await sleep(runtime, kStopPoll);
}

}  // namespace tenure::agent
