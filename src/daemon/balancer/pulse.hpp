#pragma once

#include "packet/shared.hpp"

namespace hover {

// Up to 16 addresses that were noted in the last 3 s.
class RecentAddresses {
 public:
  HOVER_INLINE void note(const Address& address, uint64_t now_ns) {
    for (Slot& slot : slots_) {
      if (slot.address() != address && now_ns < slot.ends_at_ns.get()) continue;
      slot.head.set(address.head);
      slot.tail.set(address.tail);
      slot.ends_at_ns.set(now_ns + lifetime_ns);
      return;
    }
  }

  // An address may come twice.
  template <typename Visit>
  void for_each(uint64_t now_ns, Visit visit) const {
    for (const Slot& slot : slots_) {
      if (now_ns < slot.ends_at_ns.get()) visit(slot.address());
    }
  }

 private:
  static constexpr uint64_t lifetime_ns = 3'000'000'000;

  struct Slot {
    Shared<uint64_t> head, tail, ends_at_ns;

    [[nodiscard]] HOVER_INLINE Address address() const { return {head.get(), tail.get()}; }
  };

  Slot slots_[16];
};

// What the process leaves for the XDP program beside the tables, and for the thread that answers routers' hellos.
struct Pulse {
  // Forwarding includes lookups, so hellos go unanswered once the process has stood still for this long.
  static constexpr uint32_t lifetime_us = 1'000'000;

  Shared<uint64_t> ends_at_ns;  // By CLOCK_MONOTONIC.
  Shared<uint32_t> ready;
  Shared<uint32_t> host_answers;  // Another program on this host holds the sessions with the routers.
  Shared<uint64_t> own_mac;       // The device's, in its low six bytes. Zero stands for any.
  RecentAddresses routers;        // Whose sessions are up. The answerers write it, and nothing is decided by it.
};

}  // namespace hover
