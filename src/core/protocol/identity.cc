#include "core/protocol/identity.h"

#include <sodium.h>
#include <unistd.h>

#include "core/base/bytes.h"
#include "core/base/system.h"

namespace tenure {
namespace {

// Runs before main, so that no key is ever made or used with libsodium unprepared.
[[maybe_unused]] const int kSodiumReady = sodium_init();

Key derive(const Key& parent, const Identity& scope) {
  Key child;
  crypto_generichash(child.data(), child.size(), reinterpret_cast<const unsigned char*>(&scope), sizeof scope,
                     parent.data(), parent.size());
  return child;
}

}  // namespace

bool is_in_range(const Identity& who) {
  const unsigned heads = who.role == Role::kManager ? raw(kOperator) + 1 : kMaxHeads;
  return who.role >= Role::kManager && who.role <= Role::kWorker && who.purpose <= Purpose::kLetters &&
         raw(who.head) < heads && raw(who.slot) < kMaxSlots && raw(who.device_index) < kMaxDevices &&
         who.zero == decltype(who.zero){};
}

Key random_key() {
  Key key;
  checked(getentropy(key.data(), key.size()), "cannot get random bytes");  // libsodium would abort
  return key;
}

Key managers_key(const Key& root) { return derive(root, {.role = Role::kManager}); }

Key head_key(const Key& root, Head head, uint32_t generation) {
  return derive(root, {.key_generation = generation, .head = head, .role = Role::kAgent});
}

Key slot_key(const Key& head_key, const Identity& worker) {
  Identity scope = worker;
  scope.purpose = {};
  return derive(head_key, scope);
}

Key key_of(const Key& root, const Identity& identity) {
  if (identity.role == Role::kManager) return managers_key(root);
  const Key key = head_key(root, identity.head, identity.key_generation);
  return identity.role == Role::kAgent ? key : slot_key(key, identity);
}

}  // namespace tenure
