// Questions about single connections, and their answers.
#pragma once

#include "fleet/base/time.hpp"
#include "fleet/messages/tap_messages.hpp"
#include "fleet/set/backend_set.hpp"
#include "packet/tcp/numbers.hpp"

namespace hover {

constexpr Proof last_of(Proof /*tag*/) { return Proof::none; }

// A packet's headers: "is this yours?"
struct Lookup {
  uint64_t serial = 0;
  Flow flow;
  Proof proof = Proof::none;
  uint32_t seq = 0;
  uint32_t ack = 0;

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.serial);
    field(2, self.flow);
    field(3, self.proof);
    field.fixed(4, self.seq);
    field.fixed(5, self.ack);
  }
};

// What a gate is asked about a packet from a client.
[[nodiscard]] inline Lookup lookup_for(const Packet& packet) {
  const Numbers numbers = Numbers::of(packet);
  return {.flow = packet.inbound_flow(), .proof = numbers.proof, .seq = numbers.seq, .ack = numbers.ack};
}

enum class Ownership : uint8_t {
  none,
  half_open,
  established,
  unsure,   // Nothing fits, but it may be a later segment of a handshake here, or a stale one of a connection.
  remnant,  // Only what a connection has left fits: its closed record or TIME_WAIT.
};
constexpr Ownership last_of(Ownership /*tag*/) { return Ownership::remnant; }
constexpr Ownership stand_in_for(Ownership /*tag*/) { return Ownership::unsure; }

struct LookupAnswer {
  uint64_t serial = 0;
  Ownership ownership = Ownership::none;
  bool stamped = false;    // Of an established connection. It is only shown to operators.
  bool has_ended = false;  // So is this: the socket is in TIME_WAIT.

  [[nodiscard]] bool fits() const { return ownership != Ownership::none && ownership != Ownership::unsure; }
  [[nodiscard]] bool is_live() const { return fits() && ownership != Ownership::remnant && !has_ended; }

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.serial);
    field(2, self.ownership);
    field(3, self.stamped);
    field(4, self.has_ended);
  }
};

// Tells a gate that no member owns this connection. If the gate can show that it opened it, it resets the client.
struct Orphan {
  Flow flow;
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint32_t timestamp_echo = 0;
  bool tracked = false;                 // The gate once told this balancer that it owned the connection.
  std::optional<BackendId> tracked_to;  // For an heir, to which `tracked` says only that every member has denied it.

  static void fields(auto& self, auto& field) {
    field(1, self.flow);
    field.fixed(2, self.seq);
    field.fixed(3, self.ack);
    field.fixed(4, self.timestamp_echo);
    field(5, self.tracked);
    field(110, self.tracked_to);
  }
};

// The gate of a peer's tracking entry that fits both numbers, or of an ended boot whose will has the 5-tuple. Only a
// node with one answers.
struct Recalled {
  uint64_t serial = 0;
  BackendId gate = {};

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.serial);
    field(2, self.gate);
  }
};

// The numbers that the client's next segment will have. Only a gate with an open socket answers.
struct Located {
  Flow flow;
  uint32_t seq = 0;
  uint32_t ack = 0;

  static void fields(auto& self, auto& field) {
    field(1, self.flow);
    field.fixed(2, self.seq);
    field.fixed(3, self.ack);
  }
};

// An heir asks a balancer whether any member has a connection on these 5-tuples.
struct AskResetCheck {
  static constexpr size_t max_flows = 32;
  static constexpr Duration patience = 150ms;  // The balancer waits so long for the gates that claim them.

  uint64_t serial = 0;
  std::vector<Flow> flows;

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.serial);
    field(2, self.flows, max_flows);
  }
};

// Each has a bit for each flow of the question.
struct ResetCheck {
  uint64_t serial = 0;
  uint32_t in_use = 0;
  uint32_t in_doubt = 0;  // A member that claims it has not answered.

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.serial);
    field(2, self.in_use);
    field(3, self.in_doubt);
  }
};

// Asks a balancer what it knows of a 5-tuple. It changes nothing.
struct Explain {
  uint64_t serial = 0;
  Flow flow;

  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field(2, self.flow);
  }
};

struct Explanation {
  uint64_t serial = 0;
  Version version;
  std::vector<Ipv4> syn_goes_to;  // None or one.
  std::vector<Ipv4> tracked;
  std::vector<Ipv4> claimants;

  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field(2, self.version);
    field(3, self.syn_goes_to);
    field(4, self.tracked);
    field(5, self.claimants);
  }
};

// Asks a balancer which gates claim the flows that are like `first`, for so many of the client's ports from there on.
struct FindClient {
  static constexpr uint32_t ports = 2048;

  uint64_t serial = 0;
  Flow first;

  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field(2, self.first);
  }
};

// `gates[i]` claims the flow from `phone_ports[i]`. A claim is only a fingerprint, so most of these are chance.
struct ClientFound {
  static constexpr size_t max_claimants = 200;

  uint64_t serial = 0;
  std::vector<uint16_t> client_ports;
  std::vector<Ipv4> gates;

  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field.fixed(2, self.client_ports);
    field(3, self.gates);
  }
};

// Any number of questions for one node.
struct Query {
  static constexpr uint8_t type = 7;
  static constexpr bool is_divisible = true;

  // For a gate.
  std::vector<Lookup> lookups;
  std::vector<Orphan> orphans;  // These have no answer.
  std::vector<Flow> locates;    // Where does it stand? Fakes with its 5-tuple have used up its lookups.
  // No gate that answers owns these. The receiver resets one only if it has a record of that very connection.
  std::vector<Orphan> unowned;

  // For a balancer or an heir.
  std::vector<Lookup> recalls;  // No gate owns this connection. Have you tracked it, or inherited it?

  // For a balancer.
  std::optional<AskResetCheck> ask_reset_check;
  std::optional<Explain> explain;
  std::optional<FindClient> find_client;

  std::optional<TapOrder> tap;  // For either.

  static void fields(auto& self, auto& field) {
    field(1, self.lookups);
    field(2, self.orphans);
    field(3, self.locates);
    field(4, self.recalls);
    field(5, self.explain);
    field(6, self.find_client);
    field(10, self.unowned);
    field(15, self.ask_reset_check);
    field(70, self.tap);
  }
};

struct Answers {
  static constexpr uint8_t type = 8;
  static constexpr bool is_divisible = true;

  std::vector<LookupAnswer> lookups;
  std::vector<Located> located;
  std::vector<Recalled> recalled;
  std::optional<Explanation> explanation;
  std::optional<ClientFound> client_found;
  std::optional<ResetCheck> reset_check;
  std::optional<TapReport> tap;

  static void fields(auto& self, auto& field) {
    field(1, self.lookups);
    field(2, self.located);
    field(3, self.recalled);
    field(4, self.explanation);
    field(5, self.client_found);
    field(15, self.reset_check);
    field(70, self.tap);
  }
};

}  // namespace hover
