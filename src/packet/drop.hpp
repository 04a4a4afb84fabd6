// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/bytes.hpp"

namespace hover {

// Why a packet or a control message went no further. Every drop is counted under one of these.
enum class Drop : uint8_t {  // NOLINT(readability-enum-initial-value): `probe` lies outside the counted ones.
  none,
  truncated,         // Shorter than its headers say.
  bad_ip_header,     // Unknown version, impossible length or address, or too many extension headers.
  bad_tcp_header,    // Impossible data offset or flags.
  bad_tunnel,        // A GUE header that is not ours.
  not_tcp,           // Neither TCP nor an ICMP "too big" about TCP.
  not_service,       // For another address or port.
  untrusted_source,  // From a host that is not in the fleet.
  no_backend,        // A SYN that no backend will take.
  over_budget,       // Needed a lookup, matched no fingerprint, and the best-effort budget was spent.
  first_syn,         // A SYN that came for the first time, in an overload.
  queue_full,        // Needed a lookup, and too many were waiting.
  no_owner,          // No gate owns it.
  bad_fragment,      // Overlapping, oversized, or never completed.
  out_of_order,      // Must wait for a handshake or a socket to settle. The client sends it again.
  bad_checksum,      // A SYN that was damaged on the way.
  not_opened,        // Finished a handshake, but no server listens, or the kernel refused to make a socket.
  no_id,             // Needs a stamp, and the gate has yet to learn its backend's id.
  bad_message,       // A control message that does not parse or whose MAC is wrong.
  replayed_message,  // A control message that was seen before.
  blocked,           // Its source is blocked.
  syn_limit,         // A SYN from a source that has sent too many.
  send_failed,       // The kernel refused to send it.
  probe = 255,       // A balancer's probe has arrived. That is no loss, so it alone is not counted.
};

inline constexpr const char* drop_names[] = {
    "none",        "truncated",        "bad_ip_header", "bad_tcp_header", "bad_tunnel",  "not_tcp",
    "not_service", "untrusted_source", "no_backend",    "over_budget",    "first_syn",   "queue_full",
    "no_owner",    "bad_fragment",     "out_of_order",  "bad_checksum",   "not_opened",  "no_id",
    "bad_message", "replayed_message", "blocked",       "syn_limit",      "send_failed",
};
inline constexpr uint32_t drop_kinds = sizeof(drop_names) / sizeof(drop_names[0]);
static_assert(drop_kinds == static_cast<uint32_t>(Drop::send_failed) + 1);

// A count for each reason.
struct DropCounts {
  uint64_t by_reason[drop_kinds] = {};

  HOVER_INLINE void count(Drop reason, uint64_t packets = 1) {
    auto index = static_cast<uint64_t>(reason);
    asm("" : "+r"(index));  // Or the compiler may test one copy and use another, which older verifiers do not follow.
    if (index < drop_kinds) by_reason[index] += packets;
  }
  uint64_t operator[](Drop reason) const { return by_reason[static_cast<uint32_t>(reason)]; }
  DropCounts& operator+=(const DropCounts& other) {
    for (uint32_t i = 0; i < drop_kinds; ++i) by_reason[i] += other.by_reason[i];
    return *this;
  }
};

// Totals of one engine's verdicts.
struct PacketCounts {
  uint64_t forwarded = 0;
  DropCounts drops;

  PacketCounts& operator+=(const PacketCounts& other) {
    forwarded += other.forwarded;
    drops += other.drops;
    return *this;
  }
};

}  // namespace hover
