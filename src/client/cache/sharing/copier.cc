#include "client/cache/sharing/copier.h"

#include <spdlog/spdlog.h>

#include "client/cache/sharing/asks.h"
#include "client/cache/value_mover.h"

namespace tenure::cache {
namespace {

using Storer = ValueMover<const std::byte>;

constexpr Duration kPatience = 2s;
constexpr Duration kTimeout = 5s;
constexpr uint64_t kBytesAtOnce = 8 << 20;

// False if none came whole.
bool fetch_some(Lines& lines, Switchboard& board, Head giver, size_t device, std::span<Copy> copies,
                std::span<std::byte> buffer) {
  std::deque<std::span<std::byte>> rooms;
  std::deque<Sought> sought;
  std::vector<Sought*> keys;
  for (const Copy& copy : copies) {
    const uint64_t size = copy.room.size;
    keys.push_back(
        &sought.emplace_back(Sought{{copy.hash, size, size}, {&rooms.emplace_back(buffer.first(size)), 1}}));
    buffer = buffer.subspan(size);
  }
  Asks asks(lines, Errand::kGet);
  asks.send(giver, device, keys);
  asks.finish(board);

  const std::vector<ByteView> bytes(rooms.begin(), rooms.end());
  std::vector<Storer::Value> stores;
  std::vector<size_t> fetched;
  for (size_t at = 0; at < copies.size(); ++at) {
    if (sought[at].finding == Finding::kEnclosed)
      stores.push_back({&copies[fetched.emplace_back(at)].room, {&bytes[at], 1}});
  }
  Storer::move(lines.worker(), stores, kTimeout, lines.waits().interrupted);
  for (auto store = stores.begin(); const size_t at : fetched) {
    if (store->outcome == Moved::kWhole) copies[at].digest = sought[at].digest;
    copies[at].may_land = store++->outcome >= Moved::kRejected;
  }
  return std::ranges::any_of(copies, [](const Copy& copy) { return copy.digest.has_value(); });
}

}  // namespace

void fetch_copies(Worker& worker, Switchboard& board, Head giver, Era via, std::span<Copy> copies,
                  const std::stop_token& stop) try {
  const Interrupted interrupted = [stop] { return stop.stop_requested(); };
  const Switchboard::Borrowed lines = copies.empty() ? nullptr : board.borrow(worker, interrupted);
  // Not filled, so a false size takes no memory. A batch takes a few round trips, however many values it has.
  std::unique_ptr<std::byte[]> buffer;
  for (uint64_t room = 0; lines && !copies.empty();) {
    size_t count = 0;
    uint64_t bytes = 0;
    while (count < copies.size() && bytes < kBytesAtOnce) bytes += copies[count++].room.size;
    if (!buffer || bytes > room) buffer = std::make_unique_for_overwrite<std::byte[]>(room = bytes);
    lines->begin({kPatience, kTimeout, interrupted});
    const std::map<Era, size_t> prompt = lines->standing().prompt;
    if (!prompt.contains(via) ||
        !fetch_some(*lines, board, giver, prompt.at(via), copies.first(count), {buffer.get(), bytes}))
      return;
    copies = copies.subspan(count);
  }
} catch (const std::exception& error) {
  spdlog::warn("cannot copy head {}'s values: {}", raw(giver), error.what());
}

}  // namespace tenure::cache
