// The keeper notes in the index which devices are silent, so that gets of their values miss at once. A keeper
// that is paused cannot take such a note back, so each user's thread does once the device has answered it.
#pragma once

#include "client/cache/index.h"
#include "client/library/grant_reader.h"

namespace tenure::cache {

class SilenceCheck {
 public:
  // It never waits. Each call goes by the answers to the last one's questions.
  void tend(const Worker& worker, const Index& index) {
    const uint32_t count = std::min(index.header().silences_used.load(), kMaxDevices);
    const Instant now = Instant::clock::now();
    const Instant since = asked_at_.value_or(now);
    asked_at_ = count > 0 ? std::optional(now) : std::nullopt;
    if (count == 0) return;
    const std::map<uint64_t, bool> heard = library::GrantReader::survey(worker, since).drains;
    for (uint32_t number = 0; number < count; ++number) {
      SilentDevice& device = index.silence(number);
      if (heard.contains(raw(device.era.load()))) device.time = 0s;
    }
  }

 private:
  std::optional<Instant> asked_at_;
};

}  // namespace tenure::cache
