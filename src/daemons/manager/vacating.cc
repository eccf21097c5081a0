#include "daemons/manager/vacating.h"

#include <algorithm>
#include <bit>

#include "control/offers/request.h"

namespace tenure::manager {
namespace {

constexpr Duration kAskAgain = 1s;
constexpr Duration kRemind = 250ms;  // listeners, once: a claim that was under way escapes the first request
constexpr Duration kTimeToLeave = 500ms;
constexpr unsigned kFreeFailures = 2;
constexpr Duration kFirstRest = 8s;
constexpr unsigned kMostDoublings = 5;
constexpr Duration kFailuresLast = 10min;

BlockCount size_of(BlockCount blocks) {
  return std::bit_ceil(std::max<BlockCount>(blocks, Clearing::kGroup));
}

}  // namespace

bool Vacating::may_begin(BlockCount blocks) const {
  const auto found = failures_.find(size_of(blocks));
  if (found == failures_.end() || found->second.in_a_row < kFreeFailures) return true;
  const auto [in_a_row, last] = found->second;
  return runtime_.now() >= last + kFirstRest * (1 << std::min(in_a_row - kFreeFailures, kMostDoublings));
}

Task<> Vacating::ask(control::ManagerPort& port, Clearing place, bool is_kept, std::span<const Word> words,
                     const Holders& holders, Asked& asked) {
  const auto listens = [&](Party worker) {
    return holders.contains(worker) && holders.at(worker).slowness == Holder::kListener;
  };
  std::set<Party> sure;
  std::set<Party> unsure;
  for (const Word word : words) {
    if (const std::optional<Party> worker = holder_of(word))
      (listens(*worker) && !stayers_.contains(*worker) ? sure : unsure).insert(*worker);
  }
  std::set<Party> workers = unsure.empty() ? sure : unsure;
  if (!is_kept) std::erase_if(workers, [&](Party worker) { return asked.workers.contains(worker); });
  const bool widens = !std::ranges::includes(asked.workers, workers);
  const Duration pause = asked.costs && asked.at == asked.widened_at ? kRemind : kAskAgain;
  if (workers.empty() || (!widens && runtime_.now() < asked.at + pause)) co_return;

  asked.at = runtime_.now();
  if (widens) {
    asked.workers.insert(workers.begin(), workers.end());
    asked.widened_at = asked.at;
    asked.words.assign(words.begin(), words.end());
    asked.costs = std::ranges::any_of(workers, listens);
  }
  offers::Request pattern{.first = place.first(),
                          .count = static_cast<uint32_t>(place.blocks_within(port.layout)),
                          .wish = offers::Wish::kDefragment,
                          .cleared = static_cast<uint8_t>(is_kept)};
  pattern.keep.fill(1);
  std::map<Head, offers::Request> requests;
  for (const Party worker : workers) {
    const auto head = static_cast<Head>(worker / kMaxSlots);
    requests.try_emplace(head, pattern).first->second.keep[worker % kMaxSlots] = 0;
  }
  std::map<Head, Task<Status>> posting;
  for (auto& [head, request] : requests)
    posting.emplace(head, offers::post_request(port.reader, port.layout, head, request, kAskFor));
  for (auto& [head, task] : posting) {
    const Status status = co_await task;
    if (status == Status::kOk) asked.requests.emplace(requests.at(head).until, head);
  }
}

void Vacating::judge(Clearing place, std::span<const Word> words, bool is_won, const Asked& asked) {
  if (asked.workers.empty() || words.size() != asked.words.size()) return;
  std::set<Party> stayed;
  bool some_left = false;
  for (size_t index = 0; index < words.size(); ++index) {
    const std::optional<Party> worker = holder_of(asked.words[index]);
    if (!worker || !asked.workers.contains(*worker)) continue;
    some_left |= words[index] != asked.words[index];
    if (words[index] == asked.words[index]) stayed.insert(*worker);
  }
  const Instant now = runtime_.now();
  const bool served = is_won || std::ranges::all_of(words, &Word::is_free);
  if (served) failures_.erase(size_of(place.blocks()));
  for (const Party worker : asked.workers) {
    if (served || !stayed.contains(worker)) stayers_.erase(worker);
  }
  if (served || stayed.empty() || now < asked.widened_at + kTimeToLeave) return;
  stayers_.merge(stayed);
  if (!asked.costs || !some_left) return;
  Failures& failures = failures_[size_of(place.blocks())];
  failures = {now < failures.last + kFailuresLast ? failures.in_a_row + 1 : 1, now};
}

}  // namespace tenure::manager
