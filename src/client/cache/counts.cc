#include "client/cache/counts.h"

#include <fmt/core.h>

namespace tenure::cache {
namespace {

constexpr size_t kMostLabelBytes = 200;

std::string name_for(CacheEvent event, const auto& id, std::string_view label) {
  return fmt::format("{}{}:{}:{}", kCacheCountPrefix, kCacheEvents[raw(event)], id, label);
}

// It changes whenever a name may have got another id.
uint64_t ids_in(const Index& index) { return index.header().id + index.annex().aliases.load(); }

std::string label_of(const SpaceName& name) {
  const std::string_view text = name.text.empty() ? kDefaultNamespace : name.text;
  return fmt::format("{}{}", text.substr(0, kMostLabelBytes), name.shared ? kSharedSuffix : "");
}

}  // namespace

UserCounts::Spaces::value_type& UserCounts::space_of(const CacheOptions& options) {
  const SpaceName name(options);
  const bool has_place = spaces_.size() < kMostCountedNamespaces || spaces_.contains(name);
  if (has_place) return *spaces_.try_emplace(name).first;
  return *spaces_.try_emplace(SpaceName({.name_space = std::string(kOtherNamespaces)})).first;
}

void UserCounts::copy(Spaces::value_type& space, CacheEvent event, uint64_t count) {
  if (!file_ || count == 0) return;
  agent::CountFile::Count*& copied = space.second.copies[raw(event)];
  if (copied == nullptr) copied = &file_->named(name_for(event, "", label_of(space.first)));
  *copied += count;
}

void UserCounts::copy_to(std::shared_ptr<agent::CountFile> file) {
  const MutexLock lock(mutex_);
  file_ = std::move(file);
  for (Spaces::value_type& space : spaces_) {
    for (CacheEvent event{}; raw(event) < kCacheEvents.size(); event = event + 1)
      copy(space, event, space.second.counts[raw(event)]);
  }
}

void UserCounts::enter(const CacheOptions& options, OpenCache& cache, const Index* index) {
  if (index == nullptr || !ledger_) return;
  const uint64_t ids = ids_in(*index);
  if (cache.entered_in == ids && (cache.row == nullptr || cache.row->space == cache.id)) return;
  const SpaceName name(options);
  cache = {cache.space, ledger_->enter(name, *index), name.id_in(*index), ids};
}

void UserCounts::use_ledger(std::unique_ptr<Ledger> ledger, const Index* index) {
  if (!ledger) return;
  const MutexLock lock(mutex_);
  ledger_ = std::move(ledger);
  reported_in_.reset();
  for (auto& [options, cache] : open_) cache = {cache.space};
  enter_all(index);
}

// By name and not by address, so that a simulated run can be repeated.
void UserCounts::enter_all(const Index* index) {
  std::multimap<SpaceName, const CacheOptions*> by_name;
  for (const auto& [options, cache] : open_) by_name.emplace(SpaceName(*options), options);
  for (const auto& [name, options] : by_name) enter(*options, open_.at(options), index);
}

void UserCounts::open(const CacheOptions& options, const Index* index) {
  const MutexLock lock(mutex_);
  reported_in_.reset();
  enter(options, open_[&options], index);
}

void UserCounts::close(const CacheOptions& options) {
  const MutexLock lock(mutex_);
  open_.erase(&options);
}

NamespaceStats UserCounts::stats(const CacheOptions& options, const Index& index) {
  const std::shared_ptr<const Ledger> ledger = [this] {
    const MutexLock lock(mutex_);
    return ledger_;
  }();
  const NamespaceId space = SpaceName(options).id_in(index);
  return Ledger::census(ledger.get(), index, space)[space];
}

void UserCounts::name(const CacheOptions& options) {
  const MutexLock lock(mutex_);
  reported_in_.reset();
  space_of(options);
}

void UserCounts::add(const CacheOptions& options, CacheEvent event, uint64_t count) {
  if (count == 0) return;
  const MutexLock lock(mutex_);
  reported_in_.reset();
  OpenCache& cache = open_[&options];
  if (cache.space == nullptr) cache.space = &space_of(options);
  copy(*cache.space, event, count);
  cache.space->second.counts[raw(event)] += count;
  if (event <= CacheEvent::kMiss && cache.row != nullptr && cache.row->space == cache.id)
    (event == CacheEvent::kMiss ? cache.row->misses : cache.row->hits) += count;
}

void UserCounts::report(Worker& worker, const Index* index) {
  std::vector<std::pair<std::string, uint64_t>> news;
  {
    const MutexLock lock(mutex_);
    const uint64_t id = index != nullptr ? ids_in(*index) : 0;
    if (std::exchange(reported_in_, id) == id) return;
    enter_all(index);
    for (auto& [name, space] : spaces_) {
      if (index != nullptr && std::exchange(space.named_in, id) != id) {
        news.emplace_back(name_for(CacheEvent::kMiss, raw(name.id_in(*index)), label_of(name)), 0);
        if (file_) file_->named(news.back().first);
      }
      for (CacheEvent event{}; raw(event) < space.counts.size(); event = event + 1) {
        const uint64_t count = std::exchange(space.counts[raw(event)], 0);
        if (count == 0) continue;
        news.emplace_back(name_for(event, "", label_of(name)), count);
        if (event <= CacheEvent::kMiss)
          news.emplace_back(event == CacheEvent::kMiss ? "cache_misses" : "cache_hits", count);
      }
    }
  }
  for (const auto& [name, count] : news) worker.count(name, count);
}

void EvictionCounts::add(NamespaceId space, CacheEvent cause) {
  if (Ledger::Row* row = ledger_ && cause != CacheEvent::kLost ? ledger_->row_of(space) : nullptr)
    ++row->evictions;
  const bool has_place = counts_.size() < 8 * kMostCountedNamespaces || counts_.contains({space, cause});
  if (!has_place) space = {};
  Count& count = counts_[{space, cause}];
  ++count.total;
  for_room_ += cause == CacheEvent::kFull || cause == CacheEvent::kAskedBack ? 1 : 0;
  if (!file_) return;
  if (count.copy == nullptr) count.copy = &file_->named(name_for(cause, raw(space), ""));
  *count.copy = count.total;
}

void EvictionCounts::report(Worker& worker) {
  for (auto& [of, count] : counts_) {
    const uint64_t more = count.total - std::exchange(count.reported, count.total);
    if (more > 0) worker.count(name_for(of.second, raw(of.first), ""), more);
  }
}

}  // namespace tenure::cache
