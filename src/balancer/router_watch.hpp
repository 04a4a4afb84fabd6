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
  };

  void set_sessions(Sessions sessions) {
    sessions_ = sessions;
    has_had_bfd_ = has_had_bfd_ || sessions.bfd;
  }

  // Peers' packets come with their polls, and are counted with the routers'.
  void note_relaying(Instant now) { relays_until_ = now + detours_longest_rest; }

  void note_forwarded(uint64_t total, Instant now) {
    if (std::exchange(forwarded_, total) != total && now >= relays_until_) packets_until_ = now + sign_lifetime;
  }

  [[nodiscard]] RouterSign sign(Instant now) const {
    // This end of a BGP session outlasts a cut by its hold time.
    if (sessions_.bgp && (sessions_.bfd || !has_had_bfd_)) return RouterSign::bgp;
    if (now < packets_until_) return RouterSign::packets;
    return sessions_.bfd ? RouterSign::bfd : RouterSign::none;
  }

 private:
  static constexpr Duration detours_longest_rest = 10s;

  uint64_t forwarded_ = 0;
  Instant packets_until_ = Instant::min();
  Instant relays_until_ = Instant::min();
  Sessions sessions_;
  bool has_had_bfd_ = false;
};

}  // namespace hover
