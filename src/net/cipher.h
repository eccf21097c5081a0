// Encrypts and authenticates both directions of one connection, as numbered records.
#pragma once

#include "net/buffer.h"
#include "protocol/identity.h"

namespace tenure::net {

class Cipher {
 public:
  static constexpr size_t kMaxRecordBytes = 64 << 10;  // of plain text

  // Neither key may ever serve another connection, since the records' numbers are the nonces.
  Cipher(const Key& sending, const Key& receiving) : sending_(sending), receiving_(receiving) {}

  void seal(ByteView plain, Buffer& sealed);
  // Moves every whole record. False if one is forged, repeated, out of order or too long.
  bool open(Buffer& sealed, Buffer& plain);

 private:
  Key sending_;
  Key receiving_;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
};

}  // namespace tenure::net
