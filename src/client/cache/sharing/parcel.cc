#include "client/cache/sharing/parcel.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "client/cache/sharing/offer_search.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

using library::GrantReader;

constexpr int kRoundsForAPromise = 1s / kRound;
constexpr int kRoundsOfSilence = 5s / kRound;  // after which values that are still here go to another heir
constexpr int kRoundsOfAStall = 1s / kRound;   // after which some of the manifest must have been lost
// Gets that are under way as it is sealed have so long, and then begin again at the heir.
constexpr Duration kGetsEndWithin = 50ms;
constexpr Duration kQuotaMovesWithin = 3s;
constexpr int kMostRedirections = 3;
constexpr Duration kPause = 20ms;
constexpr size_t kRunsAtOnce = 1024;
constexpr uint64_t kManifestBytesAtOnce = kMostNoteBytes - sizeof(ManifestPart);
constexpr uint64_t kManifestBytesUnderWay = 16 * kManifestBytesAtOnce;

template <typename Value>
bool is_ready(const std::future<Value>& future) {
  return future.wait_for(0s) != std::future_status::timeout;
}

std::vector<PermitRun> runs_of(std::span<const ValuePiece> pieces, const std::map<BlockId, Permit>& blocks) {
  std::vector<PermitRun> runs;
  for (const ValuePiece piece : pieces)
    runs.push_back({blocks.at(piece.block()), piece.offset(), piece.length()});
  return runs;
}

bool wipe(Worker& worker, std::span<const PermitRun> runs, const std::stop_token& stop) try {
  const Bytes zeros(kBlockBytes);
  while (!runs.empty() && !stop.stop_requested()) {
    std::vector<ByteView> data;
    for (const PermitRun& run : runs | std::views::take(kRunsAtOnce))
      data.emplace_back(zeros.data(), run.length);
    worker.store(runs.first(data.size()), data);
    runs = runs.subspan(data.size());
  }
  return runs.empty();
} catch (const Error& error) {
  spdlog::info("cannot wipe some blocks for an heir: {}", error.what());
  return false;
}

// False if the claim is still this worker's.
bool give(Worker& worker, Claim& claim, Head head, const std::string& tag, Duration lifetime,
          const std::stop_token& stop) {
  const uint64_t era = claim.permit(0).era;
  try {
    claim.give(raw(head), tag, kDefaultTimeout, lifetime);
    return true;
  } catch (const Refused&) {
    return false;
  } catch (const Error& error) {
    spdlog::info("cannot give head {} some blocks: {}", raw(head), error.what());
  }
  // The outcome may be open until the device answers.
  poll_until(kDefaultOfferLifetime, kPause, [&, since = Instant::clock::now() + kPause] {
    const GrantReader::Devices devices = GrantReader::survey(worker, since);
    return !claim.held_blocks().empty() || devices.drains.contains(era) || devices.all_read ||
           stop.stop_requested();
  });
  return claim.held_blocks().empty();
}

// It keeps the bytes and changes the words, so that no earlier store can land.
bool renew(Worker& worker, Claim& claim, const std::string& tag, const std::stop_token& stop) try {
  if (!give(worker, claim, static_cast<Head>(worker.head()), tag, kDefaultOfferLifetime, stop)) return false;
  claim = worker.accept({.tag = tag}, kDefaultOfferLifetime);
  return true;
} catch (const Error& error) {
  spdlog::warn("lost {} blocks: {}", claim.block_count(), error.what());
  return false;
}

}  // namespace

Parcel::Parcel(const Parts& parts, Bids::Choice choice, bool forsakes)
    : parts_(parts),
      choice_(std::move(choice)),
      ticket_(uint64_t{randombytes_random()} << 32 | randombytes_random() | 1),
      severing_(forsakes ? CacheEvent::kLost : CacheEvent::kAskedBack) {
  for (const BlockId id : choice_.lot.blocks) blocks_[id] = parts_.holder.permit(id);
  for (const EntryRef value : choice_.copies) {
    parts_.index.for_each_piece(parts_.index.entry(value.id()), [this](ValuePiece piece) {
      blocks_[piece.block()] = parts_.holder.permit(piece.block());
    });
  }
  via_ = Era{blocks_.begin()->second.era};
  write();
}

Parcel::Parcel(const Parts& parts, const Saved& saved, Bytes manifest, bool was_on_roll)
    : parts_(parts),
      choice_{.heir = saved.heir},
      ticket_(saved.ticket),
      via_(saved.via),
      stage_(Stage::kGiven),
      entered_at_(std::min(saved.dated_at, Instant::clock::now())),
      is_saved_(true),
      may_ask_again_(saved.may_ask_again != 0 && was_on_roll),
      promise_(saved.promise),
      first_heir_(saved.first_heir),
      first_offers_(saved.first_offers),
      manifest_(std::move(manifest)),
      listed_(saved.values) {}

Bytes Parcel::save() {
  Bytes bytes = copy_of(bytes_of(Saved{ticket_, via_, promise_, entered_at_, manifest_.size(), listed_,
                                       first_offers_, choice_.heir, first_heir_, may_ask_again_ ? 1U : 0U}));
  append(bytes, manifest_);
  parts_.store.forget(std::exchange(sealed_.values, {}));
  parts_.store.end_seal(ids(), severing_);
  blocks_.clear();
  is_saved_ = true;
  return bytes;
}

std::vector<BlockId> Parcel::ids() const {
  const auto ids = blocks_ | std::views::keys;
  return {ids.begin(), ids.end()};
}

void Parcel::enter(Stage stage) {
  stage_ = stage;
  entered_at_ = Instant::clock::now();
  rounds_ = unanswered_ = 0;
}

void Parcel::post_part(uint64_t offset, uint64_t bytes) {
  Bytes note = copy_of(bytes_of(ManifestPart{
      .dated_at = entered_at_, .promise = promise_, .offset = offset, .total = manifest_.size()}));
  append(note, ByteView(manifest_).subspan(offset, bytes));
  post(choice_.heir, std::move(note));
}

// Every letter can be repeated, and the heir says what it lacks. So its keeper may restart at any time.
void Parcel::write() {
  if (stage_ == Stage::kGiven && promise_ != 0) {
    post_part(received_, 0);  // with no bytes, which would pile up before a paused heir
  } else {
    Proposal proposal{.wish = is_of_copies() ? Wish::kPromiseEvicting : Wish::kPromise,
                      .blocks = static_cast<uint32_t>(choice_.lot.blocks.size()),
                      .most_load = static_cast<uint32_t>(choice_.most_load),
                      .inheritances = choice_.inheritances};
    if (is_saved_) proposal.blocks = 1;  // so that the heir looks after the offers
    if (is_of_copies()) proposal.idle = std::max<Duration>(proposal.sent_at - choice_.victims_before, 0s);
    if (stage_ >= Stage::kSealed)
      proposal.wish = stage_ == Stage::kEnded ? Wish::kForget : Wish::kPromiseAgain;
    Bytes note = copy_of(bytes_of(proposal));
    for (const auto& [space, bytes] : choice_.lot.spaces | std::views::take(kMostSpaces))
      append(note, bytes_of(SpaceInParcel{space, bytes}));
    append(note, bytes_of(choice_.lot.links));
    post(choice_.heir, std::move(note));
  }
  if (stage_ != Stage::kGiven) return;
  if (has_successor_) post(choice_.heir, copy_of(bytes_of(Proposal{.wish = Wish::kHold})));
  if (choice_.heir == first_heir_) return;
  const Proposal forward{.wish = Wish::kForward, .blocks = first_offers_, .most_load = raw(choice_.heir)};
  post(first_heir_, copy_of(bytes_of(forward)));
}

void Parcel::begin_round(bool heir_bids) {
  ++rounds_;
  if (++unanswered_ == 1) ++stalled_;
  const bool awaits_promise = stage_ == Stage::kProposed;
  if ((awaits_promise && !heir_bids && rounds_ > kRoundsForAPromise) ||
      ((awaits_promise || is_of_copies()) && unanswered_ > kRoundsOfSilence))
    return end(Outcome::kFailed);
  if (stage_ == Stage::kGiven && promise_ == 0 && !may_ask_again_) return end(Outcome::kLost);
  if (stage_ != Stage::kEnded) write();
}

void Parcel::take_bid(const Terms& terms) {
  const Bid& bid = terms.bid;
  unanswered_ = 0;
  const bool is_new_promise = std::exchange(promise_, bid.promise) != bid.promise;
  if (stage_ == Stage::kProposed) return promise_ != 0 ? begin_wipe() : end(Outcome::kDeclined);
  if (promise_ == 0) call_off();
  if (stage_ != Stage::kGiven) return;
  if (is_new_promise && !may_ask_again_) return end(Outcome::kLost);
  if (bid.is_receipt != 0) return take_receipt(terms);
  if (promise_ != 0) return stream_manifest(bid, is_new_promise);
  if (is_new_promise) write();
}

// The heir takes the parts only in order.
void Parcel::stream_manifest(const Bid& bid, bool is_new_promise) {
  const uint64_t before = std::exchange(received_, std::min<uint64_t>(bid.received, manifest_.size()));
  if (received_ > before) rounds_ = stalled_ = 0;
  if (is_new_promise || sent_ < received_ || stalled_ > kRoundsOfAStall) {
    sent_ = received_;
    stalled_ = 0;
  }
  while (sent_ < std::min(manifest_.size(), received_ + kManifestBytesUnderWay)) {
    const uint64_t bytes = std::min(manifest_.size() - sent_, kManifestBytesAtOnce);
    post_part(std::exchange(sent_, sent_ + bytes), bytes);
  }
}

void Parcel::take_receipt(const Terms& terms) {
  const Bid& bid = terms.bid;
  receipt_ = {bid.index, terms.eras};
  if (is_of_copies()) {
    const std::vector<EntryRef> listed = std::exchange(sealed_.values, {});
    for (size_t at = 0; at < std::min(listed.size(), terms.fates.size()); ++at) {
      if (terms.fates[at] == Fate::kCopied) sealed_.values.push_back(listed[at]);
      if (terms.fates[at] == Fate::kNoRoom) receipt_.refused.push_back(listed[at]);
    }
    if (sealed_.values.empty() && receipt_.refused.empty()) return end(Outcome::kFailed);
    listed_ = sealed_.values.size();
  }
  uint32_t left = listed_;
  for (HeirsEra& era : receipt_.adopted) left -= era.adopted = std::min<uint64_t>(era.adopted, left);
  receipt_.without_room = std::min(bid.without_room, left);
  receipt_.displaced = bid.displaced;
  receipt_.lost = left - receipt_.without_room;
  end(Outcome::kReceived);
}

void Parcel::step() {
  if (stage_ == Stage::kWiping && is_ready(wiping_)) end_wipe();
  if (stage_ == Stage::kSealed) {
    const Duration waited = Instant::clock::now() - entered_at_;
    if (waited > 2 * kGetsEndWithin || !parts_.store.is_read(sealed_.values, waited > kGetsEndWithin))
      begin_give();
  }
  if (stage_ == Stage::kGiving && is_ready(giving_)) end_give();
}

bool Parcel::still_holds() const {
  return std::ranges::all_of(
      blocks_, [this](const auto& block) { return parts_.store.holds(block.first, block.second); });
}

// Gets go on meanwhile, however much there is to wipe.
void Parcel::begin_wipe() {
  if (!still_holds()) return end(Outcome::kCalledOff);
  if (is_of_copies()) return enter(Stage::kWiped);
  wiped_ = parts_.store.vacate(choice_.lot.blocks);
  wiping_ = std::async([&worker = parts_.worker, runs = runs_of(wiped_, blocks_), stop = stop_.get_token()] {
    return wipe(worker, runs, stop);
  });
  enter(Stage::kWiping);
}

void Parcel::end_wipe() {
  if (wiping_.get()) return is_called_off_ ? end(Outcome::kCalledOff) : enter(Stage::kWiped);
  parts_.store.spoil(wiped_);
  end(Outcome::kCalledOff);
}

void Parcel::seal() {
  if (!still_holds()) return end(Outcome::kCalledOff);
  if (is_of_copies()) {
    sealed_.values = choice_.copies;
    return send_manifest();
  }
  claims_ = parts_.holder.take(choice_.lot.blocks);
  sealed_ = parts_.store.seal(choice_.lot.blocks, choice_.heir, severing_);
  enter(Stage::kSealed);
  step();
}

// What has become a gap since the wipe began is wiped now.
void Parcel::begin_give() {
  std::vector<ValuePiece> dirty;
  std::ranges::set_difference(sealed_.gaps, wiped_, std::back_inserter(dirty),
                              [](ValuePiece a, ValuePiece b) {
                                return std::pair(a.place(), a.length()) < std::pair(b.place(), b.length());
                              });
  ship_to_heir(runs_of(dirty, blocks_), sealed_.is_spoiled);
}

// A keeper of 0.6.0 counts on an offer's end to be rid of one whose giver has died.
void Parcel::ship_to_heir(std::vector<PermitRun> dirty, bool renews) {
  const Destination to{choice_.heir, tag_of_parcel(ticket_),
                       choice_.heir_is_old ? kDefaultOfferLifetime : kParcelLifetime};
  giving_ = std::async([this, dirty = std::move(dirty), renews, to] {
    return ship(parts_.worker, std::move(claims_), dirty, renews, to, stop_.get_token());
  });
  enter(Stage::kGiving);
}

// On a thread of its own.
Parcel::Shipment Parcel::ship(Worker& worker, std::vector<Claim> claims, std::vector<PermitRun> dirty,
                              bool renews, const Destination& to, const std::stop_token& stop) {
  std::vector<Claim> joined = join_by_device(worker, std::move(claims));
  bool goes_on = true;
  for (Claim& claim : joined) goes_on = goes_on && (!renews || renew(worker, claim, to.tag, stop));
  if (goes_on && renews) {
    std::map<uint64_t, Permit> permits;
    for (const Claim& claim : joined) {
      for (size_t place = 0; place < claim.block_count(); ++place)
        permits[claim.block(place)] = claim.permit(place);
    }
    for (PermitRun& run : dirty) run.permit = permits[run.permit.block];
  }
  goes_on = goes_on && wipe(worker, dirty, stop);
  Shipment shipment;
  for (Claim& claim : joined) {
    // Once some have gone, a refusal severs the values that lie on both devices.
    goes_on = goes_on && poll_until(shipment.offers > 0 ? kQuotaMovesWithin : 0s, kPause,
                                    [&] { return give(worker, claim, to.head, to.tag, to.lifetime, stop); });
    if (goes_on) ++shipment.offers;
    if (!goes_on) std::ranges::move(GrantReader::split(worker, claim), std::back_inserter(shipment.kept));
  }
  return shipment;
}

void Parcel::end_give() {
  Shipment shipment = giving_.get();
  claims_ = std::move(shipment.kept);
  offers_ += shipment.offers;
  if (redirections_ == 0) first_offers_ = offers_;
  if (offers_ == first_offers_) choice_.heir = first_heir_;
  const bool is_split = offers_ > 0 && offers_ == first_offers_ && !claims_.empty();
  is_split&& redirections_ < kMostRedirections ? enter(Stage::kSplit) : announce();
}

void Parcel::redirect(const std::optional<Bids::Choice>& other) {
  if (!other) return announce();
  ++redirections_;
  choice_.heir = other->heir;
  choice_.heir_is_old |= other->heir_is_old;
  promise_ = 0;
  ship_to_heir({}, false);
  write();
}

void Parcel::announce() {
  std::map<uint64_t, BlockId> by_number;
  for (const auto& [id, permit] : blocks_) by_number[permit.block] = id;
  for (Claim& claim : claims_) {
    const BlockId id = by_number.at(claim.block(0));
    parts_.store.unseal(id, parts_.holder.hold(id, std::move(claim)));
    blocks_.erase(id);
  }
  if (offers_ == 0) return end(Outcome::kFailed);
  spdlog::info("gave head {} {} of {} blocks", raw(choice_.heir), blocks_.size(), choice_.lot.blocks.size());
  if (redirections_ > 0) promise_ = 0;  // it may be another heir's
  send_manifest();
}

void Parcel::send_manifest() {
  Manifest manifest = parts_.store.describe(sealed_.values, blocks_);
  manifest.offers = offers_;
  if (is_of_copies()) std::erase_if(manifest.values, [](const Heirloom& value) { return value.is_erased; });
  for (Heirloom& value : choice_.heir_is_old ? std::span(manifest.values) : std::span<Heirloom>()) {
    value.life = 0s;
    value.tag = 0;
  }
  listed_ = sealed_.values.size();
  enter(Stage::kGiven);
  manifest_ = manifest.write(entered_at_);
  promise_ != 0 ? stream_manifest({}, true) : write();
}

void Parcel::call_off() {
  is_called_off_ = true;
  if (stage_ == Stage::kProposed || stage_ == Stage::kWiped) end(Outcome::kCalledOff);
}

void Parcel::expect_successor() {
  has_successor_ = !is_of_copies();
  if (stage_ == Stage::kGiven) write();
}

void Parcel::halt() {
  call_off();
  stop_.request_stop();
  if (stage_ == Stage::kWiping) end_wipe();
  if (stage_ == Stage::kSealed) begin_give();
  if (stage_ == Stage::kGiving) end_give();
  if (stage_ == Stage::kSplit) announce();
}

void Parcel::abandon() {
  halt();
  if (stage_ == Stage::kGiven) end(Outcome::kLost);
}

void Parcel::end(Outcome outcome) {
  if (outcome == Outcome::kReceived) parts_.store.forget(sealed_.values);
  if (stage_ >= Stage::kSealed && !is_of_copies())
    parts_.store.end_seal(ids(), outcome == Outcome::kReceived ? severing_ : CacheEvent::kLost);
  outcome_ = outcome;
  enter(Stage::kEnded);
  if (outcome != Outcome::kLost) write();
}

}  // namespace tenure::cache
