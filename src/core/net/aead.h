// The ciphers that seal or open one record, from whichever library runs each fastest.
#pragma once

#include <memory>

#include "core/base/bytes.h"
#include "core/protocol/identity.h"

namespace tenure::net {

class Aead {
 public:
  enum class Way : uint8_t { kOpen, kSeal };
  using Tag = std::array<std::byte, 16>;

  virtual ~Aead() = default;
  virtual void set_key(const Key& key) = 0;
  // Seals, and sets `tag`; or opens, and returns whether `tag` is right. `number` is the nonce.
  virtual bool run(uint64_t number, ByteView from, std::byte* to, Tag& tag) = 0;
};

// Whether this processor has instructions for AES-GCM.
bool has_quick_gcm();

// Each has yet to be given a key, and throws std::system_error if its library refuses.
std::unique_ptr<Aead> chacha20_poly1305(Aead::Way way);
std::unique_ptr<Aead> aes_256_gcm(Aead::Way way);           // REQUIRES: has_quick_gcm()
std::unique_ptr<Aead> portable_aes_256_gcm(Aead::Way way);  // what that is, except on x86-64

}  // namespace tenure::net
