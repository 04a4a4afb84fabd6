#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fleet/channel/channel.hpp"
#include "gate/claims/socket_dump.hpp"
#include "gate/host.hpp"

namespace hover {

// Keeps this backend's will, which lists its connections with their sequence numbers, and copies it to two other gates.
// If this host dies, those heirs reset its clients (gate/resets/heir.hpp). Nothing that is live depends on the will.
//
// A connection is listed soon after it opens. Its numbers are read again every two seconds while they move, and seldom
// once they have stopped.
class ListSender {
 public:
  // `edition` differs between starts. `machine` is as in Successor.
  ListSender(const GateView& gate, Host& host, Channel& channel, uint64_t edition, uint64_t machine)
      : gate_(gate),
        tables_(*gate.tables),
        host_(host),
        channel_(channel),
        edition_(edition),
        machine_(machine),
        started_ms_(host.clock_ms()) {}

  // The flow's connection may have opened or closed.
  void note(const Flow& flow, Instant now);
  // Finds the connections that no notice told of.
  void note_socket_dump(const SocketDump& socket_dump);
  void take(Ipv4 from, const ListReceipt& receipt);
  // As in Will.
  void set_forsaken(bool is_forsaken) { is_forsaken_ = is_forsaken; }
  // `set` may be null.
  void tick(const SharedSet& set, Duration elapsed, Instant now);

  // Whether it has work for an early tick.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // Whether a newer set might offer better heirs. A gate otherwise fetches only the sets that concern it.
  [[nodiscard]] bool wants_newer_set() const { return wants_newer_set_; }
  // How many heirs are answering, and have been given the whole will.
  [[nodiscard]] uint32_t heirs() const;
  [[nodiscard]] uint64_t amendments_sent() const { return amendments_sent_; }

 private:
  struct Unconfirmed {
    Instant sent_at;
    std::vector<uint32_t> lines;
  };

  // One heir's copy.
  struct Copy {
    Ipv4 heir;
    uint64_t first_serial = 0;  // As in ListReceipt. Zero until the heir has answered.
    uint64_t changed_at = 0;    // Likewise.
    bool was_whole = false;
    Duration unanswered_for{};
    Instant sent_at = Instant::min();
    std::deque<uint32_t> unsent;
    std::vector<bool> is_unsent;                         // By line.
    absl::btree_map<uint64_t, Unconfirmed> unconfirmed;  // By serial.

    void queue(uint32_t line);
  };

  void read_sockets(std::span<const Flow> flows, Instant now);
  void amend(const Flow& flow, const SocketView& socket, Instant now);
  void write(uint32_t line, const ListEntry& list_entry, Instant now);
  void read_new(Instant now);
  void read_again(Duration elapsed, Instant now);
  void choose_heirs(const SignedSet& set, Instant now);
  void queue_all(Copy& copy) const;
  void send(size_t rank, Instant now);

  GateView gate_;
  const GateTables& tables_;
  Host& host_;
  Channel& channel_;
  uint64_t edition_;
  uint64_t machine_;
  uint64_t started_ms_;
  uint64_t serial_ = 0;
  BackendId id_ = {};
  Date drain_date_;
  std::deque<ListEntry> lines_;
  std::vector<uint32_t> vacant_;
  absl::flat_hash_map<uint64_t, uint32_t> line_by_hash_;
  std::deque<std::pair<Instant, Flow>> noticed_;
  SocketDump socket_dump_;
  std::span<const SocketEntry> unchecked_;  // The rest of that.
  bool lists_all_ = false;                  // It has been through a socket dump.
  bool has_socket_dump_ = false;
  std::deque<std::pair<Instant, uint32_t>> moving_;  // Lines that changed at their last reading, and their next.
  std::vector<bool> is_moving_;                      // By line.
  size_t next_swept_ = 0;
  double sweeps_due_ = 0;
  std::array<Copy, 2> copies_;
  absl::flat_hash_map<Ipv4, Instant> failed_at_;  // Gates that were heirs, and stopped answering.
  Instant choose_at_ = Instant::min();
  uint64_t amendments_sent_ = 0;
  bool wants_newer_set_ = false;
  bool is_forsaken_ = false;
  bool is_mute_ = false;
  bool is_busy_ = false;
};

}  // namespace hover
