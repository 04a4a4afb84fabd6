#pragma once

#include <deque>

#include "balancer/health/poller.hpp"

namespace hover {

// Has a client reset whose NAT has forgotten it and given it a new port, as a plain server would.
//
// No gate knows the new 5-tuple, but the client still echoes the old one's stamp. So this tries every port for one
// under which the echo names a gate that claims that 5-tuple. If that gate's connection has the segment's numbers too,
// the segment is from it, and can never be delivered. journal/bugs/nat_forgets_phone.md has the costs.
class FormerPorts {
 public:
  FormerPorts(const Tables& tables, const ClaimIndex& claims, Poller& poller)
      : tables_(tables), claims_(claims), poller_(poller) {}

  // For a segment that nothing ties to any gate. Only one that comes again is worth a search.
  void suspect(const Orphan& segment);
  void take(BackendId gate, const LookupAnswer& answer);
  // Goes through some of the ports, so a flood can use up only a fixed part of a tick.
  void tick();

 private:
  struct Asked {
    uint64_t serial = 0;
    BackendId gate{};
    Orphan segment;
  };
  using Bucket = std::array<uint32_t, 8>;  // Parts of segments' hashes, the newest first.

  [[nodiscard]] bool note_seen(FlowHash name);
  void try_port(const Orphan& segment, uint16_t port);

  const Tables& tables_;
  const ClaimIndex& claims_;
  Poller& poller_;
  std::vector<Bucket> seen_ = std::vector<Bucket>(1 << 11);
  std::deque<Orphan> suspects_;
  uint32_t next_port_ = 0;  // For the first of them.
  std::deque<Asked> asked_;
};

}  // namespace hover
