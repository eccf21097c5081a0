#include "client/worker/extents/request_reader.h"

#include <algorithm>

#include "client/worker/extents/offering.h"

namespace tenure::worker {
namespace {

using offers::Request;
using offers::Wish;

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

// What the request asks of the claims whose ids are above `newest`, which it then raises.
ReleaseRequest interpret(const Request& request, const DeviceTenancy& tenancy, const HoldingLedger& ledger,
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
  for (const Handle& handle : ledger.handles()) {
    if (handle->tenancy.get() != &tenancy) continue;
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
  }
  const BlockCount excess =
      held - std::min<BlockCount>(held, request.keep[raw(tenancy.session.identity().slot)]);
  asked.amount = request.wish == Wish::kAmount ? std::min(excess, untold) : asked.blocks.size();
  return asked;
}

// An accepted hand-over keeps no record, since a host may hold more of them than its inbox has. So when it is
// asked for by its tag, the worker writes one, from which the operator learns what is outstanding.
Task<> list_hand_overs(DeviceTenancy& tenancy, const HoldingLedger& ledger, Request request) {
  Entries entries;
  std::set<Origin::Part*> parts;
  for (const Handle& handle : ledger.handles()) {
    if (handle->tenancy.get() != &tenancy) continue;
    for_each_under(request.tag, *handle, [&](const TableEntry& entry, Origin::Part& part) {
      if (part.listed) return;
      entries.push_back(entry);
      parts.insert(&part);
    });
  }
  for (Origin::Part* part : parts) part->listed = true;
  const Proposal proposal{
      .to = tenancy.session.identity().head, .tag = request.tag, .deadline = request.until};
  for (size_t first = 0; first < entries.size(); first += kMaxClaimBlocks) {
    const auto part = std::span(entries).subspan(first, std::min(kMaxClaimBlocks, entries.size() - first));
    co_await list_as_accepted(tenancy.session, Entries(part.begin(), part.end()), proposal);
  }
}

}  // namespace

Task<> RequestReader::read(DeviceTenancy& tenancy, const HoldingLedger& ledger, const Watchers& watchers,
                           const std::function<void(ReleaseRequest)>& listener) {
  DeviceSession& session = tenancy.session;
  const auto requests =
      co_await offers::read_requests(session.claims(), session.layout(), session.identity().head);
  if (!requests || session.lost()) co_return;
  std::erase_if(told_, [&](const auto& told) {
    return std::ranges::find(*requests, told.first, &Request::until) == requests->end();
  });
  for (const Request& request : *requests) {
    if (!request.concerns(session.identity().incarnation)) continue;
    if (request.wish == Wish::kAmount && request.keep[raw(session.identity().slot)] == UINT32_MAX) continue;
    const auto [place, is_new] = told_.try_emplace(request.until);
    Told& told = place->second;
    // Each look goes through every claim. A request to defragment lapses before a second one could help.
    const Instant now = session.runtime().now();
    if (!is_new && (request.wish == Wish::kDefragment || now - told.at < offers::kRequestPoll / 2)) continue;

    if (request.wish == Wish::kTag) co_await list_hand_overs(tenancy, ledger, request);
    told.at = now;
    for (const Watcher& watcher : watchers) watcher(tenancy, request);
    if (!listener) {
      told_.erase(place);  // so that a listener which comes late hears it at once
      continue;
    }
    ReleaseRequest asked = interpret(request, tenancy, ledger, told.newest_claim);
    tenancy.search.avoid(asked.blocks, now + (request.until - session.claims().device_time()));
    if (asked.amount > 0) listener(std::move(asked));
  }
}

}  // namespace tenure::worker
