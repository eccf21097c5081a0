#include "core/net/leash.h"

#include <linux/membarrier.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#if defined(__x86_64__) && __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#define TENURE_HAS_LEASH
#endif

#include <thread>

#include "core/net/spinner.h"

namespace tenure::net {
namespace {

// A copier that runs is done with a slice sooner than a thread can be moved to its core.
constexpr Duration kWorthWaiting = 30us;

// Runs `step` with this thread's affinity set so. False if that is refused.
bool with_affinity(const cpu_set_t& cores, const auto& step) {
  cpu_set_t before;
  if (sched_getaffinity(0, sizeof before, &before) != 0 || sched_setaffinity(0, sizeof cores, &cores) != 0)
    return false;
  const bool result = step();
  sched_setaffinity(0, sizeof before, &before);
  return result;
}

// The kernel remembers an affinity that is put back as the thread's own wish, so a program's thread would no
// longer follow its CPU set. False if no thread can be started.
bool on_another_thread(const auto& step) try {
  const SignalsHeldOff held_off;
  std::thread(step).join();
  return true;
} catch (const std::system_error&) {
  return false;
}

// Once a thread has run on a core, whichever ran there before has been preempted.
bool visit(unsigned core) {
  cpu_set_t there{};
  CPU_SET(core, &there);
  bool arrived = false;
  const auto go = [&] {
    arrived = with_affinity(there, [core] { return sched_getcpu() == static_cast<int>(core); });
  };
  if (!on_another_thread(go)) go();  // the call must end even so
  return arrived;
}

}  // namespace

cpu_set_t reachable_cores() {
  cpu_set_t all;
  std::memset(&all, 0xff, sizeof all);
  cpu_set_t granted{};
  on_another_thread([&] {
    with_affinity(all, [&granted] { return sched_getaffinity(0, sizeof granted, &granted) == 0; });
  });
  return granted;
}

void stop_revoked_copies(const Board& board, const Fd& socket) {
  const Instant patient_until = steady_now() + kWorthWaiting;
  for (const Board::Seat& seat : board.seats) {
    while (const uint32_t core = seat.core) {
      if (steady_now() < patient_until) continue;
      if (visit(core - 1)) break;
      // This process's CPU set has only just shrunk, so this must wait until the device runs or ends.
      if (pollfd ended{.fd = socket.get(), .events = 0}; poll(&ended, 1, 1) > 0) break;
    }
  }
}

void stop_abandoned_copies() {
  checked(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED_RSEQ, 0, 0), "cannot stop a copy");
}

#ifdef TENURE_HAS_LEASH

namespace {

constexpr uint64_t kFreshTicks = 1 << 21;

enum class Copier : uint8_t { kIdle, kCopying, kFaulted };
[[gnu::tls_model("initial-exec")]] constinit thread_local volatile Copier copier = Copier::kIdle;
struct sigaction earlier_action;

// The kernel has already sent a copier to the sequence's exit, so this need only say why.
void on_bus_error(int number, siginfo_t* info, void* context) {
  if (copier != Copier::kIdle && info->si_code > 0) {
    copier = Copier::kFaulted;
  } else if ((earlier_action.sa_flags & SA_SIGINFO) != 0) {
    earlier_action.sa_sigaction(number, info, context);
  } else {
    sigaction(number, &earlier_action, nullptr);
    std::ignore = raise(number);
  }
}

// Returns how many bytes it copied before it ended or was thrown out. Whole lines go past the cache, since
// another core will use them.
// It copies nothing unless it is on `core`.
// NOLINTNEXTLINE(readability-non-const-parameter)
size_t run_sequence(std::byte* to, ByteView from, const Leash& leash, int core) {
  auto* const area = reinterpret_cast<rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
  size_t done = 0;
  // The sequence runs from 1 to 2, and the kernel sends a thread that it interrupts to 4.
  asm volatile(R"(
      .pushsection __rseq_cs, "aw"
      .balign 32
   3: .long 0, 0
      .quad 1f, 2f - 1f, 4f
      .popsection
      lea 3b(%%rip), %%rax
      mov %%rax, %[sequence]
   1: mov %[core], %%eax
      cmp %[allowed], %%eax; jne 2f
      inc %%eax
      xchg %%eax, (%[seat])
      cmpb $0, (%[revoked]); jne 2f
      cmpb $0, (%[abandoned]); jne 2f
      rdtsc; shl $32, %%rdx; or %%rdx, %%rax
      sub %[asked_at], %%rax
      cmp %[fresh], %%rax; ja 2f
   6: mov %[size], %%rax
      sub %[done], %%rax; jz 2f
      cmp $64, %%rax; jb 7f
      lea (%[to],%[done]), %%rdx
      test $63, %%dl; jnz 7f
      prefetcht0 1024(%[from],%[done])
      movdqu (%[from],%[done]), %%xmm0; movdqu 16(%[from],%[done]), %%xmm1
      movdqu 32(%[from],%[done]), %%xmm2; movdqu 48(%[from],%[done]), %%xmm3
      movntdq %%xmm0, (%%rdx); movntdq %%xmm1, 16(%%rdx)
      movntdq %%xmm2, 32(%%rdx); movntdq %%xmm3, 48(%%rdx)
      add $64, %[done]; jmp 6b
   7: movzbl (%[from],%[done]), %%eax
      mov %%al, (%[to],%[done])
      inc %[done]; jmp 6b
   2: jmp 4f
      .byte 0x0f, 0xb9, 0x3d
      .long %c[signature]
   4: sfence
      movq $0, %[sequence])"
               : [done] "+&r"(done), [sequence] "=m"(area->rseq_cs)
               : [core] "m"(area->cpu_id), [allowed] "rm"(core), [seat] "r"(&leash.seat.core),
                 [revoked] "r"(&leash.revoked), [abandoned] "r"(&leash.abandoned),
                 [asked_at] "rm"(leash.asked_at), [fresh] "i"(kFreshTicks), [to] "r"(to),
                 [from] "r"(from.data()), [size] "r"(from.size()), [signature] "i"(RSEQ_SIG)
               : "rax", "rdx", "xmm0", "xmm1", "xmm2", "xmm3", "memory", "cc");
  leash.seat.core.store(0, std::memory_order_release);
  return done;
}

}  // namespace

bool can_copy_on_leash() {
  static const bool kCan = [] {
    struct sigaction action {};
    action.sa_sigaction = on_bus_error;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    return __rseq_size > 0 &&
           syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ, 0, 0) == 0 &&
           sigaction(SIGBUS, &action, &earlier_action) == 0;
  }();
  return kCan;
}

Copied copy_on_leash(std::byte* to, ByteView from, Leash& leash) {
  for (size_t done = 0; done < from.size();) {
    if (leash.abandoned != 0) return Copied::kFailed;
    if (leash.revoked != 0) return Copied::kRevoked;
    if (const uint64_t now = __builtin_ia32_rdtsc(); now - leash.asked_at > kFreshTicks) {
      leash.asked_at = now;
      if (!leash.may_go_on()) return Copied::kFailed;
    }
    // The device's CPU set may have grown since it took the buffer.
    const int core = sched_getcpu();
    if (!CPU_ISSET(core, &leash.reach)) return Copied::kFailed;
    copier = Copier::kCopying;
    done += run_sequence(to + done, from.subspan(done), leash, core);
    const bool faulted = copier == Copier::kFaulted;
    copier = Copier::kIdle;
    if (faulted) return Copied::kFailed;
  }
  return Copied::kAll;
}

#else

bool can_copy_on_leash() { return false; }
Copied copy_on_leash(std::byte* /*to*/, ByteView /*from*/, Leash& /*leash*/) { return Copied::kFailed; }

#endif

}  // namespace tenure::net
