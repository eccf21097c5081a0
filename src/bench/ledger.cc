#include "bench/ledger.h"

#include <numeric>
#include <stdexcept>

namespace tenure::bench {

Ledger::Ledger(BlockCount blocks, const std::string& path)
    : memory_(kMaxLives * sizeof(Life) + blocks * sizeof(LifeId), path),
      lives_(memory_.array<Life>(0, kMaxLives)),
      holders_(memory_.array<std::atomic<LifeId>>(lives_.size_bytes(), blocks)) {}

LifeId Ledger::begin(const Life::Name& name) {
  if (begun() >= kMaxLives / 2) throw std::runtime_error("workers rejoined too often for the ledger");
  const LifeId id{++begun()};
  (*this)[id].name = name;
  (*this)[id].named = true;
  return id;
}

void Ledger::enter(LifeId life, std::span<const PoolBlock> blocks) {
  for (const PoolBlock block : blocks) {
    if (block >= holders_.size()) throw std::out_of_range("a granted block lies outside the pool");
    const LifeId earlier = holders_[block].exchange(life);
    if (earlier == LifeId::kNone) continue;
    Life& other = (*this)[earlier];
    if (other.taken_at.load() == Instant()) {
      Instant never;
      other.taken_at.compare_exchange_strong(never, now());
    } else if (other.ended()) {
      continue;  // the usual case after a fence, in which all the finders only read
    }
    ++other.taken;
  }
}

void Ledger::strike(LifeId life, std::span<const PoolBlock> blocks) {
  for (const PoolBlock block : blocks) {
    LifeId mine = life;
    holders_[block].compare_exchange_strong(mine, LifeId::kNone);
  }
}

std::vector<Owner> Ledger::owners() const {
  std::vector<Owner> by_life(1);
  for (const Life& life : lives()) by_life.push_back(life.stands() ? life.owner() : Owner());
  std::vector<Owner> owners;
  owners.reserve(holders_.size());
  for (const LifeId life : holders_)
    owners.push_back(raw(life) < by_life.size() ? by_life[raw(life)] : Owner());
  return owners;
}

Breaches Ledger::breaches() const {
  const auto or_never = [](Instant time) { return time == Instant() ? Instant::max() - 1s : time; };
  Breaches found;
  for (const Life& life : lives()) {
    const Instant fenced = or_never(life.fenced_at);
    const Instant ended = std::min(fenced, or_never(life.lapsed_at));
    if (or_never(life.taken_at) + kClockError < ended) found.double_holds += life.taken;
    if (life.wrote_at.load() > fenced + kClockError) ++found.fenced_writes;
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
