// The backend set in format 1, which is one BackendSet, signed whole.
//
// It has no fields for the settings. They are written in its entries, as notes: abandoned entries whose address is
// 239.x.y.z, which no backend can have. A note's weight is its place, from 1, and x, y and z are the next three bytes
// (journal/settings-in-the-set.md).
#pragma once

#include "fleet/set/backend_set.hpp"

namespace hover {

[[nodiscard]] SharedSet sign_set(BackendSet set, const SigningKey& key);

// Null unless one of `keys` signed exactly this set.
[[nodiscard]] SharedSet verify_set(BackendSet set, const Signature& signature, std::span<const VerifyingKey> keys);

// The stored form, which starts with a format number. load_set() gives null for anything damaged or not signed.
[[nodiscard]] Bytes store_set(const SignedSet& set);
[[nodiscard]] SharedSet load_set(ByteView stored, std::span<const VerifyingKey> keys);

[[nodiscard]] std::optional<ServiceSettings> settings_in(const BackendSet& set);

// The controllers keep notes of their own too (control/upgrade/dates.hpp).
[[nodiscard]] bool is_note(const Backend& entry);
// The notes that spell `settings`, in order and without ids.
[[nodiscard]] std::vector<Backend> notes_for(const ServiceSettings& settings);

}  // namespace hover
