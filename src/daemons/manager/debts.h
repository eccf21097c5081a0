// The last word on what workers are asked to give back. Shares rest on guesses of what is wanted, and a
// victim cannot be brought back.
#pragma once

#include "daemons/manager/pool_use.h"

namespace tenure::manager {

// Raises shares, never past what their workers hold or must move, until all debts together are no more than
// what refused workers want within their shares, less what is free. What lies above a quota stays owed.
// Nobody counts on the debts of firm workers, so those keep to that bound by themselves.
void forgive_needless_debts(const Division& division, std::span<Figures> figures);

}  // namespace tenure::manager
