#include "client/cache/sharing/giver.h"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <ranges>

namespace tenure::cache {
namespace {

using Stage = Parcel::Stage;

constexpr int kRoundsOfAParcel = 1s / kRound;  // in one stage, after which the next does not wait for it
constexpr int kRoundsOfAShare = 5s / kRound;
constexpr int kRoundsOfAnAbsentHeir = 10s / kRound;

}  // namespace

Giver::Giver(std::filesystem::path transit_file, const Parcel::Parts& parts, Lender& lender)
    : transit_file_(std::move(transit_file)), parts_(parts), lender_(lender) {
  const bool lingers = exists(transit_file_);
  parts_.index.header().bequeaths = lingers ? 1 : 0;
  if (lingers) doubts_until_ = Instant::clock::now() + kTransitLingers;
}

void Giver::doubt_deletes() {
  doubts_until_ = Instant::clock::now() + kTransitLingers;
  if (parts_.index.header().bequeaths.exchange(1) != 0) return;
  const Fd file(open(transit_file_.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file && errno != EACCES)
    spdlog::warn("cannot make {}: {}", transit_file_.string(), std::generic_category().message(errno));
}

void Giver::find_ways() {
  const std::map<Era, size_t> prompt = lender_.standing().prompt;
  ways_.assign(std::min(parts_.index.header().blocks_used, kMaxCacheBlocks), 0);
  for (BlockId id{}; raw(id) < ways_.size(); id = id + 1) {
    const auto way = prompt.find(parts_.store.era_of(id));
    if (way != prompt.end() && parts_.store.is_held(id) && !parts_.store.has_writers(id))
      ways_[raw(id)] = uint64_t{1} << way->second;
  }
  for (const Parcel& parcel : parcels_) {
    for (const BlockId id : parcel.blocks() | std::views::keys) ways_.at(raw(id)) = 0;
  }
  some_lots_wait_ = some_are_shut_off_ = false;
}

// REQUIRES: the whole lots are asked for first.
const std::vector<Lot>& Giver::lots(BlockCount most) {
  if (lots_.empty()) find_ways();
  ways_.resize(std::min(parts_.index.header().blocks_used, kMaxCacheBlocks));  // a parcel may have come
  const auto [found, is_new] = lots_.try_emplace(most);
  if (!is_new) return found->second;
  const std::vector<Era> refusing = lender_.standing().refusing;
  for (Lot& lot : divide(parts_.index, most)) {
    const auto waits = std::ranges::find(lot.blocks, 0U, [this](BlockId id) { return ways_.at(raw(id)); });
    if (waits == lot.blocks.end()) {
      for (const BlockId id : lot.blocks) lot.devices |= ways_[raw(id)];
      found->second.push_back(std::move(lot));
    } else if (most == kMaxCacheBlocks) {
      (std::ranges::count(refusing, parts_.store.era_of(*waits)) > 0 ? some_are_shut_off_ : some_lots_wait_) =
          true;
      for (const BlockId id : lot.blocks) ways_[raw(id)] = 0;
    }
  }
  return found->second;
}

Giver::Outlook Giver::give_more(bool has_deadline) {
  const auto is_open = [](const auto& share) {
    return !share.second.is_confirmed && share.second.unanswered <= kRoundsOfAShare;
  };
  const auto unless_shares_are_open = [&](Outlook outlook) {
    return parcels_.empty() && std::ranges::none_of(shares_, is_open) ? outlook : Outlook::kOpen;
  };
  if (!parts_.store.has_shared_values()) return unless_shares_are_open(Outlook::kNoRoom);
  lender_.start();
  if (!bids_) {
    bids_.emplace(parts_.store.block_count(), randombytes_random());
    began_at_ = next_round_ = Instant::clock::now();
  }
  bids_->set_hurry(has_deadline);
  if (std::ranges::any_of(parcels_, [](const Parcel& parcel) { return parcel.rounds() <= kRoundsOfAParcel; }))
    return Outlook::kOpen;
  const bool lots_are_fresh = lots_.empty();
  const auto values = [this](const Lot* cut) { return loose_values(parts_.index, ways_, cut); };
  if (std::optional<Bids::Choice> choice = bids_->choose(std::bind_front(&Giver::lots, this), values)) {
    // The lots may be of an earlier moment in this round.
    const auto is_held = [this](BlockId id) { return parts_.store.is_held(id); };
    std::ranges::sort(choice->lot.blocks);
    if (std::ranges::all_of(choice->lot.blocks, is_held)) {
      parcels_.emplace_back(parts_, std::move(*choice));
    } else {
      lots_.clear();
    }
    return Outlook::kOpen;
  }
  const std::vector<Lot>& left = lots(kMaxCacheBlocks);
  if (some_lots_wait_ || parts_.store.has_shared_writers() || bids_->has_hope(left)) return Outlook::kOpen;
  const bool may_have_had_room = some_are_shut_off_ || bids_->has_lost_hope(left);
  lots_.clear();
  if (!lots_are_fresh) return Outlook::kOpen;
  return unless_shares_are_open(may_have_had_room ? Outlook::kOutOfReach : Outlook::kNoRoom);
}

bool Giver::stop() {
  for (Parcel& parcel : parcels_) parcel.call_off();
  step();
  bids_.reset();
  for (Share& share : shares_ | std::views::values) count_displaced(share, share.displaced);
  shares_.clear();
  lots_.clear();
  return std::ranges::all_of(parcels_, [](const Parcel& parcel) {
    return parcel.stage() >= Stage::kSealed && parcel.rounds() > kRoundsOfAParcel;
  });
}

void Giver::abandon() {
  for (Parcel& parcel : parcels_) parcel.abandon();
  step();
}

void Giver::begin_round() {
  const Census census = parts_.mailroom.census();
  if (census.taken_at < began_at_) return;
  next_round_ = Instant::clock::now() + kRound;
  lots_.clear();
  const auto is_gone = [&census](Head head) {
    return census.is_whole && !(census.members.contains(head) && census.members.at(head).is_on_roll);
  };
  const std::vector<Era> enrolled = lender_.standing().enrolled;
  for (Parcel& parcel : parcels_) {
    parcel.begin_round();
    const bool is_fenced = !enrolled.empty() && std::ranges::count(enrolled, parcel.via()) == 0;
    if (parcel.stage() == Stage::kGiven &&
        (is_fenced || (is_gone(parcel.choice().heir) && parcel.rounds() > kRoundsOfAnAbsentHeir)))
      parcel.abandon();
  }
  for (auto& [head, share] : shares_) ++share.unanswered;
  for (const Head head :
       std::vector<Head>(std::views::keys(shares_).begin(), std::views::keys(shares_).end())) {
    // An heir that has come back may have taken more since the census.
    if (is_gone(head) && census.taken_at > shares_.at(head).grew_at) check_share(head, {}, {});
  }
  if (!bids_) return;
  const Proposal proposal;
  for (const Head head : bids_->begin_round(census))
    parts_.mailroom.send({.head = head, .note = copy_of(bytes_of(proposal))});
}

bool Giver::step() {
  if ((bids_ || !parcels_.empty()) && Instant::clock::now() >= next_round_) begin_round();
  for (Parcel& parcel : parcels_) {
    parcel.step();
    if (parcel.stage() >= Stage::kWiped && parcel.stage() < Stage::kEnded) doubt_deletes();
    if (parcel.stage() == Stage::kWiped) parcel.seal();
    // After a round, in which a refusal has moved the parts of a quota.
    if (parcel.stage() == Stage::kSplit && parcel.rounds() > 0)
      parcel.redirect(bids_ ? bids_->another_heir(parcel.choice()) : std::nullopt);
    if (parcel.stage() == Stage::kEnded) settle(parcel);
  }
  parcels_.remove_if([](const Parcel& parcel) { return parcel.stage() == Stage::kEnded; });
  if (parts_.index.header().bequeaths != 0 && Instant::clock::now() > doubts_until_) {
    unlink(transit_file_.c_str());
    parts_.index.header().bequeaths = 0;
  }
  return !parcels_.empty();
}

void Giver::settle(const Parcel& parcel) {
  using enum Parcel::Outcome;
  const Head heir = parcel.choice().heir;
  if (parcel.outcome() != kDeclined) lots_.clear();
  if (bids_ && parcel.outcome() == kDeclined) bids_->note_decline(parcel.choice());
  if (bids_ && (parcel.outcome() == kFailed || parcel.outcome() == kLost)) bids_->note_failure(heir);
  if (parcel.outcome() != kReceived) return;
  doubt_deletes();
  const Parcel::Receipt& receipt = parcel.receipt();
  tally_.without_room += receipt.without_room;
  tally_.out_of_reach += receipt.lost;
  for (const HeirsEra& era : receipt.adopted) tally_.passed_on += static_cast<int64_t>(era.adopted);
  if (!bids_) return;
  for (const EntryRef value : receipt.refused) bids_->note_no_room(heir, value);
  bids_->note_progress();
  for (auto& [head, share] : shares_) share.is_confirmed = false;
  Share& share = shares_[heir];
  share.index = receipt.index;
  share.grew_at = Instant::clock::now();
  share.is_confirmed = true;
  count_displaced(share, receipt.displaced);
  for (const HeirsEra& era : receipt.adopted) share.values[era.era] += era.adopted;
  if (bids_->is_leaving(heir)) shares_.erase(heir);  // see check_share()
}

void Giver::count_displaced(Share& share, uint64_t count) {
  for (uint64_t& values : share.values | std::views::values) {
    const uint64_t displaced = std::min(count, values);
    count -= displaced;
    values -= displaced;
    tally_.passed_on -= static_cast<int64_t>(displaced);
    tally_.without_room += displaced;
  }
}

// An heir that leaves too counts what becomes of its share.
void Giver::check_share(Head heir, const Bid& bid, std::span<const HeirsEra> eras) {
  const auto found = shares_.find(heir);
  if (found == shares_.end()) return;
  Share& share = found->second;
  std::erase_if(share.values, [&](const auto& part) {
    if (bid.index == share.index && std::ranges::count(eras, part.first, &HeirsEra::era) > 0) return false;
    tally_.passed_on -= static_cast<int64_t>(part.second);
    tally_.out_of_reach += part.second;
    return true;
  });
  share.is_confirmed = true;
  share.unanswered = 0;
  share.displaced = bid.is_receipt != 0 ? 0 : bid.displaced;
  if (bid.is_leaving == 0 && !share.values.empty()) return;
  count_displaced(share, share.displaced);
  shares_.erase(found);
}

void Giver::take(const KeepersLetter& letter) {
  const Terms terms = Terms::read(letter.note);
  if (bids_) bids_->note_bid(letter.head, terms);
  check_share(letter.head, terms.bid, terms.eras);
  const auto parcel = std::ranges::find(parcels_, letter.ticket, &Parcel::ticket);
  if (parcel != parcels_.end() && parcel->choice().heir == letter.head) parcel->take_bid(terms);
  // It may be the last keeper's, whose blocks would wait for their manifest.
  if (parcel == parcels_.end() && letter.ticket != 0) {
    parts_.mailroom.send(
        {letter.head, letter.ticket, letter.via, copy_of(bytes_of(Proposal{.wish = Wish::kForget}))});
  }
}

}  // namespace tenure::cache
