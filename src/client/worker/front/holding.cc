#include "client/worker/front/holding.h"

#include <algorithm>

#include "client/worker/front/headroom.h"
#include "client/worker/middle/raw_store.h"

namespace tenure::worker {

// Room for some thousands of holdings, taken from the kernel and given back to it whole.
struct HoldingSlab {
  static constexpr size_t kCapacity = 2048;
  static constexpr size_t kBytes = kCapacity * sizeof(Holding);

  HoldingSlab(HoldingLedger& owner, Mapping room) : memory(std::move(room)), ledger(&owner) {}
  HoldingSlab(const HoldingSlab&) = delete;
  HoldingSlab& operator=(const HoldingSlab&) = delete;
  ~HoldingSlab() { std::ranges::destroy(holdings()); }

  std::span<Holding> holdings() const { return {memory.as<Holding>(), made}; }

  Mapping memory;
  size_t made = 0;
  size_t in_use = 0;
  HoldingLedger* ledger;  // null once the ledger is gone; the slab then goes with its last holding
};

Holding::Drained Holding::drained() {
  RawStore::join_accesses(*this);
  return {*this};
}

bool Holding::may_leave_at_once() const {
  return accesses == 0 && !extras && !RawStore::reaches(*tenancy, entries);
}

void HoldingLedger::recycle(Holding& holding) {
  HoldingSlab* const slab = holding.slab;
  holding.entries.clear();
  holding.tenancy.reset();
  holding.extras.reset();
  holding.library.reset();
  const bool emptied = --slab->in_use == 0;
  if (slab->ledger != nullptr) {
    slab->ledger->spare_.push_back(&holding);
    slab->ledger->empty_slabs_ += emptied ? 1 : 0;
  } else if (emptied) {
    delete slab;
  }
}

HoldingLedger::HoldingLedger() = default;

HoldingLedger::~HoldingLedger() {
  for (const Handle& handle : handles()) remove(*handle);
  for (std::unique_ptr<HoldingSlab>& slab : slabs_) {
    if (slab->in_use > 0) slab.release()->ledger = nullptr;
  }
}

bool HoldingLedger::map_ahead(size_t count) {
  const size_t unmade = slabs_.empty() ? 0 : HoldingSlab::kCapacity - slabs_.back()->made;
  try {
    while (unmade + ahead_.size() * HoldingSlab::kCapacity < count) ahead_.emplace_back(HoldingSlab::kBytes);
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

Holding& HoldingLedger::take_spare() {
  if (spare_.empty()) {
    if (slabs_.empty() || slabs_.back()->made == HoldingSlab::kCapacity) {
      while (!map_ahead(1)) await_memory();
      slabs_.push_back(std::make_unique<HoldingSlab>(*this, std::move(ahead_.back())));
      ahead_.pop_back();
      ++empty_slabs_;
    }
    HoldingSlab& slab = *slabs_.back();
    spare_.push_back(new (slab.memory.as<Holding>() + slab.made++) Holding{.slab = &slab});
  }
  Holding& holding = *spare_.back();
  spare_.pop_back();
  if (holding.slab->in_use++ == 0) --empty_slabs_;
  return holding;
}

Handle HoldingLedger::add(std::shared_ptr<DeviceTenancy> tenancy, Entries entries) {
  Holding& holding = take_spare();
  holding.tenancy = std::move(tenancy);
  holding.entries = std::move(entries);
  const SpinLock::Hold hold(lock);
  publish(holding);
  return Handle::adopt(&holding);
}

void HoldingLedger::restore(const Handle& handle) {
  const SpinLock::Hold hold(lock);
  handle->let_go = false;
  note_places(*handle);
}

std::optional<Word> HoldingLedger::word_if_claimed(DeviceTenancy& tenancy, Block block) {
  if (!tenancy.session.is_mine(block)) return std::nullopt;
  if (tenancy.places_trims != trims_) find_places(tenancy);
  const SpinLock::Hold hold(lock);
  const auto [holding, index] = tenancy.places.as<Place>()[raw(block)];
  const bool claimed = holding != nullptr && !holding->let_go && holding->tenancy.get() == &tenancy &&
                       index < holding->entries.size() && holding->entries[index].block == block &&
                       holding->holds(index);
  return claimed ? std::optional(holding->entries[index].word) : std::nullopt;
}

void HoldingLedger::find_places(DeviceTenancy& tenancy) {
  Mapping places(tenancy.session.layout().blocks * sizeof(Place));
  {
    const SpinLock::Hold hold(lock);
    std::swap(tenancy.places, places);
    tenancy.places_trims = trims_;
    notes_places_ = true;
  }
  for (const Handle& handle : handles()) {
    const SpinLock::Hold hold(lock);
    if (handle->tenancy.get() == &tenancy) note_places(*handle);
  }
}

void HoldingLedger::note_places(Holding& holding) const {
  auto* const places = holding.tenancy->places.as<Place>();
  for (size_t index = 0; places != nullptr && index < holding.entries.size(); ++index) {
    // A hand-over's gaps are marked only after it is added, but they have no word.
    const auto [block, word] = holding.entries[index];
    if (holding.holds(index) && word != Word()) places[raw(block)] = {&holding, index};
  }
}

std::vector<Holding*> HoldingLedger::lend_blanks(size_t count) {
  std::vector<Holding*> blanks(count);
  for (Holding*& blank : blanks) blank = &take_spare();
  return blanks;
}

void HoldingLedger::return_blanks(std::span<Holding* const> blanks) {
  for (Holding* blank : blanks) recycle(*blank);
}

void HoldingLedger::free_empty_slabs() {
  std::erase_if(spare_, [](const Holding* holding) { return holding->slab->in_use == 0; });
  std::erase_if(slabs_, [](const auto& slab) { return slab->in_use == 0; });
  spare_.shrink_to_fit();
  empty_slabs_ = 0;
  ++trims_;
}

HoldingLedger::Iterator& HoldingLedger::Iterator::operator++() {
  for (current_ = {}; !current_ && (!rest_.empty() || next_slab_ < ledger_->slabs_.size());) {
    if (rest_.empty()) rest_ = ledger_->slabs_[next_slab_++]->holdings();
    const SpinLock::Hold hold(ledger_->lock);
    for (; !rest_.empty() && !current_; rest_ = rest_.subspan(1)) {
      if (!rest_.front().let_go || (draining_too_ && rest_.front().accesses > 0)) current_ = &rest_.front();
    }
  }
  return *this;
}

}  // namespace tenure::worker
