#include "worker/extent_calls.h"

#include <fmt/core.h>

#include <algorithm>

#include "worker/offering.h"

namespace tenure::worker {
namespace {

// A ring usually comes first. These are for when it is lost.
constexpr Duration kAcceptPoll = 250ms;
constexpr Duration kRequestPoll = 1s;
// Nothing announces that a device has fallen silent, so an accept that waits for one looks again.
constexpr Duration kMatchAgain = 25ms;
// Two clocks' rates differ by less than one part in this many.
constexpr int kClockDrift = 2000;

Task<bool> still_wanted(const Call<>& call) { co_return !call.answered(); }

ReleaseRequest interpret(const offers::Request& request, const Tenant& tenant, const Ledger& ledger) {
  using offers::Wish;
  const bool by_place = request.wish == Wish::kRange || request.wish == Wish::kDefragment;
  const auto in_range = [&](Block block) { return raw(block) - raw(request.first) < request.count; };
  ReleaseRequest asked{.tag = std::string(request.tag.view()),
                       .to_defragment = request.wish == Wish::kDefragment};
  BlockCount held = 0;
  for (const Handle& handle : ledger.handles()) {
    if (handle->tenant.get() != &tenant) continue;
    const bool by_tag = request.wish == Wish::kTag && handle->extras && handle->extras->tag == asked.tag;
    const size_t before = asked.blocks.size();
    handle->for_each_held([&](const Entry& entry) {
      ++held;
      if (by_tag || (by_place && in_range(entry.block))) {
        asked.blocks.push_back(tenant.port.pool_block(entry.block));
      }
    });
    if (asked.blocks.size() > before) asked.claims.push_back(handle->id);
  }
  const BlockCount keep = request.keep[raw(tenant.port.identity().slot)];
  asked.amount = request.wish == Wish::kAmount ? held - std::min(held, keep) : asked.blocks.size();
  return asked;
}

}  // namespace

void ExtentCalls::give(const Handle& handle, unsigned head, std::string_view tag, Duration timeout,
                       Done<> done) {
  if (head >= kMaxHeads) {
    throw std::invalid_argument(fmt::format("a head is 0 to {}, not {}", kMaxHeads - 1, head));
  }
  hand_over(handle, static_cast<Head>(head), offers::Tag::of(tag, "a tag"), timeout, std::move(done));
}

Job ExtentCalls::hand_over(Handle handle, Head head, offers::Tag tag, Duration timeout, Done<> done) {
  Call<> call(std::move(done));
  Port& port = handle->tenant->port;
  if (!ledger_.remove(*handle) || port.lost()) {
    call.answer(port.lost() ? fenced(port.cause()) : not_held());
    co_return;
  }
  call.limit(runtime_, runtime_.now() + timeout, port.obstacle());
  co_await handle->drained();
  Proposal proposal{.to = head, .tag = tag, .confirm = [&call] { return still_wanted(call); }};
  const Published outcome = co_await publish(*handle->tenant, handle->held(), std::move(proposal));
  if (outcome == Published::kReady) call.answer(std::monostate());
  if (port.lost()) call.answer(fenced(port.cause()));
  const std::string why = fmt::format("hand-over to head {} failed, and the blocks are given up: {}",
                                      raw(head), explain(outcome));
  call.answer(outcome == Published::kQuota ? Error(Failure::kQuota, why, "quota") : unavailable(why));
}

Cancel ExtentCalls::accept(std::string_view tag, BlockCount most, Duration timeout, Done<Handle> done) {
  offers::Tag::of(tag, "a tag");
  if (closed_) return fail(done, worker_closed());
  const auto accepting = std::make_shared<Accepting>(++accepts_, tag, most, std::move(done));
  accepting->deadline = runtime_.after(timeout, [self = accepting.get()] {
    self->end(unavailable(fmt::format("timed out: no offer was taken under the tag \"{}\"", self->tag)));
  });
  accepting_.push_back(accepting);
  for (size_t device = 0; device < router_.devices(); ++device) ring(device);
  return accepting;
}

void ExtentCalls::on_release_request(std::function<void(ReleaseRequest)> listener) {
  listener_ = std::move(listener);
  for (size_t device = 0; device < router_.devices(); ++device) ring(device);
}

void ExtentCalls::ring(size_t device) {
  std::erase_if(accepting_, [](const auto& accepting) { return accepting->call.answered(); });
  if (closed_ || device >= router_.devices() || (accepting_.empty() && !listener_)) return;
  Mailbox& mailbox = mailboxes_[device];
  mailbox.rung = true;
  if (!mailbox.reading) read_mail(device);
}

void ExtentCalls::close() {
  closed_ = true;
  for (const auto& accepting : accepting_) accepting->call.answer(worker_closed());
}

Job ExtentCalls::read_mail(size_t device) {
  Mailbox& mailbox = mailboxes_[device];
  mailbox.reading = true;
  while (std::exchange(mailbox.rung, false) && router_.is_live(device)) {
    const std::shared_ptr<Tenant> tenant = router_.tenant(device);
    if (!accepting_.empty()) co_await read_offers(tenant, mailbox.shelf);
    // A device that it never used holds nothing to ask for, and needs no connection.
    if (listener_ && tenant->port.cas_counts().sent > 0) co_await read_requests(*tenant, mailbox);
  }
  mailbox.reading = false;
  mailbox.poll =
      runtime_.after(accepting_.empty() ? kRequestPoll : kAcceptPoll, [this, device] { ring(device); });
}

Task<> ExtentCalls::read_offers(std::shared_ptr<Tenant> tenant, Shelf& shelf) {
  Port& port = tenant->port;
  Channel& channel = port.claims();
  const uint64_t accepts = accepts_;
  std::optional<offers::Inbox> inbox =
      co_await offers::read_inbox(channel, port.layout(), port.identity().head);
  Shelf fresh{tenant, inbox ? channel.links_opened() : 0, accepts, runtime_.now(), channel.device_time()};
  if (shelf.reader.lock() == tenant && shelf.link == fresh.link) {
    // A reply that was held up makes its device's offers seem newer. An earlier one may tell the time better.
    const Duration since = fresh.read_at - shelf.read_at;
    fresh.device_time = std::max(fresh.device_time, shelf.device_time + since - since / kClockDrift);
  }
  if (inbox) fresh.offers = std::move(inbox->offers);
  std::erase_if(fresh.offers,
                [](const offers::Offer& offer) { return offer.state.stage() != OfferStage::kReady; });
  std::ranges::stable_sort(fresh.offers, {}, [](const offers::Offer& offer) { return offer.terms.deadline; });
  shelf = std::move(fresh);
  match_offers();
}

void ExtentCalls::match_offers() {
  bool held_back = false;
  for (const std::shared_ptr<Accepting>& accepting : accepting_) {
    if (!accepting->taking && !accepting->call.answered()) held_back |= match(accepting);
  }
  if (held_back) next_match_ = runtime_.after(kMatchAgain, [this] { match_offers(); });
}

// Starts on the offer that is due first, once every device that answers has been read since the accept began.
// True if there is an offer, but the accept must wait.
bool ExtentCalls::match(const std::shared_ptr<Accepting>& accepting) {
  const Instant now = runtime_.now();
  const offers::Offer* first = nullptr;
  size_t place = 0;
  bool all_read = true;
  for (size_t device = 0; device < router_.devices(); ++device) {
    if (!router_.answers(device)) continue;
    const Shelf& shelf = mailboxes_[device].shelf;
    const Accepting* taker = mailboxes_[device].taker;
    const bool putting_back = taker != nullptr && taker->call.answered();
    if (putting_back || shelf.accepts < accepting->serial || shelf.reader.lock() != router_.tenant(device)) {
      all_read = false;
      continue;
    }
    const auto found = std::ranges::find_if(shelf.offers, [&](const offers::Offer& offer) {
      return offer.terms.tag.view() == accepting->tag && shelf.due(offer) > now;
    });
    if (found == shelf.offers.end()) continue;
    if (first == nullptr || shelf.due(*found) < mailboxes_[place].shelf.due(*first)) {
      first = &*found;
      place = device;
    }
  }
  if (first == nullptr) return false;
  if (!all_read || mailboxes_[place].taker != nullptr) return true;
  take(accepting, place, *first);
  return false;
}

Job ExtentCalls::take(std::shared_ptr<Accepting> accepting, size_t device, offers::Offer offer) {
  const std::shared_ptr<Tenant> tenant = router_.tenant(device);
  Mailbox& mailbox = mailboxes_[device];
  accepting->taking = true;
  mailbox.taker = accepting.get();
  Taker taker{accepting->most, [&] { return !accepting->call.answered(); },
              [&](Entries entries) {
                accepting->won = ledger_.add(tenant, std::move(entries));
                accepting->won->need_extras().tag = accepting->tag;
              }};
  co_await take_offer(*tenant, offer, std::move(taker));
  const bool may_stand_again = accepting->call.answered();
  if (accepting->won) accepting->call.answer(std::move(accepting->won));
  accepting->taking = false;
  mailbox.taker = nullptr;
  if (may_stand_again) {
    mailbox.shelf.accepts = 0;
    ring(device);
  }
  // Even if it failed, so that it is tried again only after another read.
  std::erase_if(mailbox.shelf.offers, [&](const offers::Offer& listed) {
    return listed.index == offer.index && listed.state == offer.state;
  });
  match_offers();
}

Task<> ExtentCalls::read_requests(Tenant& tenant, Mailbox& mailbox) {
  Port& port = tenant.port;
  const auto requests = co_await offers::read_requests(port.claims(), port.layout(), port.identity().head);
  if (!requests || port.lost()) co_return;
  const std::set<DeviceTime> heard = std::exchange(mailbox.heard, {});
  for (const offers::Request& request : *requests) {
    mailbox.heard.insert(request.until);
    if (heard.contains(request.until) || !request.concerns(port.identity().incarnation)) continue;
    const Duration period = request.until - port.claims().device_time();
    for (uint32_t offset = 0; offset < request.count; offset += kSegmentBlocks) {
      tenant.placement.spare(segment_of(request.first + offset), period);
    }
    ReleaseRequest asked = interpret(request, tenant, ledger_);
    if (asked.amount > 0 && listener_) listener_(std::move(asked));
  }
}

}  // namespace tenure::worker
