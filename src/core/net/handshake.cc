#include "core/net/handshake.h"

#include <sodium.h>

namespace tenure::net {

ByteView Handshake::received(size_t size) {
  room_ = room_.subspan(size);
  return room_.empty() ? advance() : ByteView();
}

std::optional<Cipher> Handshake::cipher() const {
  if (hello_.terms.encrypt == 0 && challenge_.terms.encrypt == 0) return std::nullopt;
  return Cipher(derive(sending_), derive(sending_ == Use::kToDevice ? Use::kToClient : Use::kToDevice));
}

// The input's length differs from that of the Identity which keys are derived from, so no result is a key.
Key Handshake::derive(Use use, const HandshakeOutcome& outcome) const {
  crypto_generichash_state state;
  Key result;
  crypto_generichash_init(&state, key_.data(), key_.size(), result.size());
  for (const ByteView part : {bytes_of(use), bytes_of(hello_), bytes_of(challenge_),
                              use == Use::kDeviceProof ? bytes_of(outcome) : ByteView()}) {
    crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(part.data()), part.size());
  }
  crypto_generichash_final(&state, result.data(), result.size());
  return result;
}

bool Handshake::check(const Key& proof, Use use, const HandshakeOutcome& outcome) {
  proved_ = crypto_verify_32(proof.data(), derive(use, outcome).data()) == 0;
  if (!proved_) verdict_ = {.outcome = {.status = Status::kBadKey}};
  return proved_;
}

ClientHandshake::ClientHandshake(const Credential& credential, bool encrypt, const Key& nonce)
    : Handshake(Use::kToDevice) {
  key_ = credential.key;
  hello_ = {.terms = {nonce, encrypt ? 1U : 0U}, .identity = credential.identity};
  expect(challenge_.preamble);
}

ByteView ClientHandshake::advance() {
  switch (stage_) {
    case Stage::kPreamble:
      if (challenge_.preamble == Preamble{}) {
        stage_ = Stage::kTerms;
        expect(challenge_.terms);
      } else if (challenge_.preamble.magic == Preamble{}.magic) {
        verdict_.outcome.status = Status::kBadVersion;
      }
      return {};
    case Stage::kTerms:
      // With nothing listening, TCP may connect a socket to itself. That must not look like a wrong key.
      if (challenge_.terms.nonce == hello_.terms.nonce) return {};
      stage_ = Stage::kProof;
      expect(verdict_);
      client_proof_ = derive(Use::kClientProof);
      return bytes_of(client_proof_);
    case Stage::kProof:
      // A refusal needs proof too: a forged kWrongDevice would make a worker give up its claims.
      check(verdict_.proof, Use::kDeviceProof, verdict_.outcome);
  }
  return {};
}

DeviceHandshake::DeviceHandshake(const Key& root, bool encrypt, const Key& nonce)
    : Handshake(Use::kToClient) {
  key_ = root;
  challenge_.terms = {nonce, encrypt ? 1U : 0U};
  expect(hello_.preamble);
}

ByteView DeviceHandshake::advance() {
  switch (stage_) {
    case Stage::kPreamble:
      if (hello_.preamble != Preamble{}) return bytes_of(challenge_.preamble);
      stage_ = Stage::kTerms;
      expect(hello_, sizeof(Preamble));
      return {};
    case Stage::kTerms:
      stage_ = Stage::kProof;
      key_ = key_of(key_, hello_.identity);
      expect(client_proof_);
      return bytes_of(challenge_);
    case Stage::kProof:
      if (!check(client_proof_, Use::kClientProof) && next_root_) {
        key_ = key_of(*next_root_, hello_.identity);
        used_next_root_ = check(client_proof_, Use::kClientProof);
      }
      if (!proved_) return bytes_of(verdict_);
  }
  return {};
}

Verdict DeviceHandshake::conclude(const HandshakeOutcome& outcome) const {
  return {outcome, derive(Use::kDeviceProof, outcome)};
}

}  // namespace tenure::net
