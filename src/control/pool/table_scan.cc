#include "control/pool/table_scan.h"

#include <algorithm>

namespace tenure::control {
namespace {

constexpr size_t kChunkSegments = 64;  // 256 KiB

Task<Status> scan_chunk(Channel& channel, const Layout& layout, std::span<const Segment> chunk,
                        StretchVisitor visit) {
  std::vector<Range> ranges;
  for (const Segment segment : chunk) {
    const Address address = layout.table.at(raw(first_block_of(segment)));
    if (ranges.empty() || ranges.back().address + ranges.back().length != address)
      ranges.push_back({address});
    ranges.back().length += layout.blocks_in(segment) * sizeof(Word);
  }

  // The handler may outlive this task, if it is cancelled.
  const auto visitor = std::make_shared<StretchVisitor>(std::move(visit));
  Future<Status> status(channel.runtime());
  channel.send(Op::kLoad, bytes_of_all(ranges), {},
               [weak = std::weak_ptr(visitor), ranges, table = layout.table,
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

}  // namespace

Task<Loaded<Segment>> segments_in_use(Channel& channel, const Layout& layout) {
  const Loaded<Occupancy> occupancy = co_await read_region(channel, layout.occupancy, layout.segments());
  Loaded<Segment> in_use{occupancy.status};
  for (uint32_t index = 0; index < occupancy.records.size(); ++index) {
    if (occupancy.records[index] != 0) in_use.records.push_back(Segment{index});
  }
  co_return in_use;
}

Task<Status> scan_table(Channel& channel, const Layout& layout, StretchVisitor visit) {
  const Loaded<Segment> route = co_await segments_in_use(channel, layout);
  const std::span in_use(route.records);
  Status status = route.status;
  for (size_t first = 0; status == Status::kOk && first < in_use.size(); first += kChunkSegments) {
    const auto chunk = in_use.subspan(first, std::min(kChunkSegments, in_use.size() - first));
    status = co_await scan_chunk(channel, layout, chunk, visit);
  }
  co_return status;
}

}  // namespace tenure::control
