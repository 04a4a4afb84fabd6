// Every control message. Fields are encoded in order (fleet/codec.hpp), so changing one changes the wire format.
#pragma once

#include <variant>

#include "fleet/backend_set.hpp"
#include "fleet/checkup.hpp"
#include "fleet/claim_messages.hpp"
#include "fleet/fitness.hpp"
#include "fleet/records/copy_messages.hpp"
#include "fleet/role.hpp"
#include "fleet/time.hpp"
#include "fleet/word.hpp"
#include "packet/knock.hpp"
#include "packet/numbers.hpp"

namespace hover {

// The channel's own: a link to the sender has just come up, so whatever was sent before was not accepted.
struct Hello {};

// ---- Who is there ----

// Totals since a balancer started.
struct BalancerLoad {
  uint64_t forwarded = 0;
  uint64_t dropped = 0;
  uint64_t lookups = 0;
  uint64_t claims = 0;  // Held now.
  uint16_t silent_backends = 0;
  uint16_t detoured_backends = 0;
};

// Balancers send this to routers, controllers and each other. A controller answers with its own, and a gate that
// nobody polls sends one to be found.
struct Greeting {
  Role role = Role::balancer;
  bool ready = false;  // A balancer wants traffic. A controller has just confirmed `version` with its store.
  Version version;
  uint64_t table_counter = 0;  // Of the set that the balancer's Maglev table was built from.
  Digest table_digest{};
  BalancerLoad load;
};

// What a balancer or a controller tells the controllers of itself, about once a second.
struct NodeReport {
  static constexpr size_t max_fault = 200;
  static constexpr size_t max_gates = 200;

  std::string release;
  std::string engine;
  std::string fault;            // Why it cannot forward, if it cannot.
  std::vector<Ipv4> data_path;  // Gates that answer it on their control port only.
};

// For peers and controllers. Which backends the sending balancer reaches directly:
// bit i of `bits` is the backend `first + i`.
struct Reach {
  static constexpr uint32_t max_bits = 8192;
  static constexpr uint32_t peers_per_greeting = 16;  // They take turns, since a detour needs only one fresh one.

  BackendId first = {};
  Bytes bits;
};

// Gates whose health the sending balancer has seen change. Even with none, it says that the sender shares the watch.
struct Hints {
  static constexpr size_t max_hints = 128;
  static constexpr uint16_t out_of_reach = 0;

  struct Hint {
    BackendId gate = {};
    uint16_t state = out_of_reach;  // Or a digest of what the gate says of its health.
  };

  std::vector<Hint> hints;
  bool has_fault = false;  // The sender's own host loses some packets, or has yet to be tried.
};

// A balancer asks a controller which others there are.
struct AskRoll {
  Version version;
};

struct Roll {
  static constexpr size_t max_balancers = 300;

  std::vector<Ipv4> balancers;  // That are up. Between controllers, those that have ever been.
  // The fewest gates that are out of reach of another balancer, which is ready and on that version or a later one.
  // One that says that no router sends to it does not count.
  uint16_t least_lost = UINT16_MAX;
};

// ---- The backend set ----

// Asks for the entries that changed after `since`. With `parts`, it asks for just those of an earlier answer again.
struct SetRequest {
  Version since;
  Version target;
  std::vector<uint16_t> parts;
};

// One datagram's worth of the entries of `version` that changed after counter `since`. A whole set has `since` 0.
struct SetPart {
  Version version;
  Signature signature{};
  FleetSettings settings;
  uint64_t since = 0;
  uint16_t part = 0;
  uint16_t parts = 1;
  std::vector<Backend> entries;
};

// ---- Polls ----

// How long a node has known of a drain, on its own clock. The longest that anyone has known is a lower bound on the
// drain's age, so a gate that lost its state still closes on time and never early.
struct DrainAge {
  uint64_t drain = 0;
  uint32_t milliseconds = 0;

  static DrainAge since(uint64_t drain, Instant began, Instant now) {
    const int64_t age = drain == 0 ? 0 : (now - began) / 1ms;
    return {drain, static_cast<uint32_t>(std::clamp<int64_t>(age, 0, UINT32_MAX))};
  }

  // Moves `began` back if this is the older sighting. Hearsay is discounted by 0.2%, so that two clocks that run at
  // different rates cannot leapfrog each other.
  void backdate(Instant& began, Instant now) const {
    began = std::min(began, now - std::chrono::microseconds(uint64_t{milliseconds} * 998));
  }
};

struct Poll {
  // Between one balancer's polls of a healthy gate. That is how long a cut between the two can go unnoticed.
  static constexpr Duration longest_round = 3200ms;

  uint32_t serial = 0;
  Version version;
  uint64_t concerns = 0;  // The counter of the last change to this gate's entry or to the fleet's settings.
  uint16_t members = 0;   // How many backends share the fleet's budget for claims of handshakes.
  DrainAge drain;
  bool wants_claims = false;
  ClaimCursor cursor;
};

struct GateStatus {
  bool accepting = false;  // It is active and its server listens.
  bool listening = false;
  uint64_t applied = 0;  // The `concerns` that it acts on. A change is in force at the gate once this has reached it.
  DrainAge drain;
  uint32_t connections = 0;
  uint32_t handshakes = 0;
  uint32_t opened = 0;  // Handshakes that this process has seen finish. It wraps.
  uint64_t life = 0;    // Changes when the host restarts or the gate loses its state.
};

struct PollAnswer {
  uint32_t serial = 0;
  Version version;  // Of the set that the gate can serve.
  GateStatus status;
  ClaimPage claims;
};

// ---- Lookups ----

constexpr Proof last_of(Proof /*tag*/) { return Proof::none; }

// A packet's headers: "is this yours?"
struct Lookup {
  uint64_t serial = 0;
  Flow flow;
  Proof proof = Proof::none;
  uint32_t seq = 0;
  uint32_t ack = 0;
};

// What a gate is asked about a packet from a phone.
[[nodiscard]] inline Lookup lookup_for(const Packet& packet) {
  const Numbers numbers = Numbers::of(packet);
  return {.flow = packet.inbound_flow(), .proof = numbers.proof, .seq = numbers.seq, .ack = numbers.ack};
}

enum class Ownership : uint8_t { none, half_open, established };
constexpr Ownership last_of(Ownership /*tag*/) { return Ownership::established; }

struct LookupAnswer {
  uint64_t serial = 0;
  Ownership ownership = Ownership::none;
  bool unsure = false;  // With no ownership: it may be a later segment of a handshake that is under way here.

  // Only what a connection has left fits: its grave or TIME_WAIT.
  static LookupAnswer remnant(uint64_t serial) { return {serial, Ownership::half_open, true}; }
  [[nodiscard]] bool is_remnant() const { return ownership == Ownership::half_open && unsure; }

  // For an established connection the same bit tells an operator that it is stamped.
  [[nodiscard]] bool stamped() const { return ownership == Ownership::established && unsure; }
};

// Tells a gate that no member owns this connection. If the gate can show that it opened it, it resets the phone.
struct Orphan {
  Flow flow;
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint32_t timestamp_echo = 0;
  bool tracked = false;  // The gate once told this balancer that it owned the connection.
};

// Asks a peer whether it has tracked a connection that no gate owns.
struct Recall {
  Lookup question;
};

// The gate of its tracking entry. Only a peer with one that fits both numbers answers.
struct Recalled {
  uint64_t serial = 0;
  BackendId gate = {};
};

// Asks where a connection stands, when fakes with its 5-tuple have used up its lookups.
struct Locate {
  Flow flow;
};

// The numbers that the phone's next segment will have. Only a gate with an open socket answers.
struct Located {
  Flow flow;
  uint32_t seq = 0;
  uint32_t ack = 0;
};

// ---- Explaining ----

// Asks a balancer what it knows of a 5-tuple. It changes nothing.
struct Explain {
  uint64_t serial = 0;
  Flow flow;
};

struct Explanation {
  uint64_t serial = 0;
  Version version;
  std::vector<Ipv4> syn_goes_to;  // None or one.
  std::vector<Ipv4> tracked;
  std::vector<Ipv4> claimants;
};

// Asks a balancer which gates claim the flows that are like `first`, for so many of the phone's ports from there on.
struct FindPhone {
  static constexpr uint32_t ports = 2048;

  uint64_t serial = 0;
  Flow first;
};

// A claim is only a fingerprint, so most of these are chance.
struct PhoneFound {
  static constexpr size_t max_claimants = 200;

  struct Claimant {
    uint16_t phone_port = 0;
    Ipv4 gate;
  };

  uint64_t serial = 0;
  std::vector<Claimant> claimants;
};

// ---- The word on a drain ----

// Each balancer that relays it adds the node that it came from.
struct AskDrain {
  DrainQuestion question;
  std::vector<Ipv4> way_back;
};

// A controller's yes. There is no no: a drain that is called off is a change of the set.
struct DrainStands {
  DrainQuestion question;
  Signature signature{};  // Of word_for(question).
  std::vector<Ipv4> way_back;
};

// A balancer looks for the quickest way to a controller that has a quorum.
struct SeekQuorum {
  uint64_t sent_at = 0;  // On its own clock.
};

// The answer of such a controller, or of a balancer that knows a way to one.
struct QuorumPath {
  uint64_t sent_at = 0;
  uint16_t round_trip_ms = 0;  // From the sender on.
  std::vector<Ipv4> beyond;
  // Unless it is zero: no set was newer than this, at most so long before the question came.
  Version newest;
  uint32_t confirmed_ms_ago = 0;
};

// A message's type on the wire is its place in this list.
using Message =
    std::variant<Hello, Greeting, Reach, SetRequest, SetPart, Poll, PollAnswer, Lookup, LookupAnswer, Explain,
                 Explanation, Orphan, AskDrain, DrainStands, SeekQuorum, QuorumPath, Checkup, NodeReport, FindPhone,
                 PhoneFound, Hints, AskRoll, Roll, Locate, Located, Fitness, Losses, BetterBalancers, Recall, Recalled,
                 ServedDoors, Deaf, HasBfd, Knock, CopyRequest, CopyPart>;

// The poll for `backend`, less what only the asker knows.
[[nodiscard]] inline Poll poll_for(const SignedSet& set, const Backend& backend) {
  return {.version = set.version, .concerns = std::max(backend.changed_at, set.set.settings.changed_at)};
}

// Builds a visitor for std::visit from lambdas.
template <typename... Cases>
struct Match : Cases... {
  using Cases::operator()...;
};
template <typename... Cases>
Match(Cases...) -> Match<Cases...>;

}  // namespace hover
