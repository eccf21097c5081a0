#include "client/cache/sharing/hints.h"

#include <bit>
#include <map>
#include <numeric>

namespace tenure::cache {
namespace {

constexpr size_t kKeysInRequest = 256;
constexpr int kAttempts = 20;    // each lost race shows one more place of a bucket
constexpr int kMostHolders = 4;  // that have hints for one key, lest a common prompt fill its buckets

// MurmurHash3's finalizer. Hosts must agree on it.
uint64_t mix(uint64_t bits) {
  bits = (bits ^ bits >> 33) * 0xff51afd7ed558ccd;
  bits = (bits ^ bits >> 33) * 0xc4ceb9fe1a85ec53;
  return bits ^ bits >> 33;
}

template <typename Visit>
void for_each_other(const Lines& lines, const KeeperRoll& roll, Visit visit) {
  for (size_t word = 0; word < roll.size(); ++word) {
    for (uint64_t bits = roll[word]; bits != 0; bits &= bits - 1) {
      const auto head = static_cast<Head>(word * 64 + std::countr_zero(bits));
      if (head != lines.head()) visit(head);
    }
  }
}

}  // namespace

void note_enrolments(const Lines& lines, size_t device, const KeeperRoll& roll, Enrolments& enrolments) {
  for_each_other(lines, roll, [&](Head head) { enrolments[head].set(device); });
}

size_t hint_device(const KeyHash& hash, DeviceSet devices) {
  std::pair<uint64_t, size_t> best;
  for (const size_t device : members(devices)) best = std::max(best, {mix(hash[0] + device), device});
  return best.second;
}

// Each key starts at a place of its own, so that those of one bucket seldom race.
template <typename Test>
std::optional<size_t> Hints::Key::first(Test test) const {
  for (size_t step = 0; step < bucket.size(); ++step) {
    if (const size_t at = (hash + step) % bucket.size(); test(bucket[at])) return at;
  }
  return std::nullopt;
}

std::optional<size_t> Hints::Key::place_of(Head holder) const {
  return first([&](CacheHint hint) { return hint.is_for(hash) && hint.head() == holder; });
}

std::optional<size_t> Hints::Key::flag() const {
  return first([this](CacheHint hint) { return hint.flags(hash, loaded_at); });
}

Cas Hints::Key::change(size_t place, CacheHint next) const {
  return {address + place * sizeof next, bucket[place].bits(), next.bits()};
}

std::optional<Cas> Hints::Key::publication(Head holder) const {
  const auto next = [&](size_t at, uint64_t key) { return bucket[at].followed_by(key, holder, loaded_at); };
  const auto has_lapsed = [this](CacheHint hint) { return hint.has_lapsed(loaded_at); };
  const auto names_holder = [&](CacheHint hint) { return hint.is_for(hash) && !has_lapsed(hint); };
  if (const std::optional<size_t> own = place_of(holder)) return change(*own, next(*own, hash));
  const std::optional<size_t> free = first(has_lapsed);
  if (free && std::ranges::count_if(bucket, names_holder) < kMostHolders)
    return change(*free, next(*free, hash));
  if (const std::optional<size_t> at = flag()) {
    if (bucket[*at].hours_old(loaded_at) == 0) return std::nullopt;
    const bool is_for_all = bucket[*at].flags(CacheHint::kEveryKey, loaded_at);
    return change(*at, next(*at, is_for_all ? CacheHint::kEveryKey : hash).as_flag());
  }
  return free ? change(*free, next(*free, hash).as_flag())
              : change(0, next(0, CacheHint::kEveryKey).as_flag());
}

template <typename Send>
void Hints::in_requests(std::span<const size_t> keys, Send send) const {
  const DeviceSet prompt = lines_.prompt();
  std::map<size_t, std::vector<size_t>> groups;
  for (const size_t key : keys) {
    if (!prompt[device(key)]) continue;
    std::vector<size_t>& group = groups[device(key)];
    if (group.size() == kKeysInRequest) send(device(key), std::exchange(group, {}));
    group.push_back(key);
  }
  for (const auto& [device, group] : groups) send(device, group);
}

Hints::Hints(Lines& lines, std::span<const KeyHash> hashes) : lines_(lines) {
  if (!hashes.empty()) for_each_other(lines, lines.last_roll(), [this](Head head) { enrolments_[head]; });
  keys_.reserve(hashes.size());
  for (const KeyHash& hash : hashes) {
    const size_t device = hint_device(hash, lines.in_pool());
    const Region<HintBucket>& buckets = lines.layout(device).cache_hints;
    keys_.push_back({hash[1], device, buckets.at(hash[0] % buckets.count)});
  }
  std::vector<size_t> all(keys_.size());
  std::iota(all.begin(), all.end(), 0);
  in_requests(all, [this](size_t device, const std::vector<size_t>& group) {
    std::vector<Range> ranges;
    ranges.reserve(group.size() + 1);
    for (const size_t key : group) ranges.push_back({keys_[key].address, sizeof(HintBucket)});
    const size_t rolls = lines_.has(device, Feature::kAskedClears) ? 2 : 1;
    ranges.push_back({lines_.layout(device).keepers.start, rolls * sizeof(KeeperRoll)});
    lines_.send(
        device, Op::kLoad, bytes_of_all(ranges), this, [this, device, group, rolls](const ReplyView& reply) {
          if (reply.payload.size() != group.size() * sizeof(HintBucket) + rolls * sizeof(KeeperRoll)) return;
          heard_.set(device);
          const ByteView both = reply.payload.last(rolls * sizeof(KeeperRoll));
          note_enrolments(lines_, device, read_as<KeeperRoll>(both), enrolments_);
          if (rolls == 2)
            for_each_other(lines_, read_as<KeeperRoll>(both, 1), [&](Head) { awaiting_.set(device); });
          for (size_t at = 0; at < group.size(); ++at) {
            keys_[group[at]].bucket = read_as<HintBucket>(reply.payload, at);
            keys_[group[at]].loaded_at = reply.now;
          }
        });
  });
}

Holders Hints::other_holders(size_t key) const {
  Holders holders;
  for (const CacheHint hint : keys_[key].bucket) {
    if (hint.is_for(keys_[key].hash) && hint.head() != lines_.head()) holders.push_back(hint.head());
  }
  return holders;
}

bool Hints::may_omit_any(size_t key, std::span<const Head> keepers) const {
  const auto is_absent = [&](Head head) {
    return !enrolments_.contains(head) || !enrolments_.at(head)[device(key)];
  };
  return !is_loaded(key) || is_flagged(key) || awaiting_[device(key)] ||
         std::ranges::any_of(keepers, is_absent);
}

DeviceSet Hints::publish(std::vector<size_t> keys) {
  for (const size_t key : keys) ++unpublished_[device(key)];
  std::erase_if(keys, [this](size_t key) { return !is_loaded(key); });
  for (int attempts = 0; attempts < kAttempts && !keys.empty(); ++attempts) {
    in_requests(keys, [this](size_t device, const std::vector<size_t>& group) {
      std::vector<Cas> cases;
      std::vector<size_t> sent;
      for (const size_t key : group) {
        const std::optional<Cas> cas = keys_[key].publication(lines_.head());
        if (!cas) continue;
        cases.push_back(*cas);
        sent.push_back(key);
      }
      unpublished_[device] -= group.size() - sent.size();
      if (sent.empty()) return;
      lines_.send(device, Op::kCas, bytes_of_all(cases), this, [=, this](const ReplyView& reply) {
        if (reply.status != Status::kOk) return;
        unpublished_[device] -= sent.size();
        for (const Miss& miss : read_all<Miss>(reply.payload)) {
          if (miss.status != Status::kMismatch || miss.index >= sent.size()) continue;
          Key& key = keys_[outraced_.emplace_back(sent[miss.index])];
          ++unpublished_[device];
          key.bucket[(raw(cases[miss.index].address) - raw(key.address)) / sizeof(CacheHint)] =
              CacheHint(miss.seen);
        }
      });
    });
    lines_.wait();
    keys = std::exchange(outraced_, {});
  }
  DeviceSet lacking;
  for (const size_t device : members(lines_.in_pool())) lacking[device] = unpublished_[device] > 0;
  return lacking;
}

void Hints::clear(std::span<const size_t> keys) {
  in_requests(keys, [this](size_t device, const std::vector<size_t>& group) {
    std::vector<Cas> cases;
    for (const size_t key : group) {
      if (const auto own = keys_[key].place_of(lines_.head())) cases.push_back(keys_[key].change(*own, {}));
    }
    if (!cases.empty()) lines_.send(device, Op::kCas, bytes_of_all(cases), this, [](const ReplyView&) {});
  });
  lines_.wait();
}

}  // namespace tenure::cache
