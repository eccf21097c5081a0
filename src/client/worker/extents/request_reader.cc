#include "client/worker/extents/request_reader.h"

#include <algorithm>

#include "client/worker/extents/offering.h"
#include "client/worker/head_reading.h"

namespace tenure::worker {
namespace {

using offers::Request;
using offers::Wish;

constexpr Duration kCopiesDiffer = 10s;

// Visits each entry that is held and came under that tag, with its part of the claim.
template <typename Visit>
void for_each_under(const offers::Tag& tag, const Holding& holding, Visit visit) {
  if (!holding.extras || !holding.extras->origin) return;
  for (Origin::Part& part : holding.extras->origin->parts) {
    if (part.tag.view() != tag.view()) continue;
    for (uint32_t index = part.first; index < part.end; ++index) {
      if (holding.holds(index)) visit(holding.entries[index], part);
    }
  }
}

// Visits the worker's claims on that device, or with none on all, and those that it may get back from a give.
template <typename Visit>
void for_each_claim(const DeviceTenancy* tenancy, const Askable& worker, Visit visit) {
  const auto is_there = [tenancy](const Handle& handle) {
    return tenancy != nullptr ? handle->tenancy.get() == tenancy : !handle->tenancy->session.lost();
  };
  for (const Handle& handle : worker.ledger.handles()) {
    if (is_there(handle)) visit(handle);
  }
  for (const auto& [id, handle] : worker.giving) {
    if (is_there(handle) && !handle->extras->let_go_twice) visit(handle);
  }
}

// How much a request by size lets the worker keep. Nothing, if it is not asked.
std::optional<BlockCount> allowance(const Request& request, const Identity& worker) {
  return request.kept_in_all(worker.slot, worker.epoch);
}

// What the request asks of the claims whose ids are above `newest`, which it then raises.
ReleaseRequest interpret(const Request& request, const DeviceTenancy& tenancy, const Askable& worker,
                         uint64_t& newest) {
  const bool by_place = request.wish == Wish::kRange || request.wish == Wish::kDefragment;
  const auto in_range = [&](Block block) { return raw(block) - raw(request.first) < request.count; };
  ReleaseRequest asked{.tag = std::string(request.tag.view()),
                       .to_defragment = request.wish == Wish::kDefragment};
  const auto ask_for = [&](const TableEntry& entry, auto&... /*part*/) {
    asked.blocks.push_back(tenancy.session.pool_block(entry.block));
  };
  const uint64_t told = newest;
  BlockCount held = 0;
  BlockCount untold = 0;
  for_each_claim(request.order != 0 ? nullptr : &tenancy, worker, [&](const Handle& handle) {
    newest = std::max(newest, handle->id);
    const size_t before = asked.blocks.size();
    handle->for_each_held([&](const TableEntry& entry) {
      ++held;
      if (handle->id <= told) return;
      ++untold;
      if (by_place && in_range(entry.block)) ask_for(entry);
    });
    if (request.wish == Wish::kTag && handle->id > told) for_each_under(request.tag, *handle, ask_for);
    if (asked.blocks.size() > before) asked.claims.push_back(handle->id);
  });
  const BlockCount excess = beyond(held, allowance(request, tenancy.session.identity()).value_or(held));
  asked.amount = request.wish == Wish::kAmount ? std::min(excess, untold) : asked.blocks.size();
  return asked;
}

// An accepted hand-over keeps no record, since a host may hold more of them than its inbox has. So when it is
// asked for by its tag, the worker writes one, from which the operator learns what is outstanding.
// False if some are not listed.
Task<bool> list_hand_overs(DeviceTenancy& tenancy, const Askable& worker, Request request) {
  Entries entries;
  std::set<std::shared_ptr<Origin::Part>> parts;
  for_each_claim(&tenancy, worker, [&](const Handle& handle) {
    for_each_under(request.tag, *handle, [&](const TableEntry& entry, Origin::Part& part) {
      if (part.listed) return;
      entries.push_back(entry);
      parts.emplace(handle->extras->origin, &part);
    });
  });
  const Proposal proposal{
      .to = tenancy.session.identity().head, .tag = request.tag, .deadline = request.until};
  for (size_t first = 0; first < entries.size(); first += kMaxClaimBlocks) {
    const auto part = std::span(entries).subspan(first, std::min(kMaxClaimBlocks, entries.size() - first));
    Task<Published> listing = list_as_accepted(tenancy.session, Entries(part.begin(), part.end()), proposal);
    const Published outcome = co_await listing;
    if (outcome != Published::kReady) co_return false;
  }
  for (const auto& part : parts) part->listed = true;
  co_return true;
}

Task<bool> grants_claims(DeviceSession& session) {
  const Reply reply = co_await session.claims().load(HeadReading::ranges(session));
  co_return reply.ok() && !HeadReading::of(reply.payload).header.is_draining();
}

// Whether a request for a whole device is no drain's, since a command of 0.5.0 does not say. An undrain
// retracts its requests before it ends the drain, so they are read in the other order.
Task<bool> stands_without_a_drain(DeviceSession& session, Request request) {
  const bool grants = co_await grants_claims(session);
  if (!grants) co_return false;
  const std::optional<offers::Postings> postings =
      co_await offers::read_postings(session.claims(), session.layout(), session.identity().head);
  if (!postings) co_return false;
  co_return std::ranges::count(postings->standing, request.until, &Request::until) > 0;
}

}  // namespace

Task<> RequestReader::answer(std::shared_ptr<DeviceTenancy> tenancy, uint64_t asked) {
  const Identity& me = tenancy->session.identity();
  const offers::Answer word(me.incarnation, me.epoch, asked);
  const Range range{offers::answer_of(tenancy->session.layout(), me.head, me.slot), sizeof word};
  Bytes request(sizeof range + sizeof word);
  std::ranges::copy(bytes_of(word), std::ranges::copy(bytes_of(range), request.begin()).out);
  const std::optional<Reply> stored = co_await tenancy->session.ask(Op::kStore, std::move(request));
  if (!stored || !stored->ok()) co_return;
  answering_ = tenancy;
  answered_ = asked;
}

Task<> RequestReader::promise_answers(std::shared_ptr<DeviceTenancy> tenancy) {
  if (answering_.lock() != tenancy) co_await answer(tenancy, 0);
}

Task<> RequestReader::read(std::shared_ptr<DeviceTenancy> tenancy, Askable& worker,
                           const std::multiset<std::string>& returning, const Watchers& watchers,
                           const std::function<void(ReleaseRequest)>& listener) {
  if (std::exchange(has_none_, tenancy).lock() == tenancy) co_return;
  DeviceSession& session = tenancy->session;
  std::optional<offers::Postings> postings =
      co_await offers::read_postings(session.claims(), session.layout(), session.identity().head);
  if (!postings || !postings->standing.empty()) doubt();
  if (!postings || session.lost()) co_return;
  std::vector<Request>& requests = postings->standing;
  std::erase_if(requests,
                [&](const Request& request) { return !request.concerns(session.identity().incarnation); });
  tags_asked_for_.clear();
  for (const Request& request : requests) {
    if (request.wish == Wish::kTag) tags_asked_for_.emplace(request.tag.view());
  }
  std::erase_if(told_, [&](const auto& told) {
    return std::ranges::find(requests, told.first, &Request::until) == requests.end();
  });
  // A device that was slow to get its copy of an order keeps that for longer.
  std::erase_if(worker.orders, [&](const auto& order) {
    return order.second.until + kCopiesDiffer < session.runtime().now();
  });
  bool all_listed = true;
  for (const Request& request : requests) {
    if (request.wish == Wish::kAmount && !allowance(request, session.identity())) continue;
    if (request.wish == Wish::kDefragment && request.keep[raw(session.identity().slot)] != 0) continue;
    bool drain = request.of_a_drain != 0;
    if (drain) {
      const bool has_ended = co_await grants_claims(session);  // as an undrain overtook the request
      if (has_ended) continue;
    }
    const auto [place, is_new] = told_.try_emplace(request.until);
    Told& told = place->second;
    // Each look goes through every claim. A request to defragment lapses before a second one could help.
    const Instant now = session.runtime().now();
    const bool waits = request.wish == Wish::kDefragment || now - told.at < offers::kRequestPoll / 2;
    if (request.wish == Wish::kTag && (!told.listed || !waits)) {
      const bool none_returning = !returning.contains(std::string(request.tag.view()));
      const bool listed = co_await list_hand_overs(*tenancy, worker, request);
      told.listed = listed && none_returning;
      all_listed &= told.listed;
    }
    if (!is_new && waits) continue;

    told.at = now;
    const Instant until = now + (request.until - session.claims().device_time());
    if (request.cleared != 0) tenancy->outbox.vacate(request.first, request.count, until);
    for (const Watcher& watcher : watchers) watcher(*tenancy, request);
    if (!drain && listener && request.wish == Wish::kRange && request.count == session.layout().blocks)
      drain = !co_await stands_without_a_drain(session, request);
    if (!listener) {
      told_.erase(place);  // so that a listener which comes late hears it at once
      continue;
    }
    uint64_t* newest = &told.newest_claim;
    if (request.order != 0) {
      Askable::Order& order = worker.orders[request.order];
      order.until = until;
      newest = &order.newest_claim;
    }
    ReleaseRequest asked = interpret(request, *tenancy, worker, *newest);
    asked.drain = drain;
    tenancy->search.avoid(asked.blocks, until);
    if (asked.amount > 0) listener(std::move(asked));
  }
  if (all_listed && !tags_asked_for_.empty() && answering_.lock() == tenancy && answered_ != postings->asked)
    co_await answer(tenancy, postings->asked);
}

}  // namespace tenure::worker
