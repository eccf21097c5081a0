// The blocks that fenced incarnations still have, and how long they have had them.
//
// The promise takes the device and one manager or agent. So the clock here runs only while the device is
// serving one: a longer silence counts as kLongestSilence. It also stops where the log does, and while the
// server is out of use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "core/protocol/word.h"

namespace tenure::audit {

class Reclaims {
 public:
  static constexpr Duration kLimit = 10s;
  static constexpr Duration kLongestSilence = 1s;

  struct Debt {
    Head head{};
    Incarnation incarnation{};
    BlockCount blocks = 0;
    DeviceTime fenced_at{};
    Duration due{};  // on the clock here; Duration::max() once it is reported
  };

  void add(Head head, Incarnation incarnation, BlockCount blocks, DeviceTime now);
  // Nobody sweeps a server that is out of use.
  void set_in_use(bool in_use) { is_in_use_ = in_use; }
  // Returns the time since the fence if these were the last, and otherwise 0.
  Duration freed(Owner from, BlockCount blocks, DeviceTime now);
  // Whether words with this incarnation's low bits still stand.
  bool owes(Head head, Incarnation incarnation) const;
  BlockCount not_yet_due() const;

  // A possible sweeper was served. Returns the debts that this makes overdue.
  std::vector<Debt> tick(DeviceTime now);

 private:
  using Key = std::pair<Head, uint32_t>;  // as words name an incarnation

  absl::flat_hash_map<Key, Debt> debts_;
  Duration clock_{};
  Duration next_due_ = Duration::max();  // or earlier
  DeviceTime counted_until_{};
  bool is_in_use_ = true;
};

}  // namespace tenure::audit
