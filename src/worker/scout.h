// Placement's requests to the device: it looks at segments, and moves into them.
// Every task ends with nothing if the port is lost.
#pragma once

#include "worker/stock.h"
#include "worker/survey.h"

namespace tenure::worker {

class Scout {
 public:
  enum class Scope : uint8_t {
    kTotal,   // only the device's count of free blocks
    kWindow,  // and some segments, at a cost that does not grow with the device
    kWhole,   // and every segment
  };

  Scout(Port& port, Stock& stock) : port_(port), stock_(stock), free_(port.layout().blocks) {}

  Task<std::optional<Survey>> survey(Scope scope);

  enum class Aim : uint8_t {
    kAhead,   // for scattered claims to come: a home that it takes over is split with its worker
    kNeeded,  // for one that is waiting: it uses such a home even if a third worker takes it too
    kScarce,  // likewise, but with too little left to go round
    kRun,
  };
  // Makes the segments homes, and stocks their free blocks. One that another worker takes first is left to
  // it.
  Task<> move_into(const Survey& survey, std::vector<Segment> segments, Aim aim);

  // The first of the spans that has a run of `blocks`, by their tables.
  Task<std::optional<Span>> find_run(std::span<const Span> spans, BlockCount blocks);

  // Keeps the homes' hints from lapsing while the worker is claiming. Those for runs are left to lapse.
  void renew_homes(Instant now);

  // As of the last survey.
  BlockCount free() const { return free_; }
  // Whether others claimed or released between the last two surveys.
  bool rivals_active() const { return rivals_active_; }
  // To be told as the CASes are sent.
  void count_own_claim(BlockCount blocks) { own_.claimed += blocks; }
  void count_own_release(BlockCount blocks) { own_.released += blocks; }

 private:
  struct Flow {
    BlockCount claimed = 0;
    BlockCount released = 0;
  };

  Range table_range(Segment first, uint32_t count) const;
  Entries free_entries(Segment first, ByteView words) const;
  Home new_home() const;

  Port& port_;
  Stock& stock_;
  BlockCount free_;
  Flow own_;  // since the last survey was sent
  bool rivals_active_ = false;
  Instant next_renewal_;
  DeviceTime surveyed_on_device_{};
  Instant surveyed_at_;
};

}  // namespace tenure::worker
