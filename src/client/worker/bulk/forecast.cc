#include "client/worker/bulk/forecast.h"

#include <algorithm>
#include <utility>

namespace tenure::worker {
namespace {

constexpr Duration kSampleTime = 5ms;
constexpr size_t kSamplesKept = 256;
constexpr Duration kMostEvidence = 1s;
constexpr int kMostStalls = 8;
constexpr Duration kPressureLasts = 1s;

}  // namespace

Duration Forecast::Sample::time_for(uint64_t others) const {
  constexpr std::chrono::duration<double> kNever = std::chrono::years(20);
  return std::chrono::duration_cast<Duration>(std::min<std::chrono::duration<double>>(
      time * (static_cast<double>(others) / static_cast<double>(bytes)), kNever));
}

bool Forecast::note_answer(Instant now, uint64_t bytes, bool others_wait) {
  const Instant before = std::exchange(open_.end, now);
  if (!std::exchange(measuring_, others_wait)) return false;
  open_.time += now - before;
  open_.bytes += bytes;
  if (open_.time < kSampleTime) return false;
  if (samples_.size() == kSamplesKept) samples_.erase(samples_.begin());
  samples_.push_back(std::exchange(open_, {.end = now}));
  return true;
}

// The longer an access may take, the less a passing moment says about it. The slowest sample is left out,
// since a stall that is over delays nobody. Until one has missed, several stalls are no evidence either.
std::optional<Forecast::Sample> Forecast::pace(Instant now, Duration timeout, bool missed) const {
  const Duration needed = std::min(timeout / 16, kMostEvidence);
  const Duration most_of_one = missed ? Duration::max() : std::max(needed / kMostStalls, kSampleTime);
  const auto first = std::ranges::lower_bound(samples_, now - timeout / 2, {}, &Sample::end);
  Sample sum;
  Sample slowest;
  Duration evidence{};
  for (auto sample = first; sample != samples_.end(); ++sample) {
    sum = {sum.time + sample->time, sum.bytes + sample->bytes};
    evidence += std::min(sample->time, most_of_one);
    if (sample->time > slowest.time) slowest = *sample;
  }
  sum = {sum.time - slowest.time, sum.bytes - slowest.bytes};
  return evidence - std::min(slowest.time, most_of_one) > needed ? std::optional(sum) : std::nullopt;
}

bool Forecast::is_pressed(Instant now, Duration timeout) const {
  return now < pressed_until_ && timeout <= 2 * missed_timeout_;
}

void Forecast::press(Instant now, Duration timeout) {
  if (!is_pressed(now, timeout)) missed_timeout_ = timeout;
  pressed_until_ = now + kPressureLasts;
}

bool Forecast::note_miss(Instant now, TimeLimit limit) {
  if (!pace(now, limit.timeout, /*missed=*/true)) return false;
  press(now, limit.timeout);
  return true;
}

bool Forecast::refuses(Instant now, TimeLimit limit, uint64_t ahead, uint64_t size, bool is_new) {
  const Duration left = limit.deadline - now;
  if (samples_.empty() || samples_.back().time_for(ahead + size) < left / 64) return false;
  const bool pressed = is_pressed(now, limit.timeout);
  const std::optional<Sample> recent = pace(now, limit.timeout, pressed);
  if (!recent) return false;
  const Duration whole = recent->time_for(ahead + size);
  const bool refused = is_new && pressed ? recent->time_for(ahead) > left / 4 || whole > left / 4 * 3
                                         : ahead > 0 && whole > left + (is_new ? left / 8 : 0s);
  if (refused) press(now, limit.timeout);
  return refused;
}

}  // namespace tenure::worker
