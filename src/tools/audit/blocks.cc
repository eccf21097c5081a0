// The rules for blocks: who may touch one, and how it may change hands.
#include <fmt/core.h>

#include "device/log/text.h"
#include "tools/audit/checker.h"

namespace tenure::audit {
namespace {

using enum BlockState;

bool is_well_formed(Owner owner) {
  return owner == Owner() || owner.state() == kOwned || (owner.state() == kOffered && owner.slot() == Slot{});
}

std::string describe(Owner known) {
  if (is_exact(known)) return log::format_owner(known);
  return fmt::format("head {} inc {}", raw(known.head()), known.incarnation_bits());
}

}  // namespace

bool Checker::Host::is_named_by(Owner owner) const {
  return owner.incarnation_bits() == Owner::low_bits(Incarnation{tenancy.number()});
}

void Checker::access(const Record& record) {
  const Address address{record.address};
  const uint64_t bytes = bytes_in(record);
  if (log::is_table_cas(record, layout_)) {
    if (record.address % sizeof(Word) != 0 || address + bytes > layout_.table.end()) {
      return fail(Rule::kLogIntact, record, "is not on whole words of the table");
    }
    if (record.result != Status::kOk) return check_seen(record);
    check_transition(record);
    change_owners(record);
  } else if (address < layout_.header.start) {
    check_data(record, bytes);
  } else if (record.op == Op::kStore && address < layout_.table.end() &&
             address + bytes > layout_.table.start) {
    fail(Rule::kTransition, record, "wrote to the table");
  }
}

void Checker::check_data(const Record& record, uint64_t bytes) {
  if (bytes == 0) return;
  const uint64_t last = (record.address + bytes - 1) / kBlockBytes;
  if (last >= layout_.blocks) return fail(Rule::kOwnerAccess, record, "ran past the last block");
  const Owner caller = some_slot_of(record.head, record.incarnation);
  for (uint64_t block = record.address / kBlockBytes; block <= last; ++block) {
    if (owners_.of(block) == kUnknown) owners_.set(block, caller);
    const Owner owner = owners_.of(block);
    const bool owns =
        owner == caller || (owner.state() == kOwned && owner.names(record.head, record.incarnation));
    if (!owns || record.role == Role::kManager) [[unlikely]] {
      return fail(Rule::kOwnerAccess, record,
                  fmt::format("was allowed on block {} ({})", device_.first_block + block, describe(owner)));
    }
  }
}

void Checker::check_seen(const Record& record) {
  const uint64_t first = layout_.table.index_of(Address{record.address});
  for (uint64_t block = first; block < first + record.length; ++block) {
    if (!agrees(owners_.of(block), record.before)) return disagree(record, block);
  }
}

void Checker::check_transition(const Record& record) {
  const Owner from = record.before;
  const Owner to = record.after;
  const bool by_manager = record.role == Role::kManager;
  const auto is_caller = [&record](Owner owner) {
    return record.role == Role::kWorker &&
           owner == Owner::holder(record.head, record.incarnation, record.slot);
  };
  const auto is_callers_offer = [&] { return !by_manager && from.names(record.head, record.incarnation); };
  const auto require = [&](bool holds, Rule rule, std::string_view otherwise) {
    if (!holds) fail_change(rule, record, otherwise);
  };

  if (!is_well_formed(from) || !is_well_formed(to) || (from.state() == to.state() && to.state() != kOwned)) {
    return fail_change(Rule::kTransition, record, "no such change exists");
  }
  if (to == from) {
    require(is_caller(to), Rule::kHolderKeeps, "only its holder may renew it");
  } else if (to.state() == kOwned) {
    require(from.state() != kOwned, Rule::kOneOwner, "it was never free in between");
    require(from.state() != kOffered || is_callers_offer(), Rule::kOneOwner, "the offer is not the caller's");
    require(is_caller(to), Rule::kTransition, "a slot may claim only for itself");
  } else if (to.state() == kOffered) {
    require(from.state() != kFree || by_manager, Rule::kTransition, "only a manager may offer free blocks");
    require(from.state() != kOwned || is_caller(from), Rule::kHolderKeeps,
            "only its holder may give it away");
    require(may_be_live(to), Rule::kFenceHolds, "the receiver is not live");
  } else {
    const bool entitled = from.state() == kOwned ? is_caller(from) : by_manager || is_callers_offer();
    require(entitled || may_be_fenced(from), Rule::kHolderKeeps, "its holder is not fenced");
  }
}

// After a disagreement the replay takes the record's word, so that one fault is reported once.
void Checker::change_owners(const Record& record) {
  const uint64_t first = layout_.table.index_of(Address{record.address});
  BlockCount as_recorded = 0;
  bool agreed = true;
  for (uint64_t block = first; block < first + record.length; ++block) {
    const Owner known = owners_.of(block);
    if (known == record.before) [[likely]] {
      ++as_recorded;
    } else if (!agrees(known, record.before)) {
      if (std::exchange(agreed, false)) disagree(record, block);
      if (BlockCount* count = count_of(known); count != nullptr && *count != 0) --*count;
    }
    owners_.set(block, record.after);
  }
  if (BlockCount* count = count_of(record.after)) *count += record.length;
  if (BlockCount* count = count_of(record.before)) {
    *count -= std::min(*count, as_recorded);
  } else if (record.before != Owner()) {
    const Duration taken = reclaims_.freed(record.before, record.length, record.stamp);
    findings_.slowest_reclaim = std::max(findings_.slowest_reclaim, taken);
  }
}

// None unless `owner` is of a live incarnation.
BlockCount* Checker::count_of(Owner owner) {
  Host& host = hosts_[raw(owner.head())];
  if (owner.state() == kFree || !is_exact(owner) || !host.tenancy.is_live() || !host.is_named_by(owner)) {
    return nullptr;
  }
  return owner.state() == kOwned ? &host.slots[raw(owner.slot())].owned : &host.offered;
}

bool Checker::may_be_fenced(Owner owner) const {
  const Host& host = hosts_[raw(owner.head())];
  if (!host.tenancy.is_live() || !host.is_named_by(owner)) return true;
  return owner.state() == kOwned && !host.slots[raw(owner.slot())].tenancy.is_live();
}

bool Checker::may_be_live(Owner offeree) const {
  const Host& host = hosts_[raw(offeree.head())];
  return host.tenancy.is_unknown() || (host.tenancy.is_live() && host.is_named_by(offeree));
}

void Checker::fail_change(Rule rule, const Record& record, std::string_view why) {
  fail(rule, record,
       fmt::format("changed block {} ({} -> {}), but {}",
                   device_.first_block + layout_.table.index_of(Address{record.address}),
                   log::format_owner(record.before), log::format_owner(record.after), why));
}

void Checker::disagree(const Record& record, uint64_t block) {
  const Owner known = owners_.of(block);
  const bool granted_twice = record.result == Status::kOk && known != Owner() && record.after != Owner();
  fail(granted_twice ? Rule::kOneOwner : Rule::kAgreement, record,
       fmt::format("{} block {} as ({}), but by the log it was ({})", granted_twice ? "took" : "saw",
                   device_.first_block + block, log::format_owner(record.before), describe(known)));
}

}  // namespace tenure::audit
