#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "fleet/messages/tap_server.hpp"
#include "gate/claims/socket_reader.hpp"
#include "gate/drain/drain.hpp"
#include "gate/drain/newcomer.hpp"
#include "gate/drain/paced_closing.hpp"
#include "gate/drain/service_closing.hpp"
#include "gate/families.hpp"
#include "gate/handshake/seals.hpp"
#include "gate/handshake/syn_ack_retries.hpp"
#include "gate/health/health.hpp"
#include "gate/placement/limit_setter.hpp"
#include "gate/placement/tenancy.hpp"
#include "gate/placement/warming.hpp"
#include "gate/reference_gate.hpp"
#include "gate/reply_path.hpp"
#include "gate/resets/client_sampler.hpp"
#include "gate/resets/heir.hpp"
#include "gate/resets/intake_meter.hpp"
#include "gate/resets/list_sender.hpp"
#include "gate/resets/turnover.hpp"
#include "gate/standing.hpp"
#include "gate/udp/flows.hpp"

namespace hover {

// Totals since the process started, and gauges.
struct GateStats {
  GateStatus status;
  Enrolment standing;
  std::vector<Ailment> ailments;
  SharedServices services = std::make_shared<Services>();
  Duration drain_deadline{};
  uint64_t polls = 0;
  uint64_t lookups = 0;
  uint64_t served = 0;
  uint64_t closed_at_deadline = 0;
  uint64_t closed_before_deadline = 0;
  uint64_t repeated_syn_acks = 0;
  uint64_t reply_probes = 0;
  std::array<uint32_t, 2> reply_relays{};  // For IPv4, and for IPv6.
  uint64_t reset_orphans = 0;
  uint32_t heirs = 0;
  uint64_t will_amendments = 0;
  uint64_t told_as_heir = 0;
  std::map<std::string, Turnover::Counts> turnover;  // By service.
  DropCounts drops;
};

// A gate's process, as a state machine. It sees no client's packet: it keeps the tables that packet/gate/tcp/judge.hpp
// reads, answers polls and lookups, keeps the claims and runs the drain. It makes no system call but through Host.
//
// Give it each control datagram, and call tick() when it asks. After either, write take_standing() to disk, or
// call set_storing(), and send take_datagrams(). Whenever begin_socket_dump() says so, list the services' sockets for
// finish_socket_dump(), however long that takes. Until it has taken in the first, it answers polls without claims.
class Gate {
 public:
  struct Identity {
    Ipv4 address;
    uint64_t life = 0;         // Changes when the host restarts, and only then.
    uint64_t seed = 0;         // Differs between starts.
    uint64_t secret_seed = 0;  // Likewise, and nothing that is sent gives it away.
    uint64_t machine = 0;      // Outlasts a reboot, and is not copied with the disk.
  };

  // What an earlier process left on disk. Each may be empty or damaged.
  struct Stored {
    ByteView standing;
    ByteView opened;
    ByteView seals;
  };

  // The tables are zeroed, or as an earlier process of this life left them.
  Gate(const FleetConfig& config, const NodeKeys& keys, const Identity& identity, const Stored& stored,
       const GateView& view, Host& host, Instant now);

  // An endpoint's, whose `identity` has its alias. It shares the channel and the set of its `node`, which is the gate
  // of the host and must outlive it. It has no `standing`, datagrams or news of its own.
  Gate(Gate& node, const Identity& identity, const Stored& stored, const GateView& view, Host& host, Instant now);

  // Gets the messages for this node's endpoints, and each Hello. Returns whether the endpoint has a gate.
  using Deliver = std::function<bool(const Received&, Instant)>;
  void serve_endpoints(Deliver deliver) { deliver_ = std::move(deliver); }

  void handle_message(Ipv4 source, ByteView datagram, Instant now);
  void handle(const Received& message, Instant now);

  // Returns when to call it next.
  Instant tick(Instant now);

  // Call it in place of tick() for as long as the host cannot be examined. Meanwhile it invites no new clients.
  void stand_by(Instant now);

  [[nodiscard]] bool begin_socket_dump(Instant now);
  [[nodiscard]] bool socket_dump_wants_silences() const { return paced_.wants_silences(); }
  void finish_socket_dump(SocketDump socket_dump, Instant now);
  // The sockets could not be listed, which says nothing of them.
  void abandon_socket_dump();

  [[nodiscard]] std::vector<Datagram> take_datagrams() { return channel_.take_outgoing(); }
  [[nodiscard]] std::vector<std::string> take_news() { return member_.take_news(); }  // For the log.
  [[nodiscard]] std::optional<Bytes> take_standing() { return member_.take_to_store(); }
  [[nodiscard]] std::optional<Bytes> take_seals() { return seals_.take_to_store(host_.clock_ms()); }
  // For Stored::opened. Losing it costs only that some clients are not reset after a reboot.
  [[nodiscard]] std::optional<Bytes> take_opened(Instant now);
  // To be added to the end of that, as soon as may be.
  [[nodiscard]] Bytes take_newly_opened(Instant now);

  // Those whose packets the host is set up to carry.
  void set_wired(Families wired) { wired_ = wired; }
  // Whether what take_standing() last gave has yet to reach the disk. A drain is confirmed only once it has.
  void set_storing(bool storing) { member_.set_storing(storing); }

  // For an endpoint that has an empty namespace in place of its own.
  void note_no_namespace() { has_namespace_ = false; }

  // What the server says of itself. It steers balancers, and refuses nobody.
  void set_ready(bool ready) { ready_ = ready; }
  void set_load(double load) { stats_.status.set_load(load); }
  // For telling the server. Call it at each tick, or never.
  [[nodiscard]] std::optional<ConfirmedDrain> confirm_drain(uint64_t told, Instant now) {
    return member_.confirm_drain(told, now);
  }
  void set_keys(const NodeKeys& keys);
  [[nodiscard]] GateStats stats(Instant now) const;
  [[nodiscard]] TapServer& taps() { return taps_; }
  [[nodiscard]] uint64_t told_as_heir() const { return heir_.told(); }
  [[nodiscard]] std::vector<Ailment> ailments() const { return health_.ailments(); }
  [[nodiscard]] const Services& services() const { return *member_.services(); }
  [[nodiscard]] SharedSet set() const { return member_.set(); }  // May be null.
  [[nodiscard]] const FlowKey& flow_key() const { return tables_.key; }
  [[nodiscard]] bool is_member() const { return member_.standing().entry.is_member(); }
  // Whether it knows all that its tables have been told, which a process with an old or empty disk does not.
  [[nodiscard]] bool is_abreast() const;
  // Whether it has left the set, and has no connection left to look after.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] bool has_connections() const;

 private:
  Gate(const FleetConfig& config, const NodeKeys& keys, Gate* node, const Identity& identity, const Stored& stored,
       const GateView& view, Host& host, Instant now);

  void pass_on(const Received& message, Instant now);
  void follow_standing(Instant now);
  void keep_drain_age(Instant now);
  void end_socket_dump(Instant now);
  void take_notices(Instant now);
  void keep_room(Instant now);
  void answer_poll(const Received& message, const Poll& poll, Instant now);
  void answer_query(const Received& message, const Query& query);
  [[nodiscard]] std::optional<ClientSample> sample_clients(size_t size, Instant now);
  void examine(Instant now);
  void watch_replies(Instant now);
  void call_balancers(Instant now);
  void call_every_balancer();
  void call_unmet(Instant now);
  void trust(Ipv4 balancer, Instant now);
  void note_knockers(Instant now);
  void forget_retired(Instant now);
  [[nodiscard]] bool must_keep_id() const;
  [[nodiscard]] bool takes_connections(Instant now) const;
  [[nodiscard]] GateStatus status(Instant now) const;
  [[nodiscard]] Status greeting() const {
    return {.greeting = Greeting{.role = Role::gate, .version = member_.version()}};
  }

  GateView view_;
  GateTables& tables_;
  Host& host_;
  Channel channel_;
  Deliver deliver_;
  TapServer taps_{channel_};
  ReferenceGate reference_gate_{channel_};
  Member member_;
  Newcomer newcomer_{view_, host_.notes()};
  Seals seals_;
  Claims claims_;
  SocketReader socket_reader_{view_, host_, claims_};
  UdpFlows udp_{host_, claims_, member_.config().quic_server_id};
  SynAckRetries reminders_;
  Drain drain_;
  PacedClosing paced_;
  Tenancy tenancy_{view_, host_};
  ServiceClosing service_closing_{view_, claims_, host_, std::bind_front(&Member::confirm_closing, &member_)};
  Health health_;
  Warming warming_{tables_};
  ListSender list_sender_;
  Heir heir_;
  Turnover turnover_;
  IntakeMeter intake_{view_, host_};
  ClientSampler sampler_{view_, host_};
  LimitSetter limit_setter_{tables_.connection_limit, tables_.bookings, tables_.crowding};
  std::array<ReplyPath, 2> reply_paths_;  // For IPv4, and for IPv6.
  absl::btree_set<Ipv4> balancers_;
  absl::btree_map<Ipv4, Instant> unlisted_;  // When each stops being trusted.
  absl::btree_set<Ipv4> unmet_;              // Those that have not polled since `member_since_`.
  std::optional<Instant> member_since_;
  Instant call_unmet_at_;
  Instant note_knockers_at_ = Instant::min();
  Instant caught_up_at_;
  Instant last_tick_;
  Instant examine_at_;
  Instant store_opened_at_;
  Instant socket_dump_began_;
  std::optional<Instant> socket_dump_ended_;
  bool in_socket_dump_ = false;
  bool is_listed_ = false;  // The socket dump is with the claims, which have yet to take it all in.
  bool socket_dump_failed_ = false;
  // Moved sockets that a drain has stopped waiting for. They keep their places under a cap.
  uint32_t uncounted_away_ = 0;
  bool has_sockets_ =
      false;  // At the last socket dump, or since. Unlike the count of connections, half-closed ones too.
  Families wired_{true, true};
  bool has_namespace_ = true;
  bool ready_ = true;
  Instant next_call_;
  Instant lonely_at_;
  uint64_t calls_;
  uint32_t members_ = 0;
  GateStats stats_;
};

}  // namespace hover
