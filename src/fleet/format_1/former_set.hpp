// The backend set in format 1, which is one BackendSet, signed whole.
//
// It has no fields for the settings. They are written in its entries, as notes: abandoned entries whose address is
// 239.x.y.z, which no backend can have. A note's weight is its place, from 1, and x, y and z are the next three bytes
// (journal/settings-in-the-set.md).
#pragma once

#include "fleet/set/backend_set.hpp"

namespace hover {

// What a node stored, if it is undamaged and one of `keys` has signed it.
[[nodiscard]] std::optional<BackendSet> load_former_set(ByteView stored, std::span<const VerifyingKey> keys);
[[nodiscard]] Version version_of(const BackendSet& former);

[[nodiscard]] std::optional<ServiceSettings> settings_in(const BackendSet& set);

// The controllers keep notes of their own too (fleet/format_1/dates.hpp).
[[nodiscard]] bool is_note(const Backend& entry);

}  // namespace hover
