#include "bench/board.h"

namespace tenure::bench {
namespace {

size_t whole_lines(size_t bytes) {
  return (bytes + alignof(WorkerState) - 1) / alignof(WorkerState) * alignof(WorkerState);
}

}  // namespace

Board::Board(const Workload& workload, const std::string& path)
    : kinds_(workload.kinds.size()),
      kinds_at_(kPhasesAt + workload.phases.size() * sizeof(PhaseTally)),
      stride_(whole_lines(kinds_at_ + workload.phases.size() * kinds_ * sizeof(KindTally))),
      memory_(sizeof(RunState) + workload.workers() * stride_, path) {
  if (path.empty()) run_state().start = Instant::max();
}

void Board::populate(uint32_t worker) const {
  SharedMemory::populate({&at<std::byte>(worker, 0, 0), stride_});
}

BlockCount count_room(const HolderLedger& ledger, const RunState& run_state,
                      std::span<const BlockCount> device_blocks) {
  const Instant time = now();
  std::array<BlockCount, kMaxDevices> held{};
  for (const Life& life : ledger.lives()) {
    const Instant vacated = life.vacated_at;
    if (life.named && (vacated == Instant() || vacated > time)) held.at(raw(life.name.device)) += life.held;
  }
  BlockCount room = 0;
  for (size_t device = 0; device < device_blocks.size(); ++device) {
    if (!run_state.outages.at(device).lasts()) {
      room += device_blocks[device] - std::min(held.at(device), device_blocks[device]);
    }
  }
  return room;
}

}  // namespace tenure::bench
