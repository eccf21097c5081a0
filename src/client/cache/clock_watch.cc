#include "client/cache/clock_watch.h"

namespace tenure::cache {

void ClockWatch::note(size_t device, Era era, Instant asked_at, DeviceTime heard) {
  index_.note_time(device, era, heard);
  Reading& last = last_[device];
  if (asked_at < last.taken_at) return;
  const Reading reading{era, heard.time_since_epoch() - index_.on_clock_of_dates(asked_at),
                        Instant::clock::now()};
  const Reading before = std::exchange(last, reading);
  if (before.era != era) return;
  // A device that was paused may answer with the time before its pause, so it takes two readings in a row.
  const int64_t lead = std::max(reading.lead, before.lead).count();
  DeviceClock& clock = index_.annex().clocks.at(device);
  if (clock.era == era && static_cast<int64_t>(clock.lead.load()) <= lead) return;
  if (clock.era != era) clock.era = Era{};
  clock.lead = lead;
  clock.era = era;
}

}  // namespace tenure::cache
