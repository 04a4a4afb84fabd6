// How a gate's list of connections reaches its heirs, and what they say once it has died (journal/wills.md).
#pragma once

#include "fleet/messages/query.hpp"
#include "fleet/records/date.hpp"
#include "packet/hash.hpp"

namespace hover {

// One line of a list: a connection, with its numbers as the client sees them. A line with no flow is vacant.
struct ListEntry {
  Flow flow;
  uint32_t send_next = 0;
  uint32_t receive_next = 0;

  explicit operator bool() const { return flow.service_port != 0; }
  friend bool operator==(const ListEntry&, const ListEntry&) = default;
};

struct Amendment {
  uint32_t line = 0;
  ListEntry entry;

  static void fields(auto& self, auto& field) {
    field(1, self.line);
    field(2, self.entry.flow);
    field.fixed(3, self.entry.send_next);
    field.fixed(4, self.entry.receive_next);
  }
};

// A dense gate divides its connections by their hashes, and each part has two heirs of its own.
struct ListPart {
  static constexpr uint8_t most = 8;

  uint8_t index = 0;
  uint8_t last = 0;  // The index of the last part.

  [[nodiscard]] static uint8_t index_for(FlowHash hash, size_t parts) { return (hash.low() >> 16) * parts >> 16; }
  [[nodiscard]] bool includes(FlowHash hash) const { return index == index_for(hash, last + 1); }
  friend bool operator==(ListPart, ListPart) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.index);
    field(2, self.last);
  }
};

// Changes to the sender's list. Even with none, it shows that the sender's boot goes on.
struct ConnectionList {
  static constexpr size_t max_amendments = 26;
  static constexpr size_t usual_amendments = 24;  // They fit in a datagram even in IPv6.
  static constexpr uint32_t max_lines = 1 << 23;

  uint64_t life = 0;
  uint64_t edition = 0;  // Changes when the lines are numbered afresh: by a new process, or for new parts.
  uint64_t serial = 0;
  BackendId id = {};
  Date drain_date;             // As in AskDrain.
  bool has_odd_lines = false;  // This heir begins with the odd lines, and the other with the even.
  bool is_revoked = false;
  std::vector<Amendment> amendments;
  uint64_t machine = 0;   // As in Successor.
  bool is_whole = false;  // This heir has had all of this edition, and needs no earlier one.
  // Nobody polls the sender, so it would not hear of its own removal.
  bool is_forsaken = false;
  uint32_t clock_ms = 0;  // The sender's. It wraps.
  ListPart part;

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.life);
    field.fixed(2, self.edition);
    field(3, self.serial);
    field(4, self.id);
    field(5, self.drain_date);
    field(6, self.has_odd_lines);
    field(8, self.is_revoked);
    field(9, self.amendments, max_amendments);
    field.fixed(10, self.machine);
    field(11, self.is_whole);
    field(12, self.is_forsaken);
    field.fixed(13, self.clock_ms);
    field(110, self.part);
  }
};

// An heir has taken the ConnectionList with this serial. With serial 0, it asks whether it is still an heir.
struct ListReceipt {
  uint64_t life = 0;
  uint64_t edition = 0;
  uint64_t serial = 0;
  uint64_t first_serial = 0;  // Its copy began with this one, and lacks what was sent before.
  uint64_t changed_at = 0;    // The counter of the last set that concerned the heir, as by giving it a zone.

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.life);
    field.fixed(2, self.edition);
    field(3, self.serial);
    field(4, self.first_serial);
    field(5, self.changed_at);
  }
};

// A gate's answer to a receipt for another boot. A reboot keeps `machine`, and a clone has its own.
struct Successor {
  uint64_t machine = 0;
  uint32_t age_ms = 0;  // Its boot is at least so old.

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.machine);
    field(2, self.age_ms);
  }
};

// The sender holds the list of a boot that is over. It says so to the balancers.
struct DeathNotice {
  static constexpr Duration longest_interval = 8s;
  static constexpr Duration busy_interval = 1s;  // While it has clients to tell.

  BackendId id = {};
  ListPart part;
  uint32_t list = 0;          // Tells it from the sender's other lists.
  uint32_t untold = 0;        // The clients that are left in its present pass.
  bool is_repeating = false;  // Each of those has been sent a reset before.
  bool wants_pace = false;

  static void fields(auto& self, auto& field) {
    field(1, self.id);
    field(110, self.part);
    field(111, self.list);
    field(112, self.untold);
    field(113, self.is_repeating);
    field(114, self.wants_pace);
  }
};

// A balancer's answer: how fast the heir may go through that list.
struct ResetPace {
  uint32_t list = 0;
  std::optional<uint32_t> per_second;  // None if the pool has no survivor to go by.
  bool has_partner = false;            // The part's other heir is at work too, or has done its half.

  static void fields(auto& self, auto& field) {
    field(1, self.list);
    field(2, self.per_second);
    field(3, self.has_partner);
  }
};

struct ListUpdates {
  static constexpr uint8_t type = 36;

  std::optional<ConnectionList> list;
  std::optional<ListReceipt> receipt;
  std::optional<DeathNotice> death_notice;
  std::optional<Successor> successor;
  std::optional<ResetPace> pace;
  Ipv4 has_left;  // A controller's hint that it is time to ask about this backend. It proves nothing.

  static void fields(auto& self, auto& field) {
    field(1, self.list);
    field(2, self.receipt);
    field(3, self.death_notice);
    field(4, self.successor);
    field(110, self.pace);
    field(111, self.has_left);
  }
};

}  // namespace hover
