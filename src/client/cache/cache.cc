#include "tenure/cache.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "client/cache/call.h"
#include "client/cache/host_socket.h"
#include "client/cache/reading.h"
#include "client/cache/writing.h"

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
  const std::filesystem::path named =
      agent_socket({.socket = options.socket, .directory = options.directory, .head = options.head});
  options.socket = cache::real_socket(named);
  remove_keeper_links(options.socket);
  return options;
}

std::optional<CacheStats> ask_stats(cache::HostAccess& host, const CacheOptions& options) {
  const std::shared_ptr<const cache::Index> index = host.view().index;
  try {
    std::unique_ptr<cache::KeeperLink> link = index ? host.borrow_link() : nullptr;
    if (!link) return std::nullopt;
    const cache::KeeperRequest request{
        .verb = cache::Verb::kStats, .index = index->header().id, .space = index->id_of(options.name_space)};
    const CacheStats stats = link->ask<CacheStats>(request, {}, options.timeout, host.interrupted())[0];
    host.give_back(std::move(link));
    return stats;
  } catch (const std::runtime_error& error) {
    host.lose_keeper(error);
    return std::nullopt;
  }
}

// One process's part in a Cache. A forked child needs one of its own.
struct Membership {
  Membership(const CacheOptions& given, Duration patience)
      : options(given), host(cache::HostAccess::of(given.socket, given)) {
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
      : options(checked(given)), membership(new Membership(options, Duration::max())) {}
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
    auto own = std::make_unique<Membership>(options, options.timeout);
    if (!membership.compare_exchange_strong(present, own.get())) return *present->host;
    own->inherited.reset(present);
    return *own.release()->host;
  }

  std::optional<uint64_t> find(std::string_view key, bool use) {
    check_key(key);
    const auto index = call([](cache::HostAccess& own) { return own.view().index; });
    if (!index) return std::nullopt;
    const auto location = index->find(index->name_of(options.name_space, key), options.timeout / 2);
    if (!location) return std::nullopt;
    if (use) index->touch(location->entry);
    return location->size;
  }

  const CacheOptions options;
  std::atomic<Membership*> membership;
};

Cache::Cache(const CacheOptions& options) {
  cache::Call::run(options, [&] { parts_ = std::make_unique<Parts>(options); });
}

Cache::Cache(Cache&&) noexcept = default;
Cache& Cache::operator=(Cache&&) noexcept = default;
Cache::~Cache() = default;

void Cache::check_key(std::string_view key) { check_length(key, "key"); }

void Cache::set_many(std::span<CacheSet> items) {
  for (const CacheSet& item : items) check_key(item.key);
  cache::Call::run(parts_->options, [&] { cache::set_values(parts_->host(), parts_->options, items); });
}

void Cache::get_many(std::span<CacheGet> items) {
  for (const CacheGet& item : items) check_key(item.key);
  cache::Call::run(parts_->options, [&] { cache::get_values(parts_->host(), parts_->options, items); });
}

bool Cache::set(std::string_view key, std::span<const std::byte> value) {
  CacheSet item{key, {&value, 1}};
  set_many({&item, 1});
  return item.stored;
}

std::optional<std::vector<std::byte>> Cache::get(std::string_view key) {
  for (std::vector<std::byte> value(size_of(key).value_or(0));;) {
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

std::optional<uint64_t> Cache::size_of(std::string_view key) { return parts_->find(key, false); }
bool Cache::touch(std::string_view key) { return parts_->find(key, true).has_value(); }

void Cache::count_misses(uint64_t count) {
  cache::Call::run(parts_->options, [&] {
    cache::HostAccess& host = parts_->host();
    host.count_gets(host.view().index.get(), 0, count);
  });
}

std::optional<bool> Cache::erase(std::string_view key) {
  check_key(key);
  const std::string& name_space = parts_->options.name_space;
  bool found = false;
  const auto erase = [&](const cache::Index& index) { found = index.erase(index.name_of(name_space, key)); };
  return parts_->call([&](cache::HostAccess& host) {
    return host.erase_in(name_space, erase) ? std::optional(found) : std::nullopt;
  });
}

bool Cache::clear() {
  const std::string& name_space = parts_->options.name_space;
  const auto clear = [&](const cache::Index& index) { index.clear(index.id_of(name_space)); };
  return parts_->call([&](cache::HostAccess& host) { return host.erase_in(name_space, clear); });
}

std::optional<CacheStats> Cache::stats() {
  return parts_->call([this](cache::HostAccess& host) { return ask_stats(host, parts_->options); });
}

}  // namespace tenure
