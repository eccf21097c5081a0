#include "user.h"

#include <thread>

#include "client/cache/index.h"
#include "core/config/keeper_file.h"
#include "guest.h"
#include "tenure/cache.h"

namespace tenure::sim {
namespace {

// Half of each word of a value says whose it is, so that even a part of a private one is known.
using Mark = uint32_t;
constexpr Mark kSharedMark = 0x5a5a5a5a;
constexpr Mark private_mark(unsigned head) { return 0xc3d2e100 | head; }

// Its set, its size and mark, and then words that differ with the set and the offset.
Bytes value_of(SetId set, uint32_t size, Mark mark) {
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  for (uint64_t number = raw(set) * 0x9e3779b1; uint64_t & word : words) word = number++ << 32 | mark;
  words[0] = raw(set);
  words[1] = uint64_t{size} << 32 | mark;
  return copy_of(bytes_of_all(words).first(size));
}

SetId set_of(ByteView value) {
  if (value.size() < kSmallestValue) return kGarbled;
  const auto set = read_as<SetId>(value);
  return text_of(value) == text_of(value_of(set, value.size(), read_as<Mark>(value, 2))) ? set : kGarbled;
}

bool has_marks(std::string_view bytes, Mark mark) {
  const std::string_view text = text_of(bytes_of(mark));
  for (size_t at = bytes.find(text); at != std::string_view::npos; at = bytes.find(text, at + 1)) {
    if (bytes.substr(std::min(at + sizeof(uint64_t), bytes.size())).starts_with(text)) return true;
  }
  return false;
}

// Any worker of a host can load its cache's blocks whole.
bool sees_private_bytes_of_others(const std::filesystem::path& agent_socket) {
  Worker worker = connect({.socket = agent_socket});
  const auto index = cache::Index::open(keeper_file(agent_socket, "index"));
  Bytes block(kBlockBytes);
  for (cache::BlockId id{}; index && raw(id) < index->header().blocks_used; id = id + 1) {
    const cache::SharedPermit& permit = index->permit(id);
    try {
      worker.load(Permit{permit.block(), permit.word, raw(permit.era.load())}, 0, block);
    } catch (const std::exception&) {
      continue;  // the place is unused, or the cache no longer has that block
    }
    for (unsigned head = 0; head < worker.pool_hosts(); ++head) {
      if (head != worker.head() && has_marks(text_of(block), private_mark(head))) return true;
    }
  }
  return false;
}

bool claim_for_good(const std::filesystem::path& agent_socket, BlockCount blocks) try {
  static Worker worker = connect({.socket = agent_socket});
  static std::vector<Claim> claims;
  claims.push_back(worker.claim({.blocks = blocks, .wait = true}, 5s));
  return true;
} catch (const Error&) {
  return false;
}

Answer answer_of(std::optional<bool> result) {
  if (!result) return Answer::kNone;
  return *result ? Answer::kTrue : Answer::kFalse;
}

using Keys = std::vector<std::string_view>;

void set(Cache& cache, const Keys& keys, std::span<Item> items, Mark mark) {
  std::vector<Bytes> values;
  for (const Item& item : items) values.push_back(value_of(item.value, item.size, mark));
  const std::vector<ByteView> parts(values.begin(), values.end());
  std::vector<CacheSet> sets;
  for (size_t at = 0; at < items.size(); ++at) sets.push_back({keys[at], {&parts[at], 1}});
  cache.set_many(sets);
  for (size_t at = 0; at < items.size(); ++at) items[at].answer = answer_of(sets[at].stored);
}

void get(Cache& cache, const Keys& keys, std::span<Item> items, uint32_t largest_value) {
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(items.size() * largest_value);
  std::vector<std::span<std::byte>> parts;
  for (size_t at = 0; at < items.size(); ++at) parts.emplace_back(&buffer[at * largest_value], largest_value);
  std::vector<CacheGet> gets;
  for (size_t at = 0; at < items.size(); ++at) gets.push_back({keys[at], {&parts[at], 1}});
  cache.get_many(gets);
  for (size_t at = 0; at < items.size(); ++at) {
    items[at].answer = answer_of(gets[at].size.has_value());
    items[at].value = gets[at].loaded ? set_of(parts[at].first(*gets[at].size)) : kGarbled;
  }
}

void make(Call& call, Cache& cache, const std::filesystem::path& agent_socket, uint32_t largest_value) {
  const std::span<Item> items = call.items();
  std::vector<std::string> names;
  for (const Item& item : items) names.push_back(fmt::format("k{}", item.key));
  const Keys keys(names.begin(), names.end());
  switch (call.verb) {
    case Verb::kSet:
      return set(cache, keys, items, is_shared(call.space) ? kSharedMark : private_mark(call.head));
    case Verb::kGet:
      return get(cache, keys, items, largest_value);
    case Verb::kExists:
      for (size_t at = 0; const std::optional<uint64_t> size : cache.size_of_many(keys))
        items[at++].answer = answer_of(size.has_value());
      return;
    case Verb::kDelete:
      for (size_t at = 0; const std::optional<bool> was_there : cache.erase_many(keys))
        items[at++].answer = answer_of(was_there);
      return;
    case Verb::kClear:
      items[0].answer = cache.clear() ? Answer::kTrue : Answer::kNone;
      return;
    case Verb::kPry:
      items[0].answer = answer_of(sees_private_bytes_of_others(agent_socket));
      return;
    case Verb::kClaim:
      items[0].answer = answer_of(claim_for_good(agent_socket, items[0].size));
      return;
    case Verb::kStats:
      if (const std::optional<CacheStats> stats = cache.stats()) {
        items[0].answer = Answer::kTrue;
        call.evictions = stats->evictions;
        call.values = stats->values;
      }
      return;
  }
}

}  // namespace

int use_cache(const std::filesystem::path& agent_socket, uint32_t largest_value) try {
  std::vector<Cache> caches;
  for (unsigned space = 0; space < kSpaces; ++space) {
    caches.emplace_back(CacheOptions{.socket = agent_socket,
                                     .name_space = fmt::format("n{}", space),

                                     .warn = [](const std::string& why) { fmt::print(stderr, "{}\n", why); },
                                     .shared = is_shared(space)});
  }
  guest::send_mail(bytes_of(Call{.count = 0}));
  std::array<std::jthread, kCallers> callers;
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      for (;;) {
        auto call = read_as<Call>(guest::receive_mail());
        make(call, caches[call.space], agent_socket, largest_value);
        guest::send_mail(bytes_of(call));
      }
    });
  }
  return 0;
} catch (const Unavailable& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

}  // namespace tenure::sim
