#include "client/cache/names.h"

#include <sodium.h>

#include "core/base/bytes.h"

namespace tenure::cache {
namespace {

KeyHash blake2b(ByteView prefix, std::string_view text) {
  KeyHash hash{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, sizeof hash);
  for (const ByteView part : {prefix, bytes_of_all(text)})
    crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(part.data()), part.size());
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(hash.data()), sizeof hash);
  return hash;
}

}  // namespace

NamespaceId shared_id_of(std::string_view name_space) { return shared_id(blake2b({}, name_space)[0]); }

KeyNames::KeyNames(const CacheOptions& options, ClearEpoch epoch) : options_(options) {
  if (!options.shared) return;
  const KeyHash space = blake2b({}, options.name_space);
  shared_id_ = shared_id(space[0]);
  prefix_ = {space[0], space[1], raw(epoch)};
}

HashedKey KeyNames::shared(std::string_view key) const {
  return {blake2b(bytes_of(prefix_), key), shared_id_};
}

}  // namespace tenure::cache
