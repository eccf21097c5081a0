#include "client/cache/sharing/parcel.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

using library::GrantReader;

constexpr int kRoundsForAPromise = 1s / kRound;
constexpr int kRoundsForAReceipt = (kDefaultOfferLifetime + 5s) / kRound;
// Gets that are under way as it is sealed have so long, and then begin again at the heir.
constexpr Duration kGetsEndWithin = 50ms;
constexpr Duration kQuotaMovesWithin = 3s;
constexpr int kMostRedirections = 3;
constexpr Duration kPause = 20ms;
constexpr size_t kRunsAtOnce = 1024;
constexpr uint64_t kManifestBytesAtOnce = kMostNoteBytes - sizeof(ManifestPart);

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
bool give(Worker& worker, Claim& claim, Head head, const std::string& tag, const std::stop_token& stop) {
  const uint64_t era = claim.permit(0).era;
  try {
    claim.give(raw(head), tag);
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
  if (!give(worker, claim, static_cast<Head>(worker.head()), tag, stop)) return false;
  claim = worker.accept({.tag = tag});
  return true;
} catch (const Error& error) {
  spdlog::warn("lost {} blocks: {}", claim.block_count(), error.what());
  return false;
}

}  // namespace

Parcel::Parcel(const Parts& parts, Bids::Choice choice)
    : parts_(parts),
      choice_(std::move(choice)),
      ticket_(uint64_t{randombytes_random()} << 32 | randombytes_random() | 1) {
  for (const BlockId id : choice_.lot.blocks) blocks_[id] = parts_.holder.permit(id);
  for (const EntryRef value : choice_.copies) {
    parts_.index.for_each_piece(parts_.index.entry(value.id()), [this](ValuePiece piece) {
      blocks_[piece.block()] = parts_.holder.permit(piece.block());
    });
  }
  via_ = Era{blocks_.begin()->second.era};
  write();
}

void Parcel::enter(Stage stage) {
  stage_ = stage;
  entered_at_ = Instant::clock::now();
  rounds_ = 0;
}

// Every letter can be repeated, and the heir says what it lacks. So its keeper may restart at any time.
void Parcel::write() {
  Proposal proposal{.wish = choice_.evicts ? Wish::kPromiseEvicting : Wish::kPromise,
                    .blocks = static_cast<uint32_t>(is_of_copies() ? 0 : blocks_.size()),
                    .most_load = static_cast<uint32_t>(choice_.most_load),
                    .idle = std::max<Duration>(Instant::clock::now() - choice_.lot.coldest, 0s),
                    .inheritances = choice_.inheritances};
  if (stage_ >= Stage::kSealed) proposal.wish = stage_ == Stage::kEnded ? Wish::kForget : Wish::kPromiseAgain;
  Bytes note = copy_of(bytes_of(proposal));
  for (const auto& [space, bytes] : choice_.lot.spaces | std::views::take(kMostSpaces))
    append(note, bytes_of(SpaceInParcel{space, bytes}));
  if (stage_ == Stage::kGiven && promise_ != 0) {
    note = copy_of(bytes_of(ManifestPart{
        .dated_at = entered_at_, .promise = promise_, .offset = received_, .total = manifest_.size()}));
    append(note, ByteView(manifest_).subspan(received_,
                                             std::min(manifest_.size() - received_, kManifestBytesAtOnce)));
  }
  parts_.mailroom.send({choice_.heir, ticket_, via_, std::move(note)});
  if (stage_ != Stage::kGiven || choice_.heir == first_heir_) return;
  const Proposal forward{.wish = Wish::kForward, .blocks = first_offers_, .most_load = raw(choice_.heir)};
  parts_.mailroom.send({first_heir_, ticket_, via_, copy_of(bytes_of(forward))});
}

void Parcel::begin_round() {
  ++rounds_;
  if (stage_ == Stage::kProposed && rounds_ > kRoundsForAPromise) return end(Outcome::kFailed);
  if (stage_ == Stage::kGiven && rounds_ > kRoundsForAReceipt) return end(Outcome::kLost);
  if (stage_ != Stage::kEnded) write();
}

void Parcel::take_bid(const Terms& terms) {
  const Bid& bid = terms.bid;
  const bool is_news = std::exchange(promise_, bid.promise) != bid.promise || received_ != bid.received;
  if (stage_ == Stage::kProposed) return promise_ != 0 ? begin_wipe() : end(Outcome::kDeclined);
  if (promise_ == 0) call_off();
  if (stage_ != Stage::kGiven) return;
  received_ = std::min<uint64_t>(bid.received, manifest_.size());
  if (bid.is_receipt == 0) return is_news && received_ < manifest_.size() ? write() : void();
  receipt_ = {bid.index, terms.eras};
  if (is_of_copies()) {
    const std::vector<EntryRef> listed = std::exchange(sealed_.values, {});
    for (size_t at = 0; at < std::min(listed.size(), terms.fates.size()); ++at) {
      if (terms.fates[at] == Fate::kCopied) sealed_.values.push_back(listed[at]);
      if (terms.fates[at] == Fate::kNoRoom) receipt_.refused.push_back(listed[at]);
    }
    if (sealed_.values.empty() && receipt_.refused.empty()) return end(Outcome::kFailed);
  }
  auto left = static_cast<uint32_t>(sealed_.values.size());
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
  sealed_ = parts_.store.seal(choice_.lot.blocks, choice_.heir);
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
  giving_ = std::async([this, runs = runs_of(dirty, blocks_), renews = sealed_.is_spoiled] {
    return ship(parts_.worker, std::move(claims_), runs, renews, choice_.heir, tag_of_parcel(ticket_),
                stop_.get_token());
  });
  enter(Stage::kGiving);
}

// On a thread of its own.
Parcel::Shipment Parcel::ship(Worker& worker, std::vector<Claim> claims, std::vector<PermitRun> dirty,
                              bool renews, Head heir, const std::string& tag, const std::stop_token& stop) {
  std::vector<Claim> joined = join_by_device(worker, std::move(claims));
  bool goes_on = true;
  for (Claim& claim : joined) goes_on = goes_on && (!renews || renew(worker, claim, tag, stop));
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
                                    [&] { return give(worker, claim, heir, tag, stop); });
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

void Parcel::redirect(std::optional<Head> heir) {
  if (!heir) return announce();
  ++redirections_;
  choice_.heir = *heir;
  promise_ = 0;
  giving_ = std::async([this, to = *heir] {
    return ship(parts_.worker, std::move(claims_), {}, false, to, tag_of_parcel(ticket_), stop_.get_token());
  });
  enter(Stage::kGiving);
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
  enter(Stage::kGiven);
  manifest_ = manifest.write(entered_at_);
  write();
}

void Parcel::call_off() {
  is_called_off_ = true;
  if (stage_ == Stage::kProposed || stage_ == Stage::kWiped) end(Outcome::kCalledOff);
}

void Parcel::abandon() {
  call_off();
  stop_.request_stop();
  if (stage_ == Stage::kWiping) end_wipe();
  if (stage_ == Stage::kSealed) begin_give();
  if (stage_ == Stage::kGiving) end_give();
  if (stage_ == Stage::kSplit) announce();
  if (stage_ == Stage::kGiven) end(Outcome::kLost);
}

void Parcel::end(Outcome outcome) {
  if (outcome == Outcome::kReceived) parts_.store.forget(sealed_.values);
  if (stage_ >= Stage::kSealed && !is_of_copies()) {
    const auto ids = blocks_ | std::views::keys;
    parts_.store.end_seal(std::vector(ids.begin(), ids.end()),
                          outcome == Outcome::kReceived ? CacheEvent::kAskedBack : CacheEvent::kLost);
  }
  outcome_ = outcome;
  enter(Stage::kEnded);
  if (outcome != Outcome::kLost) write();
}

}  // namespace tenure::cache
