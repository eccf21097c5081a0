#include "device/memory/bookings.h"

#include <algorithm>
#include <cmath>

namespace tenure::device {
namespace {

constexpr double kFirstAllowance = 1.0 / 8;
constexpr Duration kDoublesIn = 2s;
constexpr Duration kForgottenIn = 3 * kDoublesIn;
constexpr Duration kSampleTime = 50ms;
constexpr Duration kHalfLife = 1s;
constexpr Duration kBetweenTrials = 250ms;
constexpr int kMostSavedTrials = 8;
// A line that has stood still this long has died, or given up.
constexpr Duration kLapse = 250ms;
// Of what the device moves in a timeout, one host's urgency can deny others no more than this.
constexpr double kMostPerHost = 1.0 / 16;

double doublings(Duration elapsed, Duration period) {
  return std::exp2(in_seconds(elapsed) / in_seconds(period));
}

}  // namespace

// More hurried calls do not lift the limit on those that have just missed.
void Bookings::Miss::renew(DeviceTime now, Duration missed) {
  if (2 * missed >= timeout || now >= at + kDoublesIn) *this = {now, missed};
}

double Bookings::Miss::allowance(DeviceTime now, Duration asked) const {
  if (asked > 2 * timeout || now >= at + kForgottenIn) return 1;
  return kFirstAllowance * doublings(now - at, kDoublesIn);
}

void Bookings::settle(DeviceTime now) {
  for (auto& [head, host] : hosts_) {
    for (auto& [slot, line] : host.lines) {
      const uint64_t before = std::exchange(line.moved, moved_by(head, slot));
      const double paid = std::min(line.owed, static_cast<double>(line.moved - before));
      line.owed -= paid;
      sample_ += paid;
      host.sample += paid;
      if (paid > 0) line.moved_at = now;
    }
    std::erase_if(host.lines, [now](const auto& entry) {
      const Line& line = entry.second;
      return line.owed == 0 || now > std::min(line.deadline, line.moved_at + kLapse);
    });
  }
  const Duration elapsed = now - sample_began_;
  if (elapsed < kSampleTime) return;
  const double faded = 1 / doublings(std::min(elapsed, kForgottenIn), kHalfLife);
  for (auto& [head, host] : hosts_) {
    const double own = std::exchange(host.sample, 0);
    host.best_pace = std::max(host.best_pace, own / in_seconds(elapsed));
    host.others_pace = std::max(host.others_pace * faded, (sample_ - own) / in_seconds(elapsed));
    host.served *= faded;
  }
  pace_ = std::max(pace_ * faded, std::exchange(sample_, 0) / in_seconds(elapsed));
  sample_began_ = now;
  std::erase_if(hosts_, [now](const auto& entry) {
    return entry.second.lines.empty() && now > entry.second.booked_at + kForgottenIn;
  });
}

// The part of the timeout that what is booked would take. What is due sooner counts whole. Of the rest, as
// much moves as of the asker's, since hosts have equal shares, and so have the lines of one.
double Bookings::backlog(const Host& own, Slot slot, const Booking& booking, DeviceTime now) const {
  const double room = pace_ * in_seconds(booking.timeout);
  if (room == 0) return 0;
  const auto asked = static_cast<double>(booking.bytes);
  const auto is_sooner = [&](const Line& line) { return line.deadline <= now + booking.timeout; };
  double siblings = 0;
  for (const auto& [other, line] : own.lines) {
    if (other != slot) siblings += is_sooner(line) ? line.owed : std::min(line.owed, asked);
  }
  double others = 0;
  double sharers = 0;
  for (const auto& [head, host] : hosts_) {
    double all = 0;
    double sooner = 0;
    for (const auto& [other, line] : host.lines) {
      all += line.owed;
      sooner += is_sooner(line) ? line.owed : 0;
    }
    sharers += all > 0 ? 1 : 0;
    if (&host != &own)
      others += std::min(all, std::max(siblings + asked, std::min(sooner, kMostPerHost * room)));
  }
  // What the asker's line has already goes first. Its worker allows for that, but not for sharing the device.
  const auto line = own.lines.find(slot);
  const double slowed_by = sharers * static_cast<double>(own.lines.size()) - 1;
  const double own_wait = line == own.lines.end() ? 0 : line->second.owed * slowed_by;
  return std::max(siblings + others, own_wait) / room;
}

// From 2 for a host that has had nothing, down through 1 for one that has had what most bytes' hosts have.
// Otherwise whoever asked most often would take all the room.
double Bookings::favour(const Host& own) const {
  double sum = 1;
  double squares = 1;
  for (const auto& [head, host] : hosts_) {
    sum += host.served;
    squares += host.served * host.served;
  }
  return 2 / (1 + own.served * sum / squares);
}

Crowding Bookings::book(const Caller& caller, const Booking& booking, DeviceTime now) {
  const MutexLock lock(mutex_);
  settle(now);
  Host& host = hosts_[caller.head];
  host.booked_at = now;
  const auto bytes = static_cast<double>(booking.bytes);
  if (booking.kind == Booking::Kind::kMiss) {
    if (const auto line = host.lines.find(caller.slot); line != host.lines.end()) line->second.owed = bytes;
    host.miss.renew(now, booking.timeout);
    host.best_pace = 0;
    // A host that is slow by itself says nothing about the device.
    if (backlog({}, {}, {.timeout = booking.timeout}, now) > kFirstAllowance)
      miss_.renew(now, booking.timeout);
    return Crowding::kSome;
  }

  // If it alone has been far quicker than all the others are, the device is not what makes them miss.
  const double common = host.best_pace > 2 * host.others_pace ? 1 : miss_.allowance(now, booking.timeout);
  const double allowance = std::min(common, host.miss.allowance(now, booking.timeout));
  if (allowance < 1 && booking.kind == Booking::Kind::kAsk &&
      backlog(host, caller.slot, booking, now) > allowance * favour(host)) {
    // The others may all be slow by themselves, and only an access that is let through can show that.
    // One that was much shorter may not have shown its host's pace.
    const bool is_untried = bytes > 2 * host.longest && host.miss.allowance(now, booking.timeout) >= 1;
    if (!is_untried || now < tried_at_ + kBetweenTrials) return Crowding::kBusy;
    tried_at_ = std::max(tried_at_, now - kMostSavedTrials * kBetweenTrials) + kBetweenTrials;
  }
  Line& line = host.lines[caller.slot];
  host.longest = std::max(host.longest, bytes);
  host.served += std::max(bytes - line.owed, 0.0);
  line = {bytes, std::max(line.deadline, now + booking.timeout), now, moved_by(caller.head, caller.slot)};
  return allowance < 1 ? Crowding::kSome : Crowding::kNone;
}

}  // namespace tenure::device
