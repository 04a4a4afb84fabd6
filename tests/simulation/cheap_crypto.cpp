// Takes the place of libsodium's hash and signatures in hover-sim, where they were a third of the time. The simulation
// has no forger, so they need only tell one key and message from another. All that calls them is the product's own.
#include <sodium.h>

#include <cstring>
#include <string_view>

#include "packet/hash.hpp"

namespace {

uint64_t hash_of(const unsigned char* bytes, size_t size) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes), size});
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int crypto_generichash(unsigned char* out, size_t out_size, const unsigned char* in, unsigned long long size,
                       const unsigned char* key, size_t key_size) {
  uint64_t word = hash_of(in, size) ^ hover::remix(hash_of(key, key_size));
  for (size_t at = 0; at < out_size; at += sizeof word) {
    word = hover::remix(word + 1);
    std::memcpy(out + at, &word, std::min(sizeof word, out_size - at));
  }
  return 0;
}

// Both keys are the seed.
int crypto_sign_seed_keypair(unsigned char* open, unsigned char* secret, const unsigned char* seed) {
  std::memcpy(open, seed, crypto_sign_SEEDBYTES);
  std::memcpy(secret, seed, crypto_sign_SEEDBYTES);
  return 0;
}

int crypto_sign_detached(unsigned char* signature, unsigned long long* /*signature_size*/, const unsigned char* in,
                         unsigned long long size, const unsigned char* key) {
  return crypto_generichash(signature, crypto_sign_BYTES, in, size, key, crypto_sign_SEEDBYTES);
}

int crypto_sign_verify_detached(const unsigned char* claimed, const unsigned char* in, unsigned long long size,
                                const unsigned char* key) {
  unsigned char signature[crypto_sign_BYTES];
  crypto_sign_detached(signature, nullptr, in, size, key);
  return std::memcmp(signature, claimed, sizeof signature) == 0 ? 0 : -1;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
