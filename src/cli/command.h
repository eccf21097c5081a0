// Each file of this folder defines some of the `tenure` commands, as constants of this type.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <functional>
#include <string>

namespace tenure::cli {

// The options that every command has.
struct Common {
  std::filesystem::path dir;
  bool json = false;
};

// Returns the exit code. An exception becomes "tenure: WHAT" on stderr, and exit code 1.
using Action = std::function<int(const Common&)>;

struct Command {
  // `path` is "status" or "extent add". `declare` adds the command's own options, and returns what runs it.
  Command(std::string path, std::string summary, std::function<Action(CLI::App&)> declare);
};

}  // namespace tenure::cli
