#include "client/cache/sharing/giver.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "client/cache/sharing/offer_search.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

using Stage = Parcel::Stage;

constexpr int kRoundsOfAParcel = 1s / kRound;  // in one stage, after which the next does not wait for it
constexpr int kRoundsOfAShare = 5s / kRound;
constexpr int kRoundsOfAnAbsentHeir = 10s / kRound;
constexpr int kRoundsOfAnHeirsRestart = 30s / kRound;  // its agent takes 5 s, if it can start a keeper

}  // namespace

Giver::Giver(const std::filesystem::path& agent_socket, const Parcel::Parts& parts, Lender& lender)
    : transit_file_(agent_socket, "giving"),
      parcels_file_(agent_socket, "parcels"),
      parts_(parts),
      lender_(lender) {
  resume_parcels();
  const bool lingers = transit_file_.read() || !parcels_.empty();
  parts_.index.header().bequeaths = lingers ? 1 : 0;
  if (lingers) doubts_until_ = Instant::clock::now() + kTransitLingers;
}

// Only the offers of blocks with shared values keep a host on the roll between two keepers.
void Giver::resume_parcels() {
  const Bytes file = parcels_file_.read().value_or(Bytes());
  parcels_file_.remove();
  for (ByteView left = file; left.size() >= sizeof(Parcel::Saved);) {
    const auto saved = read_as<Parcel::Saved>(left);
    left = left.subspan(sizeof saved);
    if (saved.manifest_bytes > left.size() || raw(std::max(saved.heir, saved.first_heir)) >= kMaxHeads) break;
    parcels_.emplace_back(parts_, saved, copy_of(left.first(saved.manifest_bytes)),
                          parts_.store.has_shared_values());
    left = left.subspan(saved.manifest_bytes);
    began_at_ = Instant::clock::now();
  }
}

void Giver::expect_successor() {
  has_successor_ = true;
  for (Parcel& parcel : parcels_) parcel.expect_successor();
}

bool Giver::suspend() {
  Bytes file;
  for (Parcel& parcel : parcels_) {
    parcel.halt();
    if (!has_successor_ || parcel.is_of_copies() || parcel.stage() != Stage::kGiven) continue;
    append(file, parcel.save());
  }
  const bool leaves_some = !file.empty() && parcels_file_.write(file);
  if (!file.empty()) doubt_deletes();
  std::erase_if(parcels_, [&](Parcel& parcel) {
    if (!leaves_some || parcel.is_of_copies() || parcel.stage() != Stage::kGiven) return false;
    saved_values_ += parcel.carried();
    return true;
  });
  for (Parcel& parcel : parcels_) parcel.abandon();
  step();
  return leaves_some;
}

uint32_t Giver::carried() const {
  uint32_t values = saved_values_;
  for (const Parcel& parcel : parcels_) values += parcel.carried();
  return values;
}

bool Giver::is_packing() const {
  return std::ranges::any_of(parcels_, [](const Parcel& parcel) { return parcel.stage() < Stage::kGiven; });
}

void Giver::doubt_deletes() {
  doubts_until_ = Instant::clock::now() + kTransitLingers;
  if (parts_.index.header().bequeaths.exchange(1) == 0) transit_file_.write({});
}

Giver::Premises Giver::premises(Haste haste) const {
  Standing standing = lender_.standing();
  return {std::move(standing.prompt), std::move(standing.refusing), parts_.index.header().inheritances,
          haste == Haste::kLastCall};
}

bool Giver::take_stock(Haste haste) {
  const Premises last = std::exchange(premises_, premises(haste));
  if (stock_ && premises_ == last) return false;
  stock_is_old_ = stock_awaits_writers_ = false;
  std::vector<Stock::Way> ways(std::min(parts_.index.header().blocks_used, kMaxCacheBlocks));
  for (BlockId id{}; raw(id) < ways.size(); id = id + 1) {
    if (!parts_.store.is_held(id)) continue;
    const Era era = parts_.store.era_of(id);
    if (!premises_.prompt.contains(era)) {
      ways[raw(id)].is_forsaken = premises_.forsakes || std::ranges::count(premises_.refusing, era) > 0;
    } else if (parts_.store.has_writers(id)) {
      stock_awaits_writers_ = true;
    } else {
      ways[raw(id)].device = uint64_t{1} << premises_.prompt.at(era);
    }
  }
  for (const Parcel& parcel : parcels_) {
    for (const BlockId id : parcel.blocks() | std::views::keys) ways.at(raw(id)).device = 0;
  }
  stock_.emplace(parts_.index, std::move(ways));
  return true;
}

// False if the stock is out of date.
bool Giver::send(Bids::Choice choice, Haste haste) {
  const auto is_held = [this](BlockId id) { return parts_.store.is_held(id); };
  std::ranges::sort(choice.lot.blocks);
  if (!std::ranges::all_of(choice.lot.blocks, is_held)) return false;
  const bool forsakes = !choice.is_cut && (haste == Haste::kLastCall || !premises_.refusing.empty());
  parcels_.emplace_back(parts_, std::move(choice), forsakes);
  return true;
}

Giver::Outlook Giver::give_more(Haste haste) {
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
  bids_->set_hurry(haste != Haste::kNone);
  std::set<Head> engaged;
  std::vector<const Bids::Choice*> copying;
  for (const Parcel& parcel : parcels_) {
    const bool is_late = parcel.rounds() > kRoundsOfAParcel;
    if (is_late && !parcel.is_of_copies()) continue;
    if ((parcel.stage() == Stage::kProposed && !is_late) || parcel.choice().is_cut) return Outlook::kOpen;
    engaged.insert(parcel.choice().heir);
    if (parcel.is_of_copies()) copying.push_back(&parcel.choice());
  }
  if (!copying.empty()) {
    const bool may_overlap = stock_ && copying.size() == engaged.size() && premises_ == premises(haste);
    if (auto choice = may_overlap ? bids_->copy_beside(*stock_, copying) : std::nullopt)
      send(std::move(*choice), haste);
    return Outlook::kOpen;
  }
  const bool is_fresh = take_stock(haste);
  if (!stock_) return Outlook::kOpen;
  for (const Parcel& parcel : parcels_) stock_->remove(parcel.ids());
  if (std::optional<Bids::Choice> choice = bids_->choose(*stock_, engaged)) {
    if (!send(std::move(*choice), haste)) stock_.reset();
    return Outlook::kOpen;
  }
  if (!engaged.empty()) return Outlook::kOpen;
  const auto is_shut_off = [this](BlockId id) {
    return std::ranges::count(premises_.refusing, parts_.store.era_of(id)) > 0;
  };
  const bool has_hope = !std::ranges::all_of(stock_->obstacles(), is_shut_off) || !parcels_.empty() ||
                        parts_.store.has_shared_writers() || bids_->has_hope(stock_->lots());
  const bool may_have_had_room = !stock_->obstacles().empty() || bids_->has_lost_hope(stock_->lots());
  if (stock_is_old_ || (!has_hope && !is_fresh)) stock_.reset();
  // Other hosts' values may displace some of this one's until the wait ends.
  for (Share& share : shares_ | std::views::values) share.is_confirmed &= !has_hope;
  if (has_hope || !is_fresh) return Outlook::kOpen;
  return unless_shares_are_open(may_have_had_room ? Outlook::kOutOfReach : Outlook::kNoRoom);
}

bool Giver::stop() {
  for (Parcel& parcel : parcels_) parcel.call_off();
  step();
  bids_.reset();
  for (Share& share : shares_ | std::views::values) count_displaced(share, share.displaced);
  shares_.clear();
  stock_.reset();
  return std::ranges::all_of(parcels_, [](const Parcel& parcel) {
    return parcel.stage() >= Stage::kSealed && parcel.rounds() > kRoundsOfAParcel;
  });
}

// Or its device has been removed, or refuses this host's letters.
bool Giver::is_fenced_in(Era era) {
  library::GrantReader::update(parts_.worker, grant_);
  const auto may_have_it = [era](const Ticket& device) {
    return !device.removed && era_of(device).value_or(era) == era;
  };
  return std::ranges::none_of(grant_.devices, may_have_it) ||
         std::ranges::count(lender_.standing().refusing, era) > 0;
}

void Giver::begin_round() {
  const Census census = parts_.mailroom.census();
  if (census.taken_at < began_at_) return;
  next_round_ = Instant::clock::now() + kRound;
  stock_is_old_ = true;
  if (stock_awaits_writers_) stock_.reset();
  const auto is_gone = [&census](Head head) {
    return census.is_whole && !(census.members.contains(head) && census.members.at(head).is_on_roll);
  };
  for (Parcel& parcel : parcels_) {
    const Head heir = parcel.choice().heir;
    parcel.begin_round(bids_ && bids_->answers(heir));
    // One that is between two keepers is in the census, though it may be on no roll.
    const int patience = census.members.contains(heir) ? kRoundsOfAnHeirsRestart : kRoundsOfAnAbsentHeir;
    const bool has_no_heir = is_gone(heir) && parcel.unanswered() > patience;
    if (parcel.stage() == Stage::kGiven && (has_no_heir || is_fenced_in(parcel.via()))) parcel.abandon();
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
    transit_file_.remove();
    parts_.index.header().bequeaths = 0;
  }
  return !parcels_.empty();
}

// The stock stands if the blocks have all gone, or if it has never left them out.
void Giver::restock_after(const Parcel& parcel) {
  if (!stock_) return;
  const std::vector<BlockId> ids = parcel.ids();
  const Bids::Choice& choice = parcel.choice();
  const bool is_received = parcel.outcome() == Parcel::Outcome::kReceived;
  if (is_received && !choice.is_cut && ids == choice.lot.blocks) return stock_->remove(ids);
  const bool is_idle = parcel.is_of_copies() || parcel.outcome() == Parcel::Outcome::kDeclined;
  if (!is_idle || std::ranges::any_of(ids, [this](BlockId id) { return stock_->lacks(id); })) stock_.reset();
}

void Giver::settle(const Parcel& parcel) {
  using enum Parcel::Outcome;
  const Head heir = parcel.choice().heir;
  restock_after(parcel);
  if (bids_ && parcel.outcome() == kDeclined) bids_->note_decline(parcel.choice());
  if (bids_ && (parcel.outcome() == kFailed || parcel.outcome() == kLost)) bids_->note_failure(heir);
  if (parcel.outcome() == kLost) tally_.out_of_reach += parcel.carried();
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
