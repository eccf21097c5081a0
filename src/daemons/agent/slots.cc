#include "daemons/agent/slots.h"

namespace tenure::agent {
namespace {

constexpr Duration kRetry = 20ms;
constexpr Duration kIdle = 5s;  // an OpenSlot that was given up for lost may still arrive
constexpr Duration kIdleAtRest = 5min;

SlotLabel label_of(const AgentMember& member) {
  SlotLabel label{};
  member.name.copy(label.name.data(), label.name.size());
  member.version.copy(label.version.data(), label.version.size());
  return label;
}

}  // namespace

Slots::Slots(AgentContext& context, const Layout& layout, Channel& commands, Channel& bulk)
    : context_(context),
      layout_(layout),
      commands_(commands),
      bulk_(bulk),
      head_(commands.identity().head),
      device_(commands.identity().device_index),
      due_(context.runtime),
      sweep_due_(context.runtime),
      reconciler_(reconcile_for_ever().in_background()),
      sweeper_(sweep_for_ever().in_background()) {
  commands_.on_break([this] { due_.notify(); });
}

std::optional<Epoch> Slots::epoch_of(Slot slot, Use use) const {
  const Tenancy<Epoch> tenancy = records_[raw(slot)].tenancy;
  const auto& seats = context_.state.attachments.at(device_).seats;
  const auto seat = seats.find(slot);
  if (!tenancy.is_live() || seat == seats.end() || seat->second != SlotUse{use, tenancy.number()}) return {};
  return tenancy.number();
}

bool Slots::has_seat(Slot slot, Epoch epoch) const {
  const auto& seats = context_.state.attachments.at(device_).seats;
  const auto seat = seats.find(slot);
  return seat != seats.end() && seat->second.epoch == epoch;
}

bool Slots::is_clean(Slot slot) const {
  return !records_[raw(slot)].tenancy.in_use() && records_[raw(slot)].owned == 0 && !sweeping_[raw(slot)];
}

std::bitset<kMaxSlots> Slots::unswept() const {
  std::bitset<kMaxSlots> slots;
  for (size_t slot = 0; slot < kMaxSlots; ++slot) {
    slots[slot] = !records_[slot].tenancy.in_use() && records_[slot].owned != 0;
  }
  return slots;
}

Task<> Slots::reconcile_for_ever() {
  for (;;) {
    const Status status = co_await reconcile();
    if (std::exchange(obstacle_, status) != status) context_.grants_due.notify();
    const Duration idle = resting_ ? kIdleAtRest : context_.until_tick(kIdle);
    co_await due_.wait(status == Status::kOk ? idle : status == Status::kBroken ? kRetry : 5 * kRetry);
  }
}

std::vector<Slot> Slots::seat_newcomers(State& next) const {
  std::vector<Slot> opening;
  for (const auto& [slot, member] : next.members) {
    if (!has_read_ || !is_clean(slot)) continue;
    next.attachments.at(device_).seats[slot] = {member.use, records_[raw(slot)].tenancy.number() + 1};
    opening.push_back(slot);
  }
  return opening;
}

// A restore breaks every link, so once on each is enough.
Task<Status> Slots::testify(DeviceTime start) {
  const uint64_t link = commands_.links_opened();
  if (link == testified_on_) co_return Status::kOk;
  if (!commands_.is_open()) co_return Status::kBroken;  // the next link may reach a later server
  const Identity& agent = commands_.identity();
  std::vector<Testimony> all;
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    Testimonies* file = context_.environment.testimonies(slot);
    if (file == nullptr) continue;
    file->at(raw(device_)).note_start(start);
    const Testimony said = file->at(raw(device_)).read();
    if (said.device == agent.device && said.incarnation == agent.incarnation && said.slot == raw(slot))
      all.push_back(said);
  }
  const Reply reply = co_await commands_.call(Op::kTestify, bytes_of_all(all));
  if (reply.ok()) testified_on_ = link;
  co_return reply.status;
}

Task<Status> Slots::reconcile() {
  const std::array<Range, 2> ranges{
      {{layout_.slots.at(Layout::slot_index(head_, Slot{})), sizeof records_},
       {layout_.header.start + offsetof(ControlHeader, restart), sizeof(DeviceTime)}}};
  const Reply read = co_await commands_.load(ranges);
  if (!read.ok()) co_return read.status;
  const Status testified =
      co_await testify(read_as<DeviceTime>(ByteView(read.payload).subspan(sizeof records_)));
  if (testified != Status::kOk) co_return testified;
  const auto records = read_as<decltype(records_)>(read.payload);
  // The memory has been put back to before an epoch that a worker was told of, and would begin it again.
  if (!std::ranges::equal(records_, records, std::less_equal(), &SlotRecord::tenancy, &SlotRecord::tenancy)) {
    const Fence own{
        .incarnation = commands_.identity().incarnation, .head = head_, .cause = FenceCause::kDeviceLost};
    const Reply fenced = co_await commands_.call(Op::kFence, bytes_of(own));
    co_return fenced.ok() ? Status::kFenced : fenced.status;
  }
  records_ = records;
  has_read_ = true;
  context_.grants_due.notify();
  if ((unswept() & ~sweeping_).any()) sweep_due_.notify();

  std::vector<Future<Reply>> sent;
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    const auto member = context_.state.members.find(slot);
    const bool wanted = member != context_.state.members.end() && epoch_of(slot, member->second.use);
    if (!records_[raw(slot)].tenancy.in_use() || wanted) continue;
    const Epoch epoch = records_[raw(slot)].tenancy.number();
    const SlotCommand fence{
        .epoch = epoch, .slot = slot, .may_live = static_cast<uint8_t>(!has_seat(slot, epoch))};
    sent.push_back(commands_.call(Op::kFenceSlot, bytes_of(fence)));
  }
  State next = context_.state;
  std::vector<Slot> opening = seat_newcomers(next);
  if (!context_.commit(std::move(next))) opening.clear();
  // A worker may also be given an epoch that was opened for another, which left before it heard of that.
  auto labelled = labelled_;
  for (const auto& [slot, member] : context_.state.members) {
    const bool may_be_wrong = labelled_[raw(slot)] != member.use && epoch_of(slot, member.use);
    const bool opens = std::ranges::count(opening, slot) > 0;
    if (!may_be_wrong && !opens) continue;
    const SlotLabel label = label_of(member);
    const Address address = layout_.labels.at(Layout::slot_index(head_, slot));
    sent.push_back(commands_.store(address, bytes_of(label)));
    labelled[raw(slot)] = member.use;
  }
  for (const Slot slot : opening) {
    const SlotCommand open{context_.state.attachments.at(device_).seats.at(slot).epoch, slot};
    sent.push_back(commands_.call(Op::kOpenSlot, bytes_of(open)));
  }
  for (Future<Reply>& future : sent) {
    const Reply reply = co_await future;
    if (!reply.ok()) co_return reply.status;
  }
  labelled_ = labelled;
  if (!sent.empty()) due_.notify();
  co_return Status::kOk;
}

Task<> Slots::sweep_for_ever() {
  for (;;) {
    co_await sweep_due_.wait(1h);
    sweeping_ = unswept();
    if (sweeping_.none()) continue;
    const control::Swept swept = co_await control::sweep_slots(bulk_, layout_, sweeping_);
    if (swept.status != Status::kOk) co_await sleep(context_.runtime, kRetry);
    for (size_t slot = 0; slot < kMaxSlots; ++slot) {
      if (sweeping_[slot] && swept.status == Status::kOk) records_[slot].owned = 0;
    }
    sweeping_.reset();
    due_.notify();
  }
}

}  // namespace tenure::agent
