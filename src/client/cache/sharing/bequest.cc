#include "client/cache/sharing/bequest.h"

#include <spdlog/spdlog.h>

namespace tenure::cache {
namespace {

constexpr uint64_t kBatchBytes = 64 << 20;
constexpr Duration kReceiptComesWithin = 20s;
constexpr Duration kFirstReceiptComesWithin = 5s;
constexpr int kMostStrikes = 2;  // batches in a row of which an heir takes no bytes

}  // namespace

// Only the devices know who is a member, so every head is tried.
Bequest::Bequest(Lines& lines, const Index& index) : lines_(lines), index_(index) {
  std::vector<std::pair<Instant, EntryRef>> by_use;
  index.for_each_entry([&](EntryId id, uint64_t word) {
    if (state::is_visible(word) && is_shared(index.entry(id).space))
      by_use.emplace_back(index.last_use(id), EntryRef(id, word));
  });
  std::ranges::sort(by_use, std::greater());
  for (const auto& [used, entry] : by_use) values_.push_back({entry});
  total_ = values_.size();
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (head != lines.head()) heirs_[head];
  }
}

bool Bequest::step() {
  const DeviceSet prompt = lines_.prompt();
  for (auto& [head, heir] : heirs_) {
    const Duration limit = heir.has_answered ? kReceiptComesWithin : kFirstReceiptComesWithin;
    if (heir.ticket != 0 && lines_.loop().now() > heir.sent_at + limit) strike_out(heir);
  }
  std::erase_if(heirs_, [](const auto& heir) { return heir.second.strikes >= kMostStrikes; });
  for (auto& [head, heir] : heirs_) {
    if (heir.ticket == 0 && !values_.empty() && prompt.any())
      send_batch(head, heir, *members(prompt).begin());
  }
  const auto has_batch = [](const auto& heir) { return !heir.second.batch.empty(); };
  if (!heirs_.empty() && (!values_.empty() || std::ranges::any_of(heirs_, has_batch))) return true;
  if (const size_t total = std::exchange(total_, 0))
    spdlog::info("other hosts took {} of {} shared values", taken_, total);
  return false;
}

void Bequest::send_batch(Head head, Candidate& heir, size_t device) {
  heir.sent_at = lines_.loop().now();
  heir.ticket = lines_.loop().random() | 1;
  Bytes note = copy_of(bytes_of(Ask{Errand::kInherit}));
  for (uint64_t bytes = 0;
       heir.has_answered && !values_.empty() && bytes < kBatchBytes && heir.batch.size() < kMostAsked;
       values_.pop_front()) {
    const EntryRef ref = values_.front().entry;
    const IndexEntry& entry = index_.entry(ref.id());
    const Heirloom value{{entry.hash[0], entry.hash[1]},
                         entry.space,
                         entry.size,
                         std::max<Duration>(heir.sent_at - index_.last_use(ref.id()), 0s)};
    if (const uint64_t word = entry.state; !ref.is_current(word) || !state::is_visible(word)) continue;
    append(note, bytes_of(value));
    bytes += value.size;
    heir.batch.push_back({ref, value.size});
  }
  lines_.send(device, Op::kLetter, write_letter({.ticket = heir.ticket, .to = {head, kKeepersBox}}, note),
              this, [this, head](const ReplyView& reply) {
                if (reply.status != Status::kOk && heirs_.contains(head)) strike_out(heirs_[head]);
              });
}

void Bequest::take_receipt(const Delivery& receipt, ByteView declined) {
  const auto found = heirs_.find(receipt.from.head);
  if (found == heirs_.end() || found->second.ticket != receipt.ticket) return;
  found->second.has_answered = true;
  take_back(found->second, read_all<uint32_t>(declined));
  step();
}

void Bequest::take_back(Candidate& heir, std::span<const uint32_t> places) {
  heir.strikes += places.empty() ? 0 : 1;
  for (uint32_t place = 0; place < heir.batch.size(); ++place) {
    if (std::ranges::count(places, place) > 0) {
      values_.push_back(heir.batch[place]);  // last, since it may fit nowhere
      continue;
    }
    ++taken_;
    index_.withdraw(heir.batch[place].entry);  // so its blocks go back, and the operator sees progress
    if (heir.batch[place].size > 0) heir.strikes = 0;
  }
  heir.batch.clear();
  heir.ticket = 0;
}

void Bequest::strike_out(Candidate& heir) {
  values_.insert(values_.begin(), heir.batch.begin(), heir.batch.end());
  heir = {.strikes = kMostStrikes};
}

}  // namespace tenure::cache
