#include "monitor/scan.h"

namespace tenure::monitor {

Task<Status> scan_table(control::Port& port, Visit visit) {
  const Layout& layout = port.layout;
  const auto occupancy = co_await control::read_region(port.reader, layout.occupancy, layout.segments());
  if (!occupancy.ok()) co_return occupancy.status;
  for (BlockCount first = 0; first < layout.blocks; first += kPieceBlocks) {
    const BlockCount count = std::min(kPieceBlocks, layout.blocks - first);
    const auto segments = std::span(occupancy.records)
                              .subspan(first / kSegmentBlocks, (count + kSegmentBlocks - 1) / kSegmentBlocks);
    control::Loaded<Word> piece{Status::kOk};
    if (std::ranges::max(segments) != 0) piece = co_await read_piece(port, first);
    if (!piece.ok()) co_return piece.status;
    visit(port.site.first_block + first, count, piece.records);
  }
  co_return Status::kOk;
}

bool is_stale(Owner owner, const control::Heads& heads) {
  if (raw(owner.head()) >= heads.records.size()) return false;
  const Tenancy<Incarnation> tenancy = heads.records[raw(owner.head())].tenancy;
  return !tenancy.is_live() || !owner.names(owner.head(), tenancy.number());
}

}  // namespace tenure::monitor
