#include "core/config/key_rotation.h"

#include "core/config/deployment.h"
#include "core/config/keys.h"

namespace tenure::cluster {
namespace {

// Only the admin folder has it, to know whether a device still admits it.
constexpr std::string_view kOldRootFile = "root.old.key";

}  // namespace

KeyRotation::Stage KeyRotation::stage() const {
  const std::optional<Key> next = config_.next_root_key();
  const bool has_old = exists(config_.keys / kOldRootFile);
  if (!next) return has_old ? Stage::kRetiring : Stage::kNone;
  // Copying leaves the last rotation's file on a device's machine, from which this folder may be restored.
  if (!has_old && *next == config_.root_key()) return Stage::kNone;
  const bool switched = exists(config_.keys / kManagersFile) && config_.managers_key() == managers_key(*next);
  return switched ? Stage::kSwitching : Stage::kAdding;
}

Key KeyRotation::old_root() const {
  const Path file = config_.keys / kOldRootFile;
  return exists(file) ? read_key(file, "the old root key").key : config_.root_key();
}

Key KeyRotation::new_root() const { return config_.next_root_key().value_or(config_.root_key()); }

Key KeyRotation::root_of_hosts() const { return stage() == Stage::kAdding ? old_root() : new_root(); }

void KeyRotation::advance() {
  switch (stage()) {
    case Stage::kNone:
      if (!exists(config_.keys / kManagersFile)) restore_managers_key();
      write_key(config_.keys / kNextRootFile, {.key = random_key()});
      break;
    case Stage::kAdding:
      switch_keys();
      break;
    case Stage::kSwitching:
      retire_old_root();
      break;
    case Stage::kRetiring:
      remove(config_.keys / kOldRootFile);
  }
  write_machine_keys(config_);
}

// That file carries the pool's name, which managers' disks have too.
void KeyRotation::restore_managers_key() const {
  uint32_t name = 0;
  std::error_code no_machines;
  for (const Path& machine : std::filesystem::directory_iterator(machine_folder(config_, ""), no_machines)) {
    name = std::max(name, Config{.keys = machine / "keys"}.pool_name());
  }
  write_managers_key(config_.keys, config_.root_key(), name);
}

// The managers' key comes last, because it is what ends the stage.
void KeyRotation::switch_keys() const {
  const Key next = new_root();
  // A head that has no host keeps a key too, for the sake of its generation.
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (!exists(head_key_file(config_.keys, head))) continue;
    write_head_key(config_.keys, next, head, config_.head_key(head).generation);
  }
  write_managers_key(config_.keys, next, config_.pool_name());
}

void KeyRotation::retire_old_root() const {
  write_key(config_.keys / kOldRootFile, {.key = old_root()});
  write_root_key(config_.keys, new_root());
  remove(config_.keys / kNextRootFile);
}

}  // namespace tenure::cluster
