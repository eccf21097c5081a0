// Simulates ways to share cached values among 64 hosts.
//   g++ -O2 -std=c++20 simulate.cc -o simulate && ./simulate conversation_trace.jsonl
//
// An id is 512 tokens and 160 MiB. Only an unbroken prefix counts as hits. A request reads its hits at 3
// GB/s, computes the rest at 50 ms an id, and only then stores them. Prompts are evicted from their tails,
// and a full pool evicts from the host that holds most, as fair shares do.
#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <functional>
#include <map>
#include <queue>
#include <random>
#include <set>
#include <sstream>
#include <unordered_map>
#include <vector>

namespace {

constexpr int kHosts = 64;
constexpr int kPrefillHosts = 16;
constexpr uint64_t kIdBytes = 160 << 20;
constexpr uint64_t kBlock = 2 << 20;
constexpr double kIdsPerTiB = double(1ULL << 40) / kIdBytes;
constexpr double kReadTime = kIdBytes / 3e9;
constexpr double kComputeTime = 0.05;
constexpr double kTokenTime = 0.025;
constexpr double kHot = 10;  // a value that was used within so many seconds
constexpr double kTimeout = 1;

struct Request {
  double time;
  int output;
  std::vector<int> ids;
};
struct Trace {
  const char* name;
  std::vector<Request> requests;
  int ids = 0;
};

Trace read_trace(const char* path) {
  Trace trace{"chat"};
  std::ifstream file(path);
  for (std::string line; getline(file, line);) {
    std::ranges::replace_if(
        line, [](char c) { return !isdigit(c); }, ' ');
    std::istringstream numbers(line);
    Request request;
    int input;
    numbers >> request.time >> input >> request.output;
    request.time /= 1000;
    for (int id; numbers >> id; trace.ids = std::max(trace.ids, id + 1)) request.ids.push_back(id);
    trace.requests.push_back(request);
  }
  // Its times are rounded to 3 s, which would make requests collide more than they did.
  auto& all = trace.requests;
  for (size_t first = 0, end = 0; first < all.size(); first = end) {
    while (end < all.size() && all[end].time == all[first].time) ++end;
    for (size_t at = first + 1; at < end; ++at) all[at].time += 2.9 * (at - first) / (end - first);
  }
  return trace;
}

// Ten conversations begin each second, on one of 2,000 prefixes (Zipf 1.1), and half of all turns get
// another.
Trace skewed_trace() {
  Trace trace{"skewed"};
  std::mt19937_64 random(1);
  std::vector<std::vector<int>> prefixes(2000);
  std::vector<double> weights;
  for (auto& prefix : prefixes) {
    for (int length = 4 + random() % 29; length > 0; --length) prefix.push_back(trace.ids++);
    weights.push_back(std::pow(weights.size() + 1, -1.1));
  }
  std::discrete_distribution<> zipf(weights.begin(), weights.end());
  std::exponential_distribution<> gap(1);
  for (double start = 0; start < 3600; start += gap(random) / 10) {
    Request request{start, 300, prefixes[zipf(random)]};
    do {
      for (int length = 1 + random() % 5; length > 0; --length) request.ids.push_back(trace.ids++);
      trace.requests.push_back(request);
      request.time += 10 + 50 * gap(random);
    } while (random() % 2 == 0 && request.time < 3600);
  }
  std::ranges::sort(trace.requests, {}, &Request::time);
  return trace;
}

// kCopy keeps a copy of each remote hit. kMixed copies hot values and moves the others. kRead leaves the
// value where it is and keeps nothing: a letter, a copy that is dropped, or a read grant. kReadHot keeps hot
// ones.
enum Policy { kPrivate, kIdeal, kMove, kCopy, kMixed, kRead, kReadHot };
enum Routing { kRandom, kLeastLoaded, kPrefix, kPrefillDecode };
// A crash every 5 minutes; or every host reboots once, having passed on nothing, its values as new ones, or
// its values with their ages.
enum Fault { kNone, kCrashes, kReboots, kRebootsAsNew, kRebootsWithAges };
const char* kPolicies[] = {"private", "ideal", "move", "copy", "mixed", "read", "read+hot"};
const char* kRoutings[] = {"random", "least-loaded", "prefix", "prefill/decode"};
const char* kFaults[] = {"none", "crashes", "reboots", "reboots+new", "reboots+ages"};

class Run {
 public:
  Run(const Trace& trace, double tib, Policy policy, Routing routing, Fault fault)
      : policy_(policy), routing_(routing), room_(tib * kIdsPerTiB), values_(trace.ids) {
    for (const Request& request : trace.requests) at(request.time, [&] { arrive(request); });
    for (int turn = 1; fault == kCrashes && turn < 12; ++turn)
      at(turn * 300, [=, this] { leave(faults_() % kHosts, fault); });
    for (int host = 0; fault >= kReboots && host < kHosts; ++host)
      at(300 + host * 50, [=, this] { leave(host, fault); });
    for (; !events_.empty(); events_.erase(events_.begin())) {
      now_ = events_.begin()->first;
      events_.begin()->second();
    }
    const double distinct =
        std::ranges::count_if(values_, [](const Value& value) { return value.holders != 0; });
    const double remote = moved_ + copied_ + read_;
    std::ranges::sort(holders_asked_);
    printf("%-6s %5.2f %-14s %-12s %-8s %5.1f %6.1f %6.1f %6.1f %6.1f %5.1f %6.1f %6.1f %4d %7.1f %6.1f\n",
           trace.name, tib, kRoutings[routing], kFaults[fault], kPolicies[policy], 100 * hits_ / lookups_,
           100 * decode_hits_ / lookups_, moved_ / kIdsPerTiB, copied_ / kIdsPerTiB, read_ / kIdsPerTiB,
           100 * (1 - distinct / held_), 100 * bounced_ / std::max(moved_, 1.0),
           100 * waited_ / holders_asked_.size(), holders_asked_[holders_asked_.size() * 99 / 100],
           100 * std::ranges::max(served_) / std::max(remote, 1.0), passed_on_ / kIdsPerTiB);
  }

 private:
  struct Value {
    uint64_t holders = 0;
    int hint = -1;  // who set it last. kRead knows only this, and the others know all holders
    double used = -1e9;
    double moved = -1e9;
    double read_until = 0;
  };
  struct Host {
    std::unordered_map<int, uint64_t> stamps;
    std::set<std::pair<uint64_t, int>> order;
    int load = 0;
    bool away = false;
  };

  void at(double time, std::function<void()> event) { events_.emplace(time, std::move(event)); }
  bool has(int host, int id) const { return values_[id].holders >> host & 1; }

  void drop(int host, int id) {
    hosts_[host].order.erase({hosts_[host].stamps[id], id});
    hosts_[host].stamps.erase(id);
    values_[id].holders &= ~(1ULL << host);
    --held_;
  }

  void put(int host, int id, uint64_t stamp) {
    if (has(host, id)) drop(host, id);
    hosts_[host].order.emplace(hosts_[host].stamps[id] = stamp, id);
    values_[id].holders |= 1ULL << host;
    if (++held_ <= room_) return;
    for (int other = 0; other < kHosts; ++other) {
      if (hosts_[other].order.size() > hosts_[host].order.size()) host = other;
    }
    drop(host, hosts_[host].order.begin()->second);
  }

  int choose(int first, int count, int start, bool by_load) {
    int best = -1;
    for (int step = 0; step < count; ++step) {
      const int host = first + (start + step) % count;
      if (!hosts_[host].away && (best < 0 || (by_load && hosts_[host].load < hosts_[best].load))) best = host;
    }
    return best;
  }

  void occupy(int host, double until) {
    ++hosts_[host].load;
    at(until, [=, this] { --hosts_[host].load; });
  }

  // Returns the length of the prefix that hit, and advances `time` to when it has been read.
  size_t get(int host, const std::vector<int>& ids, double& time) {
    if (policy_ == kIdeal) host = 0;
    uint64_t stamp = clock_ += ids.size();
    uint64_t asked = 0;
    double waited = 0;
    size_t hits = 0;
    for (int from = -1; const int id : ids) {
      Value& value = values_[id];
      const bool local = has(host, id);
      if (!local && (policy_ == kPrivate || value.holders == 0)) break;
      const bool hot = now_ - value.used < kHot;
      const bool moves = !local && (policy_ == kMove || (policy_ == kMixed && !hot));
      const bool keeps = policy_ == kCopy || policy_ == kMixed || (policy_ == kReadHot && hot);
      if (!local) {
        const int turn = picks_() % kHosts;
        if (policy_ == kRead && !has(from = value.hint, id)) break;
        if (from < 0 || !has(from, id))
          from = (std::countr_zero(std::rotr(value.holders, turn)) + turn) % kHosts;
        asked |= 1ULL << from;
        ++served_[from];
      }
      if (moves) {  // it cannot leave while it is being read
        waited += std::max(0.0, value.read_until - time);
        if (waited > kTimeout) break;
        time = std::max(time, value.read_until);
        ++moved_;
        bounced_ += now_ - value.moved < kHot;
        value.moved = now_;
        drop(from, id);
      } else if (!local) {
        ++(keeps ? copied_ : read_);
      }
      put(local || moves || keeps ? host : from, id, stamp--);
      value.used = now_;
      value.read_until = std::max(value.read_until, time += kReadTime);
      ++hits;
    }
    waited_ += waited > 0.001;
    holders_asked_.push_back(std::popcount(asked));
    return hits;
  }

  void arrive(const Request& request) {
    const auto& ids = request.ids;
    const uint64_t draw =
        routing_ == kPrefix ? ids[ids.size() > 1] * 0x9e3779b97f4a7c15 >> 40 : random_() >> 40;
    const int host = choose(0, routing_ == kPrefillDecode ? kPrefillHosts : kHosts, draw,
                            routing_ == kLeastLoaded || routing_ == kPrefillDecode);
    double time = now_;
    const size_t hits = get(host, ids, time);
    hits_ += hits;
    lookups_ += ids.size();
    time += (ids.size() - hits) * kComputeTime;
    occupy(host, time + (routing_ == kPrefillDecode ? 0 : request.output * kTokenTime));
    at(time, [=, this, &request, &ids] {
      for (size_t end = ids.size(); end > hits && !hosts_[host].away; --end)
        put(values_[ids[end - 1]].hint = policy_ == kIdeal ? 0 : host, ids[end - 1], ++clock_);
      // The plug-ins then touch the earlier pages, wherever those are.
      for (size_t end = hits; end > 0; --end) {
        const int id = ids[end - 1];
        const int other =
            policy_ == kRead ? values_[id].hint : std::countr_zero(values_[id].holders) % kHosts;
        if (has(host, id) || (policy_ != kPrivate && has(other, id)))
          put(has(host, id) ? host : other, id, ++clock_);
      }
      if (routing_ != kPrefillDecode) return;
      const int decoder = choose(kPrefillHosts, kHosts - kPrefillHosts, random_() >> 40, true);
      double read = now_;
      decode_hits_ += get(decoder, ids, read);
      occupy(decoder, read + request.output * kTokenTime);
    });
  }

  void leave(int host, Fault fault) {
    hosts_[host].away = true;
    at(now_ + 49, [=, this] { hosts_[host].away = false; });
    for (int count = 0, heir = 0; !hosts_[host].order.empty();) {
      const auto [stamp, id] = *hosts_[host].order.begin();
      drop(host, id);
      if (fault < kRebootsAsNew || values_[id].holders != 0) continue;
      if (count++ % 16 == 0) heir = choose(0, kHosts, faults_() >> 40, false);
      put(values_[id].hint = heir, id, fault == kRebootsWithAges ? stamp : ++clock_);
      ++passed_on_;
    }
  }

  const Policy policy_;
  const Routing routing_;
  const size_t room_;
  std::vector<Value> values_;
  Host hosts_[kHosts];
  std::multimap<double, std::function<void()>> events_;
  std::mt19937_64 random_{1}, picks_{2}, faults_{3};
  double now_ = 0;
  uint64_t clock_ = 0;
  size_t held_ = 0;
  double lookups_ = 0, hits_ = 0, decode_hits_ = 0, moved_ = 0, copied_ = 0, read_ = 0, bounced_ = 0,
         waited_ = 0, passed_on_ = 0;
  double served_[kHosts] = {};
  std::vector<int> holders_asked_;
};

// The keeper's best fit (src/client/cache/free_runs.cc), in one host's 128 GiB. For each prompt that it
// stores once it is full, it finds how much of it has its blocks to itself, and what else lies in the other
// blocks.
void packing(const Trace& trace, uint64_t size) {
  using Piece = std::pair<uint64_t, uint64_t>;  // length and place
  std::set<Piece> by_length;
  std::map<uint64_t, uint64_t> lengths;
  std::vector<uint64_t> used(65536);
  const auto list = [&](uint64_t place, uint64_t length) {
    by_length.emplace(lengths[place] = length, place);
  };
  const auto unlist = [&](uint64_t place) {
    const uint64_t length = lengths.extract(place).mapped();
    by_length.erase({length, place});
    return length;
  };
  for (uint64_t block = 0; block < used.size(); ++block) list(block * kBlock, kBlock);
  std::map<uint64_t, std::pair<uint64_t, std::vector<Piece>>> order;
  std::unordered_map<uint64_t, uint64_t> stamps;
  bool full = false;
  const auto evict = [&] {
    const auto [key, pieces] = order.extract(order.begin()).mapped();
    stamps.erase(key);
    for (auto [length, place] : pieces) {
      used[place / kBlock] -= length;
      if ((place + length) % kBlock != 0 && lengths.contains(place + length))
        length += unlist(place + length);
      if (auto before = lengths.lower_bound(place); place % kBlock != 0 && before != lengths.begin()) {
        --before;
        if (before->first + before->second == place) length += unlist(place = before->first);
      }
      list(place, length);
    }
    full = true;
  };
  const uint64_t per_id = std::llround(double(kIdBytes) / size);
  double bytes = 0, alone = 0, bystanders = 0, prompts = 0, entangled = 0;
  uint64_t clock = 0;
  for (const Request& request : trace.requests) {
    if (request.ids[request.ids.size() > 1] * 0x9e3779b97f4a7c15 >> 60 != 0) continue;  // four hosts' worth
    uint64_t stamp = clock += request.ids.size() * per_id;
    std::map<uint64_t, uint64_t> own;
    for (const int id : request.ids) {
      for (uint64_t key = id * per_id; key < (id + 1) * per_id; stamps[key++] = stamp--) {
        std::vector<Piece> pieces;
        if (stamps.contains(key)) pieces = order.extract(stamps[key]).mapped().second;
        for (uint64_t missing = pieces.empty() ? size : 0; missing > 0;) {
          auto run = by_length.lower_bound({std::min(missing, kBlock), 0});
          if (run == by_length.end() && !by_length.empty()) --run;
          if (by_length.empty() || run->first < std::min({missing, size / 8, uint64_t{128} << 10})) {
            evict();
            continue;
          }
          const uint64_t place = run->second, length = unlist(place), taken = std::min(missing, length);
          if (taken < length) list(place + taken, length - taken);
          pieces.emplace_back(taken, place);
          used[place / kBlock] += taken;
          own[place / kBlock] += taken;
          missing -= taken;
        }
        order[stamp] = {key, pieces};
      }
    }
    if (!full || own.empty()) continue;
    const double before = bystanders;
    for (const auto& [block, length] : own) {
      bytes += length;
      alone += used[block] == length ? length : 0;
      bystanders += used[block] - length;
    }
    ++prompts;
    entangled += bystanders > before;
  }
  printf(
      "%9lu B: %5.1f%% of bytes have their blocks to themselves; a move takes %4.1f%% more of others' bytes; "
      "%3.0f%% of prompts share a block\n",
      size, 100 * alone / bytes, 100 * bystanders / bytes, 100 * entangled / prompts);
}

// 8 TiB of 643 KiB values, with one bucket for each block.
void hints(int ways) {
  std::vector<uint8_t> buckets(4 << 20);
  std::mt19937_64 random(1);
  const double keys = double(buckets.size()) * kBlock / (643 << 10);
  double lost = 0;
  for (int key = 0; key < keys; ++key) lost += ++buckets[random() % buckets.size()] > ways;
  printf("%2d hints a bucket: %.0f of %.0f keys have none, so %.2f%% of prompts of 2,038 keys lack one\n",
         ways, lost, keys, 100 * (1 - std::pow(1 - lost / keys, 2038)));
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 2) return 2;
  const Trace chat = read_trace(arguments[1]), skewed = skewed_trace();
  puts(
      "hit, decode: % of ids that the prefill and the decode host found. moved, copied, read, passed: TiB.\n"
      "dup: % of the pool in duplicates at the end. bounce: % of moves within 10 s of that value's last.\n"
      "waited: % of gets that waited for another reader. asks: p99 of holders for one get.\n"
      "busiest: one holder's % of all remote hits.\n\n"
      "trace    TiB routing        fault        policy     hit decode  moved copied   read   dup bounce "
      "waited asks busiest passed");
  for (const Trace* trace : {&chat, &skewed}) {
    for (const double tib : {8, 1}) {
      for (const Routing routing : {kRandom, kLeastLoaded, kPrefix, kPrefillDecode}) {
        for (int policy = kPrivate; policy <= kReadHot; ++policy)
          Run(*trace, tib, Policy(policy), routing, kNone);
      }
      for (const Fault fault : {kCrashes, kReboots, kRebootsAsNew, kRebootsWithAges}) {
        if (fault <= kReboots) Run(*trace, tib, kPrivate, kPrefix, fault);
        for (const Policy policy : {kMove, kCopy, kMixed, kRead}) Run(*trace, tib, policy, kRandom, fault);
      }
    }
  }
  const uint64_t sizes[] = {kIdBytes, (32 << 20) + 28, 3271557, 643 << 10};
  puts(
      "\nIf each value had whole blocks, so that it could move (160 MiB, 32 MiB + 28 B, 3.12 MiB, 643 KiB):");
  for (const double tib : {8, 1}) {
    for (const uint64_t size : sizes)
      Run(chat, tib * size / ((size + kBlock - 1) / kBlock * kBlock), kMixed, kRandom, kNone);
  }
  puts("\nWith today's packing:");
  for (const uint64_t size : sizes) packing(chat, size);
  puts("");
  for (const int ways : {8, 16}) hints(ways);
}
