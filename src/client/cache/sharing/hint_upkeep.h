// Keeps the hints in step with the keeper's values, a batch at a time. It also tells new memory their old
// epochs, which would otherwise go with the last old device if nobody used the namespace.
#pragma once

#include "client/cache/sharing/lines.h"
#include "client/cache/sharing/loans.h"

namespace tenure::cache {

class HintUpkeep {
 public:
  HintUpkeep(Lines& lines, const Index& index, Loans& loans) : lines_(lines), index_(index), loans_(loans) {}

  // That device may lack some of this host's hints.
  void doubt(size_t device) { doubted_.set(device); }
  // True if there is more to do.
  bool step();

 private:
  bool has(const KeyHash& hash) const;
  bool check_changed();
  void refresh_some();

  Lines& lines_;
  const Index& index_;
  Loans& loans_;
  DeviceSet pool_;  // as it was when all were last doubted
  Instant all_doubted_at_{};
  DeviceSet doubted_;
  DeviceSet refreshing_;  // in this pass over the index
  EntryId next_{};
  std::set<NamespaceId> spaces_;  // that this pass has met
};

}  // namespace tenure::cache
