// A copy that either of two processes can stop for good at any instant, even while the copier is paused.
//
// It runs inside a restartable sequence (rseq), which first notes its core and then reads the words that
// stop it. The kernel throws a thread out of the sequence whenever it preempts, stops or signals it. So once
// such a word is set, only a thread that has run all the while can still be copying.
#pragma once

#include "core/base/system.h"
#include "core/net/direct.h"

namespace tenure::net {

struct Leash {
  Board::Seat& seat;
  const cpu_set_t& reach;                 // no byte moves on another core, where the worker could not stop it
  const std::atomic<uint8_t>& revoked;    // by the worker
  const std::atomic<uint8_t>& abandoned;  // by the device, where no worker can undo it
  // Asked before the first byte, and again before any that would move about a millisecond after the answer.
  const std::function<bool()>& may_go_on;
  uint64_t asked_at = 0;
};

enum class Copied : uint8_t { kAll, kRevoked, kFailed };

// The copying process's side. The first call may take milliseconds, and takes over SIGBUS.
bool can_copy_on_leash();
// A file that has been cut short makes it fail. Keep `from` short, since it looks at the words only once.
Copied copy_on_leash(std::byte* to, ByteView from, Leash& leash);
// Returns once no thread of this process copies on a leash that was abandoned before the call.
void stop_abandoned_copies();

// The other process's side. The cores to which it can move a thread, whatever its affinity is now.
cpu_set_t reachable_cores();
// Returns once no thread copies on a leash of that board which was revoked before the call.
void stop_revoked_copies(const Board& board, const Fd& socket);

}  // namespace tenure::net
