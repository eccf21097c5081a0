#include "client/cache/sharing/bequest.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "client/cache/sharing/canvass.h"
#include "client/cache/sharing/epochs.h"
#include "client/cache/sharing/hint_moves.h"
#include "control/pool/policy.h"
#include "core/base/time_namespace.h"

namespace tenure::cache {
namespace {

constexpr Duration kTryAgainAfter = 1s;
// Tries count only while some device answers, so an outage of the pool costs none.
constexpr int kMostTries = 30;
constexpr int kMostTriesUnheard = 5;
constexpr int kMostTriesInARestart = kDefaultOfferLifetime / kTryAgainAfter + 10;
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
  if (is_within_reach(lines, *location)) return Will::Condition::kReadable;
  return devices_away(lines).any() ? Will::Condition::kAway : Will::Condition::kOutOfReach;
}

// Without those that one device shows to be drained or not attached.
std::vector<Head> those_that_may_claim(Lines& lines, std::vector<Head> heads) {
  if (lines.prompt().none()) return heads;
  const size_t device = *members(lines.prompt()).begin();
  const Layout layout = lines.layout(device);
  const absl::Cleanup forget = [&] { lines.forget(&heads); };
  for (const Head head : std::vector(heads)) {
    const Range record{layout.heads.at(raw(head)), sizeof(HeadRecord)};
    lines.send(device, Op::kLoad, bytes_of(record), &heads, [&heads, head](const ReplyView& reply) {
      for (const HeadRecord& host : read_all<HeadRecord>(reply.payload)) {
        if (!host.tenancy.is_live()) std::erase(heads, head);
      }
    });
    const Range policy{layout.policy.at(raw(head)), sizeof(PolicyRecord)};
    lines.send(device, Op::kLoad, bytes_of(policy), &heads, [&heads, head](const ReplyView& reply) {
      for (const PolicyRecord& host : read_all<PolicyRecord>(reply.payload)) {
        if (control::HeadPolicy{.quota = host.quota}.drained()) std::erase(heads, head);
      }
    });
  }
  lines.wait();
  return heads;
}

// Those whose membership one device shows to have ended.
std::vector<Head> former_members(Lines& lines) {
  std::vector<Head> heads;
  const DeviceSet devices = lines.prompt_with(Feature::kMemberEdits);
  if (devices.none()) return heads;
  const size_t device = *members(devices).begin();
  const Layout& layout = lines.layout(device);
  constexpr size_t kEditBytes = kMaxHeads * sizeof(MemberEdit);
  constexpr size_t kPolicyBytes = kMaxHeads * sizeof(PolicyRecord);
  const std::array<Range, 2> ranges{
      {{layout.member_edits.start, kEditBytes}, {layout.policy.start, kPolicyBytes}}};
  const absl::Cleanup forget = [&] { lines.forget(&heads); };
  lines.send(device, Op::kLoad, bytes_of(ranges), &heads, [&heads](const ReplyView& reply) {
    if (reply.payload.size() != kEditBytes + kPolicyBytes) return;
    for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
      const auto policy = read_as<PolicyRecord>(reply.payload.subspan(kEditBytes), raw(head));
      if (read_as<MemberEdit>(reply.payload, raw(head)).shuts_out(holder_of(policy.key_floor.value())))
        heads.push_back(head);
    }
  });
  lines.wait();
  return heads;
}

}  // namespace

DeviceSet devices_away(const Lines& lines) { return lines.in_pool() & ~lines.prompt() & ~lines.refusing(); }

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
      booted_at_(monotonic_lead()),
      drafted_(std::async([&lines, &index] {
        return std::make_unique<Will>(list_values(index, true),
                                      std::bind_front(examine, std::cref(lines), std::cref(index)));
      })) {
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (head != lines.head()) heirs_[head].ticket = new_ticket();
  }
  // One that has ended with no value is not on the roll, and may be about to restart.
  for (const Head head : those_that_may_claim(lines, HintMoves::declarers(lines)))
    heirs_[head].listens = true;
}

Bequest::~Bequest() {
  lines_.forget(this);
  note_gone();
}

uint64_t Bequest::new_ticket() {
  return uint64_t{news_->id} << 32 | static_cast<uint32_t>(lines_.loop().random()) | 1;
}

void Bequest::follow_clears() {
  for (const size_t device : members(lines_.prompt())) {
    for (const NamespaceId space : news_->spaces) {
      const Range range{epoch_address(lines_.layout(device), space), sizeof(ClearEpoch)};
      lines_.send(device, Op::kLoad, bytes_of(range), this, [this, space](const ReplyView& reply) {
        const MutexLock lock(news_->mutex);
        for (const ClearEpoch epoch : read_all<ClearEpoch>(reply.payload)) {
          if (reply.status == Status::kOk && epoch > epochs_[space])
            news_->new_epochs[space] = epochs_[space] = epoch;
        }
      });
    }
  }
}

// A keeper may begin to listen after its head has been passed over. A former member's never will, though it
// is on the roll while it runs.
void Bequest::follow_roll() {
  Roll roll = load_roll(lines_);
  for (const Head head : former_members(lines_)) {
    std::erase(roll.others, head);
    if (heirs_.contains(head)) heirs_[head].listens = false;
  }
  roll_is_whole_ = roll.is_whole;
  const std::vector<Head> before = std::exchange(on_the_roll_, std::move(roll.others));
  for (const Head head : on_the_roll_) {
    if (!takes_account_ && !heirs_.contains(head) && !std::ranges::binary_search(before, head))
      heirs_[head].ticket = new_ticket();
  }
}

bool Bequest::awaits_keeper() const {
  const MutexLock lock(news_->mutex);
  return !news_->new_epochs.empty();
}

void Bequest::step() {
  if (next_round_ && lines_.loop().now() >= look_again_at_) {
    follow_clears();
    follow_roll();
    look_again_at_ = lines_.loop().now() + kTryAgainAfter;
  }
  advance();
}

void Bequest::advance() {
  const Instant now = lines_.loop().now();
  const Duration passed = now - std::exchange(stepped_at_, now);
  if (!next_round_ || lines_.prompt().none()) return;
  if (!will_ && drafted_.wait_for(0s) == std::future_status::timeout) return;
  if (!will_) {
    will_ = drafted_.get();
    const MutexLock lock(news_->mutex);
    will_->count_on_from(news_->gone);
  }
  if (news_->keeper_has_turned.exchange(false)) clock_stops_at_ = clock_ + kLongestStep;
  clock_ = std::min(clock_ + passed, clock_stops_at_);
  const bool deals = clock_ >= *next_round_ && !awaits_keeper();
  for (auto next = heirs_.begin(); next != heirs_.end();) {
    auto& [head, heir] = *next;
    if (heir.ticket == 0 && deals) {
      heir.batch = will_->deal(head);
      if (!heir.batch.empty()) heir.ask(new_ticket());
    }
    if (now < heir.next_try || offer(head, heir)) {
      ++next;
      continue;
    }
    if (heir.listens || std::ranges::binary_search(on_the_roll_, head)) {
      will_->give_up_on(head);
    } else if (!heir.batch.empty()) {
      will_->take_back_from(head);
    }
    next = heirs_.erase(next);
  }
  const auto has_batch = [](const Candidate& heir) { return !heir.batch.empty(); };
  if (deals && std::ranges::none_of(heirs_ | std::views::values, has_batch)) end_round();
}

// An heir with nothing to answer gets empty offers, so that it does not forget the bequest.
bool Bequest::offer(Head head, Candidate& heir) {
  const int usual = heir.listens ? kMostTries : kMostTriesUnheard;
  if (heir.unheard++ >= (std::ranges::binary_search(on_the_roll_, head) ? kMostTriesInARestart : usual))
    return false;
  if (takes_account_ && heir.ticket != 0 && heir.tries >= kMostTriesUnheard) return false;
  if (!heir.batch.empty() && heir.tries >= kMostTries) {
    will_->take_back_from(head);
    heir.batch.clear();
    heir.ticket = new_ticket();
    heir.has_answered = false;
  }
  if (heir.ticket != 0 && heir.tries == kMostTries)
    spdlog::warn("head {}'s keeper does not answer. What no other host has room for waits for it", raw(head));
  const Instant now = Instant::clock::now();
  Bytes note =
      copy_of(bytes_of(OfferTerms(now - booted_at_, takes_account_ ? Resort::kAccount : will_->resort())));
  for (const Will::Value& value : heir.batch) {
    const Duration idle = std::max<Duration>(now - value.used, 0s);
    append(note, bytes_of(Heirloom{value.hash, value.space, value.size, idle}));
  }
  if (!heir.batch.empty()) append(note, bytes_of(news_->latest_epoch));
  // The heir may not listen at every device.
  const DeviceSet prompt = lines_.prompt();
  const size_t device = *std::next(members(prompt).begin(), heir.tries++ % static_cast<int>(prompt.count()));
  heir.next_try = now + kTryAgainAfter;
  const uint64_t ticket = heir.ticket != 0 ? heir.ticket : new_ticket();
  lines_.send(device, Op::kLetter, write_letter({.ticket = ticket, .to = {head, kKeepersBox}}, note), this,
              [this, head](const ReplyView& reply) {
                if (reply.status != Status::kOk || !heirs_.contains(head)) return;
                heirs_[head].listens = true;
                heirs_[head].unheard = 0;
              });
  return true;
}

// The values that the last round gives up stay for now, so the next keeper would count them again.
void Bequest::note_gone() {
  const MutexLock lock(news_->mutex);
  if (will_ && !takes_account_) news_->gone = will_->tally();
}

void Bequest::end_round() {
  note_gone();
  const bool more_heirs = !std::ranges::all_of(heirs_ | std::views::values, &Candidate::has_answered);
  const Will::Verdict verdict = will_->end_round(clock_, more_heirs);
  next_round_ = clock_ + verdict.pause.value_or(0s);
  // The last ones stay until the keeper has made sure that the drain goes on.
  std::vector<EntryRef> dropped = verdict.pause ? verdict.dropped : std::vector<EntryRef>();
  if (verdict.lacks_way) {
    // The private ones will be lost in any case.
    for (const Will::Value& value : list_values(index_, false)) dropped.push_back(value.ref);
    if (dropped.empty()) will_->make_way();
  }
  {
    const MutexLock lock(news_->mutex);
    std::ranges::copy(dropped, std::back_inserter(news_->to_evict));
  }
  if (!verdict.pause) take_account();
}

// An heir may have evicted some of what it took, as for hotter values that came later.
void Bequest::take_account() {
  if (!std::exchange(takes_account_, true)) {
    std::erase_if(heirs_, [](const auto& heir) { return !heir.second.has_answered; });
    for (Candidate& heir : heirs_ | std::views::values) heir.ask(new_ticket());
  }
  if (std::ranges::any_of(heirs_, [](const auto& heir) { return heir.second.ticket != 0; })) return;
  next_round_.reset();
  for (const auto& [head, share] : shares_) {
    // Otherwise its keeper may only be slow, or restarting.
    if (roll_is_whole_ && !std::ranges::binary_search(on_the_roll_, head))
      will_->take_account({.lost = share.values});
  }
  const MutexLock lock(news_->mutex);
  news_->outcome = will_->tally();
}

void Bequest::take_receipt(const Delivery& letter, ByteView note) {
  const auto found = heirs_.find(letter.from.head);
  if (found == heirs_.end() || found->second.ticket != letter.ticket || !next_round_ || !will_) return;
  if (!found->second.has_answered) next_round_ = clock_;
  found->second = {.next_try = found->second.next_try, .listens = true, .has_answered = true};
  Share& share = shares_[found->first];
  if (const uint64_t index = read_as<Receipt>(note).index; index != 0) {
    const uint64_t before = std::exchange(share.index, index);
    if (before != 0 && before != index) will_->take_account({.lost = std::exchange(share.values, 0)});
  }
  const ByteView contents = note.subspan(sizeof(Receipt));
  if (takes_account_) {
    if (contents.size() == sizeof(Account)) will_->take_account(read_as<Account>(contents));
    shares_.erase(found->first);
  } else {
    for (const EntryRef taken : will_->settle(found->first, read_all<Decline>(contents))) {
      index_.withdraw(taken);  // so its blocks go back, and the operator sees progress
      ++share.values;
    }
  }
  advance();
}

}  // namespace tenure::cache
