// A malloc, for all of a process's threads, that fails when a test says so.
#pragma once

#include <cstdint>

extern "C" {
// After that many more allocations, one fails. If the shortage `lasts`, later ones get only what is freed.
void begin_shortage(int64_t after, bool lasts);
// Whether any failed.
bool end_shortage();
}
