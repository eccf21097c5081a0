#include "control/pool/table_scan.h"

#include <algorithm>

namespace tenure::control {
namespace {

// 256 KiB. A sweeper reads a chunk just before it CASes it, so sweepers that overlap seldom send the same
// CAS.
constexpr size_t kChunkSegments = 64;

}  // namespace

Task<Loaded<Segment>> segments_in_use(Channel& channel, const Layout& layout) {
  const Loaded<Occupancy> occupancy = co_await read_region(channel, layout.occupancy, layout.segments());
  Loaded<Segment> in_use{occupancy.status};
  for (uint32_t index = 0; index < occupancy.records.size(); ++index) {
    if (occupancy.records[index] != 0) in_use.records.push_back(Segment{index});
  }
  co_return in_use;
}

Task<Status> TableScan::next(StretchVisitor visit) {
  const auto chunk = std::span(route_).subspan(taken_, std::min(kChunkSegments, route_.size() - taken_));
  taken_ += chunk.size();
  std::ranges::sort(chunk);  // so that neighbours make one range
  std::vector<Range> ranges;
  for (const Segment segment : chunk) {
    const Address address = layout_.table.at(raw(first_block_of(segment)));
    if (ranges.empty() || ranges.back().address + ranges.back().length != address)
      ranges.push_back({address});
    ranges.back().length += layout_.blocks_in(segment) * sizeof(Word);
  }

  // The handler may outlive this task, if it is cancelled.
  const auto visitor = std::make_shared<StretchVisitor>(std::move(visit));
  Future<Status> status(channel_.runtime());
  channel_.send(Op::kLoad, bytes_of_all(ranges), {},
                [weak = std::weak_ptr(visitor), ranges, table = layout_.table,
                 set = status.setter()](const ReplyView& reply) {
                  const auto still_wanted = weak.lock();
                  ByteView rest = reply.payload;
                  for (const Range& range : ranges) {
                    if (!still_wanted || reply.status != Status::kOk) break;
                    (*still_wanted)({Block{} + table.index_of(range.address), rest.first(range.length)});
                    rest = rest.subspan(range.length);
                  }
                  set(reply.status);
                });
  const Status result = co_await status;
  co_return result;
}

Task<Status> scan_table(Channel& channel, const Layout& layout, StretchVisitor visit) {
  Loaded<Segment> route = co_await segments_in_use(channel, layout);
  TableScan scan(channel, layout, std::move(route.records));
  while (route.ok() && !scan.done()) route.status = co_await scan.next(visit);
  co_return route.status;
}

}  // namespace tenure::control
