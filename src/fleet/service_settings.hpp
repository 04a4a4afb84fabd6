// The settings that every node must agree on, and how the signed set carries them (journal/settings-in-the-set.md).
//
// The set's format is released, and nodes that know nothing of settings must still check, store and pass on every set.
// So the settings are written in the set's own entries, as notes: abandoned entries whose address is 239.x.y.z, which
// no backend can have. A note's weight is its place, from 1, and x, y and z are the next three bytes.
#pragma once

#include <optional>

#include "fleet/fleet_config.hpp"

namespace hover {

struct Backend;
struct BackendSet;

inline constexpr uint32_t max_drain_deadline_s = 7 * 24 * 3600;
inline constexpr uint32_t least_mtu = 1400;
// A network may carry more, but a server must not be invited to send what a node cannot read whole.
inline constexpr uint32_t largest_mtu = 9216;

// Encoded in order. A reader ignores whatever follows, so later fields can go at the end.
struct ServiceSettings {
  Address ipv4;
  Address ipv6;
  uint32_t drain_deadline_s = FleetConfig().drain_deadline / 1s;
  uint16_t mtu = FleetConfig().mtu;
  std::vector<uint16_t> ports;
  std::vector<uint16_t> removed_ports;  // Their connections are still carried. The latest to be removed is last.

  friend bool operator==(const ServiceSettings&, const ServiceSettings&) = default;
};

// What a fleet.toml says, unless it names no service.
[[nodiscard]] std::optional<ServiceSettings> settings_in(const FleetConfig& config);
[[nodiscard]] std::optional<ServiceSettings> settings_in(const BackendSet& set);

// The controllers keep notes of their own too (control/upgrade/dates.hpp).
[[nodiscard]] bool is_note(const Backend& entry);
// The notes that spell `settings`, in order and without ids.
[[nodiscard]] std::vector<Backend> notes_for(const ServiceSettings& settings);

}  // namespace hover
