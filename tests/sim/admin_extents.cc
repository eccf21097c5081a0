// The operator's extents. Workers judge what they accept, and the census whatever is left behind.
#include "admin.h"
#include "control/pool/within.h"

namespace tenure::sim {
namespace {

template <typename T>
Task<bool> finished(Task<T> work) {
  co_await work;
  co_return true;
}

template <typename T>
Task<> attempt(Scheduler& scheduler, Process& process, Task<T> work) {
  Task<std::optional<bool>> limited =
      control::within(process, control::Operator::kTimeout, finished(std::move(work)));
  const std::optional<bool> done = co_await limited;
  if (done) scheduler.count("extent commands completed");
}

Task<> ask_back(extents::ExtentOperator& extent_operator, Head head, ReleaseOrder order) {
  std::vector<extents::ExtentOperator::Posted> posted = co_await extent_operator.request_release(head, order);
  co_await extent_operator.outstanding(head, posted);
}

Task<> withdraw_unfinished(control::ManagerPort& port, Head head) {
  const std::optional<offers::Inbox> inbox = co_await offers::read_inbox(port.reader, port.layout, head);
  if (!inbox) co_return;
  for (const offers::Offer& offer : inbox->offers) {
    const OfferStage stage = offer.state.stage();
    if (stage == OfferStage::kWriting || stage == OfferStage::kTaken) {
      co_await offers::withdraw(port.reader, port.layout, offer);
    }
  }
}

BlockRange some_range(World& world) {
  const control::Site& site = world.chance.pick(world.sites);
  const BlockCount count = world.chance.spread(1, std::min<BlockCount>(site.blocks, 8));
  return {site.first_block + world.chance.between(0, site.blocks - count), count};
}

}  // namespace

void Admin::deal_in_extents(bool by_force) {
  Chance& chance = world_.chance;
  world_.scheduler.after(chance.one_in(3) ? chance.up_to(1ms) : chance.up_to(2s), [=, this, &chance] {
    if (world_.calm()) return;
    const Head head = world_.any_head();
    const uint64_t roll = chance.below(16);
    if (roll == 0 && by_force) {
      allow_fence(head, FenceCause::kReclaim);
      run([&](Command& command) {
        return attempt(world_.scheduler, command.process, command.extent_operator.reclaim(head));
      });
    } else if (roll == 1) {
      run([&](Command& command) {
        return attempt(world_.scheduler, command.process, command.extent_operator.list());
      });
    } else if (roll < 6) {
      request_release(head);
    } else {
      add(head);
    }
    deal_in_extents(by_force);
  });
}

void Admin::add(Head head) {
  Chance& chance = world_.chance;
  AddOrder order{.lifetime = chance.spread(1ms, 8s)};
  Parcel parcel{head};
  if (chance.one_in(3)) {
    const BlockRange range = order.ranges.emplace_back(some_range(world_));
    while (parcel.size < range.count) parcel.blocks.push_back(range.first + parcel.size++);
  } else {
    parcel.size = order.blocks = chance.spread(1, chance.one_in(8) ? world_.blocks : 4);
    order.contiguous = chance.one_in(3);
  }
  order.tag = world_.post(std::move(parcel));
  if (chance.one_in(2)) order.id = order.tag;
  world_.scheduler.trace("the operator adds {} for head {}", order.tag, raw(head));
  run([&](Command& command) {
    return attempt(world_.scheduler, command.process, command.extent_operator.add(head, order));
  });
}

void Admin::cut_offers_short(DeviceIndex device, Head head) {
  run([&](Command& command) { return withdraw_unfinished(command.op.port(device), head); });
}

void Admin::add_one(Head head, const std::string& tag) {
  const AddOrder order{.tag = tag, .blocks = 1, .id = tag};
  run([&](Command& command) {
    return attempt(world_.scheduler, command.process, command.extent_operator.add(head, order));
  });
}

// Not by a hand-over's tag: that withdraws it, which the witness would take for a broken promise.
void Admin::request_release(Head head) {
  Chance& chance = world_.chance;
  ReleaseOrder order{.lifetime = chance.spread(1ms, 8s)};
  if (chance.one_in(2) && !world_.parcels.empty()) {
    const auto& [tag, parcel] = chance.pick(world_.parcels);
    if (parcel.is_gift) return;
    order.tag = tag;
    head = parcel.to;
  } else if (chance.one_in(2)) {
    order.range = some_range(world_);
  } else {
    order.blocks = chance.between(1, 4);
  }
  run([&](Command& command) {
    return attempt(world_.scheduler, command.process, ask_back(command.extent_operator, head, order));
  });
}

}  // namespace tenure::sim
