#pragma once

#include <absl/container/btree_map.h>

#include "fleet/channel/channel.hpp"
#include "fleet/messages/list_messages.hpp"
#include "gate/claims/socket_reader.hpp"

namespace hover {

// Copies the list of this backend's connections to other gates. If this host dies, those heirs reset its clients
// (gate/resets/heir.hpp). Nothing that is live depends on the list.
//
// The list has one part, or more on a dense backend, and each part goes to two heirs.
class ListSender {
 public:
  // `edition` differs between starts. `machine` is as in Successor.
  ListSender(const GateView& gate, Host& host, const SocketReader& reader, Channel& channel, uint64_t edition,
             uint64_t machine)
      : tables_(*gate.tables),
        host_(host),
        channel_(channel),
        edition_(edition),
        machine_(machine),
        started_ms_(host.clock_ms()),
        reader_(reader),
        connections_(reader.table()) {}

  void take(Ipv4 from, const ListReceipt& receipt);
  // As in ConnectionList.
  void set_forsaken(bool is_forsaken) { is_forsaken_ = is_forsaken; }
  // `set` may be null.
  void tick(const SharedSet& set, Duration elapsed, Instant now);

  // Whether it has work for an early tick.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // Whether a newer set might offer better heirs. A gate otherwise fetches only the sets that concern it.
  [[nodiscard]] bool wants_newer_set() const { return wants_newer_set_; }
  // How many heirs are answering and have been given their whole part, for the part that has the fewest.
  [[nodiscard]] uint32_t heirs() const;
  [[nodiscard]] uint64_t amendments_sent() const { return amendments_sent_; }
  // Up to `most` of the connections, evenly spaced from a place that `random` picks.
  [[nodiscard]] std::vector<Flow> some_flows(size_t most, uint64_t random) const;

 private:
  struct Unconfirmed {
    Instant sent_at;
    std::vector<uint32_t> places;
  };

  // One heir's copy of a part.
  struct Copy {
    Ipv4 heir;
    uint64_t first_serial = 0;  // As in ListReceipt. Zero until the heir has answered.
    uint64_t changed_at = 0;    // Likewise.
    bool was_whole = false;
    Duration unanswered_for{};
    Instant sent_at = Instant::min();
    std::deque<uint32_t> unsent;
    std::vector<bool> is_unsent;                         // By place.
    absl::btree_map<uint64_t, Unconfirmed> unconfirmed;  // By serial.

    void queue(uint32_t place);
    [[nodiscard]] bool is_usable() const;
  };

  // Its heirs know a connection by its place here, so their copies are dense.
  struct Part {
    static constexpr uint32_t vacant = UINT32_MAX;

    std::deque<uint32_t> lines;  // By place.
    std::vector<uint32_t> vacancies;
    std::array<Copy, 2> copies;

    void put(uint32_t place, uint32_t line);
  };

  struct Place {
    uint32_t index : 24 = 0;
    uint32_t part : 7 = 0;
    bool is_set : 1 = false;
  };

  [[nodiscard]] ListEntry entry_at(uint32_t line) const;
  void follow_connections();
  void place(uint32_t line);
  void choose_parts(const SignedSet& set);
  void choose_heirs(const SignedSet& set, Instant now);
  void choose_heir(Copy& copy, size_t rank, const SignedSet& set, Instant now);
  [[nodiscard]] bool is_heir(Ipv4 gate) const;
  [[nodiscard]] bool lists_all() const { return reader_.lists_all() && placed_ == connections_.lines(); }
  void take(Part& part, Copy& copy, const ListReceipt& receipt);
  void send(uint8_t index, size_t rank, Instant now);

  const GateTables& tables_;
  Host& host_;
  Channel& channel_;
  uint64_t edition_;
  uint64_t machine_;
  uint64_t started_ms_;
  uint64_t serial_ = 0;
  BackendId id_ = {};
  Date drain_date_;
  const SocketReader& reader_;
  const ConnectionTable& connections_;
  uint64_t followed_ = 0;     // A position in its log.
  std::deque<Place> places_;  // By line.
  size_t placed_ = 0;         // The lines from here on have yet to be looked at.
  std::vector<Part> parts_{1};
  absl::flat_hash_map<Ipv4, Instant> failed_at_;  // Gates that were heirs, and stopped answering.
  Instant choose_at_ = Instant::min();
  uint64_t amendments_sent_ = 0;
  bool wants_newer_set_ = false;
  bool is_forsaken_ = false;
  bool is_mute_ = false;
  bool is_busy_ = false;
};

}  // namespace hover
