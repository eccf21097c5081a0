// The epochs of the shared values that a keeper leaves to the next, since the index has no room for them.
#pragma once

#include "client/cache/store.h"
#include "core/base/bytes.h"

namespace tenure::cache {

Bytes record_epochs(const Index& index, const Store& store);
// A record that is damaged, or of another index, is passed over.
void restore_epochs(ByteView record, const Index& index, Store& store);

}  // namespace tenure::cache
