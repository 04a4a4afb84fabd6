// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "bpf/balancer/exits.hpp"
#include "packet/balancer/paths/bfd.hpp"
#include "packet/packet_ring.hpp"

namespace hover {

// A router whose BFD session is up.
struct Session {
  static constexpr uint32_t longest_answer = 14 + 40 + 8 + 24;

  Shared<uint64_t> router_head, router_tail;
  Shared<uint64_t> asked_at_ns;
  Shared<uint32_t> hello_interval_us, multiplier;  // Of the last answer.

  // Only XDP fills in the rest, so that it can send its last answer again.
  Shared<uint64_t> sender;  // What marks the router's frames: see sender_of().
  Shared<uint64_t> interval_ns;
  Shared<uint64_t> overdue_at_ns;
  Shared<uint64_t> answer[(longest_answer + 7) / 8];

  [[nodiscard]] HOVER_INLINE Address router() const { return {router_head.get(), router_tail.get()}; }
  [[nodiscard]] HOVER_INLINE bool asked_within(uint64_t span_ns, uint64_t now_ns) const {
    return asked_at_ns.get() != 0 && now_ns < asked_at_ns.get() + span_ns;
  }
};

// Copies of the frames that XDP has made into answers, for a packet thread to forward. Each is noted with when it came,
// by CLOCK_BOOTTIME.
using DisplacedFrames = PacketRing<uint64_t, 1U << 18, 9'300>;

// What the process leaves for the XDP program beside the tables, and for the thread that answers routers' hellos.
struct Pulse {
  // Forwarding includes lookups, so hellos go unanswered once the process has stood still for this long.
  static constexpr uint32_t lifetime_us = 1'000'000;

  // A flood can keep a router's hellos out for many intervals in a row.
  static constexpr uint64_t session_lifetime_ns = 60'000'000'000;

  Shared<uint64_t> ends_at_ns;  // By CLOCK_MONOTONIC.
  Shared<uint32_t> ready;
  Shared<uint32_t> host_answers;    // Another program on this host holds the sessions with the routers.
  Shared<uint32_t> link_mtu;        // The least of the devices that frames leave by. Zero stands for any.
  Shared<uint32_t> leaves_tunnels;  // To the kernel, which has an IPsec policy for them.
  Session sessions[16];             // Written by the answerers. Further routers are answered, but not remembered.
  Exits exits;
  DisplacedFrames displaced;

  [[nodiscard]] bool says_ready(uint64_t now_ns) const { return ready.get() != 0 && now_ns <= ends_at_ns.get(); }

  // Notes that `router` has had this answer, and returns its session, if there is room. It may come to have two.
  HOVER_INLINE Session* note(const Address& router, bfd::Timing answered, uint64_t now_ns) {
    for (Session& session : sessions) {
      if (session.router() != router) {
        if (session.asked_within(session_lifetime_ns, now_ns)) continue;
        session.sender.set(0);
        session.router_head.set(router.head);
        session.router_tail.set(router.tail);
      }
      session.hello_interval_us.set(answered.interval_us);
      session.multiplier.set(answered.multiplier);
      session.asked_at_ns.set(now_ns);
      return &session;
    }
    return nullptr;
  }
};

}  // namespace hover
