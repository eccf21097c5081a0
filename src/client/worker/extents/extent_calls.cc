#include "client/worker/extents/extent_calls.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/worker/chores.h"
#include "client/worker/front/headroom.h"

namespace tenure::worker {
namespace {

// The agent usually announces a new offer first. This poll covers an announcement that was lost.
constexpr Duration kAcceptPoll = 250ms;
// Nothing announces that a device has fallen silent or that an inbox has room, so whoever waits looks again.
constexpr Duration kLookAgain = 25ms;
// Two clocks' rates differ by less than one part in this many.
constexpr int kClockDrift = 2000;
// A give commits only with this long left, or half its timeout, so that it usually learns the outcome.
constexpr Duration kCommitTime = 100ms;

// The caller's last chance to call a give off. One that is too near its deadline lets that come.
Task<bool> commit_in_time(Runtime& runtime, const OpenCall<>& call, Instant last_chance, Instant deadline,
                          bool& committing) {
  while (!call.answered() && runtime.now() > last_chance) {
    co_await sleep(runtime, std::max<Duration>(deadline - runtime.now(), 1us));
  }
  committing = !call.answered();
  co_return committing;
}

std::vector<offers::Gap> gaps_of(const Holding& holding) {
  std::vector<offers::Gap> gaps;
  for (uint32_t index = 0; index < holding.entries.size(); ++index) {
    if (!holding.holds(index)) gaps.push_back({index, holding.entries[index].block});
  }
  return gaps;
}

// A provisional claim of at most so many blocks.
Handle hold(HoldingLedger& ledger, std::shared_ptr<DeviceTenancy> tenancy, Taken taken,
            const offers::Offer& offer, BlockCount most) {
  const size_t wanted = std::min<size_t>(most, taken.entries.size());
  Entries rest(taken.entries.begin() + static_cast<ptrdiff_t>(wanted), taken.entries.end());
  taken.entries.resize(wanted);
  std::vector<bool> gaps(taken.entries.size() + taken.gaps.size());
  Entries entries(gaps.size());
  for (const offers::Gap& gap : taken.gaps) {
    gaps[gap.position] = true;
    entries[gap.position].block = gap.block;
  }
  auto next = taken.entries.begin();
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!gaps[index]) entries[index] = *next++;
  }
  Handle handle = ledger.add(std::move(tenancy), std::move(entries));
  const Origin::Part whole{offer.terms.tag, 0, static_cast<uint32_t>(gaps.size()), true};
  handle->need_extras().origin =
      std::make_shared<Origin>(Origin{{whole}, offer, false, true, std::move(rest)});
  if (!taken.gaps.empty()) handle->extras->gaps = std::move(gaps);
  return handle;
}

}  // namespace

Cancel ExtentCalls::give(const Handle& handle, unsigned head, std::string_view tag, Duration lifetime,
                         Duration timeout, Done<> done) {
  if (head >= kMaxHeads) {
    throw std::invalid_argument(fmt::format("a head is 0 to {}, not {}", kMaxHeads - 1, head));
  }
  if (lifetime <= 0s || lifetime > offers::kLongestLifetime) {
    throw std::invalid_argument("a hand-over's lifetime is above zero and at most 24 hours");
  }
  Proposal proposal{
      .to = static_cast<Head>(head), .tag = offers::Tag::of(tag, "a tag"), .lifetime = lifetime};
  if (closed_) return fail(done, worker_closed());
  const auto giving = std::make_shared<Giving>(*this, handle, proposal.to, std::move(done));
  hand_over(giving, std::move(proposal), timeout);
  return giving;
}

std::string ExtentCalls::Giving::failure(bool stays, std::string_view why) const {
  return fmt::format("hand-over to head {} failed, and the claim {}: {}", raw(receiver),
                     stays ? "stays with the giver" : "is lost", why);
}

void ExtentCalls::Giving::call_off(std::string_view why) {
  if (call.answered()) return;
  if (committing) {
    return call.answer(unavailable(fmt::format(
        "{} during a hand-over: once the device answers, the blocks are either on offer or the claim's again",
        why)));
  }
  calls.take_back(handle);
  call.answer(unavailable(failure(true, why)));
}

Job ExtentCalls::hand_over(std::shared_ptr<Giving> giving, Proposal proposal, Duration timeout) {
  const Handle& handle = giving->handle;
  OpenCall<>& call = giving->call;
  DeviceSession& session = handle->tenancy->session;
  Entries entries = handle->held();
  if (session.lost() || handle->let_go || entries.empty()) {
    call.answer(session.lost() ? fenced(session.cause()) : not_held());
    co_return;
  }
  keep(handle);
  on_give_(*handle, true);
  ledger_.remove(*handle);
  handle->need_extras().let_go_twice = false;
  askable_.giving.emplace(handle->id, handle);

  const Instant end = runtime_.now() + timeout;
  const Runtime::Timer deadline = runtime_.after(timeout, [&] { giving->call_off("timed out"); });
  proposal.gaps = gaps_of(*handle);
  proposal.wanted = [&call] { return !call.answered(); };
  proposal.confirm = [&] {
    return commit_in_time(runtime_, call, end - std::min(kCommitTime, timeout / 2), end, giving->committing);
  };
  co_await handle->drained();
  // In an outage it queues no request, which would outlast the call.
  while (session.claims().seems_down() && !call.answered()) co_await sleep(runtime_, kLookAgain);
  if (call.answered()) co_return;
  const BlockCount blocks = entries.size();
  const Published outcome = co_await publish(*handle->tenancy, std::move(entries), std::move(proposal));
  if (outcome == Published::kReady) room_.note_give();
  room_.demand().offered(giving->receiver, raw(session.identity().device_index),
                         outcome == Published::kQuota ? blocks : 0);
  if (call.answered() && !giving->committing) co_return;  // the claim is the caller's again

  askable_.giving.erase(handle->id);
  if (leaves_blocks(outcome)) take_back(handle);
  if (outcome == Published::kReady) call.answer(std::monostate());
  if (session.lost()) call.answer(why_lost(session));
  const std::string why = giving->failure(leaves_blocks(outcome), explain(outcome));
  if (outcome == Published::kQuota) call.answer(Error(Failure::kQuota, why, "quota"));
  if (outcome == Published::kInboxFull) call.answer(Error(Failure::kQuota, why, "inbox"));
  call.answer(unavailable(why));
}

void ExtentCalls::take_back(const Handle& handle) {
  askable_.giving.erase(handle->id);
  if (closed_ || handle->extras->let_go_twice) {
    discard(handle);
  } else {
    ledger_.restore(handle);
    on_give_(*handle, false);
  }
}

Job ExtentCalls::discard(Handle handle) {
  co_await handle->drained();
  co_await give_back(*handle->tenancy, handle->held());
}

Job ExtentCalls::discard(std::shared_ptr<DeviceTenancy> tenancy, Entries entries) {
  co_await give_back(*tenancy, std::move(entries));
}

Job ExtentCalls::end_record(std::shared_ptr<DeviceTenancy> tenancy, offers::Offer offer) {
  co_await offers::end_record(tenancy->session, offer);
}

void ExtentCalls::deliver(Accepting& accepting, Handle handle) {
  room_.note_accept(handle->held().size());
  if (!accepting.provisional) keep(handle);
  accepting.call.answer(std::move(handle));
}

bool ExtentCalls::keep(const Handle& handle) {
  if (!is_provisional(*handle)) return true;
  if (handle->let_go) return false;
  Origin& origin = *handle->extras->origin;
  origin.provisional = false;
  if (!origin.rest.empty()) discard(handle->tenancy, std::exchange(origin.rest, {}));
  // A host may hold more hand-overs than its inbox has records, so one keeps its record only if it is asked
  // for.
  const offers::Terms& terms = origin.offer.terms;
  if (!terms.is_extent() && !device_of(*handle).requests.is_asked_for(terms.tag)) {
    origin.parts[0].listed = false;
    end_record(handle->tenancy, origin.offer);
  }
  return true;
}

void ExtentCalls::put_back(const Handle& handle) {
  if (!may_be_put_back(*handle)) {
    throw std::invalid_argument("only a claim that was accepted can be put back");
  }
  if (ledger_.remove(*handle)) offer_again(handle);
}

// The accept has changed the words, so they no longer match the old record. The worker therefore makes a new
// offer, to its own host. An extent must read as zeros, and a stray store of this host may have reached it.
Job ExtentCalls::offer_again(Handle handle) {
  const offers::Offer old = handle->extras->origin->offer;
  DeviceSession& session = handle->tenancy->session;
  Proposal proposal{.to = session.identity().head,
                    .id = old.terms.id,
                    .tag = old.terms.tag,
                    .deadline = old.terms.deadline,
                    .blanks = old.terms.is_extent(),
                    .replaces = old};
  if (!old.terms.is_extent()) proposal.gaps = gaps_of(*handle);  // offsets mean nothing in an extent
  std::multiset<std::string>& returning = device_of(*handle).returning;
  const auto mark = returning.emplace(old.terms.tag.view());
  co_await handle->drained();
  Taken taken{handle->held(), proposal.gaps};
  const Entries rest = std::exchange(handle->extras->origin->rest, {});
  taken.entries.insert(taken.entries.end(), rest.begin(), rest.end());
  while (!taken.entries.empty()) {
    const Published outcome = co_await publish(*handle->tenancy, taken.entries, proposal);
    if (!leaves_blocks(outcome)) break;
    if (session.claims().device_time() >= old.terms.deadline) {
      discard(handle->tenancy, std::move(taken.entries));
      co_await offers::withdraw(session.claims(), session.layout(), old, /*expired=*/true);
      break;
    }
    // With no room in the inbox, the blocks wait here for an accept of this worker. A close waits with them.
    std::vector<Miss> unblanked;
    if (proposal.blanks && waiting_for(old, taken) != nullptr) {
      unblanked = co_await session.pass(taken.entries, session.owner());
    }
    if (Accepting* waiting = waiting_for(old, taken);
        waiting != nullptr && unblanked.empty() && !session.lost()) {
      Handle again = hold(ledger_, handle->tenancy, taken, old, kMaxClaimBlocks);
      again->extras->origin->parts[0].listed = false;
      deliver(*waiting, std::move(again));
      break;
    }
    co_await sleep(runtime_, kLookAgain);
  }
  co_await offers::end_record(session, old);
  if (old.terms.is_extent()) co_await withdraw_if_asked(session, old.terms);
  returning.erase(mark);
  for (const std::shared_ptr<Accepting>& accepting : accepting_) accepting->serial = ++accepts_;
  ring_all();
}

ExtentCalls::Accepting* ExtentCalls::waiting_for(const offers::Offer& offer, const Taken& taken) const {
  const auto waiting = std::ranges::find_if(accepting_, [&](const std::shared_ptr<Accepting>& accepting) {
    return accepting->waits() && accepting->tag == offer.terms.tag.view() &&
           accepting->most >= taken.entries.size();
  });
  return waiting == accepting_.end() ? nullptr : waiting->get();
}

void ExtentCalls::Accepting::time_out() {
  call.answer(unavailable(fmt::format("timed out{}: no offer was taken under the tag \"{}\"",
                                      committing ? " in its last step" : "", tag)));
}

Cancel ExtentCalls::accept(std::string_view tag, BlockCount most, Duration timeout, Done<Handle> done,
                           bool provisional) {
  offers::Tag::of(tag, "a tag");
  if (closed_) return fail(done, worker_closed());
  const auto accepting = std::make_shared<Accepting>(++accepts_, tag, most, std::move(done));
  accepting->provisional = provisional;
  accepting->looks_once = timeout == 0s;
  accepting->hurries_at = runtime_.now() + std::max(timeout, kOneLook) / 2;
  accepting->deadline =
      runtime_.after(timeout == 0s ? kOneLook : timeout, [self = accepting.get()] { self->time_out(); });
  accepting_.push_back(accepting);
  ring_all();
  return accepting;
}

void ExtentCalls::accept_only_in(std::set<uint64_t> eras) {
  accepted_eras_ = std::move(eras);
  match_offers();
}

void ExtentCalls::on_release_request(std::function<void(ReleaseRequest)> listener) {
  listener_ = std::move(listener);
  room_.demand().set_kind(WorkerRecord::kListens, listener_ != nullptr);
  ring_all();
}

void ExtentCalls::ask_for_dues(BlockCount idle) {
  const Dues dues = listener_ && !closed_ ? room_.debt().take_dues(idle) : Dues();
  ReleaseRequest asked{.amount = dues.blocks,
                       .to_defragment = dues.to_move,
                       .shortage = !dues.to_move,
                       .drain = !dues.to_move && room_.share().is_drained()};
  if (dues.device && dues.blocks > 0) {
    for (const Handle& handle : ledger_.handles()) {
      if (asked.blocks.size() == dues.blocks) break;
      if (handle->tenancy != router_.tenancy(*dues.device)) continue;
      asked.claims.push_back(handle->id);
      handle->for_each_held([&](const TableEntry& entry) {
        if (asked.blocks.size() < dues.blocks)
          asked.blocks.push_back(handle->tenancy->session.pool_block(entry.block));
      });
    }
    asked.amount = asked.blocks.size();
    const DeviceSession& session = router_.tenancy(*dues.device)->session;
    asked.within = {session.pool_block(Block{}), session.layout().blocks};
  }
  if (asked.amount > 0) listener_(std::move(asked));
}

RequestReader::Watchers::iterator ExtentCalls::watch_requests(RequestReader::Watcher watcher) {
  const auto place = watchers_.insert(watchers_.end(), std::move(watcher));
  ring_all();
  return place;
}

void ExtentCalls::ring_all() {
  for (size_t device = 0; device < router_.devices(); ++device) look(device);
}

void ExtentCalls::ring(size_t device) {
  if (device < kMaxDevices) devices_[device].requests.doubt();
  look(device);
}

void ExtentCalls::look(size_t device) {
  std::erase_if(accepting_, [](const auto& accepting) { return accepting->call.answered(); });
  if (closed_ || device >= router_.devices() || (accepting_.empty() && !hears_rings())) return;
  devices_[device].rung = true;
  if (!devices_[device].reading) read_device(device);
}

void ExtentCalls::close() {
  closed_ = true;
  for (const auto& accepting : accepting_) accepting->call.answer(worker_closed());
}

Job ExtentCalls::read_device(size_t device) {
  PerDevice& here = devices_[device];
  here.reading = true;
  while (std::exchange(here.rung, false) && router_.is_live(device)) {
    const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(device);
    // Where it holds nothing, nothing can be asked of it.
    const bool may_be_asked = hears_rings() && router_.held(device) > 0;
    Task<> asking =
        may_be_asked ? here.requests.read(tenancy, askable_, here.returning, watchers_, listener_) : Task<>();
    if (!accepting_.empty()) co_await read_offers(tenancy, here.ready);
    if (may_be_asked) co_await asking;
  }
  here.reading = false;
  if (accepting_.empty() && !reads_requests()) co_return;
  here.poll = runtime_.at(
      accepting_.empty() ? next_chore(router_, offers::kRequestPoll) : runtime_.now() + kAcceptPoll,
      [this, device] { look(device); });
}

Task<> ExtentCalls::read_offers(std::shared_ptr<DeviceTenancy> tenancy, ReadyOffers& ready) {
  DeviceSession& session = tenancy->session;
  Channel& channel = session.claims();
  const uint64_t accepts = accepts_;
  std::optional<offers::Inbox> inbox =
      co_await offers::read_inbox(channel, session.layout(), session.identity().head);
  if (!inbox && router_.is_prompt(tenancy->device)) {
    // One broken link does not show that there is no offer, and a fence must be noticed.
    const Reply probe = co_await channel.load(session.layout().header.start, sizeof(uint64_t));
    session.should_retry(probe.status, probe.cause);
    if (probe.ok()) inbox = co_await offers::read_inbox(channel, session.layout(), session.identity().head);
  }
  ReadyOffers fresh{tenancy, inbox ? channel.links_opened() : 0, accepts, runtime_.now(),
                    channel.device_time()};
  if (ready.reader.lock() == tenancy && ready.link == fresh.link) {
    // A reply that was held up makes its device's offers seem newer. An earlier one may tell the time better.
    const Duration since = fresh.read_at - ready.read_at;
    fresh.device_time = std::max(fresh.device_time, ready.device_time + since - since / kClockDrift);
  }
  if (inbox) fresh.offers = std::move(inbox->offers);
  const Owner me = Owner::offeree(session.identity().head, session.identity().incarnation);
  std::erase_if(fresh.offers, [me](const offers::Offer& offer) {
    return offer.state.stage() != OfferStage::kReady || offer.terms.offeree != me;
  });
  std::ranges::stable_sort(fresh.offers, {}, [](const offers::Offer& offer) { return offer.terms.deadline; });
  ready = std::move(fresh);
  match_offers();
}

void ExtentCalls::match_offers() {
  bool held_back = false;
  for (const std::shared_ptr<Accepting>& accepting : accepting_) {
    if (accepting->waits()) held_back |= match(accepting);
  }
  if (held_back) next_match_ = runtime_.after(kLookAgain, [this] { match_offers(); });
}

// Starts on the offer that is due first, once every device that answers has been read since the accept began.
// True if there is an offer, but the accept must wait.
bool ExtentCalls::match(const std::shared_ptr<Accepting>& accepting) {
  const Instant now = runtime_.now();
  const offers::Offer* first = nullptr;
  std::pair<bool, Instant> best;  // in a hurry, a late device's offers come last
  size_t place = 0;
  bool all_read = true;
  for (size_t device = 0; device < router_.devices(); ++device) {
    const bool is_awaited = now < accepting->hurries_at || router_.is_prompt(device);
    all_read &= !(is_awaited && router_.is_rejoining(device));
    if (!router_.answers(device)) continue;
    if (accepted_eras_ && !accepted_eras_->contains(router_.tenancy(device)->session.era())) continue;
    const ReadyOffers& ready = devices_[device].ready;
    if (devices_[device].returning.contains(accepting->tag) || ready.accepts < accepting->serial ||
        ready.reader.lock() != router_.tenancy(device)) {
      all_read &= !is_awaited;
      continue;
    }
    const auto found = std::ranges::find_if(ready.offers, [&](const offers::Offer& offer) {
      return offer.terms.tag.view() == accepting->tag && ready.due(offer) > now;
    });
    if (found == ready.offers.end()) continue;
    if (const std::pair rank(!is_awaited, ready.due(*found)); first == nullptr || rank < best) {
      best = rank;
      first = &*found;
      place = device;
    }
  }
  if (first == nullptr) {
    if (accepting->looks_once && all_read) accepting->time_out();
    return false;
  }
  if (!all_read || devices_[place].taking) return true;
  if (!first->terms.is_extent() && first->terms.count > accepting->most) {
    accepting->call.answer(unavailable(fmt::format(
        "the hand-over under the tag \"{}\" has {} blocks and is taken whole, so accept that many or "
        "more; it still stands",
        accepting->tag, first->terms.count)));
  } else if (!keep_headroom_for_blocks(router_.held() + first->terms.count)) {
    accepting->call.answer(out_of_memory());
  } else {
    take(accepting, place, *first);
  }
  return false;
}

Job ExtentCalls::take(std::shared_ptr<Accepting> accepting, size_t device, offers::Offer offer) {
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(device);
  PerDevice& here = devices_[device];
  const OfferState listed_as = offer.state;
  accepting->taking = here.taking = true;
  const auto wanted = [&accepting] { return !accepting->call.answered(); };
  const std::function<bool()> commits = [&] { return accepting->committing = wanted(); };
  if (!offer.terms.is_extent()) {
    was_given_any_ = true;
    co_await here.requests.promise_answers(tenancy);
  }
  Taken taken = co_await take_offer(*tenancy, offer, commits);
  accepting->committing = accepting->taking = here.taking = false;

  // An offer that could not be taken is tried again only after another read.
  if (!taken.entries.empty() || wanted()) {
    std::erase_if(here.ready.offers, [&](const offers::Offer& listed) {
      return listed.index == offer.index && listed.state == listed_as;
    });
  }
  if (!taken.entries.empty()) {
    Handle handle = hold(ledger_, tenancy, std::move(taken), offer, accepting->most);
    wanted() ? deliver(*accepting, std::move(handle)) : put_back(handle);
  }
  match_offers();
}

}  // namespace tenure::worker
