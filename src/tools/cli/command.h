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

// Returns the exit code. An exception becomes "tenure: WHAT" on stderr. Its exit code is 2 if it is a
// std::invalid_argument, which means a bad value on the command line or in cluster.toml, and otherwise 1.
using Action = std::function<int(const Common&)>;

struct Command {
  // `path` is "status" or "extent add". `declare` adds the command's own options, and returns what runs it.
  Command(std::string path, std::string summary, std::function<Action(CLI::App&)> declare);
};

}  // namespace tenure::cli
