#pragma once

#include <absl/container/btree_set.h>

#include "fleet/fleet_config.hpp"
#include "fleet/set_exchange.hpp"
#include "gate/membership.hpp"
#include "gate/owner.hpp"
#include "packet/shortcut.hpp"

namespace hover {

// Totals since the process started, and gauges.
struct GateStats {
  GateStatus status;
  Standing standing;
  uint64_t delivered = 0;
  uint64_t bounced = 0;
  uint64_t returned = 0;
  uint64_t polls = 0;
  uint64_t lookups = 0;
  uint64_t closed_at_deadline = 0;
  uint64_t revived = 0;
  DropCounts drops;
  ShortcutCounts shortcut;  // Beside those above. Whoever runs the shortcut fills this in.
};

// The gate of one backend, as a state machine. It makes no system call but through Host, and is not thread-safe.
// But it may be given packets while tick() waits in Host::survey().
//
// Give it each control datagram, and each packet from the data port or the TUN device that the shortcut has not passed
// (gate/shortcut.hpp). Call tick() when it asks. After handle_message() and tick(), send take_datagrams(), hand the
// kernel take_for_kernel() and send take_for_phones().
class Gate {
 public:
  enum class Admission : uint8_t {
    deliver,  // Hand the kernel what follows the label.
    bounce,   // Send the datagram back to the data port that it came from.
    drop,
  };

  struct Identity {
    Ipv4 address;
    uint64_t boot = 0;  // State left in another boot is ignored.
    uint64_t seed = 0;  // Differs between starts.
  };

  // `memory` is zeroed or as an earlier gate left it, and GateState::size_for() says how much it takes.
  // `loans` is zeroed.
  Gate(const FleetConfig& config, const NodeKeys& keys, const Identity& identity, std::span<uint8_t> memory,
       LoanTable loans, Host& host, Instant now);

  // Call when the server's packets have only just been routed through the gate, so that none was ever stamped.
  void join_running_server();
  // Then name the server's sockets, since those that opened after the gate was made have not passed through it.
  void adopt(std::span<const Flow> flows);

  // Both may change the bytes in place. Hand the kernel an admitted packet before the next of its flow is judged: the
  // gate may ask what became of it.
  [[nodiscard]] Admission handle_inbound(Ipv4 source, std::span<uint8_t> datagram, Instant now);
  // If the packet may leave, returns bits that are the same for all packets of its flow.
  [[nodiscard]] std::optional<uint32_t> handle_outbound(std::span<uint8_t> bytes, Instant now);

  void handle_message(Ipv4 source, ByteView datagram, Instant now);

  // Returns when to call it next.
  Instant tick(Instant now);

  [[nodiscard]] std::vector<Datagram> take_datagrams() { return channel_.take_outgoing(); }
  [[nodiscard]] std::vector<Bytes> take_for_kernel() { return std::exchange(for_kernel_, {}); }
  [[nodiscard]] std::vector<Bytes> take_for_phones() { return owner_.take_for_phones(); }

  // Brings the records up to what a shortcut has passed. Call it before the first packet with the last process's loans,
  // if they are at hand, and before stopping with this one's.
  void refresh_records(const LoanTable& loans) const;

  void set_keys(const NodeKeys& keys);
  void count_drops(Drop reason, uint64_t packets) { stats_.drops.count(reason, packets); }
  [[nodiscard]] GateStats stats(Instant now) const;

 private:
  // One of the service's addresses and ports.
  struct Listener {
    Flow probe;
    bool listening = false;
  };

  [[nodiscard]] Drop judge_inbound(const Packet& packet, std::span<uint8_t> bytes, Instant now);
  [[nodiscard]] bool takes_syn(const Flow& flow, Instant now) const;
  [[nodiscard]] bool awaits_id(Instant now) const;
  [[nodiscard]] uint32_t handshakes() const;
  [[nodiscard]] bool has_drained() const;
  [[nodiscard]] bool takes_connections(Instant now) const;
  [[nodiscard]] GateStatus status(Instant now) const;
  [[nodiscard]] std::optional<LookupAnswer> answer_lookup(const Lookup& lookup, Instant now);
  void answer_poll(const Received& message, const Poll& poll, Instant now);
  void choose_stamp();
  void check_listeners();
  void call_balancers(Instant now);
  [[nodiscard]] Greeting greeting() const;

  Service service_;
  FlowKey flow_key_;
  Host& host_;
  GateState state_;
  Channel channel_;
  SetExchange exchange_;
  Membership membership_;
  Owner owner_;
  absl::btree_set<Ipv4> balancers_;
  std::vector<Listener> listeners_;
  std::vector<Bytes> for_kernel_;
  Instant caught_up_at_;
  Instant last_tick_;
  Instant next_listener_check_;
  Instant next_call_;
  Instant lonely_at_;
  uint64_t calls_;
  uint32_t members_ = 0;
  GateStats stats_;
};

}  // namespace hover
