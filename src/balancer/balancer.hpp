#pragma once

#include "balancer/catch_up.hpp"
#include "balancer/fleet_clock.hpp"
#include "balancer/floods/allowances.hpp"
#include "balancer/fragments.hpp"
#include "balancer/lookups/lookups.hpp"
#include "balancer/lookups/tracking.hpp"
#include "balancer/placement/early_syns.hpp"
#include "balancer/placement/steering.hpp"
#include "balancer/placement/syn_search.hpp"
#include "balancer/placement/weights_in_force.hpp"
#include "balancer/resets/clearing.hpp"
#include "balancer/resets/reset_pacer.hpp"
#include "balancer/udp/search.hpp"
#include "balancer/uplink.hpp"
#include "balancer/withdrawal/router_link.hpp"
#include "balancer/withdrawal/withdrawal.hpp"
#include "fleet/messages/tap_server.hpp"
#include "fleet/set/set_exchange.hpp"

namespace hover {

// A packet whose verdict had a slow task.
struct Referral {
  SlowTask slow_task = SlowTask::none;
  Arrival arrival;
  Bytes bytes;  // The client's packet.
};

// Totals since the process started, and gauges.
struct BalancerStats {
  Greeting greeting;
  DropCounts drops;
};

// A balancer's control thread, as a state machine: it keeps the tables that packet/balancer/decide.hpp reads, and does
// the slow tasks that the decision refers to it. It makes no system call, and is not thread-safe.
//
// Give it each control datagram and each referral, and call tick() every tick_interval. After any of them, send
// take_datagrams(), take_packets() and take_probes(). Write what take_to_store() gives to disk. When take_new_set()
// gives a set, pass its build_table() to handle_table() whenever that is ready.
//
// Queue each Lane apart and serve them in turns. Empty Lane::poll_answers before each tick, which judges the gates.
class Balancer {
 public:
  static constexpr Duration tick_interval = 10ms;
  static constexpr Duration starved_after = 50ms;

  struct Identity {
    Ipv4 address;
    uint64_t seed = 0;         // Differs between starts.
    Duration least_round{};    // As for Poll schedule.
    uint64_t secret_seed = 0;  // Nothing that it sends gives this one away.
  };

  // `stored` is what was last on disk. TableLayout makes the view.
  Balancer(const FleetConfig& config, const NodeKeys& keys, const Identity& identity, const TableView& view,
           const SavedState& stored, Instant now);

  void handle_message(Ipv4 source, ByteView datagram, Instant now, uint16_t port = control_port);
  void handle_referral(const Referral& referral, Instant now);
  void handle_table(const BuiltTable& table);
  void tick(Instant now);

  // Forwards by the newest set's shares until its table comes. A tick that is over `starved_after` late calls it.
  void stop_gap();

  // Otherwise Lane::poll_answers can wait for the next tick.
  [[nodiscard]] bool awaits_claims() const { return claim_sync_.is_paging(); }

  // The queue of Lane::poll_answers has overflowed.
  void handle_lost_answers();

  // Tells routers and peers to send no more. It goes on forwarding what they still do.
  void withdraw(Instant now);

  // The next tick tells routers and peers of a change.
  void set_fault(HostFault fault);

  // Not while an earlier process's program would forward the packets, by the tables that it was left with.
  void set_in_charge(bool is_in_charge);

  // `is_behind` says that more referrals or messages are waiting.
  [[nodiscard]] std::vector<Datagram> take_datagrams(bool is_behind = false);
  [[nodiscard]] std::vector<Datagram> take_packets() { return std::exchange(outbox_.packets, {}); }
  [[nodiscard]] std::vector<Bytes> take_probes() { return router_link_.take_probes(); }
  [[nodiscard]] SharedSet take_new_set() { return std::exchange(new_set_, nullptr); }
  [[nodiscard]] std::optional<SavedState> take_to_store() { return exchange_.take_to_store(); }

  [[nodiscard]] std::vector<std::string> take_news();  // For the log.

  // Whether its tables may have traffic, and whether it asks for that.
  [[nodiscard]] bool is_fit() const { return can_relay() && !withdrawal_.has_left(); }
  [[nodiscard]] bool ready() const { return is_fit() && is_in_charge_; }
  // Why it has left ECMP, or would if its peers did better. Empty if nothing is wrong.
  [[nodiscard]] std::string fault() const;

  void set_keys(const NodeKeys& keys);
  void set_engine(std::string_view name) { engine_ = name; }
  void set_has_session(bool has_session) { router_link_.set_has_session(has_session); }
  void set_bfd_routers(std::vector<Address> routers) { bfd_routers_ = std::move(routers); }
  void set_engine_counts(const PacketCounts& counts) { engine_counts_ = counts; }
  [[nodiscard]] BalancerStats stats() const;
  [[nodiscard]] const SharedServices& services() const { return services_; }
  [[nodiscard]] const SharedSet& set() const { return exchange_.set(); }
  [[nodiscard]] const SharedSet& whole_set() const { return exchange_.whole_set(); }  // For its blocks.
  // The controllers' time since 1970, less this host's Instant. Nothing until one has told it.
  [[nodiscard]] std::optional<Duration> fleet_clock() const { return fleet_clock_.offset(); }
  [[nodiscard]] TapServer& taps() { return taps_; }
  [[nodiscard]] const PathWatch& paths() const { return paths_; }
  [[nodiscard]] const HealthBoard& health() const { return health_; }
  [[nodiscard]] const RouterLink& router_link() const { return router_link_; }
  [[nodiscard]] const Lookups& lookups() const { return lookups_; }

 private:
  [[nodiscard]] bool may_relay(const Envelope& envelope);
  void handle(const Received& message, Instant now, uint16_t port);
  void hear_status(const Received& message, const Status& status, Instant now);
  void answer_query(const Received& message, const Query& query, Instant now);
  void take_answers(Ipv4 from, const Answers& answers, Instant now);
  void hear_of_death(const Received& message, const DeathNotice& notice, Instant now);
  void hear_greeting(const Received& message, const Greeting& greeting, Instant now);
  void hear_version(const Received& message, const Version& version, bool vouched, Instant now);
  void follow_set(Instant now);
  void install(const BuiltTable& table);
  void offer_kept_copies(Instant now);
  [[nodiscard]] bool has_caught_up(Instant now) const;
  void follow_moves(Instant now);
  void notice_pause(Instant now);
  void note_company(Instant now);
  [[nodiscard]] bool can_relay() const {
    return !catch_up_ && !withdrawn_ && !cut_off_ && self_check_.host_fault().extent != HostFault::Extent::total;
  }
  void watch_router_link(Instant now);
  [[nodiscard]] Handicap handicap() const;
  [[nodiscard]] Fitness fitness() const;
  void review_standing(Instant now);
  void appoint_deputies(Instant now);
  void tell_of_change();
  void compare_through_reference_gates(Instant now);
  void start_over(Instant now);
  void greet(Instant now);
  void greet_peers(const Greeting& greeting, Instant now);
  void pass_weights_on(Ipv4 peer, Instant now);
  void tell_of_deafness();
  void report(Instant now);
  void run_slow_task(SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant now);
  void take_syn(const Arrival& arrival, ByteView syn, Instant now);
  void offer_to_claimant(const Arrival& arrival, ByteView syn);
  void gather(const Referral& referral, Instant now);
  [[nodiscard]] Explanation explain(const Explain& request) const;

  FleetConfig config_;
  TableView view_;
  Channel channel_;
  SetExchange exchange_;
  TapServer taps_{channel_};
  FleetClock fleet_clock_;
  Outbox outbox_;
  Allowances allowances_;
  SynThrottle syn_throttle_;
  ClaimIndex claims_;
  ClaimSync claim_sync_{claims_};
  Peers peers_;
  RouterLink router_link_;
  SelfCheck self_check_;
  Withdrawal withdrawal_{peers_};
  Uplink uplink_;
  Directory directory_;
  FormerChoices former_choices_;
  HealthBoard health_;
  ShareKeeper shares_;
  PathWatch paths_;
  Poller poller_;
  Lookups lookups_;
  ResetPacer pacer_{view_.tables()};
  UdpSearch udp_search_{view_, claims_, outbox_};
  Clearing clearing_{view_.tables(), claims_, poller_, channel_};
  SynSearch syn_search_{view_.tables(), peers_, channel_, outbox_.drops};
  EarlySyns early_syns_{view_.tables(), claims_, poller_, outbox_.drops};
  EntrySweep entry_sweep_{view_, claims_};
  Reassembler reassembler_;
  std::optional<CatchUp> catch_up_;
  SharedSet new_set_;
  SharedServices services_ = in_force(nullptr, config_).services;
  WeightsInForce weights_;
  Version table_version_;
  uint32_t table_load_serial_ = 0;
  Version stopgap_version_;
  Digest table_digest_{};
  uint32_t moves_seen_ = 0;
  Instant moved_at_;
  Instant peers_wait_until_;  // For the answers of a gate that they have lost.
  Instant new_until_;         // See Moves::is_new().
  Instant had_company_at_;
  Instant returned_at_ = Instant::min();
  PacketCounts engine_counts_;
  SharedBudget relays_;
  uint32_t retellings_ = 0;  // Greetings that are yet to tell every peer of its fitness.
  Instant last_tick_;
  Instant last_ran_;
  Instant greet_routers_at_;
  Instant greet_peers_at_;
  Instant report_at_;
  Instant compared_at_;
  Instant heard_at_data_port_ = Instant::min();
  Instant thought_deaf_until_ = Instant::min();
  std::string engine_;
  std::vector<Address> bfd_routers_;
  Instant started_at_;
  Instant service_changed_at_ = Instant::min();
  size_t next_briefed_ = 0;
  size_t next_probed_ = 0;
  size_t next_told_of_deafness_ = 0;
  uint8_t told_loss_percent_ = 0;
  bool is_routed_ = false;
  bool was_ready_ = false;
  bool is_in_charge_ = true;
  bool told_of_fault_ = false;
  bool cut_off_ = false;
  bool withdrawn_ = false;
};

}  // namespace hover
