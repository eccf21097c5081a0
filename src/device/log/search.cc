#include "device/log/search.h"

#include <algorithm>
#include <utility>

namespace tenure::log {

std::optional<Party> party_of(const Record& record) {
  const bool by_host = record.role == Role::kAgent || record.role == Role::kWorker;
  const bool has_subject =
      is_event(record) ? record.op == Op::kAttach || record.op == Op::kFence || record.op == Op::kExpire
                       : record.op == Op::kFence && !by_host;
  if (has_subject) return Party{record.after.head(), Incarnation{record.address}};
  if (by_host) return Party{record.head, record.incarnation};
  return std::nullopt;
}

const std::string* Source::host_of(const Record& record) const {
  const std::optional<Party> party = party_of(record);
  if (!party) return nullptr;
  const auto found = revocations.find(party->head);
  if (found != revocations.end() && party->incarnation == Incarnation{found->second.address}) return nullptr;
  return host_of(party->head, record.stamp);
}

const std::string* Source::host_of(Head head, DeviceTime at) const {
  if (raw(head) >= hosts.size() || hosts[raw(head)].empty()) return nullptr;
  const auto found = revocations.find(head);
  return found != revocations.end() && at <= found->second.stamp ? nullptr : &hosts[raw(head)];
}

Blocks blocks_of(const Record& record, const Source& source) {
  if (record.op > Op::kCas || record.length == 0) return {};
  const Address address{record.address};
  const uint64_t bytes = bytes_in(record);
  const auto within = [&](Address start, uint64_t unit) {
    const uint64_t offset = record.address - raw(start);
    const uint64_t last = std::min((offset + bytes - 1) / unit, source.layout.blocks - 1);
    return Blocks{source.first_block + offset / unit, last + 1 - offset / unit};
  };
  if (address < source.layout.header.start) return within(Address{}, kBlockBytes);
  const bool changes_words = record.op != Op::kLoad && source.layout.table.contains(address);
  return changes_words ? within(source.layout.table.start, sizeof(Word)) : Blocks{};
}

Search::Coverage Search::add(DeviceIndex index, const Place& place, bool is_removed) {
  Reader traffic(place);
  Coverage coverage{.caught_up = traffic.catch_up(traffic.now())};
  if (!traffic.has_writer()) coverage.ends_at = traffic.through();
  const DeviceInfo& device = traffic.device();
  Source& source = sources_.emplace_back(
      Source{index, device.first_block, Layout(device.blocks), {}, hosts_, traffic.wall_lead()});
  source.since = query_.since;
  if (query_.is_age) {
    const DeviceTime there = traffic.now();  // first, so that a delay errs towards showing more
    source.since = std::max(query_.since + (there - std::chrono::system_clock::now()), DeviceTime());
  }

  std::list<Stream> streams;
  const auto open = [&](Ring ring) -> Stream& {
    return streams.emplace_back(source, place, ring, source.since);
  };
  const DeviceTime complete_from = traffic.retained_from();
  if (query_.ring == Ring::kTraffic) {
    // The rare records are kept for longer, so they are shown from further back.
    for (const Ring ring : {Ring::kRejections, Ring::kEvents}) {
      if (source.since < complete_from) open(ring).until = complete_from;
    }
    open(Ring::kTraffic);
  } else {
    // After a flood of its own kind, a small ring may not reach as far back as the traffic does.
    const bool enough = Reader(place, query_.ring).retained_from() <= std::max(complete_from, source.since);
    open(enough ? query_.ring : Ring::kTraffic);
  }
  const Reader& main = streams.back().reader;
  if (main.has_wrapped() && source.since < main.retained_from()) coverage.kept_from = main.retained_from();

  std::map<Head, uint32_t> floors;
  // This is read last, so that it knows every worker that the streams can mention.
  Reader events(place, Ring::kEvents);
  while (const auto batch = events.next()) {
    if (batch->gap == Break::kNewMemory) source.workers.forget_names(batch->gap_at);
    for (const Record& event : batch->records) {
      source.workers.add(event);
      const Head head = event.after.head();
      // New memory is given the same floor again. Logs of version 0.3 have only the fence.
      const bool revokes = event.op == Op::kRevoke
                               ? event.length > std::exchange(floors[head], event.length)
                               : event.op == Op::kFence && event.cause == FenceCause::kKeyRevoked;
      if (revokes) source.revocations[head] = event;
    }
  }
  // A head may have passed to another machine since the device stopped or left the pool, or before the oldest
  // event that is kept.
  const bool has_ended = is_removed || !traffic.has_writer();
  if (generations_ && (has_ended || events.has_wrapped())) {
    for (const auto& [head, generation] : generations_()) {
      if (floors[head] >= generation) continue;
      if (has_ended) source.hosts.at(raw(head)).clear();
      source.revocations.try_emplace(head, Record{.stamp = events.retained_from(), .address = UINT64_MAX});
    }
  }
  streams_.splice(streams_.end(), streams);
  return coverage;
}

std::optional<Search::Hit> Search::next() {
  streams_.remove_if([this](Stream& stream) { return !advance(stream); });
  const auto first = std::ranges::min_element(streams_, {}, [](const Stream& stream) {
    return stream.batch.records.empty() ? stream.batch.gap_at : stream.batch.records.front().stamp;
  });
  if (first == streams_.end()) return std::nullopt;
  Batch& batch = first->batch;
  if (batch.gap != Break::kNone) {
    return Hit{&first->source, nullptr, std::exchange(batch.gap, Break::kNone), batch.gap_at,
               batch.begins_log};
  }
  return Hit{&first->source, std::exchange(batch.records, batch.records.subspan(1)).data()};
}

// To a record that is wanted, or to a break. False at the end.
bool Search::advance(Stream& stream) const {
  for (Batch& batch = stream.batch;;) {
    const auto wanted =
        std::ranges::find_if(batch.records, [&](const Record& r) { return wants(r, stream.source); });
    batch.records = {wanted, batch.records.end()};
    if (!batch.records.empty()) return batch.records.front().stamp < stream.until;
    if (batch.gap != Break::kNone) return true;
    const auto following = stream.reader.next();
    if (!following) return false;
    batch = *following;
    // Every ring has each break, so one that only fills in before the traffic keeps quiet about them.
    const bool too_early = batch.gap_at != DeviceTime() && batch.gap_at < stream.source.since;
    if (stream.until != DeviceTime::max() || too_early) batch.gap = Break::kNone;
  }
}

bool Search::wants(const Record& record, const Source& source) const {
  if (record.stamp < source.since || is_note(record)) return false;
  if (query_.ring == Ring::kRejections && !is_rejection(record)) return false;
  if (query_.ring == Ring::kEvents && !is_event(record)) return false;
  if (query_.head && receiver_of(record) != query_.head) {
    const auto party = party_of(record);
    if (!party || party->head != *query_.head) return false;
  }
  if (!query_.block) return true;
  const Blocks blocks = blocks_of(record, source);
  return *query_.block - blocks.first < blocks.count;
}

}  // namespace tenure::log
