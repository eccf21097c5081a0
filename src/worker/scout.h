// Placement's requests to the device: it looks at segments, and moves into them.
// Every task ends with nothing if the port is lost.
#pragma once

#include "worker/gauge.h"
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

  Scout(Port& port, Stock& stock, Gauge& gauge) : port_(port), stock_(stock), gauge_(gauge) {}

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

  // Clears the hints of homes that are used up, which otherwise waits for the next move.
  void move_out();

  // The first of the spans that has a run of `blocks`, by their tables.
  Task<std::optional<Span>> find_run(std::span<const Span> spans, BlockCount blocks);

  // Keeps the homes' hints from lapsing while the worker is claiming. Those for runs are left to lapse.
  void renew_homes(Instant now);

 private:
  Range table_range(Segment first, uint32_t count) const;
  Entries free_entries(Segment first, ByteView words) const;
  Home new_home() const;
  void vacate_left(std::vector<Cas>& hints);

  Port& port_;
  Stock& stock_;
  Gauge& gauge_;
  Instant next_renewal_;
  DeviceTime surveyed_on_device_{};
  Instant surveyed_at_;
};

}  // namespace tenure::worker
