// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/bytes.hpp"

namespace hover {

// A node's address on the fleet's own network, in host order. Zero means none.
struct Ipv4 {
  uint32_t value = 0;

  explicit constexpr operator bool() const { return value != 0; }
  friend constexpr bool operator==(Ipv4, Ipv4) = default;
  friend constexpr bool operator<(Ipv4 left, Ipv4 right) { return left.value < right.value; }

  template <typename State>
  friend State AbslHashValue(State state, Ipv4 address) {  // NOLINT(readability-identifier-naming)
    return State::combine(static_cast<State&&>(state), address.value);
  }
};

// A client's or the service's address: sixteen bytes in network order, IPv4 as ::ffff:a.b.c.d. Zero means none.
struct Address {
  uint64_t head = 0;
  uint64_t tail = 0;

  static constexpr uint32_t ipv4_marker = 0xffff0000;

  HOVER_INLINE static Address of(Ipv4 node) { return {0, uint64_t{__builtin_bswap32(node.value)} << 32 | ipv4_marker}; }
  HOVER_INLINE static Address from_ipv4(const uint8_t* bytes) {
    return {0, uint64_t{load<uint32_t>(bytes)} << 32 | ipv4_marker};
  }
  HOVER_INLINE static Address from_ipv6(const uint8_t* bytes) {
    return {load<uint64_t>(bytes), load<uint64_t>(bytes + 8)};
  }

  [[nodiscard]] HOVER_INLINE bool is_ipv4() const { return head == 0 && static_cast<uint32_t>(tail) == ipv4_marker; }
  HOVER_INLINE explicit operator bool() const { return (head | tail) != 0; }
  HOVER_INLINE friend bool operator==(const Address&, const Address&) = default;

  // The address as it stands in an IP header.
  [[nodiscard]] const uint8_t* data() const { return reinterpret_cast<const uint8_t*>(this) + 16 - size(); }
  [[nodiscard]] uint32_t size() const { return is_ipv4() ? 4 : 16; }
};

enum class Protocol : uint8_t { tcp, udp, quic };
constexpr Protocol last_of(Protocol /*tag*/) { return Protocol::quic; }

// What stands for a service's address in a flow. It is never zero. Two IPv6 addresses can have the same name, but not
// if they differ only in their last 32 bits.
HOVER_INLINE uint32_t called_name(const Address& address) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  const uint64_t network = address.head * odd;
  const uint64_t prefix = (network ^ network >> 32) + (static_cast<uint32_t>(address.tail) ^ Address::ipv4_marker);
  const uint64_t name = (address.tail ^ prefix * odd) >> 32;
  return name | (name - 1) >> 63;
}

// The same for a flow of datagrams, plain or QUIC, at any service. It is unrelated to TCP's name for that address, so
// the two protocols share no hash though their ports are equal.
HOVER_INLINE uint32_t called_name_in_udp(const Address& address) {
  const uint32_t name = called_name(address) * 0x9e3779b1;  // An odd factor keeps names apart, and none becomes zero.
  return name << 16 | name >> 16;
}

// A connection's 5-tuple. The client's family tells which of a service's addresses it called. The protocol is part of
// `called`, since this struct lies in maps that outlive an upgrade, and BPF's stack has no room for a longer one.
struct Flow {
  Address client;
  uint16_t client_port = 0;
  uint16_t service_port = 0;
  uint32_t called = 0;  // Zero at the default service's addresses, and otherwise the address's called_name().

  HOVER_INLINE friend bool operator==(const Flow&, const Flow&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const Flow& flow) {  // NOLINT(readability-identifier-naming)
    return State::combine(static_cast<State&&>(state), flow.client.head, flow.client.tail, flow.client_port,
                          flow.service_port, flow.called);
  }
};

// What the clients call: an address of each family, either of which may be missing, and some ports.
struct Service {
  static constexpr uint32_t max_ports = 16;

  Address ipv4;
  Address ipv6;
  uint16_t ports[max_ports] = {};  // Unused places, all at the end, are zero.

  [[nodiscard]] HOVER_INLINE bool has_address(const Address& address) const {
    return address && (address == ipv4 || address == ipv6);
  }
  [[nodiscard]] HOVER_INLINE bool has_port(uint16_t port) const {
    for (const uint16_t ours : ports) {
      if (ours == 0) break;
      if (ours == port) return true;
    }
    return false;
  }
  [[nodiscard]] const Address& address_for(const Flow& flow) const { return flow.client.is_ipv4() ? ipv4 : ipv6; }
};

// A backend's place in the backend set. Fourteen bits, so that it fits in a stamp.
enum class BackendId : uint16_t {};

inline constexpr uint32_t backend_id_bits = 14;
inline constexpr uint32_t max_backends = 1U << backend_id_bits;

HOVER_INLINE constexpr uint32_t index_of(BackendId id) { return static_cast<uint32_t>(id) & (max_backends - 1); }
HOVER_INLINE constexpr BackendId backend_id(uint64_t bits) { return static_cast<BackendId>(bits & (max_backends - 1)); }

}  // namespace hover
