// Seals records of two sizes with each candidate: g++ -O2 ciphers.cc -lsodium -lcrypto
#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>
#include <chrono>
#include <cstdio>

static unsigned char in[65536], out[65536 + 16], key[32], nonce[12];

template <typename Seal>
void time(const char* name, Seal seal) {
  for (const int size : {32, 65536}) {
    double best = 1e18;
    for (int run = 0; run < 20; ++run) {
      const auto began = std::chrono::steady_clock::now();
      for (int i = 0; i < 200; ++i) seal(size);
      best = std::min(best, (std::chrono::steady_clock::now() - began).count() / 200.0);
    }
    printf("%s, %d B: %.0f ns, %.2f GB/s\n", name, size, best, size / best);
  }
}

int main() {
  if (sodium_init() < 0) return 1;
  time("libsodium ChaCha20-Poly1305", [](int size) {
    crypto_aead_chacha20poly1305_ietf_encrypt(out, nullptr, in, size, nullptr, 0, nullptr, nonce, key);
  });
  static crypto_aead_aes256gcm_state state;
  crypto_aead_aes256gcm_beforenm(&state, key);
  time("libsodium AES-256-GCM", [](int size) {
    crypto_aead_aes256gcm_encrypt_afternm(out, nullptr, in, size, nullptr, 0, nullptr, nonce, &state);
  });
  for (const EVP_CIPHER* cipher : {EVP_chacha20_poly1305(), EVP_aes_256_gcm()}) {
    EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
    EVP_EncryptInit_ex(context, cipher, nullptr, key, nullptr);
    time(EVP_CIPHER_get0_name(cipher), [context](int size) {
      int written = 0;
      EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, nonce);
      EVP_EncryptUpdate(context, out, &written, in, size);
      EVP_EncryptFinal_ex(context, out, &written);
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, out + size);
    });
  }
}
