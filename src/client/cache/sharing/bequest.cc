#include "client/cache/sharing/bequest.h"

#include <spdlog/spdlog.h>

namespace tenure::cache {
namespace {

constexpr uint64_t kBatchBytes = 64 << 20;
constexpr Duration kTryAgainAfter = 1s;
// Tries count only while some device answers, so an outage of the pool costs none.
constexpr int kMostTries = 30;
constexpr int kMostFirstTries = 5;
constexpr int kMostStrikes = 2;  // batches in a row for which an heir has no room

}  // namespace

// Only the devices know who is a member, so every head is tried.
Bequest::Bequest(Lines& lines, const Index& index) : lines_(lines), index_(index) {
  std::vector<std::pair<Instant, EntryRef>> by_use;
  index.for_each_entry([&](EntryId id, uint64_t word) {
    if (state::is_visible(word) && is_shared(index.entry(id).space))
      by_use.emplace_back(index.last_use(id), EntryRef(id, word));
  });
  std::ranges::sort(by_use, std::greater());
  for (const auto& [used, entry] : by_use) values_.push_back(entry);
  total_ = values_.size();
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (head != lines.head()) heirs_[head];
  }
}

bool Bequest::step() {
  const DeviceSet prompt = lines_.prompt();
  const Instant now = lines_.loop().now();
  for (auto& [head, heir] : heirs_) {
    if (prompt.none() || now < heir.next_try || (heir.ticket == 0 && values_.empty())) continue;
    if (heir.strikes >= kMostStrikes || ++heir.tries > (heir.has_answered ? kMostTries : kMostFirstTries)) {
      values_.insert(values_.begin(), heir.batch.begin(), heir.batch.end());
      heir = {.strikes = kMostStrikes};
      continue;
    }
    if (heir.ticket == 0) make_offer(heir);
    heir.next_try = now + kTryAgainAfter;
    lines_.send(*members(prompt).begin(), Op::kLetter,
                write_letter({.ticket = heir.ticket, .to = {head, kKeepersBox}}, heir.offer));
  }
  std::erase_if(heirs_, [](const auto& heir) { return heir.second.strikes >= kMostStrikes; });
  const auto has_batch = [](const auto& heir) { return !heir.second.batch.empty(); };
  if (!heirs_.empty() && (!values_.empty() || std::ranges::any_of(heirs_, has_batch))) return true;
  if (const size_t total = std::exchange(total_, 0))
    spdlog::info("other hosts took {} of {} shared values", taken_, total);
  return false;
}

void Bequest::make_offer(Candidate& heir) {
  heir.ticket = lines_.loop().random() | 1;
  heir.offer = copy_of(bytes_of(Ask{Errand::kInherit}));
  for (uint64_t bytes = 0;
       heir.has_answered && !values_.empty() && bytes < kBatchBytes && heir.batch.size() < kMostAsked;
       values_.pop_front()) {
    const EntryRef ref = values_.front();
    const IndexEntry& entry = index_.entry(ref.id());
    const Heirloom value{{entry.hash[0], entry.hash[1]},
                         entry.space,
                         entry.size,
                         std::max<Duration>(lines_.loop().now() - index_.last_use(ref.id()), 0s)};
    if (const uint64_t word = entry.state; !ref.is_current(word) || !state::is_visible(word)) continue;
    append(heir.offer, bytes_of(value));
    bytes += value.size;
    heir.batch.push_back(ref);
  }
}

void Bequest::take_receipt(const Delivery& receipt, ByteView declines) {
  const auto found = heirs_.find(receipt.from.head);
  if (found == heirs_.end() || found->second.ticket != receipt.ticket) return;
  Candidate& heir = found->second;
  const std::vector<Decline> declined = read_all<Decline>(declines);
  bool took = false;
  for (size_t place = 0; place < heir.batch.size(); ++place) {
    if (std::ranges::count(declined, place, &Decline::place) > 0) {
      values_.push_back(heir.batch[place]);  // last, since it may fit nowhere
      continue;
    }
    ++taken_;
    index_.withdraw(heir.batch[place]);  // so its blocks go back, and the operator sees progress
    took = true;
  }
  if (took || std::ranges::all_of(declined, &Decline::for_room)) {
    heir = {.strikes = took ? 0 : heir.strikes + (declined.empty() ? 0 : 1)};
  }
  heir.has_answered = true;
  heir.batch.clear();
  heir.ticket = 0;
  step();
}

}  // namespace tenure::cache
