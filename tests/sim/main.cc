// tenure-sim: the simulation of blocks, in which every party runs on a Runtime in one process.
#include <CLI/CLI.hpp>

#include "control/offers/chain.h"
#include "runner.h"
#include "scenario.h"

int main(int argc, char** argv) {
  bool only_full_pool = false;
  bool only_outages = false;
  bool many_devices = false;
  CLI::App app("Runs the device, the library, agents, managers and commands under seeded faults.",
               "tenure-sim");
  app.add_flag("--only-full-pool", only_full_pool,
               "Leave out the faults, and so reach the scenes of a full pool often");
  app.add_flag("--only-outages", only_outages,
               "Judge what short stalls and restarts of devices cost one worker");
  app.add_flag("--many-devices", many_devices, "Give each pool 5 to 64 devices, and not 1 to 3");
  using tenure::sim::Scene;
  std::optional<Scene> scene;
  const std::map<std::string, Scene> scenes{{"steady", Scene::kSteady},
                                            {"wait", Scene::kWait},
                                            {"join", Scene::kJoin},
                                            {"recover", Scene::kRecover}};
  app.add_option_function<std::string>(
         "--scene", [&](const std::string& name) { scene = scenes.at(name); },
         "Play only this scene of a full pool")
      ->check(CLI::IsMember(scenes));
  return tenure::sim::run_seeds(app, argc, argv, [&](tenure::sim::Scheduler& scheduler, uint64_t seed) {
    tenure::offers::most_in_a_request = seed % 3 == 0 ? 4 : tenure::kMaxBatch;
    if (scene) return tenure::sim::run_scene(scheduler, *scene, many_devices);
    tenure::sim::run_scenario(scheduler, only_full_pool, only_outages, many_devices);
  });
}
