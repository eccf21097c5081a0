// What our programs ask of a command line before CLI11 reads it.
#pragma once

#include <fmt/core.h>

#include <span>
#include <stdexcept>
#include <string_view>

namespace tenure::cluster {

// As from a shell variable that is not set. CLI11 would take "--force=" for true, and give "--name=" the next
// word.
inline void refuse_empty_values(int argc, char** argv) {
  for (const std::string_view word : std::span(argv, argc)) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1) {
      throw std::invalid_argument(
          fmt::format("the value after {} is empty; give one, or leave the option out", word));
    }
  }
}

}  // namespace tenure::cluster
