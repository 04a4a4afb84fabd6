#pragma once

#include "fleet/messages/claim_changes.hpp"
#include "fleet/messages/messages.hpp"

namespace hover::lab {

// The connections of a fleet of puppets, and each gate's claims of them.
//
// How many gates share a bucket decides what claims cost, so the connections were placed by the Maglev tables of ten
// minutes in the thick of a rolling deploy, with half the backends draining. Nine in ten stay open, and the rest are
// replaced in turn. A gate also claims the whole of each bucket in which it has one, having answered its SYN.
class Population {
 public:
  // Every connection's numbers are 1. An ACK that is so much further on needs a lookup.
  static constexpr uint32_t beyond_claim = 1 << 20;

  Population(uint32_t backends, uint64_t connections, const FlowKey& key);

  // The connections that stay are numbered from zero.
  [[nodiscard]] uint64_t staying() const { return staying_; }
  [[nodiscard]] static Flow flow(uint64_t number);
  [[nodiscard]] static uint64_t number_of(const Flow& flow) { return flow.client.tail >> 32; }
  [[nodiscard]] uint32_t owner_of(uint64_t number) const { return owner_of(number, hash_flow(key_, flow(number))); }
  [[nodiscard]] bool is_owner(uint32_t gate, const Flow& flow) const;

  [[nodiscard]] uint64_t claims() const;
  [[nodiscard]] uint32_t connections_of(uint32_t gate) const { return gates_[gate].connections; }
  // What the gate answers once `replaced` connections in the whole fleet have been replaced, and how many changes
  // that page has.
  [[nodiscard]] std::pair<ClaimPage, size_t> page_after(uint32_t gate, const ClaimCursor& cursor,
                                                        uint64_t replaced) const;

 private:
  struct Holder {
    std::vector<ClaimKey> claims;  // At the start, in order.
    std::vector<ClaimKey> passing;
    uint32_t connections = 0;
  };

  [[nodiscard]] uint32_t owner_of(uint64_t number, FlowHash hash) const;
  static void complete(Holder& gate, uint64_t seed, size_t passing);

  FlowKey key_;
  uint64_t staying_;
  std::vector<std::vector<BackendId>> tables_;  // Oldest first.
  std::vector<Holder> gates_;
};

}  // namespace hover::lab
