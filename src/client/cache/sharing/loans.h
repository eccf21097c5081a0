// What the keeper's store and its lender, which has a thread of its own, tell each other.
//
// A value is lent while a device may read it for a letter. Its bytes are not reused meanwhile, whatever
// becomes of the value, so no other value's bytes ever leave the host.
#pragma once

#include <map>
#include <set>

#include "client/cache/index.h"
#include "core/base/mutex.h"
#include "core/protocol/cache_hints.h"

namespace tenure::cache {

class Loans {
 public:
  // For the lender. False if the value has been withdrawn.
  bool lend(const Index& index, EntryRef value);
  void take_back(std::span<const EntryId> values);
  // `wake` is called under the lock, when there is something new in wanted().
  void on_want(std::function<void()> wake);
  std::set<EntryId> wanted() const;
  std::vector<KeyHash> take_changed(size_t most);

  // For the store, about a value that it has withdrawn. If it `wants` the room, the letters are cut short.
  bool is_lent(EntryId value, bool wants);
  std::vector<EntryId> lent() const;
  // The value has come or gone.
  void note_change(const KeyHash& hash);

 private:
  mutable Mutex mutex_;
  std::map<EntryId, uint32_t> counts_ ABSL_GUARDED_BY(mutex_);
  std::set<EntryId> wanted_ ABSL_GUARDED_BY(mutex_);
  std::vector<KeyHash> changed_ ABSL_GUARDED_BY(mutex_);  // whose hints are yet to be checked
  std::function<void()> wake_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tenure::cache
