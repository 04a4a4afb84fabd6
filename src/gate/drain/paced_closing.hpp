#pragma once

#include "gate/drain/thinning.hpp"
#include "gate/standing.hpp"

namespace hover {

// The two reasons for which a gate closes connections a few at a time: a drain that is spread out before its deadline,
// and a rebalance. Each needs a quorum's fresh word (journal/paced-closing.md).
//
// Give handle() every message, call follow() whenever the member's standing may have changed, and tick() at each tick.
class PacedClosing {
 public:
  // `seeker` is its own, for rebalances.
  PacedClosing(const Member& member, PermitSeeker seeker, const GateView& gate, Claims& claims, Host& host,
               uint64_t seed)
      : member_(member),
        seeker_(std::move(seeker)),
        spread_(gate, claims, host, seed),
        rebalance_(gate, claims, host, seed) {}

  void handle(const Received& message, Instant now);
  // `may_close` is false while the gate may have missed a change, or has yet to count its connections.
  void follow(bool may_close, Instant now);
  void tick(Duration elapsed, Instant now);

  [[nodiscard]] bool needs_socket_dump() const {
    return has_new_doors_ || spread_.needs_socket_dump() || rebalance_.needs_socket_dump();
  }
  void begin_socket_dump() { socket_dump_has_silences_ = spread_.is_at_work() || rebalance_.is_at_work(); }
  // Whether the socket dump that has begun must say how long each socket has been silent.
  [[nodiscard]] bool wants_silences() const { return socket_dump_has_silences_; }
  void finish_socket_dump(const SocketDump& socket_dump);

  void note_ended(const Flow& flow);

  [[nodiscard]] bool would_bunch_in(Duration time) const {
    return spread_.would_bunch_in(time) || rebalance_.would_bunch_in(time);
  }
  // The connections that a rebalance leaves alone.
  [[nodiscard]] uint32_t spared() const { return spared_; }
  [[nodiscard]] uint64_t closed_by_spreads() const { return spread_.closed(); }
  [[nodiscard]] uint64_t closed_by_rebalances() const { return rebalance_.closed(); }

 private:
  [[nodiscard]] std::optional<Pace> pace_of_spread(Instant now) const;
  [[nodiscard]] std::optional<Pace> pace_of_rebalance(Instant now) const;
  [[nodiscard]] bool is_overfull(Instant now) const { return now < overfull_until_ && member_.is_active(); }

  const Member& member_;
  PermitSeeker seeker_;
  Thinning spread_;
  Thinning rebalance_;
  SharedServices services_;
  absl::flat_hash_set<uint64_t> shut_doors_;  // Of those. A client there could not dial again.
  bool has_new_doors_ = false;                // Since the last socket dump.
  uint32_t spared_ = 0;
  Ipv4 rebalancer_;  // The controller whose rebalance it takes part in.
  Instant overfull_until_ = Instant::min();
  bool socket_dump_has_silences_ = false;
};

}  // namespace hover
