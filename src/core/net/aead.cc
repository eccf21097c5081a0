#include "core/net/aead.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <pthread.h>

#include <mutex>
#include <system_error>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace tenure::net {
namespace {

// OpenSSL would shut down at exit before every handler and global that is older than its first use, and
// those may still call a worker.
[[maybe_unused]] const int kOutlivesExit = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

// A fork waits while a cipher is set up, or the child would inherit locks with no thread to open them.
std::mutex setting_up;
[[maybe_unused]] const int kHoldingOffForks =
    pthread_atfork([] { setting_up.lock(); }, [] { setting_up.unlock(); }, [] { setting_up.unlock(); });

void require(bool succeeded,
             const char* otherwise = "OpenSSL cannot run the cipher; check its configuration") {
  if (!succeeded) throw std::system_error(std::make_error_code(std::errc::not_supported), otherwise);
}

std::array<unsigned char, 12> nonce_of(uint64_t number) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

unsigned char* chars(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* chars(const std::byte* bytes) { return reinterpret_cast<const unsigned char*>(bytes); }

class OpenSslAead final : public Aead {
 public:
  OpenSslAead(const EVP_CIPHER* algorithm, Way way) : seals_(way == Way::kSeal) {
    require(context_ && algorithm != nullptr &&
            EVP_CipherInit_ex(context_.get(), algorithm, nullptr, nullptr, nullptr, seals_ ? 1 : 0) == 1);
  }

  void set_key(const Key& key) override {
    require(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr, -1) == 1);
  }

  bool run(uint64_t number, ByteView from, std::byte* to, Tag& tag) override {
    EVP_CIPHER_CTX* context = context_.get();
    int size = 0;
    const bool done =
        EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce_of(number).data(), -1) == 1 &&
        (seals_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, sizeof tag, tag.data()) == 1) &&
        EVP_CipherUpdate(context, chars(to), &size, chars(from.data()), static_cast<int>(from.size())) == 1 &&
        EVP_CipherFinal_ex(context, chars(to) + size, &size) == 1 &&
        (!seals_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, sizeof tag, tag.data()) == 1);
    require(done || !seals_);
    return done;
  }

 private:
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                            EVP_CIPHER_CTX_free};
  const bool seals_;
};

#ifdef __x86_64__
// OpenSSL 3.0 does not use the vector forms of the AES instructions, and takes up to six times as long.
class IpsecMbGcm final : public Aead {
 public:
  IpsecMbGcm(IMB_MGR* calls, Way way) : calls_(calls), seals_(way == Way::kSeal) {}
  ~IpsecMbGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void set_key(const Key& key) override { IMB_AES256_GCM_PRE(calls_, key.data(), &key_); }

  bool run(uint64_t number, ByteView from, std::byte* to, Tag& tag) override {
    if (seals_ && from.size() > kStep) return seal_cold(number, from, to, tag);
    gcm_context_data context;
    const auto nonce = nonce_of(number);
    if (seals_) {
      IMB_AES256_GCM_ENC(calls_, &key_, &context, chars(to), chars(from.data()), from.size(), nonce.data(),
                         nullptr, 0, chars(tag.data()), tag.size());
      return true;
    }
    Tag found = {~tag[0]};  // so that a call which the library refuses opens nothing
    IMB_AES256_GCM_DEC(calls_, &key_, &context, chars(to), chars(from.data()), from.size(), nonce.data(),
                       nullptr, 0, chars(found.data()), found.size());
    return CRYPTO_memcmp(tag.data(), found.data(), found.size()) == 0;
  }

 private:
  static constexpr size_t kStep = 3 << 10;

  // The processor's own prefetching stops at each page.
  bool seal_cold(uint64_t number, ByteView from, std::byte* to, Tag& tag) const {
    gcm_context_data context;
    IMB_AES256_GCM_INIT(calls_, &key_, &context, nonce_of(number).data(), nullptr, 0);
    for (size_t done = 0, fetched = 0; done < from.size(); done += kStep) {
      for (; fetched < std::min(done + 3 * kStep, from.size()); fetched += 64)
        __builtin_prefetch(&from[fetched]);
      IMB_AES256_GCM_ENC_UPDATE(calls_, &key_, &context, chars(to + done), chars(&from[done]),
                                std::min(kStep, from.size() - done));
    }
    IMB_AES256_GCM_ENC_FINALIZE(calls_, &key_, &context, chars(tag.data()), tag.size());
    return true;
  }

  alignas(64) gcm_key_data key_{};  // its header says so only if LINUX is defined
  IMB_MGR* const calls_;
  const bool seals_;
};
#endif

}  // namespace

// Algorithms are kept for good, since a program that started OpenSSL before it loaded this library still
// shuts it down, and nothing can be fetched after that.
std::unique_ptr<Aead> chacha20_poly1305(Aead::Way way) {
  const std::lock_guard no_forks(setting_up);
  static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr);
  return std::make_unique<OpenSslAead>(kAlgorithm, way);
}

std::unique_ptr<Aead> portable_aes_256_gcm(Aead::Way way) {
  const std::lock_guard no_forks(setting_up);
  static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  return std::make_unique<OpenSslAead>(kAlgorithm, way);
}

#ifdef __x86_64__
bool has_quick_gcm() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("sse4.2");
}

// The library's own choice goes by what the processor has, even if the kernel has not turned that on.
static void choose_code(IMB_MGR* calls) {
  if (__builtin_cpu_supports("avx512f") || !has_quick_gcm()) return init_mb_mgr_auto(calls, nullptr);
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return init_mb_mgr_avx2(calls);
  init_mb_mgr_sse(calls);  // version 2.0 has no code for AVX alone
}

std::unique_ptr<Aead> aes_256_gcm(Aead::Way way) {
  const std::lock_guard no_forks(setting_up);
  static IMB_MGR* const kCalls = [] {
    IMB_MGR* const calls = alloc_mb_mgr(0);
    if (calls != nullptr) choose_code(calls);
    require(calls != nullptr && imb_get_errno(calls) == 0, "intel-ipsec-mb cannot start");
    return calls;
  }();
  return std::make_unique<IpsecMbGcm>(kCalls, way);
}
#else
bool has_quick_gcm() { return true; }
std::unique_ptr<Aead> aes_256_gcm(Aead::Way way) { return portable_aes_256_gcm(way); }
#endif

}  // namespace tenure::net
