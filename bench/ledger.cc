#include "bench/ledger.h"

#include <numeric>
#include <stdexcept>

namespace tenure::bench {

HolderLedger::HolderLedger(BlockCount blocks, const std::string& path)
    : memory_(kMostKept * (sizeof(Life) + sizeof(Clash)) + blocks * sizeof(LifeId), path),
      lives_(memory_.array<Life>(0, kMostKept)),
      clashes_(memory_.array<Clash>(lives_.size_bytes(), kMostKept)),
      holders_(memory_.array<std::atomic<LifeId>>(lives_.size_bytes() + clashes_.size_bytes(), blocks)) {}

LifeId HolderLedger::begin(const Life::Name& name) {
  if (counts().lives >= kMostKept - kMaxHeads * kMaxSlots) {
    throw std::runtime_error("too many fences for one run");
  }
  const LifeId id{++counts().lives};
  (*this)[id].name = name;
  (*this)[id].named = true;
  return id;
}

void HolderLedger::enter(LifeId life, std::span<const PoolBlock> blocks, Instant asked_at) {
  for (const PoolBlock block : blocks) {
    if (block >= holders_.size()) throw std::out_of_range("a granted block lies outside the pool");
    const LifeId earlier = holders_[block].exchange(life);
    if (earlier != LifeId::kNone && !(*this)[earlier].ended()) note_clash(life, earlier, asked_at);
  }
}

void HolderLedger::enter_again(LifeId life, std::span<const PoolBlock> blocks) {
  for (const PoolBlock& block : blocks) {
    if (holders_[block] != life) enter(life, {&block, 1});
  }
}

void HolderLedger::note_clash(LifeId finder, LifeId earlier, Instant asked_at) {
  Clash*& clash = own_clashes_[{finder, earlier}];
  if (clash == nullptr) {
    if (counts().clashes >= kMostKept - kMaxHeads * kMaxSlots) {
      throw std::runtime_error("too many fences for one run");
    }
    clash = &(clashes_[counts().clashes++] = {finder, earlier, now()});
  }
  ++clash->blocks;
  clash->last_asked_at = std::max(clash->last_asked_at, asked_at);
  // After a fence all the finders come here at once, and reading keeps the line shared.
  if (std::atomic<bool>& displaced = (*this)[earlier].displaced; !displaced) displaced = true;
}

void HolderLedger::strike(LifeId life, std::span<const PoolBlock> blocks) {
  for (const PoolBlock block : blocks) {
    LifeId mine = life;
    holders_[block].compare_exchange_strong(mine, LifeId::kNone);
  }
}

std::vector<Owner> HolderLedger::owners() const {
  std::vector<Owner> by_life(1);
  for (const Life& life : lives()) by_life.push_back(life.stands() ? life.owner() : Owner());
  std::vector<Owner> owners;
  owners.reserve(holders_.size());
  for (const LifeId life : holders_) {
    owners.push_back(raw(life) < by_life.size() ? by_life[raw(life)] : Owner());
  }
  return owners;
}

Breaches HolderLedger::breaches() const {
  const auto or_never = [](Instant time) { return time == Instant() ? Instant::max() - 1s : time; };
  const auto end_of = [&](LifeId id) {
    return std::min(or_never((*this)[id].fenced_at), or_never((*this)[id].lapsed_at));
  };
  Breaches found;
  for (const Clash& clash : clashes()) {
    const auto stood = [&](LifeId id) { return clash.first_at + kClockError < end_of(id); };
    // The finder's fence excuses a grant that it read late, but not one that it asked for afterwards.
    const bool asked_too_late = clash.last_asked_at > or_never((*this)[clash.finder].fenced_at) + kClockError;
    if (stood(clash.earlier) && (stood(clash.finder) || asked_too_late)) found.double_holds += clash.blocks;
  }
  for (const Life& life : lives()) {
    if (life.wrote_at.load() > or_never(life.fenced_at) + kClockError) ++found.fenced_writes;
    if (life.given_up && !life.ended()) ++found.claims_taken;
  }
  return found;
}

BlockCount count_leaks(std::span<const Owner> table, std::span<const Owner> believed) {
  if (table.size() != believed.size()) throw std::runtime_error("the pool's size is not the workload's");
  return std::transform_reduce(table.begin(), table.end(), believed.begin(), BlockCount{0}, std::plus(),
                               std::not_equal_to());
}

}  // namespace tenure::bench
