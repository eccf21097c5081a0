// Each file of this folder defines some of the `tenure` commands, as constants of this type.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <functional>
#include <memory>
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

// `path` is "status" or "extent add".
class Command {
 public:
  Command(const std::string& path, const std::string& summary, Action run) {
    enrol(path, summary, {}, std::move(run));
  }

  // `declare` adds the command's own options, which fill in the Flags that `run` gets.
  template <typename Flags>
  Command(const std::string& path, const std::string& summary, int (*run)(const Common&, const Flags&),
          std::type_identity_t<void (*)(CLI::App&, Flags&)> declare) {
    const auto flags = std::make_shared<Flags>();
    enrol(
        path, summary, [=](CLI::App& app) { declare(app, *flags); },
        [=](const Common& common) { return run(common, *flags); });
  }

 private:
  static void enrol(const std::string& path, const std::string& summary,
                    std::function<void(CLI::App&)> declare, Action run);
};

}  // namespace tenure::cli
