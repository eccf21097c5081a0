// A second process that shares this one's address space, and does nothing but outlive it.
//
// The last process to leave an address space takes it down, at 0.1 s for each GiB, and only then closes its
// files and is seen to end. The unmapper has none of the server's files and runs none of its code, so it
// keeps no lock alive and changes no byte. If it is missing or killed, the server only ends slowly.
#pragma once

namespace tenure::device {

// Returns whether it runs. Call it once, before anything is locked.
bool start_unmapper();

}  // namespace tenure::device
