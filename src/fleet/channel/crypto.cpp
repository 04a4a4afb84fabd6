#include "fleet/channel/crypto.hpp"

#include <sodium.h>

namespace hover {
namespace {

// Picks the fastest implementations for this processor.
[[maybe_unused]] const int sodium_started = sodium_init();

struct KeyPair {
  explicit KeyPair(const SigningKey& seed) {
    crypto_sign_seed_keypair(open.bytes.data(), secret.data(), seed.bytes.data());
  }

  VerifyingKey open;
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
};

Digest blake2b(ByteView bytes, ByteView key) {
  Digest out{};
  crypto_generichash(out.data(), out.size(), bytes.data(), bytes.size(), key.data(), key.size());
  return out;
}

}  // namespace

Digest digest(ByteView bytes) { return blake2b(bytes, {}); }

Digest mac(const ControlKey& key, ByteView bytes) { return blake2b(bytes, key.bytes); }

bool mac_matches(const ControlKey& key, ByteView bytes, std::span<const uint8_t, sizeof(Digest)> claimed) {
  return crypto_verify_16(mac(key, bytes).data(), claimed.data()) == 0;
}

VerifyingKey verifying_key(const SigningKey& key) { return KeyPair(key).open; }

Signature sign(const SigningKey& key, ByteView bytes) {
  Signature out{};
  crypto_sign_detached(out.data(), nullptr, bytes.data(), bytes.size(), KeyPair(key).secret.data());
  return out;
}

bool signed_by_any(std::span<const VerifyingKey> keys, ByteView bytes, const Signature& claimed) {
  return std::ranges::any_of(keys, [&](const VerifyingKey& key) {
    return crypto_sign_verify_detached(claimed.data(), bytes.data(), bytes.size(), key.bytes.data()) == 0;
  });
}

uint64_t random_seed() {
  uint64_t seed = 0;
  randombytes_buf(&seed, sizeof seed);
  return seed;
}

}  // namespace hover
