// A user's reads and writes: it stamps its blocks, and checks what it reads back.
#include <algorithm>

#include "user.h"

namespace tenure::sim {
namespace {

// Raw accesses keep away from the stamps, so that they may come at any moment.
constexpr uint64_t kRawOffset = 8192;

// Unaligned, across a page and across a chunk, and at the same places in different pages, so that reused
// memory has an earlier holder's stamp where a later one reads.
constexpr auto kOddOffsets = std::to_array<uint64_t>({21, 1001, 4085, 16384, 16384 + 1001, (256 << 10) - 8});

// A long access has a stamp at the start of each piece, and keeps away from the other stamps.
constexpr uint64_t kLongOffset = 2 * worker::kPieceBytes;
constexpr size_t kLongPieces = 6;

using Pair = std::array<uint64_t, 2>;

worker::Buffer buffer_over(std::span<uint64_t> words, bool writes) {
  if (writes) return std::as_bytes(words);
  return std::as_writable_bytes(words);
}

}  // namespace

void User::read_every_claim() {
  for (const ClaimRef& claim : held_) access(claim, false, kPatient);
}

// Two stamps: at the start of a block, on both sides of it, or somewhere inside. Now and then it is long
// enough for stripes.
void User::access(const ClaimRef& claim, bool writes, Duration timeout) {
  if (claim->is_busy()) return;
  claim->busy = true;
  const size_t blocks = claim->wins.size();
  const size_t block = chance_.one_in(2) ? blocks - 1 : chance_.below(std::min<size_t>(2, blocks));
  uint64_t offset = block * kBlockBytes;
  if (chance_.one_in(2)) {
    offset += kOddOffsets[chance_.below(kOddOffsets.size())];
  } else if (block > 0 && chance_.one_in(4)) {
    offset -= sizeof(uint64_t);
  }
  const Pair drawn{chance_.bits(), chance_.bits()};
  const bool is_long = process.spare_cores() > 0 && drawn[0] % 8 == 0;
  if (is_long) offset = block * kBlockBytes + kLongOffset;
  const size_t count = is_long ? kLongPieces : 2;
  const size_t stride = is_long ? worker::kPieceBytes / sizeof(uint64_t) : 1;
  const bool was_let_go = claim->let_go[block] || claim->let_go[offset / kBlockBytes];
  // Freed with the answer, so that AddressSanitizer sees any later use.
  std::vector<uint64_t> words((count - 1) * stride + 1);
  for (size_t index = 0; index < count; ++index) words[index * stride] = drawn[index % 2] + index / 2;
  const worker::Buffer buffer = buffer_over(words, writes);
  world_.scheduler.trace("{} {} claim {} at {}", process.name, writes ? "writes" : "reads", claim->handle->id,
                         offset);

  auto judge = [=, this, words = std::move(words)](Result<>& result) {
    claim->busy = false;
    if (!result.ok()) judge_error(*claim, result.error(), was_let_go);
    if (result.ok() && was_let_go) {
      world_.scheduler.fail("promise 1: {} used a claim that it had let go", process.name);
    }
    if (!result.ok() && Unavailable(result.error()).reason() == "busy")
      return world_.scheduler.count("accesses refused as busy");
    for (size_t index = 0; index < words.size(); index += stride) {
      const uint64_t at = offset + index * sizeof(uint64_t);
      const Address address = address_of(claim->wins[at / kBlockBytes].block) + at % kBlockBytes;
      std::vector<uint64_t>& stamps = claim->stamps->try_emplace(address, 1, 0).first->second;
      if (writes && result.ok()) stamps.clear();
      if (writes) stamps.push_back(words[index]);
      if (!writes && result.ok()) judge_read(stamps, words[index]);
    }
  };
  perhaps_cancel(core().access(claim->handle, offset, buffer, timeout,
                               answer(writes ? "write" : "read", timeout, std::move(judge))));
}

void User::judge_read(const std::vector<uint64_t>& stamps, uint64_t value) {
  world_.scheduler.count("stamps read back");
  if (std::ranges::count(stamps, value) > 0) return;
  if (stamps.front() == 0) {
    return world_.scheduler.fail("promise 6: {} read another holder's data", process.name);
  }
  world_.scheduler.fail("promise 2: {} did not read back what was written last", process.name);
}

void User::judge_error(const Claim& claim, const Error& error, bool was_let_go) {
  if (error.failure() == Failure::kFenced) world_.scheduler.count("accesses told of a fence");
  const bool earned = error.failure() == Failure::kFenced     ? claim.fenced()
                      : error.failure() == Failure::kNotOwner ? was_let_go
                                                              : world_.now() < world_.calm_at + 2 * kPatient;
  if (!earned && !closing_) {
    world_.scheduler.fail("promise 2: {} was wrongly told: {}", process.name, error.what());
  }
}

// Half go to a block that the table has for this worker, be it in a claim, in the reserve or on its way.
// The witness judges the loads.
void User::access_raw() {
  auto pair = std::make_unique<Pair>();
  const bool writes = chance_.one_in(2);
  const worker::Buffer buffer = buffer_over(*pair, writes);
  const Duration timeout = some_timeout();
  const worker::Router& router = core().router();
  const Ticket& last = router.grant().devices.back();
  PoolBlock block = chance_.below(last.first_block + last.blocks);
  std::vector<PoolBlock> own;
  for (const size_t device : worker::members(router.live())) {
    const worker::DeviceSession& session = router.tenancy(device)->session;
    session.for_each_mine(0, session.layout().blocks,
                          [&](Block mine) { own.push_back(session.pool_block(mine)); });
  }
  if (block % 2 == 0 && !own.empty()) block = own[block / 2 % own.size()];

  bool claimed = false;
  for (const worker::Handle& handle : core_.ledger().handles()) {
    const worker::DeviceSession& session = handle->tenancy->session;
    handle->for_each_held([&](const worker::TableEntry& entry) {
      claimed |= !session.lost() && session.pool_block(entry.block) == block;
    });
  }
  auto judge = [=, this, pair = std::move(pair)](Result<>& result) {
    const bool judged = result.ok() || result.error().failure() == Failure::kNotOwner;
    if (!writes || !judged || result.ok() == claimed) return;
    world_.scheduler.fail("promise 1: {}'s raw store to block {} {}", process.name, block,
                          claimed ? "was kept from its claim" : "landed outside its claims");
  };
  core().access_raw(block * kBlockBytes + kRawOffset, buffer, timeout,
                    answer("raw access", timeout, std::move(judge)));
}

}  // namespace tenure::sim
