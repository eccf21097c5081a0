#include "client/worker/back/own_place.h"

#include "core/protocol/clearing.h"

namespace tenure::worker {

Task<Entries> run_in_own_place(DeviceSession& session, BlockCount blocks) {
  const Layout& layout = session.layout();
  const std::array ranges = clearing_ranges(layout);
  const Reply reply = co_await session.claims().load(ranges);
  const Identity& me = session.identity();
  const std::vector<Clearing> all = read_all<Clearing>(reply.payload);
  const auto own = std::ranges::find_if(all, [&](Clearing each) {
    return each.stands_at(reply.now) && each.party == Clearing::party_of(me.head, me.slot);
  });
  if (own == all.end()) co_return Entries();
  const Clearing place = *own;

  const Reply table = co_await session.claims().load(layout.table.at(raw(place.first())),
                                                     place.blocks_within(layout) * sizeof(Word));
  Entries run;
  for (Block block = place.first(); const Word word : read_all<Word>(table.payload)) {
    if (run.size() == blocks || raw(block) >= session.capacity()) break;
    word.is_free() && !session.is_mine(block) ? run.push_back({block, word}) : run.clear();
    block = block + 1;
  }
  if (run.size() < blocks || session.lost()) co_return Entries();
  for (const TableEntry& entry : run) session.set_mine(entry.block, true);
  co_return run;
}

}  // namespace tenure::worker
