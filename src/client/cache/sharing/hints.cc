#include "client/cache/sharing/hints.h"

#include <map>
#include <numeric>

namespace tenure::cache {
namespace {

constexpr size_t kKeysInRequest = 256;
constexpr int kAttempts = 8;

// MurmurHash3's finalizer. Hosts must agree on it.
uint64_t mix(uint64_t bits) {
  bits = (bits ^ bits >> 33) * 0xff51afd7ed558ccd;
  bits = (bits ^ bits >> 33) * 0xc4ceb9fe1a85ec53;
  return bits ^ bits >> 33;
}

}  // namespace

size_t hint_device(const KeyHash& hash, DeviceSet devices) {
  std::pair<uint64_t, size_t> best;
  for (const size_t device : members(devices)) best = std::max(best, {mix(hash[0] + device), device});
  return best.second;
}

// Each key starts at a place of its own, so two hosts that publish it at once race for one word.
size_t Hints::Key::place() const {
  size_t oldest = hash % bucket.size();
  for (size_t step = 0; step < bucket.size(); ++step) {
    const size_t at = (hash + step) % bucket.size();
    if (bucket[at].is_for(hash)) return at;
    if (bucket[at].hours_old(loaded_at) > bucket[oldest].hours_old(loaded_at)) oldest = at;
  }
  return oldest;
}

Cas Hints::Key::change_to(CacheHint next) const {
  const size_t at = place();
  return {address + at * sizeof next, bucket[at].bits(), next.bits()};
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
    ranges.reserve(group.size());
    for (const size_t key : group) ranges.push_back({keys_[key].address, sizeof(HintBucket)});
    lines_.send(device, Op::kLoad, bytes_of_all(ranges), this, [this, group](const ReplyView& reply) {
      if (reply.payload.size() != group.size() * sizeof(HintBucket)) return;
      for (size_t at = 0; at < group.size(); ++at) {
        keys_[group[at]].bucket = read_as<HintBucket>(reply.payload, at);
        keys_[group[at]].loaded_at = reply.now;
      }
    });
  });
}

std::optional<Head> Hints::holder(size_t key) const {
  const CacheHint hint = keys_[key].bucket[keys_[key].place()];
  return hint.is_for(keys_[key].hash) ? std::optional(hint.head()) : std::nullopt;
}

DeviceSet Hints::publish(std::vector<size_t> keys) {
  for (const size_t key : keys) ++unpublished_[device(key)];
  std::erase_if(keys, [this](size_t key) { return !is_loaded(key); });
  for (int attempts = 0; attempts < kAttempts && !keys.empty(); ++attempts) {
    in_requests(keys, [this](size_t device, const std::vector<size_t>& group) {
      std::vector<Cas> cases;
      for (const size_t at : group) {
        const Key& key = keys_[at];
        cases.push_back(
            key.change_to(key.bucket[key.place()].followed_by(key.hash, lines_.head(), key.loaded_at)));
      }
      lines_.send(device, Op::kCas, bytes_of_all(cases), this, [this, group, device](const ReplyView& reply) {
        if (reply.status == Status::kOk) unpublished_[device] -= group.size();
        for (const Miss& miss : read_all<Miss>(reply.payload)) {
          if (miss.status != Status::kMismatch || miss.index >= group.size()) continue;
          Key& key = keys_[outraced_.emplace_back(group[miss.index])];
          ++unpublished_[device];
          key.bucket[key.place()] = CacheHint(miss.seen);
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
      if (holder(key)) cases.push_back(keys_[key].change_to({}));
    }
    if (!cases.empty()) lines_.send(device, Op::kCas, bytes_of_all(cases));
  });
}

}  // namespace tenure::cache
