#include "core/net/cipher.h"

#include <gtest/gtest.h>
#include <sodium.h>

namespace tenure::net {
namespace {

class GcmTest : public testing::Test {
 protected:
  Cipher sender{Key{1}, Key{2}, Cipher::Suite::kGcm};
  Cipher receiver{Key{2}, Key{1}, Cipher::Suite::kGcm};
  ByteQueue sealed;
  ByteQueue plain;
};

// As docs/formats/wire.md describes it.
bool opens_by_the_book(ByteView record, uint64_t number, uint8_t key_number) {
  Key key;
  const std::array<unsigned char, 12> nonce{key_number};
  crypto_stream_chacha20_ietf_xor_ic(key.data(), Key{}.data(), key.size(), nonce.data(), 1, Key{1}.data());
  const std::unique_ptr<Aead> other = portable_aes_256_gcm(Aead::Way::kOpen);
  other->set_key(key);
  Bytes text(read_as<uint32_t>(record));
  auto tag = read_as<Aead::Tag>(record.subspan(4 + text.size()));
  return other->run(number, record.subspan(4, text.size()), text.data(), tag);
}

TEST_F(GcmTest, TheKeyChangesAtBothEndsAndOtherLibrariesFollow) {
  for (uint64_t number = 0; number <= 2 * 65'536UL; ++number) {
    sender.seal(bytes_of(number), sealed);
    if (number % 65'536 == 0 || number % 65'536 == 65'535) {
      for (uint8_t key = 0; key < 3; ++key)
        EXPECT_EQ(opens_by_the_book(sealed.view(), number, key), key == number / 65'536) << number;
    }
    ASSERT_TRUE(receiver.open(sealed, plain));
    ASSERT_EQ(read_as<uint64_t>(plain.view(), number), number);
  }
}

TEST_F(GcmTest, AChangedRecordLeavesOnlyZerosWhereItWasOpened) {
  sender.seal(Bytes(100, std::byte{7}), sealed);
  for (size_t position = 0; position < sealed.size(); ++position) {
    Bytes changed = copy_of(sealed.view());
    changed[position] ^= std::byte{1};
    changed.resize(2 * Cipher::kMaxRecordBytes);  // so that a longer length is not merely waited for
    ByteQueue arrived;
    arrived.append(changed);
    Bytes room(Cipher::next_size(arrived), std::byte{9});
    EXPECT_FALSE(Cipher(Key{2}, Key{1}, Cipher::Suite::kGcm).open_next(arrived, room));
    EXPECT_EQ(room, Bytes(room.size()));
  }
}

TEST_F(GcmTest, AnotherLibraryOpensRecordsOfAnyLength) {
  uint64_t number = 0;
  for (const size_t length : {1, 3071, 3072, 3073, 6144, 50'001, 65'536}) {
    sender.seal(Bytes(length, std::byte{7}), sealed);
    EXPECT_TRUE(opens_by_the_book(sealed.view(), number++, 0)) << length;
    sealed = {};
  }
}

TEST_F(GcmTest, ARepeatIsRefused) {
  sender.seal(bytes_of("once"), sealed);
  sealed.append(copy_of(sealed.view()));
  EXPECT_FALSE(receiver.open(sealed, plain));
  EXPECT_EQ(plain.size(), sizeof "once");
}

}  // namespace
}  // namespace tenure::net
