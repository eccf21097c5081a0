#include "tenure/cache.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <ranges>

#include "client/cache/call.h"
#include "client/cache/host_socket.h"
#include "client/cache/reading.h"
#include "client/cache/sharing/shared_space.h"
#include "client/cache/writing.h"
#include "client/worker/middle/buffer.h"
#include "core/config/config.h"

namespace tenure {
namespace {

void check_length(std::string_view text, std::string_view what) {
  if (text.size() <= kMaxCacheKeyBytes) return;
  throw std::invalid_argument(
      fmt::format("a {} may have {} bytes, not {}: use its hash", what, kMaxCacheKeyBytes, text.size()));
}

CacheOptions checked(CacheOptions options) {
  check_length(options.name_space, "namespace");
  if (options.timeout <= 0s) throw std::invalid_argument("a cache's timeout must be positive");
  options.timeout = std::min<Timeout>(options.timeout, std::chrono::years(10));
  if (options.keeper_command.empty()) throw std::invalid_argument("keeper_command must name a program");
  if (options.capacity && *options.capacity < kBlockSize) {
    throw std::invalid_argument(fmt::format(
        "capacity is in bytes, and must be at least one block ({}), not {}", kBlockSize, *options.capacity));
  }
  if (options.capacity) *options.capacity -= *options.capacity % kBlockSize;
  return options;
}

cluster::AgentSocket socket_for(const CacheOptions& options) {
  auto socket =
      cache::real_socket(cluster::find_agent_socket(options.socket, options.directory, options.head));
  remove_keeper_links(socket.path);
  return socket;
}

std::optional<CacheStats> ask_stats(cache::HostAccess& host, const CacheOptions& options) {
  try {
    std::unique_ptr<cache::KeeperLink> link = host.borrow_link(options.timeout);
    const std::shared_ptr<const cache::Index> index = host.view().index;
    if (!link || !index) return std::nullopt;
    const cache::KeeperRequest request{.verb = cache::Verb::kStats,
                                       .index = index->header().id,
                                       .space = cache::SpaceName(options).id_in(*index)};
    const CacheStats stats = link->ask<CacheStats>(request, {}, options.timeout, host.interrupted())[0];
    host.give_back(std::move(link));
    return stats;
  } catch (const std::runtime_error& error) {
    host.lose_keeper(error);
    return std::nullopt;
  }
}

template <typename Item>
size_t leading(std::span<Item> items, bool Item::*outcome) {
  return std::ranges::find(items, false, outcome) - items.begin();
}

// From last to first, so that none is colder than a later one.
void use_pages(Cache& cache, std::span<const std::string_view> keys) {
  if (!keys.empty()) cache.touch_many(std::vector(keys.rbegin(), keys.rend()));
}

// One process's part in a Cache. A forked child needs one of its own.
struct Membership {
  Membership(const cluster::AgentSocket& socket, const CacheOptions& given, Duration patience)
      : options(given), host(cache::HostAccess::of(socket, given)) {
    absl::Cleanup undo = [this] { leave(); };
    host->join(options, patience);
    std::move(undo).Cancel();
  }
  Membership(const Membership&) = delete;
  ~Membership() { leave(); }
  void leave() const {
    if (!host->is_inherited()) host->leave(options);
  }

  const CacheOptions& options;
  const std::shared_ptr<cache::HostAccess> host;
  std::unique_ptr<Membership> inherited;  // another thread may still be looking at it
};

}  // namespace

struct Cache::Parts {
  explicit Parts(const CacheOptions& given)
      : options(checked(given)),
        socket(socket_for(options)),
        membership(new Membership(socket, options, Duration::max())) {}
  Parts(const Parts&) = delete;
  ~Parts() {
    const library::CancellationHeldOff held_off;
    delete membership;
  }

  // Returns `work(host)`.
  template <typename Work>
  auto call(Work work) {
    std::invoke_result_t<Work, cache::HostAccess&> result{};
    cache::Call::run(options, [&] { result = work(host()); });
    return result;
  }

  cache::HostAccess& host() {
    Membership* present = membership;
    if (!present->host->is_inherited()) return *present->host;
    auto own = std::make_unique<Membership>(socket, options, options.timeout);
    if (!membership.compare_exchange_strong(present, own.get())) return *present->host;
    own->inherited.reset(present);
    return *own.release()->host;
  }

  std::vector<std::optional<uint64_t>> find(std::span<const std::string_view> keys, bool use) {
    std::ranges::for_each(keys, check_key);
    if (shared) return call([&](cache::HostAccess& own) { return shared->find(own, keys, use); });
    std::vector<std::optional<uint64_t>> sizes(keys.size());
    const auto index = call([](cache::HostAccess& own) { return own.view().index; });
    for (size_t at = 0; at < keys.size() && index; ++at) {
      const auto location = index->find(index->name_of(options.name_space, keys[at]), options.timeout / 2);
      if (location && use) index->touch(location->entry);
      if (location) sizes[at] = location->size;
    }
    return sizes;
  }

  void set(std::span<CacheSet> items, cache::Placing placing) {
    CacheGroup& group = placing.group;
    if (group.name.empty() && (items.size() > 1 || (items.size() == 1 && !group.after.empty())))
      group.name = items.back().key;
    cache::Call::run(options, [&] {
      cache::HostAccess& own = host();
      own.announce_sets(options);
      if (shared) {
        shared->set(own, items, placing);
      } else {
        cache::set_values(own, options, cache::KeyNames(options), items, placing);
      }
      own.count_sets(options, items);
      if (placing.prompt != nullptr) use_those_that_stand(own.view().index.get(), items);
    });
  }

  // From last to first. Other sets, or a request for blocks, may have evicted some by now.
  void use_those_that_stand(const cache::Index* index, std::span<CacheSet> pages) const {
    const cache::KeyNames names(options);
    for (CacheSet& page : std::views::reverse(pages)) {
      if (!page.stored || index == nullptr) continue;
      const auto location = index->find(names.in(*index, page.key), Duration::max());
      if (location) index->touch(location->entry);
      page.stored = location.has_value();
    }
  }

  const CacheOptions options;
  const cluster::AgentSocket socket;
  const std::unique_ptr<cache::SharedSpace> shared =
      options.shared ? std::make_unique<cache::SharedSpace>(options) : nullptr;
  std::atomic<Membership*> membership;
};

Cache::Cache(const CacheOptions& options) {
  cache::Call::run(options, [&] {
    parts_ = std::make_unique<Parts>(options);
    if (!parts_->shared) return;
    parts_->shared->open(parts_->host());
    // Asking makes the keeper listen, so that it can take a drained host's values.
    ask_stats(parts_->host(), parts_->options);
    parts_->host().note_sharing();  // even if no device has answered yet
  });
}

Cache::Cache(Cache&&) noexcept = default;
Cache& Cache::operator=(Cache&&) noexcept = default;
Cache::~Cache() = default;

void Cache::check_key(std::string_view key) { check_length(key, "key"); }

void Cache::set_many(std::span<CacheSet> items) { set_many(items, {}); }

void Cache::set_many(std::span<CacheSet> items, CacheGroup group) {
  for (const CacheSet& item : items) check_key(item.key);
  parts_->set(items, {group});
}

void Cache::get_many(std::span<CacheGet> items) {
  for (const CacheGet& item : items) {
    check_key(item.key);
    // Before any access is under way. Other hosts' values also reach the buffers without one.
    std::ranges::for_each(item.parts, worker::check_target);
  }
  cache::Call::run(parts_->options, [&] {
    if (parts_->shared) return parts_->shared->get(parts_->host(), items);
    cache::get_values(parts_->host(), parts_->options, items);
  });
}

size_t Cache::set_prefix(std::span<CacheSet> pages, std::span<const std::string_view> before,
                         std::optional<CacheGroup> group) {
  for (const CacheSet& page : pages) check_key(page.key);
  const CacheGroup own{pages.empty() ? "" : pages.back().key, before.empty() ? "" : before.back()};
  cache::Prompt prompt{before, pages};
  use_pages(*this, before);  // so that they are spared too
  parts_->set(pages, {group.value_or(own), &prompt});
  use_pages(*this, before);
  return leading(pages, &CacheSet::stored);
}

size_t Cache::get_prefix_into(std::span<CacheGet> pages, std::span<const std::string_view> before) {
  std::ranges::for_each(before, check_key);
  for (CacheGet& page : pages) page.exact = true;
  {
    std::ranges::reverse(pages);
    const absl::Cleanup restore = [pages] { std::ranges::reverse(pages); };
    get_many(pages);
  }
  use_pages(*this, before);
  return leading(pages, &CacheGet::loaded);
}

bool Cache::set(std::string_view key, std::span<const std::byte> value) {
  CacheSet item{key, {&value, 1}};
  set_many({&item, 1});
  return item.stored;
}

std::optional<std::vector<std::byte>> Cache::get(std::string_view key) {
  const std::optional<uint64_t> size = size_of(key);
  if (!size) {
    count_misses(1);
    return std::nullopt;
  }
  for (std::vector<std::byte> value(*size);;) {
    const std::span<std::byte> buffer = value;
    CacheGet item{key, {&buffer, 1}};
    get_many({&item, 1});
    if (!item.size) return std::nullopt;
    value.resize(*item.size);
    if (item.loaded) return value;
  }
}

std::optional<uint64_t> Cache::get_into(std::string_view key, std::span<std::byte> buffer) {
  CacheGet item{key, {&buffer, 1}};
  get_many({&item, 1});
  if (item.size && !item.loaded) {
    throw std::invalid_argument(
        fmt::format("the value has {} bytes, but its buffer only {}", *item.size, buffer.size()));
  }
  return item.size;
}

std::optional<uint64_t> Cache::size_of(std::string_view key) { return parts_->find({&key, 1}, false)[0]; }
bool Cache::touch(std::string_view key) { return parts_->find({&key, 1}, true)[0].has_value(); }

std::vector<std::optional<uint64_t>> Cache::size_of_many(std::span<const std::string_view> keys) {
  return parts_->find(keys, false);
}

std::vector<bool> Cache::touch_many(std::span<const std::string_view> keys) {
  std::vector<bool> found;
  for (const std::optional<uint64_t>& size : parts_->find(keys, true)) found.push_back(size.has_value());
  return found;
}

std::vector<std::optional<unsigned>> Cache::where_many(std::span<const std::string_view> keys) {
  std::ranges::for_each(keys, check_key);
  if (parts_->shared)
    return parts_->call([&](cache::HostAccess& host) { return parts_->shared->where(host, keys); });
  const Worker* const worker = parts_->call([](cache::HostAccess& host) { return host.view().worker; });
  std::vector<std::optional<unsigned>> heads;
  for (const std::optional<uint64_t>& size : size_of_many(keys))
    heads.push_back(size && worker != nullptr ? std::optional(worker->head()) : std::nullopt);
  return heads;
}

void Cache::count_misses(uint64_t count) {
  cache::Call::run(parts_->options, [&] {
    cache::HostAccess& host = parts_->host();
    host.count_gets(parts_->options, host.view().index.get(), 0, count);
  });
}

std::optional<bool> Cache::erase(std::string_view key) { return erase_many({&key, 1})[0]; }

std::vector<std::optional<bool>> Cache::erase_many(std::span<const std::string_view> keys) {
  std::ranges::for_each(keys, check_key);
  const CacheOptions& options = parts_->options;
  return parts_->call([&](cache::HostAccess& host) {
    if (parts_->shared) return parts_->shared->erase(host, keys);
    std::vector<std::optional<bool>> outcomes;
    for (const std::string_view key : keys) {
      bool found = false;
      const auto erase = [&](const cache::Index& index) {
        found = index.erase(index.name_of(options.name_space, key));
      };
      outcomes.push_back(host.erase_in(options, erase) ? std::optional(found) : std::nullopt);
    }
    return outcomes;
  });
}

bool Cache::clear() {
  const CacheOptions& options = parts_->options;
  const auto clear = [&](const cache::Index& index) { index.clear(index.id_of(options.name_space)); };
  return parts_->call([&](cache::HostAccess& host) {
    return parts_->shared ? parts_->shared->clear(host) : host.erase_in(options, clear);
  });
}

std::optional<Cache::Stats> Cache::stats() {
  return parts_->call([this](cache::HostAccess& host) -> std::optional<Stats> {
    const std::optional<CacheStats> whole = ask_stats(host, parts_->options);
    const std::shared_ptr<const cache::Index> index = whole ? host.view().index : nullptr;
    if (!whole || !index) return std::nullopt;
    return Stats{*whole, host.stats(parts_->options, *index)};
  });
}

}  // namespace tenure
