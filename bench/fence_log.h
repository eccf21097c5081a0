// The fences of a run, gathered from the devices' head records and judged against the faults.
#pragma once

#include <tuple>

#include "bench/plan.h"
#include "bench/results.h"
#include "control/pool/read.h"

namespace tenure::bench {

inline constexpr Duration kReclaimLimit = 10s;
inline constexpr Duration kSettleLimit = kReclaimLimit + 5s;  // for the table to agree with the workers

// An injection as it really fell.
struct PastInjection {
  Injection injection;
  Instant from;
  Instant until = Instant::max();  // of a device: until it answered again
};

class FenceLog {
 public:
  // The records were read between `asked` and `answered`.
  void observe(DeviceIndex device, const control::Heads& heads, Instant asked, Instant answered);
  void wipe(DeviceIndex device, Instant time);

  // Tells the lives that were fenced.
  void mark(const HolderLedger& ledger) const;
  bool all_swept() const;
  std::vector<HostFence> judge(std::span<const PastInjection> strikes) const;

 private:
  struct Fenced {
    DeviceIndex device{};
    Head head{};
    Incarnation incarnation{};
    HeadRecord record{};
    Instant at;
    Instant unfenced_at;  // the reading before
    Instant shown_at;
    Instant live_at;  // when a reading first showed its incarnation live; max() if none did
    std::optional<Instant> swept_at;
  };

  // One life of a device's memory.
  struct Memory {
    std::map<Head, std::vector<size_t>> fences;  // places in fences_, oldest first
    std::map<std::pair<Head, Incarnation>, Instant> live_at;
    Instant read_at;
    // Over the device's clock, by the quickest answer so far. The wall clock cannot tell it, since that
    // steps.
    Duration our_lead = Duration::max();
    std::optional<Instant> wiped_at;
  };

  void mark(Life& life) const;

  std::vector<Fenced> fences_;
  std::vector<std::vector<Memory>> memories_{kMaxDevices, std::vector<Memory>(1)};  // by device and wipes
};

}  // namespace tenure::bench
