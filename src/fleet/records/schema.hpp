// The types of the records, and their keys. Each field is what one request can name, and has a date of its own.
//
//   records = records.with({member_key(service, address).row({.weight = {3, date}})});
//   const MemberRecord member = member_key(service, address).in(records);
#pragma once

#include "fleet/base/role.hpp"
#include "fleet/records/records.hpp"
#include "fleet/set/endpoint.hpp"
#include "fleet/set/level.hpp"
#include "fleet/set/policy.hpp"

namespace hover {

struct FleetRecord {
  Dated<uint16_t> mtu;
  Dated<bool> touched;      // Dating this concerns every gate, so all fetch the next version. A new key needs that.
  Dated<uint64_t> horizon;  // Tombstones from before this clock reading have been erased.
  Dated<Level> level;
  Dated<std::vector<Ipv4>> controllers;  // Sorted. It tells one with an empty disk whom its list has dropped.

  static void fields(auto& self, auto& field) {
    field(1, self.mtu);
    field(2, self.touched);
    field(3, self.horizon);
    field(4, self.level);
    field(30, self.controllers);
  }
};

// ---- Nodes ----

struct NodeRecord {
  Dated<bool> is_enrolled;
  Dated<Role> role;
  Dated<std::array<uint8_t, 32>> public_key;
  Dated<std::string> zone;

  static void fields(auto& self, auto& field) {
    field(1, self.is_enrolled);
    field(2, self.role);
    field(3, self.public_key);
    field(4, self.zone);
  }
};

// One boot of a node.
struct BootRecord {
  Dated<bool> has_ended;

  static void fields(auto& self, auto& field) { field(1, self.has_ended); }
};

// ---- Services ----

struct DrainOrder {
  uint64_t serial = 0;  // Tells it from the member's other drains, in 43 bits. Zero means no drain.
  uint32_t deadline_s = 0;
  uint32_t spread_s = 0;  // Connections are closed evenly over so long before the deadline.

  friend bool operator==(const DrainOrder&, const DrainOrder&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field(2, self.deadline_s);
    field(3, self.spread_s);
  }
};

struct ServiceRecord {
  Dated<bool> exists;
  Dated<Address> ipv4;
  Dated<Address> ipv6;
  Dated<bool> stamps;  // On until it is set.
  Dated<uint32_t> drain_deadline_s;
  Dated<bool> listed;  // When all its listeners were last given at once. Any that was opened before then is closed.
  Dated<Balance> balance;
  Dated<uint32_t> slow_start_s;  // Zero turns off this and the next two.
  Dated<uint32_t> evict_silent_after_s;
  Dated<uint32_t> syns_per_source;
  Dated<uint32_t> redials_per_s;
  Dated<DrainOrder> removal;

  // The rest are the controllers' own findings, and never overrule a request.
  Dated<bool> closing;  // Any removal that was asked for up to this date has passed its deadline.
  Dated<bool> ended;    // Any such removal has finished.
  Dated<bool> held;     // Any removal from before this date turned up late, and resets nothing.

  static void fields(auto& self, auto& field) {
    field(1, self.exists);
    field(2, self.ipv4);
    field(3, self.ipv6);
    field(4, self.stamps);
    field(5, self.drain_deadline_s);
    field(6, self.listed);
    field(7, self.balance);
    field(8, self.slow_start_s);
    field(9, self.evict_silent_after_s);
    field(10, self.syns_per_source);
    field(20, self.removal);
    field(21, self.closing);
    field(22, self.ended);
    field(23, self.held);
    field(110, self.redials_per_s);
  }
};

enum class Listening : uint8_t {
  forgotten,
  closed,  // It takes no new connections, but those that it has are carried.
  open,
};
constexpr Listening last_of(Listening /*tag*/) { return Listening::open; }

// One protocol and port, on each of its service's addresses.
struct ListenerRecord {
  Dated<Listening> state;
  Dated<std::vector<PoolShare>> split;  // Of new connections. If it is empty, the default pool gets them all.
  Dated<uint64_t> rank;                 // Ports are listed in this order.

  static void fields(auto& self, auto& field) {
    field(1, self.state);
    field(2, self.split);
    field(3, self.rank);
  }
};

struct PoolRecord {
  // The last `apply`, which dates each member's presence. A member with an earlier one is left out.
  Dated<bool> listed;
  Dated<uint32_t> table_size;  // Its Maglev table has at least so many slots.

  static void fields(auto& self, auto& field) {
    field(1, self.listed);
    field(2, self.table_size);
  }
};

// When an `apply` last gave the whole fleet. It left out even what its store had never heard of, so a join takes out
// whatever was added earlier.
struct ListRecord {
  Dated<bool> members;  // Of every pool.
  Dated<bool> services;

  static void fields(auto& self, auto& field) {
    field(1, self.members);
    field(2, self.services);
  }
};

// ---- Members ----

enum class Presence : uint8_t {
  in,
  leaving,  // It goes once its drain is over.
  forced_out,
};
constexpr Presence last_of(Presence /*tag*/) { return Presence::forced_out; }

// One backend of one service. fleet/records/membership.hpp says what the fields add up to.
struct MemberRecord {
  Dated<BackendId> id;
  Dated<Presence> presence;
  Dated<DrainOrder> drain;
  Dated<uint16_t> weight;
  Dated<std::string> pool;
  Dated<Endpoint> endpoint;
  Dated<uint32_t> max_connections;  // Zero means no cap.
  Dated<std::string> zone;

  // The rest are the controllers' own findings, and never overrule a request.
  Dated<bool> crashed;          // Clients may carry its id for connections that were lost without a word.
  Dated<bool> ended;            // Any removal that was asked for up to this date has finished.
  Dated<bool> held;             // Any drain or removal from before this date turned up late, and resets nothing.
  Dated<BackendId> stamped_id;  // The id that its gate stamps with, unless `id` has a later date.
  Dated<bool> evicted;          // The removal with this date was an eviction.

  static void fields(auto& self, auto& field) {
    field(1, self.id);
    field(2, self.presence);
    field(3, self.drain);
    field(4, self.weight);
    field(5, self.pool);
    field(6, self.endpoint);
    field(7, self.max_connections);
    field(8, self.crashed);
    field(9, self.ended);
    field(10, self.held);
    field(11, self.stamped_id);
    field(12, self.zone);
    field(60, self.evicted);
  }
};

// ---- Keys ----

template <typename T>
[[nodiscard]] T record_in(const Row& row) {
  return tagged::decode<T>(row.cells).value_or(T{});
}

template <typename T>
struct RecordKey {
  std::string text;

  // If there is no such record, none of its fields has a date.
  [[nodiscard]] T in(const Records& records) const { return record_in<T>(records.find(text).value_or(Row{})); }
  // A row with those fields that have a date.
  [[nodiscard]] Row row(const T& record) const { return {text, tagged::encode(record)}; }
};

// The first byte of a record's name within its document.
enum class RecordKind : char {
  fleet = 'f',
  receipt = 'r',   // Left by 0.6's import of format 1, and never read.
  ancestor = 'j',  // See fleet/records/lineage.hpp.
  node = 'n',
  boot = 'e',
  service = 'a',
  listener = 'l',
  pool = 'g',
  list = 'i',
  member = 'm',
  block = 'b',  // See fleet/records/blocks.hpp.
};

[[nodiscard]] std::string fleet_document();
[[nodiscard]] std::string node_document(Ipv4 node);
[[nodiscard]] std::string service_document(std::string_view service);
// What every service's document starts with. In a scope, it stands for them all.
[[nodiscard]] std::string all_service_documents();
// What the keys of one kind in one document start with.
[[nodiscard]] std::string keys_of(std::string document, RecordKind kind);

[[nodiscard]] RecordKey<FleetRecord> fleet_key();
[[nodiscard]] RecordKey<NodeRecord> node_key(Ipv4 node);
[[nodiscard]] RecordKey<BootRecord> boot_key(Ipv4 node, uint64_t boot);
[[nodiscard]] RecordKey<ServiceRecord> service_key(std::string_view service);
[[nodiscard]] RecordKey<ListenerRecord> listener_key(std::string_view service, ServicePort port);
[[nodiscard]] RecordKey<PoolRecord> pool_key(std::string_view service, std::string_view pool);
[[nodiscard]] RecordKey<ListRecord> list_key(std::string_view service);
[[nodiscard]] RecordKey<MemberRecord> member_key(std::string_view service, Ipv4 address);

// The parts of a key.
[[nodiscard]] RecordKind kind_in(std::string_view key);
[[nodiscard]] std::string_view service_in(std::string_view key);  // Empty unless it is in a service's document.
[[nodiscard]] Ipv4 member_in(std::string_view key);
[[nodiscard]] ServicePort listener_in(std::string_view key);

// Every service of which `records` holds any record, in order.
[[nodiscard]] std::vector<std::string> services_in(const Records& records);

}  // namespace hover
