// A program that uses the cache through its public interface.
#pragma once

#include <filesystem>

#include "call.h"

namespace tenure::sim {

inline constexpr uint32_t kSmallestValue = 16;
inline constexpr unsigned kCallers = 2;  // threads of each user

// The `main` of a Program. Each mail is a Call, which it makes and mails back. Its first mail is a Call with
// no items, once its caches are open.
int use_cache(const std::filesystem::path& agent_socket, uint32_t largest_value);

}  // namespace tenure::sim
