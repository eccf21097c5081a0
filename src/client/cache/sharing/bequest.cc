#include "client/cache/sharing/bequest.h"

#include <ranges>

namespace tenure::cache {
namespace {

constexpr Duration kTryAgainAfter = 1s;
// Tries count only while some device answers, so an outage of the pool costs none.
constexpr int kMostTries = 30;
constexpr int kMostTriesUnheard = 5;
constexpr Duration kLongestStep = 250ms;

std::vector<Will::Value> list_values(const Index& index, bool shared) {
  std::vector<Will::Value> values;
  index.for_each_entry([&](EntryId id, uint64_t word) {
    const IndexEntry& entry = index.entry(id);
    if (!state::is_visible(word) || is_shared(entry.space) != shared) return;
    Will::Value& value = values.emplace_back(
        Will::Value{{id, word}, {entry.hash[0], entry.hash[1]}, entry.space, entry.size, index.last_use(id)});
    index.for_each_piece(entry, [&value](ValuePiece piece) { value.pieces.push_back(piece); });
  });
  return values;
}

Will::Condition examine(const Lines& lines, const Index& index, const Will::Value& value) {
  const std::optional<Location> location =
      index.is_withdrawn(value.ref) ? std::nullopt : index.locate(value.ref);
  if (!location) return Will::Condition::kGone;
  return is_within_reach(lines, *location) ? Will::Condition::kReadable : Will::Condition::kOutOfReach;
}

}  // namespace

bool is_within_reach(const Lines& lines, const Location& value) {
  return std::ranges::all_of(value.runs, [&lines, prompt = lines.prompt()](const PermitRun& run) {
    const auto place = lines.place_of(run);
    return place && prompt[place->first];
  });
}

// Only the devices know who is a member, so every head is tried.
Bequest::Bequest(Lines& lines, const Index& index, std::shared_ptr<BequestNews> news)
    : lines_(lines),
      index_(index),
      news_(std::move(news)),
      began_(lines.loop().now()),
      drafted_(std::async([&lines, &index] {
        return std::make_unique<Will>(list_values(index, true),
                                      std::bind_front(examine, std::cref(lines), std::cref(index)));
      })) {
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (head != lines.head()) heirs_[head].ticket = lines.loop().random() | 1;
  }
}

void Bequest::step() {
  const Instant now = lines_.loop().now();
  const Duration passed = now - std::exchange(stepped_at_, now);
  if (!next_round_ || lines_.prompt().none()) return;
  if (!will_ && drafted_.wait_for(0s) == std::future_status::timeout) return;
  if (!will_) will_ = drafted_.get();
  clock_ += std::min(passed, kLongestStep);
  const bool deals = clock_ >= *next_round_;
  for (auto next = heirs_.begin(); next != heirs_.end();) {
    auto& [head, heir] = *next;
    if (heir.ticket == 0 && deals) {
      heir.batch = will_->deal(head);
      if (!heir.batch.empty()) heir.ticket = lines_.loop().random() | 1;
    }
    if (heir.ticket == 0 || now < heir.next_try || offer(head, heir)) {
      ++next;
      continue;
    }
    if (heir.listens) will_->give_up_on(head);
    next = heirs_.erase(next);
  }
  const auto has_batch = [](const Candidate& heir) { return !heir.batch.empty(); };
  if (deals && std::ranges::none_of(heirs_ | std::views::values, has_batch)) end_round();
}

bool Bequest::offer(Head head, Candidate& heir) {
  if (heir.tries >= (heir.listens ? kMostTries : kMostTriesUnheard)) return false;
  const Instant now = Instant::clock::now();
  Bytes note = copy_of(bytes_of(OfferTerms(now - began_, will_->lets_heirs_evict())));
  for (const Will::Value& value : heir.batch) {
    const Duration idle = std::max<Duration>(now - value.used, 0s);
    append(note, bytes_of(Heirloom{value.hash, value.space, value.size, idle}));
  }
  // The heir may not listen at every device.
  const DeviceSet prompt = lines_.prompt();
  const size_t device = *std::next(members(prompt).begin(), heir.tries++ % static_cast<int>(prompt.count()));
  heir.next_try = now + kTryAgainAfter;
  lines_.send(device, Op::kLetter, write_letter({.ticket = heir.ticket, .to = {head, kKeepersBox}}, note),
              this, [this, head](const ReplyView& reply) {
                if (reply.status == Status::kOk && heirs_.contains(head)) heirs_[head].listens = true;
              });
  return true;
}

void Bequest::end_round() {
  const bool more_heirs = !std::ranges::all_of(heirs_ | std::views::values, &Candidate::has_answered);
  const Will::Verdict verdict = will_->end_round(clock_, more_heirs);
  next_round_ = verdict.pause ? std::optional(clock_ + *verdict.pause) : std::nullopt;
  std::vector<EntryRef> dropped = verdict.dropped;
  if (verdict.lacks_way) {
    // The private ones will be lost in any case.
    for (const Will::Value& value : list_values(index_, false)) dropped.push_back(value.ref);
    if (dropped.empty()) will_->make_way();
  }
  const MutexLock lock(news_->mutex);
  news_->to_evict.insert(news_->to_evict.end(), dropped.begin(), dropped.end());
  if (!verdict.pause) news_->outcome = will_->tally();
}

void Bequest::take_receipt(const Delivery& receipt, ByteView declines) {
  const auto found = heirs_.find(receipt.from.head);
  if (found == heirs_.end() || found->second.ticket != receipt.ticket || !next_round_ || !will_) return;
  if (!found->second.has_answered) next_round_ = clock_;
  found->second = {.listens = true, .has_answered = true};
  // So its blocks go back, and the operator sees progress.
  for (const EntryRef taken : will_->settle(found->first, read_all<Decline>(declines)))
    index_.withdraw(taken);
  step();
}

}  // namespace tenure::cache
