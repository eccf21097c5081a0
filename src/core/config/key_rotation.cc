#include "core/config/key_rotation.h"

#include "core/config/deployment.h"
#include "core/config/keys.h"

namespace tenure::cluster {
namespace {

// Only the admin folder has it, to find out whether a device still admits it.
constexpr std::string_view kOldRootFile = "root.old.key";

}  // namespace

KeyRotation::Stage KeyRotation::stage() const {
  const std::optional<Key> next = config_.next_root_key();
  if (!next) return exists(config_.keys / kOldRootFile) ? Stage::kRetiring : Stage::kNone;
  return config_.managers_key() == managers_key(*next) ? Stage::kSwitching : Stage::kAdding;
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
      return add_next_root();
    case Stage::kAdding:
      return switch_keys();
    case Stage::kSwitching:
      return retire_old_root();
    case Stage::kRetiring:
      remove(config_.keys / kOldRootFile);
  }
}

// The admin folder comes last, because a write there is what ends a stage.
std::vector<Path> KeyRotation::folders_with(const Path& file) const {
  std::vector<Path> folders;
  if (const Path machines = machine_folder(config_, ""); !machines.empty()) {
    for (const auto& machine : std::filesystem::directory_iterator(machines)) {
      if (exists(machine.path() / "keys" / file)) folders.push_back(machine.path() / "keys");
    }
  }
  folders.push_back(config_.keys);
  return folders;
}

void KeyRotation::add_next_root() const {
  const Key next = random_key();
  for (const Path& keys : folders_with(kRootFile)) write_key(keys / kNextRootFile, {.key = next});
}

void KeyRotation::switch_keys() const {
  const Key next = new_root();
  // A head that has no host keeps a key too, for the next host that gets it.
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (!exists(head_key_file(config_.keys, head)) && !config_.name_of(head)) continue;
    const uint32_t generation = config_.head_key(head).generation;
    const Path machine = config_.name_of(head) ? machine_folder(config_, config_.host(head).name) : Path();
    if (!machine.empty()) write_head_key(machine / "keys", next, head, generation);
    write_head_key(config_.keys, next, head, generation);
  }
  const uint32_t name = config_.pool_name();
  for (const Path& keys : folders_with(kManagersFile)) write_managers_key(keys, next, name);
}

void KeyRotation::retire_old_root() const {
  const Key next = new_root();
  write_key(config_.keys / kOldRootFile, {.key = old_root()});
  for (const Path& keys : folders_with(kRootFile)) {
    write_root_key(keys, next);
    remove(keys / kNextRootFile);
  }
}

}  // namespace tenure::cluster
