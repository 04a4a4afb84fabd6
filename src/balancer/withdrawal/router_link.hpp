#pragma once

#include <deque>

#include "balancer/withdrawal/self_check.hpp"
#include "fleet/base/codec.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Measures whether routers send the service's packets to this balancer, and how many of them are lost on the way.
//
// It sends probes to the service's address, and routers hash them onto the balancers as they do a client's packets. So
// it first tries many source ports, one probe each, and keeps those that lead back to itself. From these it then sends
// trains of small and large probes. If part of a train returns, the rest was lost. If none does, the routers may only
// have rehashed, so that port is forgotten and nothing is counted. journal/router-link.md has the reasons.
class RouterLink {
 public:
  // Shorter than the wait before a balancer yields, so that none yields on a sign from before a cut.
  static constexpr Duration sign_lifetime = 2s;

  struct Circumstances {
    size_t balancers = 1;
    bool wants_traffic = true;
    bool is_overloaded = false;
    bool has_other_cause = false;  // Something else that is wrong with it would lose probes too.
    uint64_t forwarded = 0;        // Packets, since it started.
    uint64_t shed = 0;             // The same, of those that it had no time for.
  };

  // `seed` differs between starts, and no outsider can guess it.
  RouterLink(Tables& tables, uint64_t seed);

  // Whether it holds every session that makes a router send here. That stands in where a network passes no probes.
  void set_has_session(bool has_session) { has_session_ = has_session; }
  // A peer is sending packets through this balancer, so not all that it forwards are from routers.
  void note_relaying(Instant now);

  void tick(const Circumstances& circumstances, Instant now);

  // The last tick's IP packets, to be sent as replies to clients are.
  [[nodiscard]] std::vector<Bytes> take_probes() { return std::exchange(probes_, {}); }

  [[nodiscard]] bool is_routed(Instant now) const { return has_session_ || now < heard_until_; }
  // A balancer that has left ECMP gets no probes. So this then stays as it was, until it is time to try the link again.
  [[nodiscard]] const Handicap& loss() const { return loss_; }
  // For peers, so that none yields to this balancer for a loss that it has too. Nothing is excused here.
  [[nodiscard]] uint8_t seen_percent() const { return seen_percent_; }
  [[nodiscard]] uint64_t probes_sent() const { return sent_; }

 private:
  struct Way {
    uint16_t port = 0;
    bool ipv6 = false;

    friend bool operator==(const Way&, const Way&) = default;
  };

  // Its probes are small and large in turn.
  struct Train {
    Way way;
    uint32_t first_seq = 0;
    uint32_t length = 0;
    Instant sent_at;
    bool has_arrived = false;  // In part at least, by the last round.
  };

  struct Tally {
    uint32_t sent = 0;
    uint32_t small_lost = 0;
    uint32_t large_lost = 0;
    uint32_t lossy_trains = 0;
    Instant last_loss_at = Instant::min();

    [[nodiscard]] uint8_t percent() const { return sent == 0 ? 0 : 100 * (small_lost + large_lost) / sent; }
  };

  void begin_round(const Circumstances& circumstances, Instant now);
  void follow_service();
  void sit_out(Instant now);
  [[nodiscard]] Tally count_returns(Instant now);
  void note_way(Way way, bool leads_here);
  [[nodiscard]] bool may_be_overload(const Tally& tally, Instant now) const;
  [[nodiscard]] Handicap judge(const Tally& tally, Instant now) const;
  void send_round(const Tally& tally, size_t balancers, Instant now);
  void send_train(Way way, uint32_t length, Instant now);

  Tables& tables_;
  Service service_;       // That `ways_` lead to.
  std::deque<Way> ways_;  // Those that lead back here.
  std::deque<Train> trains_;
  std::deque<Bytes> unsent_;  // Of this round.
  std::vector<Bytes> probes_;
  Handicap loss_;
  uint32_t seq_;
  uint32_t scouts_;
  uint32_t rounds_ = 0;
  uint32_t rounds_astray_ = 0;  // With no way known.
  std::optional<uint32_t> full_size_seq_;
  uint8_t seen_percent_ = 0;
  bool passes_full_size_ = false;
  bool has_session_ = false;
  uint64_t forwarded_ = 0;
  uint64_t shed_ = 0;
  uint64_t sent_ = 0;
  Instant round_at_;
  Instant heard_until_ = Instant::min();
  Instant relays_until_ = Instant::min();
  Instant overloaded_until_ = Instant::min();
  Instant excused_until_ = Instant::min();
  Instant retry_at_ = Instant::min();
  Duration absence_{};  // The last that a loss here caused.
};

}  // namespace hover
