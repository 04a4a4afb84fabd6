#pragma once

#include <map>

#include "fleet/messages.hpp"

namespace hover {

// The other balancers: who is alive, and which backends each reaches directly.
class Peers {
 public:
  Peers(Ipv4 self, const std::vector<Ipv4>& configured);

  void hear(Ipv4 peer, const Greeting& greeting, Instant now);
  void hear(Ipv4 peer, const Reach& reach);

  [[nodiscard]] std::vector<Ipv4> addresses() const;
  [[nodiscard]] size_t count() const { return peers_.size(); }

  // Whether no more than half of them are in service.
  [[nodiscard]] bool most_are_out(Instant now) const;

  [[nodiscard]] bool reaches(Ipv4 peer, BackendId backend, Instant now) const;

  // One of the live peers that reach `backend`, or none. Successive values of `turn` go through them all.
  [[nodiscard]] Ipv4 relay_for(BackendId backend, uint32_t turn, Instant now) const;

  // The balancer, perhaps this one, that all who see the same peers alive pick for `key` (rendezvous hashing).
  [[nodiscard]] Ipv4 meeting_point(uint64_t key, Instant now) const;

 private:
  struct Peer {
    Instant alive_until;
    Bytes reach = Bytes(max_backends / 8);

    [[nodiscard]] bool reaches(BackendId backend, Instant now) const;
  };

  Ipv4 self_;
  std::map<Ipv4, Peer> peers_;
};

}  // namespace hover
