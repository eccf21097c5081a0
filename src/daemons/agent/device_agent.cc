#include "daemons/agent/device_agent.h"

#include <fmt/core.h>

#include "control/pool/policy.h"
#include "control/pool/sweep.h"
#include "core/base/link_trouble.h"

namespace tenure::agent {
namespace {

constexpr Duration kFirstRetry = 1ms;
constexpr Duration kLongestRetry = 100ms;
constexpr Duration kWaitPerHost = 5ms;
// A rival that was seen to beat counts for this long on a device that does not answer. Otherwise each break
// of that link would let this agent attach elsewhere, only to give way again.
constexpr Duration kRivalMemory = 30s;
constexpr Duration kSuccessorComesWithin = 5s;  // of its fence: the sweep that it awaits is over by then
constexpr Status kUnsaved = Status::kBroken;  // the run folder takes no writes; the environment has said why

// The two words are not read together, but only this agent's own Attach can have written its nonce.
bool is_ours(const HeadRecord& record, const Attachment& attachment) {
  return record.tenancy == Tenancy(attachment.incarnation, Standing::kLive) &&
         record.nonce == attachment.nonce;
}

// Either this agent's Attach won, or two Attaches have won since it looked. The second means that another
// machine uses the head, and this agent must not keep fencing it.
bool has_had_turn(const HeadRecord& record, const Attachment& attachment) {
  return record.nonce == attachment.nonce || record.tenancy.number() > attachment.incarnation;
}

// A machine that booted later has fenced this agent in place of an Attach, which waits for a sweep.
bool has_successor(const HeadRecord& record, const Attachment& attachment, DeviceTime now) {
  return record.nonce == attachment.nonce && !record.tenancy.is_live() &&
         static_cast<FenceCause>(record.cause) == FenceCause::kReattached &&
         now < record.fenced_at + kSuccessorComesWithin;
}

using Answer = std::pair<Reply, Channel*>;

Task<> keep_loading(Channel& hasty, std::span<const Range> ranges, std::function<void(Answer)> answered) {
  co_await sleep(hasty.runtime(), kBeatPatience);
  Reply reply;
  while (reply.status == Status::kBroken) reply = co_await hasty.load(ranges);
  answered({std::move(reply), &hasty});
}

// A restarted agent has less than the silence timeout, so it cannot wait out a handshake that was lost. Nor
// can it give up on one that is only slow. So it dials again beside the first, and takes the first answer.
Task<Answer> load_either_way(Channel& patient, Channel& hasty, std::span<const Range> ranges) {
  Future<Answer> first(patient.runtime());
  patient.send(Op::kLoad, bytes_of_all(ranges), {}, [&patient, set = first.setter()](const ReplyView& reply) {
    set({{reply.status, reply.cause, reply.now, copy_of(reply.payload)}, &patient});
  });
  const Task<> meanwhile = keep_loading(hasty, ranges, first.setter());
  Answer answer = co_await first;
  co_return answer;
}

}  // namespace

DeviceAgent::DeviceAgent(AgentContext& context, DeviceIndex index, control::Site site,
                         std::unique_ptr<IncarnationKeeper> keeper)
    : context_(context), index_(index), site_(std::move(site)), layout_(site_.blocks) {
  std::optional<control::Site>& last_site = context_.state.attachments[index_].site;
  if (!last_site || site_.removed) last_site = site_;
  if (site_.removed) {
    obstacle_ = Status::kRemoved;
  } else {
    keeper_ = std::move(keeper);
    task_ = run().in_background();
  }
}

DeviceAgent::DeviceAgent(AgentContext& context, DeviceIndex index)
    : context_(context),
      index_(index),
      site_(context.state.attachments.at(index).site.value_or(control::Site())),
      layout_(site_.blocks),
      at_last_site_(keep_at(site_, context.state.attachments.at(index)).in_background()) {}

std::unique_ptr<IncarnationKeeper> DeviceAgent::retire() {
  task_ = {};
  at_last_site_ = {};
  return std::move(keeper_);
}

bool DeviceAgent::seek_grace(Duration length) {
  if (keeper_ && keeper_->seek_grace(length)) return true;
  return obstacle_ != Status::kOk && obstacle_ != Status::kBroken && !is_astray();
}

Credential DeviceAgent::credential(DeviceId device, Incarnation incarnation) const {
  return {{.device = device,
           .incarnation = incarnation,
           .key_generation = context_.options.key_generation,
           .head = context_.options.head,
           .role = Role::kAgent,
           .purpose = Purpose::kWatch,
           .device_index = index_},
          context_.options.key};
}

Ticket DeviceAgent::ticket(Slot slot, Use use) const {
  if (obstacle_ == Status::kRemoved)
    return {.first_block = site_.first_block, .blocks = site_.blocks, .removed = true};
  Ticket ticket{site_.endpoint, site_.first_block, site_.blocks, std::nullopt, obstacle_, cause_};
  ticket.trouble = trouble_;
  if (!keeper_ || keeps_elsewhere()) {
    // The new address may be a mistake, and a worker that met other memory there would give up its claims.
    const std::optional<control::Site>& last = context_.state.attachments.at(index_).site;
    if (last &&
        (obstacle_ == Status::kOk || obstacle_ == Status::kBroken || obstacle_ == Status::kNotReady)) {
      ticket.endpoint = last->endpoint;
      ticket.endpoint.range = site_.endpoint.range;
    }
    return ticket;
  }
  ticket.unbacked = keeper_->unbacked();
  const std::optional<Epoch> epoch = keeper_->slots().epoch_of(slot, use);
  if (!epoch) {
    ticket.obstacle = keeper_->slots().obstacle();
    return ticket;
  }
  Identity worker = keeper_->identity();
  worker.role = Role::kWorker;
  worker.slot = slot;
  worker.epoch = *epoch;
  worker.purpose = {};
  ticket.credential = {worker, slot_key(context_.options.key, worker)};
  return ticket;
}

Task<> DeviceAgent::run() {
  for (;;) {
    const uint64_t earlier_nonce = context_.state.attachments.at(index_).nonce;
    const Look look = co_await attach();
    const Incarnation incarnation = look.record.tenancy.number();
    report(fmt::format("attached as incarnation {}", raw(incarnation)));
    set_obstacle(Status::kOk);
    has_attached_ = true;
    leave_last_site();
    commands_for(look.device, incarnation);
    keeper_ = std::make_unique<IncarnationKeeper>(context_, site_, std::move(commands_), look.record,
                                                  look.record.nonce == earlier_nonce);
    const Reply last = co_await keeper_->beat();
    keeper_.reset();
    cause_ = last.status == Status::kWrongDevice ? FenceCause::kDeviceLost : last.cause;
    // A device with other keys or another place has fenced nobody. The incarnation resumes once both agree.
    if (last.status == Status::kFenced || cause_ != FenceCause::kNone) {
      report(fmt::format("incarnation {} is over: {}", raw(incarnation), explain(cause_)));
    }
    context_.grants_due.notify();
  }
}

Task<DeviceAgent::Look> DeviceAgent::attach() {
  Channel patient(context_.runtime, site_.tcp(), credential(DeviceId{}, Incarnation{}), kAgentPatience);
  Channel hasty(context_.runtime, site_.tcp(), credential(DeviceId{}, Incarnation{}), kBeatPatience);
  for (Channel* channel : {&patient, &hasty}) channel->keep(context_.milestones.at(raw(index_)));
  const Attachment& last = context_.state.attachments.at(index_);
  if (keeper_) {
    at_last_site_ = keep_on().in_background();
  } else if (last.served && last.site && last.site->tcp() != site_.tcp()) {
    at_last_site_ = keep_at(*last.site, last).in_background();
  }
  if (last.nonce != 0 && !has_attached_) {
    // Its silence is being counted, so it has no time to go through the device's line twice.
    commands_for(last.device, last.incarnation).connect();
  }
  for (Duration pause = kFirstRetry;; pause *= 2) {
    const Look look = co_await try_to_attach(patient, hasty);
    if (look.status == Status::kOk) co_return look;
    if (look.status == Status::kMismatch) {
      pause = kFirstRetry;
    } else {
      // Only a rival keeps an agent fenced, and claiming again would not help its workers.
      set_obstacle(look.status == Status::kFenced ? Status::kHeadTaken : look.status);
    }
    // After a power loss every host waits here, and their looks would keep the managers from the device.
    const Duration longest = look.status == Status::kNotReady ? kWaitPerHost * context_.options.hosts : 0s;
    pause = std::min(pause, std::clamp<Duration>(longest, kLongestRetry, 1s));
    co_await sleep(context_.runtime, pause);
  }
}

// The list may be wrong, old or early, which must cost no claim or hand-over, and keep no dead worker's
// blocks.
Task<> DeviceAgent::keep_at(control::Site site, Attachment attachment) {
  auto commands = std::make_unique<Channel>(
      context_.runtime, site.tcp(), credential(attachment.device, attachment.incarnation), kAgentPatience);
  commands->connect();
  // As no incarnation, so that the device logs no rejection if this one has been fenced.
  std::optional<Channel> looks(std::in_place, context_.runtime, site.tcp(),
                               credential(DeviceId{}, Incarnation{}));
  const Address address = Layout(site.blocks).heads.at(raw(context_.options.head));
  Reply reply = co_await looks->load(address, sizeof(HeadRecord));
  while (!reply.ok()) {
    co_await sleep(context_.runtime, kLongestRetry);
    reply = co_await looks->load(address, sizeof(HeadRecord));
  }
  looks.reset();
  const auto record = read_as<HeadRecord>(reply.payload);
  if (!is_ours(record, attachment)) co_return;
  keeper_ = std::make_unique<IncarnationKeeper>(context_, site, std::move(commands), record, true);
  co_await keep_on();
}

Task<> DeviceAgent::keep_on() {
  co_await keeper_->beat();
  keeper_.reset();
}

void DeviceAgent::leave_last_site() {
  at_last_site_ = {};
  keeper_.reset();
}

// kOk: the head's live incarnation is this agent's. kMismatch: look again. Anything else is an obstacle.
Task<DeviceAgent::Look> DeviceAgent::try_to_attach(Channel& patient, Channel& hasty) {
  const uint64_t head = raw(context_.options.head);
  const std::array<Range, 3> ranges{
      {{layout_.header.start, sizeof(ControlFront)},
       {layout_.policy.at(head) + offsetof(PolicyRecord, banned), sizeof(Setting)},
       {layout_.heads.at(head), sizeof(HeadRecord)}}};
  const Answer first = co_await load_either_way(patient, hasty, ranges);
  const Reply& reply = first.first;
  Channel& channel = *first.second;
  if (!reply.ok()) {
    const bool beats = context_.rivals.contains(index_) && context_.rivals.at(index_);
    if (!beats || context_.runtime.now() - rival_.seen_at > kRivalMemory) context_.rivals.erase(index_);
    co_return Look{reply.status};
  }
  struct Seen {
    ControlFront front;
    Setting banned;
    HeadRecord record;
  };
  const auto seen = read_as<Seen>(reply.payload);
  const Look look{Status::kOk, channel.device().id, seen.record};
  const ControlHeader& header = seen.front.header;
  const control::Policy policy = control::pool_policy(header, seen.front.later_devices);
  context_.note_removals(policy);  // a banned host has no incarnation that would look

  State next = context_.state;
  Attachment& attachment = next.attachments.at(index_);
  const bool ours = is_ours(look.record, attachment);
  if (ours) attachment.device = look.device;
  if (ours || obstacle_in(header) == Status::kOk) attachment.site = site_;
  attachment.served |=
      attachment.device == look.device &&
      (has_had_turn(look.record, attachment) || (unseated_ && look.record.tenancy.number() > *unseated_));
  next.outranked |= context_.rivals.contains(index_) && context_.rivals.at(index_);
  if (!context_.commit(next)) co_return Look{kUnsaved};
  const bool has_rival = !ours && (attachment.served || next.outranked) && look.record.tenancy.is_live();
  if (!has_rival) context_.rivals.erase(index_);
  if (ours) co_return look;

  // It may have happened while no agent ran, or since it last looked.
  if (attachment.served &&
      (cause_ == FenceCause::kNone || look.record.tenancy.standing() == Standing::kFenced)) {
    cause_ = attachment.device != look.device ? FenceCause::kDeviceLost
                                              : static_cast<FenceCause>(look.record.cause);
  }
  // The device checks these two as well. Looking first keeps its log of rejections for real trouble.
  if (obstacle_in(header) != Status::kOk) co_return Look{Status::kNotReady};
  if (seen.banned.value() != 0) co_return Look{Status::kBanned};
  // An agent that starts from an older run folder takes its own host's incarnation for a rival's, but nobody
  // beats for that. It fences it as a manager would.
  const Duration silence = has_rival ? watch_rival(look.record) : 0s;
  if (!has_attached_ && silence >= policy.pool.silence() + rest_of(look.record) &&
      reply.now >= policy.suspension_end(raw(index_))) {
    const Fence fence{look.record.tenancy.number(), look.record.beat, context_.options.head,
                      FenceCause::kSilence};
    co_await channel.call(Op::kFence, bytes_of(fence));
  }
  // A rival on any device keeps this agent off them all, or the head would be split between two machines.
  if (!context_.rivals.empty()) co_return Look{Status::kFenced};
  if (has_successor(look.record, attachment, reply.now)) co_return Look{Status::kUnswept};

  leave_last_site();
  const std::optional<Attach> request = prepare(look, reply.now.time_since_epoch().count());
  if (!request) co_return Look{kUnsaved};
  if (obstacle_ == Status::kBanned) set_obstacle(Status::kOk);
  // Silence counts from the attach, so that goes over a link which can then beat.
  const Reply answer =
      co_await commands_for(look.device, request->expect.number() + 1).call(Op::kAttach, bytes_of(*request));
  // The attach would have fenced its predecessor, which is gone even if this one must wait for a sweep.
  if (answer.status == Status::kUnswept && look.record.tenancy.is_live()) {
    unseated_ = look.record.tenancy.number();
    // Only a live incarnation may sweep, and that one may be the pool's last.
    Channel bulk(context_.runtime, site_.tcp(),
                 credential(look.device, look.record.tenancy.number()).for_purpose(Purpose::kBulk),
                 kAgentPatience);
    const control::Heads heads = co_await control::read_heads(bulk, layout_);
    co_await control::sweep_heads(bulk, layout_, heads);
    const Fence fence{look.record.tenancy.number(), look.record.beat, context_.options.head,
                      FenceCause::kReattached};
    co_await channel.call(Op::kFence, bytes_of(fence));
  }
  co_return Look{answer.ok() ? Status::kMismatch : answer.status};
}

Channel& DeviceAgent::commands_for(DeviceId device, Incarnation incarnation) {
  const Credential wanted = credential(device, incarnation);
  if (!commands_ || commands_->identity() != wanted.identity)
    commands_ = std::make_unique<Channel>(context_.runtime, site_.tcp(), wanted, kAgentPatience);
  return *commands_;
}

// Returns for how long it has been silent, counting only the time in which the device answered.
Duration DeviceAgent::watch_rival(const HeadRecord& record) {
  const auto [rival, is_new] = context_.rivals.try_emplace(index_, false);
  const Instant now = context_.runtime.now();
  const bool is_same = !is_new && record.tenancy == rival_.tenancy;
  const bool is_silent = is_same && record.beat == rival_.beat;
  rival->second |= is_same && !is_silent;
  rival_ = {record.tenancy, record.beat, now,
            is_silent ? rival_.silence + std::min(now - rival_.seen_at, kLongestRetry) : 0s};
  return rival_.silence;
}

// An Attach whose outcome is unknown may still arrive, so its repeat keeps the nonce. A copy of this process
// draws the same numbers, so the nonce is salted.
std::optional<Attach> DeviceAgent::prepare(const Look& look, uint64_t salt) {
  State next = context_.state;
  Attachment& attachment = next.attachments.at(index_);
  const Incarnation incarnation = look.record.tenancy.number() + 1;
  if (attachment.device != look.device || attachment.incarnation != incarnation) {
    attachment = {look.device, incarnation, (context_.runtime.random() ^ salt) | 1, attachment.served};
    attachment.site = site_;
  }
  const Attach request{look.record.tenancy, attachment.nonce};
  return context_.commit(std::move(next)) ? std::optional(request) : std::nullopt;
}

void DeviceAgent::set_obstacle(Status obstacle) {
  const std::string_view trouble = obstacle == Status::kBroken ? link_trouble(site_.endpoint.address) : "";
  if (obstacle == obstacle_ && trouble == trouble_) return;
  obstacle_ = obstacle;
  trouble_ = trouble;
  context_.grants_due.notify();
  if (obstacle != Status::kOk) report(fmt::format("cannot attach: {}", explain(obstacle)));
}

void DeviceAgent::report(const std::string& event) const {
  context_.environment.report(fmt::format("device {}: {}", raw(index_), event));
}

}  // namespace tenure::agent
