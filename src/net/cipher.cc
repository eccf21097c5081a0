#include "net/cipher.h"

#include <sodium.h>

namespace tenure::net {
namespace {

using Length = uint32_t;
constexpr size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;

auto nonce_for(uint64_t record) {
  std::array<unsigned char, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{};
  std::memcpy(nonce.data(), &record, sizeof record);
  return nonce;
}

const unsigned char* chars(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* room_in(Buffer& buffer, size_t size) {
  return reinterpret_cast<unsigned char*>(buffer.prepare(size).data());
}

}  // namespace

void Cipher::seal(ByteView plain, Buffer& sealed) {
  while (!plain.empty()) {
    const Length length = std::min(plain.size(), kMaxRecordBytes);
    sealed.append(bytes_of(length));
    crypto_aead_chacha20poly1305_ietf_encrypt(room_in(sealed, length + kTagBytes), nullptr, chars(plain),
                                              length, nullptr, 0, nullptr, nonce_for(sent_++).data(),
                                              sending_.data());
    sealed.commit(length + kTagBytes);
    plain = plain.subspan(length);
  }
}

bool Cipher::open(Buffer& sealed, Buffer& plain) {
  while (sealed.size() >= sizeof(Length)) {
    const auto length = read_as<Length>(sealed.view());
    if (length == 0 || length > kMaxRecordBytes) return false;
    const ByteView record = sealed.view().subspan(sizeof length);
    if (record.size() < length + kTagBytes) break;
    if (crypto_aead_chacha20poly1305_ietf_decrypt(room_in(plain, length), nullptr, nullptr, chars(record),
                                                  length + kTagBytes, nullptr, 0,
                                                  nonce_for(received_++).data(), receiving_.data()) != 0) {
      return false;
    }
    plain.commit(length);
    sealed.consume(sizeof length + length + kTagBytes);
  }
  return true;
}

}  // namespace tenure::net
