// The fleet's keys and what is done with them, all by libsodium.
#pragma once

#include <array>
#include <cstdint>

#include "fleet/base/codec.hpp"

namespace hover {

using Digest = std::array<uint8_t, 16>;
using Signature = std::array<uint8_t, 64>;

// Authenticates control messages. Every node has it.
struct ControlKey {
  std::array<uint8_t, 32> bytes{};
};

// Checks the backend set's signature. Every node has it.
struct VerifyingKey {
  std::array<uint8_t, 32> bytes{};
};

// The Ed25519 seed that signs the backend set. Only controllers have it.
struct SigningKey {
  std::array<uint8_t, 32> bytes{};
};

// BLAKE2b, plain and keyed.
[[nodiscard]] Digest digest(ByteView bytes);
[[nodiscard]] Digest mac(const ControlKey& key, ByteView bytes);
[[nodiscard]] bool mac_matches(const ControlKey& key, ByteView bytes, std::span<const uint8_t, sizeof(Digest)> claimed);

// Ed25519.
[[nodiscard]] VerifyingKey verifying_key(const SigningKey& key);
[[nodiscard]] Signature sign(const SigningKey& key, ByteView bytes);
[[nodiscard]] bool signed_by_any(std::span<const VerifyingKey> keys, ByteView bytes, const Signature& claimed);

// From the kernel's generator. State machines are given a seed instead.
[[nodiscard]] uint64_t random_seed();

}  // namespace hover
