// What the exchanges of ages and of stakes have in common. A keeper stores its own report on every device, so
// that two keepers meet if they have any one in common.
#pragma once

#include "client/library/engine.h"

namespace tenure::library {

inline constexpr Duration kLongestReport = 10s;  // one that seems to last longer is of another clock

// Any worker can store a report, but only members' keepers are on the roll.
inline std::vector<size_t> others_on(const KeeperRoll& roll, Head head) {
  std::vector<size_t> others;
  for (size_t other = 0; other < kMaxHeads; ++other) {
    if ((roll[other / 64] >> other % 64 & 1) != 0 && other != raw(head)) others.push_back(other);
  }
  return others;
}

// Those that answer. Late ones would hold up the rest, so they count only if there is no other.
template <typename Eras>
std::vector<worker::DeviceSession*> all_with(Feature feature, worker::WorkerCore& core, const Eras& eras) {
  std::vector<worker::DeviceSession*> prompt;
  std::vector<worker::DeviceSession*> late;
  for (const size_t device : worker::members(core.router().answering())) {
    worker::DeviceSession& session = core.router().tenancy(device)->session;
    if (!eras.contains(session.era())) continue;
    if (session.claims().links_opened() == 0) session.claims().connect();  // it has no features until then
    if (session.claims().features().has(feature)) (session.late() ? late : prompt).push_back(&session);
  }
  return prompt.empty() ? late : prompt;
}

// The requests' handlers share it, and it ends with the last of them.
template <typename Answers>
struct Gathering {
  explicit Gathering(std::function<void(Answers)> then) : done(std::move(then)) {}
  Gathering(const Gathering&) = delete;
  ~Gathering() { done(std::move(answers)); }

  const std::function<void(Answers)> done;
  Answers answers;
};

}  // namespace tenure::library
