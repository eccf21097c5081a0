#include "client/cache/counts.h"

#include <fmt/core.h>

namespace tenure::cache {
namespace {

constexpr size_t kMostLabelBytes = 200;

std::string name_for(CacheEvent event, const auto& id, std::string_view label) {
  return fmt::format("{}{}:{}:{}", kCacheCountPrefix, kCacheEvents[raw(event)], id, label);
}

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

void UserCounts::name(const CacheOptions& options) {
  const MutexLock lock(mutex_);
  space_of(options);
}

void UserCounts::add(const CacheOptions& options, CacheEvent event, uint64_t count) {
  if (count == 0) return;
  const MutexLock lock(mutex_);
  Spaces::value_type& space = space_of(options);
  copy(space, event, count);
  space.second.counts[raw(event)] += count;
}

void UserCounts::report(Worker& worker, const Index* index) {
  std::vector<std::pair<std::string, uint64_t>> news;
  {
    const MutexLock lock(mutex_);
    for (auto& [name, space] : spaces_) {
      const std::string label = label_of(name);
      if (index != nullptr && std::exchange(space.named_in, index->header().id) != index->header().id) {
        news.emplace_back(name_for(CacheEvent::kMiss, raw(name.id_in(*index)), label), 0);
        if (file_) file_->named(news.back().first);
      }
      for (CacheEvent event{}; raw(event) < space.counts.size(); event = event + 1) {
        const uint64_t count = std::exchange(space.counts[raw(event)], 0);
        if (count == 0) continue;
        news.emplace_back(name_for(event, "", label), count);
        if (event <= CacheEvent::kMiss)
          news.emplace_back(event == CacheEvent::kMiss ? "cache_misses" : "cache_hits", count);
      }
    }
  }
  for (const auto& [name, count] : news) worker.count(name, count);
}

void EvictionCounts::add(NamespaceId space, CacheEvent cause) {
  const bool has_place = counts_.size() < 8 * kMostCountedNamespaces || counts_.contains({space, cause});
  if (!has_place) space = {};
  Count& count = counts_[{space, cause}];
  ++count.total;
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
