// What a guest would otherwise learn from the real machine, or do to it.
#include <sodium.h>
#include <unistd.h>

#include "core/config/config.h"
#include "libc.h"

namespace guest = tenure::sim::guest;

extern "C" {

int getentropy(void* room, size_t size) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (!guest::is_inside()) return REAL(getentropy)(room, size);
  for (std::byte& byte : std::span(static_cast<std::byte*>(room), size))
    byte = static_cast<std::byte>(guest::chance().bits());
  return 0;
}

// A user that finds no keeper would start one outside the simulation.
pid_t vfork() noexcept {
  errno = ENOSYS;
  return -1;
}

// The linker puts these in place of the product's: see CMakeLists.txt.

// So nothing polls, and no link has a thread of its own.
double one_core(const std::filesystem::path& /*root*/) { return 1; }
// That process would end in its own time.
bool no_unmapper() { return false; }
// Real pools on this machine must not make room for these.
void list_no_memory(const tenure::cluster::Config& /*config*/, unsigned /*index*/,
                    const std::filesystem::path& /*runtime*/) {}
}

namespace {

[[maybe_unused]] const int kSodiumDrawsLikewise = [] {
  static randombytes_implementation source{.implementation_name = [] { return "getentropy"; },
                                           .random =
                                               [] {
                                                 uint32_t bits = 0;
                                                 randombytes_buf(&bits, sizeof bits);
                                                 return bits;
                                               },
                                           .buf =
                                               [](void* room, size_t size) {
                                                 if (getentropy(room, size) != 0) std::abort();
                                               }};
  return randombytes_set_implementation(&source);
}();

}  // namespace
