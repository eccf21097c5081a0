// Encrypts and authenticates both directions of one connection, as numbered records.
#pragma once

#include "core/net/buffer.h"
#include "core/protocol/identity.h"

struct evp_cipher_ctx_st;

namespace tenure::net {

class Cipher {
 public:
  static constexpr size_t kMaxRecordBytes = 64 << 10;  // of plain text

  // Neither key may ever serve another connection, since the records' numbers are the nonces.
  Cipher(const Key& sending, const Key& receiving) : sending_(sending, true), receiving_(receiving, false) {}

  void seal(ByteView plain, ByteQueue& sealed);
  // Moves every whole record. False if one is forged, repeated, out of order or too long.
  bool open(ByteQueue& sealed, ByteQueue& plain);

 private:
  class Direction {
   public:
    Direction(const Key& key, bool seals);
    // Seals or opens the next record.
    bool run(ByteView from, std::byte* to, std::span<std::byte> tag);

   private:
    std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
    uint64_t records_ = 0;
  };

  Direction sending_;
  Direction receiving_;
};

}  // namespace tenure::net
