#include "core/net/handshake.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sodium.h>

#include "core/base/system.h"

namespace tenure::net {
namespace {

constexpr Identity kWorker{.device = DeviceId{0x1122334455667788},
                           .incarnation = Incarnation{3},
                           .epoch = Epoch{2},
                           .head = Head{7},
                           .role = Role::kWorker,
                           .slot = Slot{1}};
constexpr HandshakeOutcome kWelcome{.status = Status::kOk, .device = {kWorker.device, 0, 1024}};

constexpr DeviceTime kToken{7s};

Key filled(unsigned char byte) {
  Key key;
  key.fill(byte);
  return key;
}

Challenge any_challenge() {
  Challenge challenge{.terms = {filled(3)}};
  std::memcpy(std::ranges::copy(kOffers, challenge.terms.nonce.data()).out, &kRequiredFeatures, 2);
  return challenge;
}

// Hands over the bytes one at a time, and returns all that is said in answer.
Bytes feed(Handshake& side, ByteView bytes) {
  Bytes answers;
  for (const std::byte byte : bytes) {
    if (side.room().empty()) break;
    side.room()[0] = byte;
    std::ranges::copy(side.received(1), std::back_inserter(answers));
  }
  return answers;
}

// Two sides, and whoever sits between them.
struct Talk {
  Talk(bool client_encrypts, bool device_encrypts, Features device_offer = kRequiredFeatures)
      : client({kWorker, key_of(filled(1), kWorker)}, client_encrypts, filled(2)),
        device(filled(1), device_encrypts, filled(3), device_offer) {}

  // Flips the lowest bit of the byte that passes at position `tamper`.
  void run(size_t tamper = SIZE_MAX) {
    const auto pass = [&](ByteView message) {
      Bytes& passed = messages.emplace_back(message.begin(), message.end());
      if (tamper < passed.size()) passed[tamper] ^= std::byte{1};
      tamper -= passed.size();
      return passed;
    };
    Bytes last = feed(device, pass(feed(client, pass(feed(device, pass(client.hello()))))));
    admitted_with = device.features();
    if (device.room().empty() && !device.failed()) last = copy_of(device.conclude(kWelcome, {kToken}));
    feed(client, pass(last));
  }
  bool opened() const { return client.room().empty() && client.outcome().status == Status::kOk; }

  ClientHandshake client;
  DeviceHandshake device;
  std::vector<Bytes> messages;
  Features admitted_with;
};

ByteQueue sealed_by(Cipher& cipher, ByteView plain) {
  ByteQueue sealed;
  cipher.seal(plain, sealed);
  return sealed;
}

TEST(Handshake, PartOfAVerdictIsNotBelieved) {
  ClientHandshake client({kWorker, filled(1)}, false);
  feed(client, bytes_of(any_challenge()));
  feed(client, bytes_of(kWelcome));
  EXPECT_EQ(client.outcome().status, Status::kBroken);
}

TEST(Handshake, EitherSideCanInsistOnEncryption) {
  for (const bool client : {false, true}) {
    for (const bool device : {false, true}) {
      Talk talk(client, device);
      talk.run();
      ASSERT_TRUE(talk.opened());
      EXPECT_EQ(talk.client.outcome().device, kWelcome.device);
      EXPECT_EQ(*talk.device.identity(), kWorker);
      EXPECT_EQ(talk.client.cipher().has_value(), client || device);
      EXPECT_EQ(talk.device.cipher().has_value(), client || device);
    }
  }
}

// The bits that ask for encryption are among these.
TEST(Handshake, NoByteCanBeChangedOnTheWay) {
  constexpr size_t kToDevice = sizeof(Hello) + sizeof(Challenge) + sizeof(Key) + sizeof(Greeting);
  for (size_t position = 0; position < kToDevice + sizeof(Verdict) + sizeof(Welcome); ++position) {
    Talk talk(true, true);
    talk.run(position);
    EXPECT_FALSE(talk.opened()) << position;
    EXPECT_EQ(talk.device.room().empty() && !talk.device.failed(), position >= kToDevice) << position;
  }
}

TEST(Handshake, CarriesAGreetingAndAWelcomeThatCannotBeChangedEither) {
  constexpr size_t kAll = sizeof(Hello) + sizeof(Challenge) + sizeof(Key) + sizeof(Greeting) +
                          sizeof(Verdict) + sizeof(Welcome) + 2 * sizeof(Features);
  for (size_t position = 0; position <= kAll; ++position) {
    Talk talk(false, false, kOwnFeatures);
    talk.client.greet({.last = {kToken, 3}, .stripe = 2});
    talk.run(position);
    ASSERT_EQ(talk.opened(), position == kAll) << position;
    if (position < kAll) continue;
    EXPECT_EQ(talk.device.greeting().last, (LastLink{kToken, 3}));
    EXPECT_EQ(talk.device.greeting().stripe, 2);
    EXPECT_EQ(talk.client.welcome().token, kToken);
  }
}

TEST(Handshake, ALinkHasWhatBothSidesOfferAndFrom16OnOnlyIfBothAreWide) {
  constexpr uint64_t kLast = uint64_t{1} << 63;
  for (const bool client_is_wide : {false, true}) {
    for (const bool device_is_wide : {false, true}) {
      const auto offer = [](uint64_t bits, bool is_wide) {
        const Features features{bits | kRequiredFeatures.bits};
        return is_wide ? features.with(Feature::kWide) : features;
      };
      Talk talk(false, false, offer(kLast | 0x30000, device_is_wide));
      talk.client.greet({}, offer(kLast | 0x60000, client_is_wide));
      talk.run();
      ASSERT_TRUE(talk.opened());
      const Features both = client_is_wide && device_is_wide ? offer(kLast | 0x20000, true) : offer(0, false);
      EXPECT_EQ(talk.client.features(), both);
      EXPECT_EQ(talk.device.features(), both);
      EXPECT_EQ(talk.admitted_with, both);
    }
  }
}

TEST(Handshake, TheRandomBytesOfANonceAreNoOffer) {
  ClientHandshake client({kWorker, filled(1)}, false);
  EXPECT_EQ(feed(client, bytes_of(Challenge{.terms = {filled(0xff)}})), Bytes());
  EXPECT_EQ(client.outcome().status, Status::kBadVersion);

  DeviceHandshake device(filled(1), false);
  ClientHandshake hearer({}, false);
  feed(hearer, feed(device, bytes_of(Hello{.terms = {filled(0xff)}, .identity = kWorker})));
  EXPECT_TRUE(device.failed());
  EXPECT_EQ(hearer.outcome().status, Status::kBadVersion);
}

TEST(Handshake, APeerThatLacksARequiredFeatureIsRefused) {
  for (uint8_t bit = 0; bit < 64; ++bit) {
    const Features offer = kOwnFeatures.without(Feature{bit});
    const Status expected = kRequiredFeatures.has(Feature{bit}) ? Status::kBadVersion : Status::kOk;
    Talk old_device(false, false, offer);
    old_device.run();
    EXPECT_EQ(old_device.client.outcome().status, expected) << +bit;

    Talk old_client(false, false, kOwnFeatures);
    old_client.client.greet({}, offer);
    old_client.run();
    EXPECT_EQ(old_client.client.outcome().status, expected) << +bit;
    EXPECT_EQ(old_client.device.outcome().status, expected) << +bit;
  }
}

TEST(Handshake, ARecordingProvesNothingToEitherSide) {
  Talk recorded(false, false, kOwnFeatures);
  recorded.run();
  DeviceHandshake device(filled(1), false);
  feed(device, recorded.messages[0]);
  feed(device, recorded.messages[2]);
  EXPECT_TRUE(device.failed());

  ClientHandshake client({kWorker, key_of(filled(1), kWorker)}, false);
  feed(client, recorded.messages[1]);
  feed(client, recorded.messages[3]);
  EXPECT_EQ(client.outcome().status, Status::kBadKey);
}

TEST(Handshake, AnImpostorCannotSayThatTheMemoryIsGone) {
  ClientHandshake client({kWorker, random_key()}, false);
  const Bytes proof = feed(client, bytes_of(any_challenge()));
  feed(client, bytes_of(Verdict{{.status = Status::kWrongDevice}, read_as<Key>(proof)}));
  feed(client, bytes_of(Welcome{}));
  EXPECT_EQ(client.outcome().status, Status::kBadKey);
}

TEST(Handshake, AClientTellsAnotherVersionFromAnotherService) {
  ClientHandshake to_newer({}, false);
  feed(to_newer, bytes_of(Preamble{.version = kProtocolVersion + 1}));
  EXPECT_EQ(to_newer.outcome().status, Status::kBadVersion);
  ClientHandshake to_web({}, false);
  feed(to_web, bytes_of("HTTP/1.1 400"));
  EXPECT_TRUE(to_web.failed());
  EXPECT_EQ(to_web.outcome().status, Status::kBroken);
}

TEST(Handshake, AClientThatHearsItselfDoesNotBlameItsKey) {
  ClientHandshake client({}, false);
  feed(client, client.hello());
  EXPECT_TRUE(client.failed());
  EXPECT_EQ(client.outcome().status, Status::kBroken);
}

TEST(Handshake, MatchesTheSample) {
  constexpr Features kOffer = kRequiredFeatures.with(Feature::kWide);
  Talk talk(true, false, kOffer);
  talk.client.greet({}, kOffer);
  talk.run();
  Cipher to_device = *talk.client.cipher();
  Cipher to_client = *talk.device.cipher();
  ByteQueue request;
  request.append(bytes_of(RequestHeader{sizeof(Cas), Op::kCas}));
  request.append(bytes_of(Cas{Address{0x80000000}, 0, 0x10006101e}));
  const ReplyHeader reply{.now = DeviceTime(1'800'000'000s)};
  std::string text;
  const auto line = [&text](std::string_view name, ByteView bytes) {
    text +=
        fmt::format("{} {:02x}\n", name,
                    fmt::join(std::span(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()), ""));
  };
  for (size_t i = 0; i < 4; ++i) {
    line(std::array{"hello", "challenge", "proof", "verdict"}[i], talk.messages[i]);
  }
  line("request", request.view());
  line("sealed-request", sealed_by(to_device, request.view()).view());
  line("reply", bytes_of(reply));
  line("sealed-reply", sealed_by(to_client, bytes_of(reply)).view());
  EXPECT_EQ(text, read_file(TENURE_WIRE_SAMPLE));
}

TEST(Handshake, GcmIsUsedOnlyIfBothSidesOfferIt) {
  for (const unsigned offers : {0, 1, 2, 3}) {
    Talk talk(true, true, (offers & 1) != 0 ? kOwnFeatures : kRequiredFeatures);
    talk.client.greet({}, (offers & 2) != 0 ? kOwnFeatures : kRequiredFeatures);
    talk.run();
    EXPECT_EQ(talk.client.features().has(Feature::kGcm), offers == 3 && has_quick_gcm());
    Cipher to_device = *talk.client.cipher();
    ByteQueue sealed = sealed_by(to_device, bytes_of("text"));
    ByteQueue plain;
    EXPECT_TRUE(talk.device.cipher()->open(sealed, plain));
  }
}

class CipherTest : public testing::Test {
 protected:
  bool accepts(ByteView bytes) {
    arrived_.append(bytes);
    return receiver_.open(arrived_, plain_);
  }

  Cipher sender_{filled(1), filled(2)};
  Cipher receiver_{filled(2), filled(1)};
  ByteQueue arrived_;
  ByteQueue plain_;
};

TEST_F(CipherTest, RecordsMayArriveInAnyPieces) {
  Bytes text(3 * Cipher::kMaxRecordBytes + 1);
  randombytes_buf(text.data(), text.size());
  ByteQueue sealed = sealed_by(sender_, text);
  for (size_t piece = 1; !sealed.empty(); piece += 3) {
    piece = std::min(piece, sealed.size());
    ASSERT_TRUE(accepts(sealed.view().first(piece)));
    sealed.consume(piece);
  }
  EXPECT_TRUE(std::ranges::equal(plain_.view(), text));
}

TEST_F(CipherTest, AnotherLibraryOpensItsRecords) {
  sealed_by(sender_, bytes_of("first"));
  const ByteQueue sealed = sealed_by(sender_, bytes_of("second"));
  const auto record = read_all<unsigned char>(sealed.view().subspan(4));
  const std::array<unsigned char, 12> nonce{1};
  std::array<unsigned char, sizeof "second"> plain{};
  ASSERT_EQ(
      crypto_aead_chacha20poly1305_ietf_decrypt(plain.data(), nullptr, nullptr, record.data(), record.size(),
                                                nullptr, 0, nonce.data(), filled(1).data()),
      0);
  EXPECT_TRUE(std::ranges::equal(bytes_of(plain), bytes_of("second")));
}

TEST_F(CipherTest, NoChangedRecordIsOpened) {
  const Bytes record = read_all<std::byte>(sealed_by(sender_, bytes_of("secret")).view());
  for (size_t position = 0; position < record.size(); ++position) {
    receiver_ = Cipher(filled(2), filled(1));
    arrived_ = {};
    Bytes changed = record;
    changed[position] ^= std::byte{1};
    changed.resize(2 * Cipher::kMaxRecordBytes);  // so that a longer length is not merely waited for
    EXPECT_FALSE(accepts(changed));
    EXPECT_TRUE(plain_.empty());
  }
}

TEST_F(CipherTest, ARepeatIsRefused) {
  const ByteQueue sealed = sealed_by(sender_, bytes_of("once"));
  EXPECT_TRUE(accepts(sealed.view()));
  EXPECT_FALSE(accepts(sealed.view()));
}

TEST_F(CipherTest, AGapIsRefused) {
  sealed_by(sender_, bytes_of("lost"));
  EXPECT_FALSE(accepts(sealed_by(sender_, bytes_of("next")).view()));
}

TEST_F(CipherTest, AnEchoIsRefused) { EXPECT_FALSE(accepts(sealed_by(receiver_, bytes_of("mine")).view())); }

}  // namespace
}  // namespace tenure::net
