// What the router writes into clients' packets, so that a kernel filter with no state can pick out the few that the
// observer needs. The marks are in IP header fields that neither the product nor TCP reads.
//
//   hop limit 128 and up   the packet's connection is on the backend 10.H.x.y, where H is the hop limit, and x.y is the
//                          IPv4 identification or the low 16 bits of the flow label
//   hop limit probe_hops   a probe, which shows what table a balancer forwards by
//
// A SYN's DSCP says how many tries went before it. Backends reflect that, so a SYN-ACK names the SYN that was accepted.
#pragma once

#include <optional>

#include "fleet/base/build_packet.hpp"
#include "lab/check/records.hpp"

namespace hover::lab {

inline constexpr uint8_t probe_hops = 77;
inline constexpr uint8_t least_owner_hops = 128;

// Where the marks are in an IP header.
struct MarkOffsets {
  uint32_t hops;
  uint32_t host;
};
inline constexpr MarkOffsets marks4 = {.hops = 8, .host = 4};
inline constexpr MarkOffsets marks6 = {.hops = 7, .host = 2};

void mark_owner(uint8_t* bytes, const Packet& packet, uint32_t backend);
// The backend of a reply that a balancer has relayed, by the fabric's marks. It mends the header's checksum.
[[nodiscard]] uint32_t take_marked_sender(uint8_t* bytes);

void mark_try(uint8_t* bytes, const Packet& packet, uint32_t earlier_tries);
[[nodiscard]] uint32_t marked_try(const uint8_t* bytes, const Packet& packet);

// A SYN whose checksum is wrong. A balancer places it like any other, and the gate discards it, so it is
// never a connection. Its sequence number is the address of the balancer that it is for.
[[nodiscard]] Bytes build_probe(uint32_t balancer, uint32_t serial);
[[nodiscard]] bool is_probe(const uint8_t* bytes, const Packet& packet);

// The address that ends in `tail` among those that no client has. Floods and probes come from there.
[[nodiscard]] Address fake_address(bool ipv6, uint32_t tail);
[[nodiscard]] Address client_address(FlowId flow);
[[nodiscard]] Address service_address(bool ipv6, int service = 0);
[[nodiscard]] bool is_in_vip_block(const Address& address);

// The last 32 bits of a real client's address.
[[nodiscard]] std::optional<uint32_t> client_tail(const Address& address);
// Empty unless the flow is a real client's.
[[nodiscard]] std::optional<FlowId> id_of(const Flow& flow);

}  // namespace hover::lab
