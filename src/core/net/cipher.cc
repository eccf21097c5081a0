#include "core/net/cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <pthread.h>

#include <mutex>
#include <system_error>

namespace tenure::net {
namespace {

using Length = uint32_t;
using Tag = std::array<std::byte, 16>;

// OpenSSL would shut down at exit before every handler and global that is older than its first use, and
// those may still call a worker.
[[maybe_unused]] const int kOutlivesExit = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

// A fork waits while a cipher is set up, or the child would inherit OpenSSL's locks with no thread to open
// them.
std::mutex setting_up;
[[maybe_unused]] const int kHoldingOffForks =
    pthread_atfork([] { setting_up.lock(); }, [] { setting_up.unlock(); }, [] { setting_up.unlock(); });

// It is kept for good, since a program that started OpenSSL before it loaded this library still shuts it
// down, and nothing can be fetched after that.
const EVP_CIPHER* algorithm() {
  static const EVP_CIPHER* const kFetched = EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr);
  return kFetched;
}

void require(bool succeeded) {
  if (!succeeded) {
    throw std::system_error(std::make_error_code(std::errc::not_supported),
                            "OpenSSL cannot run ChaCha20-Poly1305; check its configuration");
  }
}

}  // namespace

Cipher::Direction::Direction(const Key& key, bool seals)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const std::lock_guard no_forks(setting_up);
  require(context_ && algorithm() != nullptr &&
          EVP_CipherInit_ex(context_.get(), algorithm(), nullptr, key.data(), nullptr, seals ? 1 : 0) == 1);
}

bool Cipher::Direction::run(ByteView from, std::byte* to, std::span<std::byte> tag) {
  EVP_CIPHER_CTX* context = context_.get();
  const bool seals = EVP_CIPHER_CTX_is_encrypting(context) == 1;
  const int tag_size = static_cast<int>(tag.size());
  auto* out = reinterpret_cast<unsigned char*>(to);
  std::array<unsigned char, 12> nonce{};
  std::ranges::copy(bytes_of(records_), reinterpret_cast<std::byte*>(nonce.data()));
  ++records_;
  int size = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
         (seals || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_size, tag.data()) == 1) &&
         EVP_CipherUpdate(context, out, &size, reinterpret_cast<const unsigned char*>(from.data()),
                          static_cast<int>(from.size())) == 1 &&
         EVP_CipherFinal_ex(context, out + size, &size) == 1 &&
         (!seals || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_size, tag.data()) == 1);
}

void Cipher::seal(ByteView plain, ByteQueue& sealed) {
  while (!plain.empty()) {
    const Length length = std::min(plain.size(), kMaxRecordBytes);
    sealed.append(bytes_of(length));
    const std::span record = sealed.prepare(length + sizeof(Tag));
    require(sending_.run(plain.first(length), record.data(), record.subspan(length)));
    sealed.commit(record.size());
    plain = plain.subspan(length);
  }
}

bool Cipher::open(ByteQueue& sealed, ByteQueue& plain) {
  while (sealed.size() >= sizeof(Length)) {
    const auto length = read_as<Length>(sealed.view());
    if (length == 0 || length > kMaxRecordBytes) return false;
    const ByteView record = sealed.view().subspan(sizeof length);
    if (record.size() < length + sizeof(Tag)) break;
    Tag tag = read_as<Tag>(record.subspan(length));
    if (!receiving_.run(record.first(length), plain.prepare(length).data(), tag)) return false;
    plain.commit(length);
    sealed.consume(sizeof length + length + sizeof tag);
  }
  return true;
}

}  // namespace tenure::net
