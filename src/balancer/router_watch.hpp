#pragma once

#include <utility>

#include "fleet/fitness.hpp"

namespace hover {

// Whether a router sends to this balancer. Sessions show that even while no phone speaks.
class RouterWatch {
 public:
  // Shorter than the wait before a balancer yields, so that none yields on a sign from before a cut.
  static constexpr Duration sign_lifetime = 2s;

  // Whether one of each kind is up.
  struct Sessions {
    bool bfd = false;  // Within sign_lifetime.
    bool bgp = false;
    bool bfd_is_anothers = false;  // Another program on the host answers the routers' BFD, if they ask.
  };

  void set_sessions(Sessions sessions) {
    sessions_ = sessions;
    has_had_bfd_ = has_had_bfd_ || sessions.bfd;
  }

  // A new process cannot tell routers that use no BFD from routers whose BFD does not reach it. Its peers can.
  [[nodiscard]] bool has_had_bfd_beside_bgp() const { return has_had_bfd_ && sessions_.bgp; }
  void note_peer_with_bfd(Instant now) { peers_have_bfd_until_ = now + peers_word_lifetime; }

  // Peers' packets come with their polls, and are counted with the routers'.
  void note_relaying(Instant now) { relays_until_ = now + detours_longest_rest; }

  void note_forwarded(uint64_t total, Instant now) {
    if (std::exchange(forwarded_, total) != total && now >= relays_until_) packets_until_ = now + sign_lifetime;
  }

  [[nodiscard]] RouterSign sign(Instant now) const {
    // This end of a BGP session outlasts a cut by its hold time, and a router may keep one whose BFD has failed.
    const bool needs_bfd = has_had_bfd_ || (now < peers_have_bfd_until_ && !sessions_.bfd_is_anothers);
    if (sessions_.bgp && (sessions_.bfd || !needs_bfd)) return RouterSign::bgp;
    if (now < packets_until_) return RouterSign::packets;
    return sessions_.bfd ? RouterSign::bfd : RouterSign::none;
  }

 private:
  static constexpr Duration detours_longest_rest = 10s;
  static constexpr Duration peers_word_lifetime = 1min;

  uint64_t forwarded_ = 0;
  Instant packets_until_ = Instant::min();
  Instant relays_until_ = Instant::min();
  Instant peers_have_bfd_until_ = Instant::min();
  Sessions sessions_;
  bool has_had_bfd_ = false;
};

}  // namespace hover
