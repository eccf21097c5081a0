// Who may do what. These are plain functions: their callers hold the locks that keep the arguments true.
#pragma once

#include "core/protocol/identity.h"
#include "core/protocol/layout.h"

namespace tenure::device {

// A party that is not fenced: a manager, a live agent or worker, or an agent that has not attached.
struct Caller {
  Incarnation incarnation{};
  Epoch epoch{};
  Head head{};
  Role role{};
  Slot slot{};

  static Caller of(const Identity& who) { return {who.incarnation, who.epoch, who.head, who.role, who.slot}; }

  bool is_manager() const { return role == Role::kManager; }
  bool is_attached() const { return incarnation != Incarnation{}; }
  bool is_live() const { return is_manager() || is_attached(); }
  bool is_agent_of(Head other) const { return role == Role::kAgent && head == other; }
  bool is_named_by(Owner owner) const { return is_attached() && owner.names(head, incarnation); }
  bool is_slot(Owner owner) const {
    return role == Role::kWorker && owner == Owner::holder(head, incarnation, slot);
  }
};

// A table CAS whose compare has passed, with what the control area says of both sides.
struct OwnerChange {
  Owner from;
  Owner to;
  Standing from_incarnation = Standing::kVacant;
  Standing from_slot = Standing::kVacant;
  Standing to_incarnation = Standing::kVacant;

  bool is_renewal() const { return from == to; }
};

bool may_transfer(const Caller& caller, const OwnerChange& transfer);

// A data access to a block with this word. `expect` is the request's, or 0.
bool may_access(const Caller& caller, bool stores, Word word, Word expect);

// A store above the data blocks and below the offers' bodies.
bool may_store(const Caller& caller, const Layout& layout, Address address, uint64_t length);

// A CAS in the control area whose compare has passed. `fenced_through` matters only to a head's watershed.
bool may_swap(const Caller& caller, const Layout& layout, Address address, uint64_t from, uint64_t to,
              Incarnation fenced_through);

bool may_write_body(const Caller& caller, OfferState state);

}  // namespace tenure::device
