// How a gate's will reaches its heirs, and what they say when they carry it out (journal/wills.md).
#pragma once

#include "fleet/messages/query.hpp"
#include "fleet/records/date.hpp"

namespace hover {

// One line of a will: a connection, with its numbers as the client sees them. A line with no flow is vacant.
struct ListEntry {
  Flow flow;
  uint32_t send_next = 0;
  uint32_t receive_next = 0;

  explicit operator bool() const { return flow.service_port != 0; }
  friend bool operator==(const ListEntry&, const ListEntry&) = default;
};

struct Amendment {
  uint32_t line = 0;
  ListEntry list_entry;

  static void fields(auto& self, auto& field) {
    field(1, self.line);
    field(2, self.list_entry.flow);
    field.fixed(3, self.list_entry.send_next);
    field.fixed(4, self.list_entry.receive_next);
  }
};

// Changes to the sender's will. Even with none, it shows that the sender's boot goes on.
struct ConnectionList {
  static constexpr size_t max_amendments = 26;
  static constexpr size_t usual_amendments = 24;  // They fit in a datagram even in IPv6.
  static constexpr uint32_t max_lines = 1 << 23;

  uint64_t life = 0;
  uint64_t edition = 0;  // Names the sender's process, since each numbers its lines afresh.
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
  }
};

// An heir has taken the Will with this serial. With serial 0, it asks whether it is still an heir.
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

// The sender holds the will of a boot that is over. It says so to the balancers.
struct DeathNotice {
  static constexpr Duration longest_interval = 8s;

  BackendId id = {};

  static void fields(auto& self, auto& field) { field(1, self.id); }
};

struct ListUpdates {
  static constexpr uint8_t type = 36;

  std::optional<ConnectionList> will;
  std::optional<ListReceipt> receipt;
  std::optional<DeathNotice> death_notice;
  std::optional<Successor> successor;

  static void fields(auto& self, auto& field) {
    field(1, self.will);
    field(2, self.receipt);
    field(3, self.death_notice);
    field(4, self.successor);
  }
};

}  // namespace hover
