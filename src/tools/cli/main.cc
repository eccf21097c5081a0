// The `tenure` program: gathers the commands that this folder's files define, and runs one.
#include <fmt/core.h>
#include <sys/stat.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <map>

#include "core/base/system.h"
#include "core/config/arguments.h"
#include "core/config/toml.h"
#include "tools/cli/command.h"

namespace tenure::cli {
namespace {

constexpr int kFailed = 1;
constexpr int kBadUsage = 2;

constexpr std::string_view kInPlaceOfMove =
    "there is no `device move` any more, since a server with other memory is a new device. Leave the old "
    "one's "
    "address in cluster.toml, and run `tenure device add --size SIZE --address ADDRESS`. Start the new "
    "server, and "
    "run `tenure device drain N` and `tenure device remove N`; if the old server is gone, give `add` and "
    "`remove` "
    "--force. A server that keeps its memory needs only its new address in every cluster.toml";

struct Registration {
  std::string summary;
  std::function<void(CLI::App&)> declare;
  Action run;
};

std::map<std::string, Registration>& registry() {
  static std::map<std::string, Registration> commands;
  return commands;
}

// "extent add" is `add` under `extent`, which its first command brings into being.
CLI::App& add_command(CLI::App& root, const std::string& path, const std::string& summary) {
  const size_t space = path.find(' ');
  if (space == std::string::npos) return *root.add_subcommand(path, summary);
  const std::string name = path.substr(0, space);
  const std::string verb = path.substr(space + 1);
  const auto known = root.get_subcommands([&name](const CLI::App* app) { return app->get_name() == name; });
  CLI::App* group = known.empty() ? root.add_subcommand(name)->require_subcommand(1) : known[0];
  group->description(known.empty() ? "Commands: " + verb : group->get_description() + ", " + verb);
  return *group->add_subcommand(verb, summary);
}

void add_common(CLI::App& app, Common& common) {
  app.add_option_function<std::string>(
         "--dir",
         [&common](const std::string& dir) {
           // As from a shell variable that is not set.
           if (dir.empty()) throw CLI::ValidationError("--dir", "the path is empty; use . for this folder");
           common.dir = dir;
         },
         "The cluster's folder (default: $TENURE_DIR, or the current folder)")
      ->type_name("DIR");
  app.add_flag_callback(
      "--json", [&common] { common.json = true; }, "Print JSON");
}

// CLI11 would say only that a command is required.
std::string explain(const CLI::App& root, const CLI::ParseError& error) {
  const CLI::App* app = &root;
  std::string path = root.get_name();
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands()[0];
    path += " " + app->get_name();
  }
  cluster::Toml::Words commands;
  for (const CLI::App* command : app->get_subcommands({})) commands.push_back(command->get_name());
  std::string why = error.what();
  if (const auto words = app->remaining(); !commands.empty() && !words.empty()) {
    why = fmt::format("unknown command \"{}\"; {}", words[0], cluster::suggest(words[0], commands));
    if (path == "tenure device" && words[0] == "move") why = kInPlaceOfMove;
  }
  return fmt::format("{}\nSee `{} --help`.", why, path);
}

int run(int argc, char** argv) {
  cluster::refuse_empty_values(argc, argv);
  allow_many_files();  // a device has a few connections for each of up to 32,768 workers
  CLI::App root("Tenure tracks which host owns each block of a shared memory pool.", "tenure");
  root.set_version_flag("--version", "tenure " TENURE_VERSION);
  root.require_subcommand(1);
  const char* dir = secure_getenv("TENURE_DIR");
  Common common{.dir = dir != nullptr && *dir != '\0' ? dir : "."};
  add_common(root, common);

  std::vector<std::pair<CLI::App*, Action>> actions;
  for (const auto& [path, entry] : registry()) {
    CLI::App& command = add_command(root, path, entry.summary);
    if (entry.declare) entry.declare(command);
    actions.emplace_back(&command, entry.run);
    add_common(command, common);
  }
  try {
    root.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return root.exit(request);
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "tenure: {}\n", explain(root, error));
    return kBadUsage;
  }
  // Backwards, so that "quota set" is chosen over "quota".
  const auto chosen =
      std::find_if(actions.rbegin(), actions.rend(), [](auto& a) { return a.first->parsed(); });
  const int code = chosen->second(common);
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::runtime_error("cannot write the output; any change that was asked for may have been made");
  }
  return code;
}

}  // namespace

void Command::enrol(const std::string& path, const std::string& summary,
                    std::function<void(CLI::App&)> declare, Action run) {
  registry().emplace(path, Registration{summary, std::move(declare), std::move(run)});
}

}  // namespace tenure::cli

int main(int argc, char** argv) {
  umask(umask(0) | S_IWOTH);  // whoever can write among a cluster's files can steer it
  try {
    return tenure::cli::run(argc, argv);
  } catch (const std::invalid_argument& error) {
    std::fprintf(stderr, "tenure: %s\n", error.what());
    return tenure::cli::kBadUsage;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tenure: %s\n", error.what());
    return tenure::cli::kFailed;
  }
}
